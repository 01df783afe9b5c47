package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const firstEpoch, secondEpoch protocol.Epoch = 0xa, 0xb

func TestNothingOfADeviceCrossesARollback(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Epoch: firstEpoch})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	f.runLive(live, 5000)
	lastMs := f.getValue("a", "speed").AsOfMs
	checkpoint := protocol.Checkpoint{InstallationID: 7, TimestampScope: 3, EndIndex: 40, TimeMs: startMs + 3900}
	f.save(device.encodeControl(&checkpoint))

	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	f.restoreSnapshot(f.takeSnapshot())
	expect.Equal(t, "quality", f.getValue("a", "speed").Quality, schema.Absent)
	f.expectCompleteHistory(startMs, startMs+5000, 0.02)
	keyframe := device.startSegment(schema.High, false).encodeTimes(f.nowMs)
	expect.Equal(t, "rejected frames of the old incarnation",
		len(f.apply(live.encodeTimes(f.nowMs), keyframe).Rejected), 2)
	f.save(device.encodeControl(&protocol.Checkpoint{TimestampScope: 3, EndIndex: 90, TimeMs: f.nowMs}))
	device.register.Epoch = firstEpoch
	directive := f.register(device)
	expect.Equal(t, "directive", directive, protocol.Directive{
		Revision: directive.Revision, Status: protocol.OtherEpoch, Epoch: secondEpoch, Checkpoint: checkpoint,
	})

	duplicate := newTestDevice(t, "a", newTestChannels())
	duplicate.incarnation, duplicate.register.InstallationID = 50, 8
	expect.Equal(t, "status of another installation", f.register(duplicate).Status, protocol.Refused)
	device.incarnation, device.register.Epoch = 2, secondEpoch
	expect.Equal(t, "status", f.register(device).Status, protocol.Accepted)
	live = device.startSegment(schema.High, false)
	f.save(live.encodeTimes(lastMs - tickMs))
	expect.Equal(t, "quality after an older sample", f.getValue("a", "speed").Quality, schema.Absent)
	f.save(live.encodeTimes(lastMs))
	value := f.getValue("a", "speed")
	expect.Equal(t, "restated sample", []any{value.Quality, value.AsOfMs}, []any{schema.Good, lastMs})
}

// The device then offers all of its rows, and reports those that it has evicted as lost.
func TestRollbackBeforeTheFirstCheckpointClaimsNoRow(t *testing.T) {
	f := newFixture(t, Options{})
	f.applyInput(Input{Epoch: firstEpoch})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 5000)
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	device.register.Epoch = firstEpoch
	expect.Equal(t, "checkpoint", f.register(device).Checkpoint, protocol.Checkpoint{})
}

func TestRollbackEndsLeasesAndMakesGuardsPending(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	streams := []Stream{{"a", "speed"}}
	f.site.controller.changeGuards(streams, 12, true)
	f.site.addLease(&Lease{ID: "lease", Streams: streams, Bound: 0.01, ExpiryMs: startMs + hourMs})
	live.parameters.Overrides = []schema.Override{{LeaseBound: 0.01, Guards: []float64{12}}}
	f.runLive(live, 1000)
	expect.Equal(t, "guard is applied", f.site.ListGuards()[0].Applied, true)
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	expect.Equal(t, "guard is applied", f.site.ListGuards()[0].Applied, false)
	expect.Equal(t, "lease state", f.site.ListLeases()[0].State, LeaseRevoked)
}

// The log of an upgraded twin starts with entries that state no epoch.
func TestFirstEpochWithoutARollbackKeepsLiveValues(t *testing.T) {
	f := newFixture(t, Options{})
	live := f.addDevice("a").startSegment(schema.High, false)
	f.runLive(live, 1000)
	f.applyInput(Input{Epoch: firstEpoch})
	expect.Equal(t, "epoch", f.site.GetEpoch(), firstEpoch)
	expect.Equal(t, "quality", f.getValue("a", "speed").Quality, schema.Good)
	f.runLive(live, 1000)
}

func TestNarrowingWithARestatedSampleTakesEffectAfterTheWideValues(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	live := device.startSegment(schema.High, false)
	live.parameters.Level = 2
	f.runLive(live, 1000)
	lastMs := f.getValue("a", "speed").AsOfMs
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	device.incarnation++
	f.register(device)
	f.save(device.startSegment(schema.High, false).encodeTimes(lastMs))
	expect.Equal(t, "effective time", f.getLastBatch().Announcements[0].EffectiveMs, lastMs+1)
}

func TestP5RestatedSampleKeepsTheBoundThatWasAnnouncedForItsTime(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	f.runLive(device.startSegment(schema.High, false), 1000)
	expected := f.getValue("a", "speed")
	f.applyInput(Input{Epoch: secondEpoch, IsRollback: true})
	f.restoreSnapshot(f.takeSnapshot())
	device.incarnation++
	f.register(device)
	live := device.startSegment(schema.High, false)
	live.parameters = schema.Parameters{Level: 2, Skip: schema.SkipInterruption}
	f.save(live.encodeTimes(expected.AsOfMs))
	actual := f.getValue("a", "speed")
	expect.Equal(t, "value and bound", [2]float64{actual.Value.Float(), actual.Bound},
		[2]float64{expected.Value.Float(), expected.Bound})
	update := f.getLastBatch().Updates.Get(0)
	expect.Equal(t, "bound in the update", update.GetBound(0, 0), expected.Bound)
}

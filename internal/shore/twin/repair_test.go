package twin

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/store"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runUntilSpanIsFull saves frames until the next one starts with a checkpoint.
func (f *fixture) runUntilSpanIsFull(segment *testSegment) {
	for f.runLive(segment, 5000); !f.site.devices[0].segments[0].span.IsFull(); {
		f.runLive(segment, 5000)
	}
}

func TestReplicaDivergenceIsRepairedLocally(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	steps := []func(){
		func() { f.runLive(segment, 1000) },
		// The diverged state goes into the checkpoint, so the repair steps back to the keyframe.
		func() { f.runUntilSpanIsFull(segment) },
		func() { f.runLive(segment, 200_000) },
		func() { f.runUntilSpanIsFull(segment) },
	}
	for _, step := range steps {
		step()
		expect.NoError(t, f.site.InjectDivergence("a"))
		f.restoreSnapshot(f.takeSnapshot())
		f.runLive(segment, 1000)
		status := f.site.GetStatus()
		expect.Equal(t, "repairs, divergences and keyframes", [3]uint64{
			status.LocalRepairs, status.Divergences, status.Keyframes,
		}, [3]uint64{1, 0, 1})
	}
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)

	healthy := newFixture(t, Options{})
	healthy.replayLog(f.log)
	expect.Equal(t, "Store equals that of a healthy replica", healthy.hashStore(), f.hashStore())
}

func TestDeviceDivergenceEndsOneSegment(t *testing.T) {
	f := newFixture(t, Options{})
	device := f.addDevice("a")
	high, low := device.startSegment(schema.High, false), device.startSegment(schema.Low, false)
	f.runUntilSpanIsFull(high)
	f.runLive(high, 1000)
	before := f.getValue("a", "speed")
	high.encoder.InjectDivergence()
	diverged := []protocol.Message{high.encodeTimes(f.nowMs), high.encodeTimes(f.nowMs + tickMs)}
	expect.Equal(t, "rejected", f.apply(diverged[0], low.encodeTimes(f.nowMs), diverged[1]).Rejected, diverged)
	expect.Equal(t, "value", f.getValue("a", "speed"), before)
	expect.Equal(t, "as-of in the other lane", f.getValue("a", "temperature").AsOfMs, f.nowMs)

	f.runLive(device.startSegment(schema.High, false), 1000)
	status := f.site.GetStatus()
	expect.Equal(t, "repairs and divergences", [2]uint64{status.LocalRepairs, status.Divergences}, [2]uint64{0, 1})
	f.expectCompleteHistory(startMs, f.nowMs, 0.02)
}

// A replica that cannot tell whose fault a failure is must stop, not reject what its peers accept.
func TestRepairWithDamagedStoreIsAnError(t *testing.T) {
	f := newFixture(t, Options{})
	segment := f.addDevice("a").startSegment(schema.High, false)
	f.runUntilSpanIsFull(segment)
	f.runLive(segment, 1000)
	expect.NoError(t, f.store.DB.DeleteRange(f.store.Prefix, store.GetPrefixEnd(f.store.Prefix), pebble.NoSync))
	expect.NoError(t, f.site.InjectDivergence("a"))
	if _, err := f.site.Apply(Input{
		Index: f.index + 1, TimeMs: f.nowMs, Messages: []protocol.Message{segment.encodeTimes(f.nowMs)},
	}); err == nil {
		t.Error("Apply succeeded, expected an error")
	}
}

// exhaustRebuilds repeats a block with frames that has a diverged one.
func (s sharingSite) exhaustRebuilds(frames []protocol.Message) {
	for range maxFruitlessRebuildCount/len(frames) + 1 {
		expect.Equal(s.t, "verified", s.applyShared(nil, frames...), false)
	}
}

// Without the Store, any further rebuild is an error.
func TestDevicesThatDivergeTogetherCostALimitedNumberOfRebuilds(t *testing.T) {
	s := newSharingSite(t)
	for !s.site.devices[1].segments[0].span.IsFull() {
		s.saveShared()
	}
	s.saveShared()
	for _, segment := range s.segments[:2] {
		segment.encoder.InjectDivergence()
	}
	frames := s.encodeFrames()
	s.exhaustRebuilds(frames)
	expect.NoError(t, s.store.DB.DeleteRange(s.store.Prefix, store.GetPrefixEnd(s.store.Prefix), pebble.NoSync))
	expect.Equal(t, "verified", s.applyShared(nil, frames[1:]...), false)
	expect.Equal(t, "rejected", s.apply(frames...).Rejected, frames[:2])
	expect.Equal(t, "as-of of the intact device", s.getValue("c", "speed").AsOfMs, s.nowMs-tickMs)
}

func TestPauseOfRebuildsChangesNoResultAndEnds(t *testing.T) {
	s := newSharingSite(t)
	s.saveShared()
	s.segments[0].encoder.InjectDivergence()
	frames := s.encodeFrames()
	s.exhaustRebuilds(frames)
	expect.Equal(t, "verified during the pause", s.applyShared(nil, frames...), false)
	expect.Equal(t, "verified without the diverged frame", s.applyShared(nil, frames[1:]...), true)
	s.expectStateOfOwnChecksums()

	s.segments = s.segments[1:]
	s.nowMs += rebuildPeriodMs
	expect.NoError(t, s.site.InjectDivergence("b"))
	s.saveShared()
	expect.Equal(t, "local repairs", s.site.GetStatus().LocalRepairs, 1)
}

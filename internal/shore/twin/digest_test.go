package twin

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/position"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (f *fixture) listDigests(log []Input, disturb func()) (digests []uint64) {
	for _, input := range log {
		f.nowMs = input.TimeMs
		f.applyInput(input)
		digests = append(digests, f.site.GetDigest())
		disturb()
	}
	return digests
}

// runWithEachDigest runs test with the digest of 0.5.0, and with that of capability.FrameDigests.
func runWithEachDigest(t *testing.T, test func(t *testing.T, active capability.Set)) {
	for _, active := range []capability.Set{0, capability.FrameDigests} {
		t.Run(fmt.Sprint("capabilities=", active), func(t *testing.T) { test(t, active) })
	}
}

func TestDigestDoesNotDependOnOptionsRestartsOrLocalRepairs(t *testing.T) {
	runWithEachDigest(t, testDigestIndependence)
}

func testDigestIndependence(t *testing.T, active capability.Set) {
	log := generateLog(t, 1)
	log[len(log)/10].Capabilities = active
	expected := newFixture(t, Options{Parallelism: 1}).listDigests(log, func() {})
	f := newFixture(t, Options{Parallelism: 4, Retention: time.Minute, AlarmRetention: time.Minute})
	expect.Equal(t, "digests", f.listDigests(log, func() {
		switch f.index % 20 {
		case 5:
			f.restoreSnapshot(f.takeSnapshot())
		case 15:
			_ = f.site.InjectDivergence("device4") // It fails while the device has no live segment.
		}
	}), expected)
}

func TestDigestShowsEachKindOfDifference(t *testing.T) { runWithEachDigest(t, testDigestDifferences) }

func testDigestDifferences(t *testing.T, active capability.Set) {
	reference := newFixture(t, Options{})
	reference.applyInput(Input{Capabilities: active})
	live := reference.addDevice("a").startSegment(schema.High, false)
	reference.addDevice("idle")
	reference.runLive(live, 2000)
	commonLog := reference.log
	// No device's turn in the audit falls into the first entry.
	for range auditPeriodMs / tickMs {
		reference.runLive(live, tickMs)
	}
	nextLog := reference.log[len(commonLog):]
	auditEntryCount := map[capability.Set]int{0: 2, capability.FrameDigests: len(nextLog)}[active]
	expected := newFixture(t, Options{}).listDigests(reference.log, func() {})[len(commonLog):]
	getLane := func(s *Site, device string) *lane { return &s.deviceByName[device].lanes[schema.High] }
	for name, test := range map[string]struct {
		plant func(*Site)
		// entryCount is the number of entries within which the digest must differ.
		entryCount int
	}{
		"window summary": {func(s *Site) { getLane(s, "a").summaries[0] = getLane(s, "idle").summaries[0] }, 1},
		"ledger":         {func(s *Site) { s.deviceByName["a"].ledger.AddCheckpoint(position.Position{Index: 1}) }, 1},
		"live value":     {func(s *Site) { getLane(s, "a").values[0].AsOfMs += hourMs }, 1},
		"history write":  {func(s *Site) { s.ingester.workers[0].writer.WriteAnnouncements(0, 0, nil) }, 1},
		"reply":          {func(s *Site) { s.ingester.entry.output.Replies = make([]protocol.Reply, 1) }, 1},
		"idle value":     {func(s *Site) { getLane(s, "idle").values[0].Value++ }, auditEntryCount},
		"idle record":    {func(s *Site) { s.deviceByName["idle"].revision++ }, auditEntryCount},
		"lane state":     {func(s *Site) { getLane(s, "a").leaseStartMs++ }, 1},
		"saved rows": {func(s *Site) {
			rows := position.Range{Start: s.deviceByName["a"].owner.getStart().WithIndex(1000)}
			rows.End = rows.Start.WithIndex(1001)
			s.deviceByName["a"].ledger.AddFrame(&ledger.Frame{
				Frame: position.Frame{Range: rows, IsNominal: true, IsBackfill: true}, Priority: schema.High,
				Schema: s.deviceByName["a"].info.Schema, Parameters: &schema.Parameters{},
				Rows: &schema.RowTable{Times: []int64{startMs}},
			})
		}, 1},
		"alarm": {func(s *Site) {
			s.controller.executeAlarmCommand(&alarm.Command{
				Action: alarm.SetRules,
				Rules:  []alarmrule.Rule{{Name: "fast", Condition: "speed > -1000"}},
			})
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, Options{})
			f.replayLog(commonLog)
			test.plant(f.site)
			if digests := f.listDigests(nextLog[:test.entryCount], func() {}); slices.Equal(digests,
				expected[:test.entryCount]) {
				t.Errorf("the next %d digests equal those of an intact replica", test.entryCount)
			}
		})
	}
}

func TestAuditReachesEveryStreamOfAWideDevice(t *testing.T) {
	channels := make([]schema.Channel, 2*auditStreamCount+1)
	for index := range channels {
		channels[index] = schema.Channel{Name: fmt.Sprintf("tag%03d", index), Priority: schema.High}
	}
	f := newFixture(t, Options{})
	f.addDevice("wide", channels...)
	listAudits := func() (audits []byte) {
		for turn := range uint64(3) {
			audits = f.site.appendAuditedDevice(audits, turn)
		}
		return audits
	}
	expected := listAudits()
	for column := range channels {
		value := &f.site.deviceByName["wide"].lanes[schema.High].values[column]
		original := *value
		value.Quality, value.Value = schema.Good, 1
		expect.Equal(t, fmt.Sprint("the audits miss column ", column), slices.Equal(listAudits(), expected), false)
		*value = original
	}
}

// Each of these messages changes more than hashLiveFrame covers, so its entry must hash the device's whole record.
func TestFrameDigestsCoverTheRecordAfterOtherMessages(t *testing.T) {
	for name, newInput := range map[string]func(*testDevice, *testSegment) Input{
		"keyframe": func(device *testDevice, _ *testSegment) Input {
			return Input{Messages: device.startSegment(schema.High, false).encodeRange(startMs+2000, startMs+2100)}
		},
		"backfill": func(device *testDevice, _ *testSegment) Input {
			return Input{Messages: device.startSegment(schema.High, true).encodeRange(startMs-200, startMs-100)}
		},
		"announcement": func(_ *testDevice, live *testSegment) Input {
			live.parameters.Level = 1
			return Input{Messages: live.encodeRange(startMs+2000, startMs+2100)}
		},
		"control": func(device *testDevice, _ *testSegment) Input {
			return Input{Messages: []protocol.Message{device.encodeControl(&protocol.Checkpoint{})}}
		},
		"health of all devices": func(*testDevice, *testSegment) Input {
			return Input{Gateways: []protocol.GatewayStatus{
				{Name: "g1", HealthChanges: make([]protocol.HealthChange, 1)},
			}}
		},
		"health": func(device *testDevice, _ *testSegment) Input {
			return Input{Gateways: []protocol.GatewayStatus{
				{Name: "g1", HealthChanges: []protocol.HealthChange{{Device: device.name}}},
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var digests [2]uint64
			for index := range digests {
				f := newFixture(t, Options{})
				f.applyInput(Input{Capabilities: capability.FrameDigests})
				device := f.addDevice("a")
				live := device.startSegment(schema.High, false)
				f.runLive(live, 2000)
				f.site.deviceByName["a"].lanes[schema.Low].leaseStartMs += int64(index)
				f.nowMs += tickMs
				f.applyInput(newInput(device, live))
				digests[index] = f.site.GetDigest()
			}
			expect.Equal(t, "the digests are equal", digests[0] == digests[1], false)
		})
	}
}

func TestAuditReachesEveryDeviceOncePerPeriod(t *testing.T) {
	const deviceCount = 24
	i := newFixture(t, Options{}).site.ingester
	for _, stepMs := range []int64{1, 40, 1000, 2500, auditPeriodMs, maxUptimeStepMs} {
		var turnCounts [deviceCount]int
		for endMs := i.uptimeMs + auditPeriodMs; i.uptimeMs < endMs; {
			i.entry.previousUptimeMs, i.uptimeMs = i.uptimeMs, i.uptimeMs+stepMs
			for turn, end := i.selectAuditTurns(deviceCount); turn < end; turn++ {
				turnCounts[turn%deviceCount]++
			}
		}
		expect.Equal(t, fmt.Sprint("turn counts with steps of ", stepMs), turnCounts[:],
			slices.Repeat([]int{1}, deviceCount))
	}
}

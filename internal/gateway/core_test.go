package gateway

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/linksim"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func makeConditions(rateKbps float64) linkemu.Conditions {
	conditions := linkemu.DefaultConditions()
	conditions.RateKbps = rateKbps
	return conditions
}

func TestP2HighLagThroughTheDeathOfEachReplica(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, 600, 0)
	start := s.shore.Downlink.GetCounters(s.now, 0).TransmittedBytes
	for replica := range 2 * linksim.ReplicaCount {
		s.shore.Kill(s.now, replica/2)
		s.run(3 * time.Second)
		s.shore.Restart(replica / 2)
		s.run(3 * time.Second)
	}
	s.expectLag(schema.High, 1, 1200*time.Millisecond)
	s.expectNominal()
	if kbps := (s.shore.Downlink.GetCounters(s.now, 0).TransmittedBytes - start) * 8 / 36_000; kbps > 40 {
		t.Errorf("the downlink carried %d kbps, expected at most 40", kbps)
	}
}

func TestP5OverloadDegradesByPriorityWithoutOscillation(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(1200), 1, 600)
	s.sampleBits = 5 * 1200 / 480.0
	s.run(500 * time.Millisecond)
	if widened, _ := s.countDegraded(); widened[schema.Low] == 0 {
		t.Error("nothing is widened 500 ms after demand rose to five times the link")
	}
	s.run(15 * time.Second)
	if _, shed := s.countDegraded(); shed[schema.High] > 0 || shed[schema.Normal] > 0 && shed[schema.Low] < 600 {
		t.Errorf("%v lanes are shed, which is not in order of priority", shed)
	}
	s.expectLag(schema.High, 0.999, 2*time.Second)
	s.run(15 * time.Second)
	s.resetMeasurements()
	s.run(30 * time.Second)
	if s.changeCount > 60 {
		t.Errorf("%d allocations changed under constant demand", s.changeCount)
	}
	s.sampleBits = 1
	s.run(10 * time.Second)
	s.expectNominal()
}

func TestShortPeakUsesTheLagLimitInsteadOfWidening(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(1000), 1, 600)
	s.sampleBits = 2.3
	s.run(10 * time.Second)
	s.sampleBits = 1
	s.run(10 * time.Second)
	if s.changeCount > 0 {
		t.Errorf("%d allocations changed", s.changeCount)
	}
	s.expectLag(schema.Low, 0.99, 10*time.Second)
}

func TestP2GatewayFollowsAnUnannouncedFade(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newTestSite(t, linkemu.Conditions{
			RateKbps: 4000, DelayMs: 300, JitterMs: 20, LossPercent: 5, LossBurst: 4,
		}, seed, 600, 0)
		s.sampleBits = 2
		for _, rate := range []float64{1500, 800, 400} {
			s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = rate })
			s.run(3 * time.Second)
			s.resetMeasurements()
			s.run(12 * time.Second)
			s.expectLag(schema.High, 0.98, 2*time.Second)
			if kbps := float64(convertToKbps(s.cores[0].sender.GetCapacity())); kbps < 0.8*rate || kbps > 1.1*rate {
				t.Errorf("seed %d: the estimate is %v kbps on a link of %v", seed, kbps, rate)
			}
		}
		s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 4000 })
		s.run(12 * time.Second)
		s.expectNominal()
	}
}

func TestSlowlyGrowingQueueIsNotLearnedAsNormal(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(1000), 1, 600)
	s.startBackfill()
	s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 983 })
	for range 90 {
		s.run(time.Second)
		if queued := s.shore.Uplink.GetCounters(s.now, 0).QueuedBytes; queued > 983*300/8 {
			t.Fatalf("at %v the link's queue holds %d bytes, more than 300 ms", s.now, queued)
		}
	}
}

func TestRandomLossAndLongerDelayAreNoFade(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{
		RateKbps: 4000, DelayMs: 300, LossPercent: 20, DuplicatePercent: 2, ReorderPercent: 5,
	}, 1, 600)
	s.run(20 * time.Second)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.DelayMs = 450 })
	s.run(10 * time.Second)
	if s.cores[0].sender.IsFaded() || s.changeCount > 0 {
		t.Errorf("the estimate is %d kbps and %d allocations changed", convertToKbps(s.cores[0].sender.GetCapacity()),
			s.changeCount)
	}
}

func TestP2HighIsFreshSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	for _, down := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		s := newTestSite(t, makeConditions(700), 1, 600)
		s.setLink(func(conditions *linkemu.Conditions) {
			conditions.UplinkDown, conditions.DownlinkDown = down[0], down[1]
		})
		s.run(time.Minute)
		if s.devices[0].heartbeat.LinkUp {
			t.Errorf("%v: devices are told that the link is up", down)
		}
		s.setLink(func(conditions *linkemu.Conditions) {
			conditions.UplinkDown, conditions.DownlinkDown = false, false
		})
		s.run(3 * time.Second)
		s.resetMeasurements()
		s.run(3 * time.Second)
		s.expectLag(schema.High, 0.99, 2*time.Second)
	}
}

func TestBackfillTakesSpareCapacityOnly(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, 400, 200)
	s.run(10 * time.Second)
	before := s.getLag(schema.High, 0.99)
	s.startBackfill()
	s.run(40 * time.Second)
	s.expectLag(schema.High, 0.99, before+100*time.Millisecond)
	if kbps := s.backfillBytes * 8 / 40_000; kbps < 4*480 {
		t.Errorf("backfill ran at %d kbps, expected four times the live payload", kbps)
	}
	if counters := s.shore.Uplink.GetCounters(s.now, 0); counters.OverflowPackets > 0 || counters.QueuedBytes > 20_000 {
		t.Errorf("two gateways overran the link: %d packets dropped, %d bytes queued", counters.OverflowPackets,
			counters.QueuedBytes)
	}
}

func TestLiveFramesAreLongWhileBackfillWaitsForTheLink(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(300), 1, 100)
	before := s.cores[0].allocation
	s.startBackfill()
	s.run(20 * time.Second)
	during := s.cores[0].allocation
	for priority, schedule := range during.Schedules {
		if previous := before.Schedules[priority].Interval; schedule.Interval <= previous {
			t.Errorf("priority %d has an interval of %v, expected more than %v", priority, schedule.Interval, previous)
		}
	}
	if !before.AllowsLeases || !during.AllowsLeases {
		t.Errorf("AllowsLeases went from %v to %v, expected it to stay true", before.AllowsLeases, during.AllowsLeases)
	}
	s.expectLag(schema.High, 0.999, 2*time.Second)
}

func TestDegradationRevokesUnusedBackfillCredit(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(300), 1, 100)
	d := s.devices[0]
	d.core.HandleMessage(s.now, d.id, &lan.Status{BackfillPending: 1})
	s.runUntil(time.Second, func() bool { return d.heartbeat.BackfillCredit > 0 })
	s.sampleBits = 20
	s.runUntil(5*time.Second, func() bool { return d.heartbeat.BackfillCredit == 0 })
}

func TestBackfillLeavesCapacityOnASlowShore(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, 600)
	s.shore.ByteCost = time.Second / (2000 * 1000 / 8)
	s.run(10 * time.Second)
	before := s.getLag(schema.High, 0.99)
	s.startBackfill()
	s.run(10 * time.Second)
	s.expectLag(schema.High, 1, time.Second)
	s.resetMeasurements()
	s.run(50 * time.Second)
	s.expectLag(schema.High, 0.99, before+100*time.Millisecond)
	if kbps := s.backfillBytes * 8 / 60_000; kbps < 800 {
		t.Errorf("backfill ran at %d kbps, expected most of shore's spare 1200", kbps)
	}
}

func TestBackfillSpeedLimitsSamplesWhateverTheirSize(t *testing.T) {
	t.Parallel()
	for _, item := range []struct {
		deviceCount     int
		rowCount        uint32
		speed, expected float64
	}{
		{600, 4000, 0, 5.5 * 480_000},
		{600, 16_000, 0, 5.5 * 480_000},
		{600, 4000, 8, 8 * 480_000},
		{20, 4000, 0, 5.5 * 200_000},
	} {
		s := newTestSite(t, makeConditions(4000), 1, item.deviceCount)
		s.cores[0].options.BackfillSpeed, s.backfillRowCount = item.speed, item.rowCount
		s.startBackfill()
		s.run(10 * time.Second)
		s.backfillBytes = 0
		s.run(20 * time.Second)
		rate := float64(s.backfillBytes) / backfillFrameSize * float64(
			item.rowCount*testHello.ChannelCounts[schema.High]) / 20
		if math.Abs(rate/item.expected-1) > 0.08 {
			t.Errorf("%+v: backfill ran at %.0f samples a second", item, rate)
		}
	}
}

func TestSecondDeviceWithOneNameIsRefusedAndReported(t *testing.T) {
	s := newTestSite(t, makeConditions(4000), 1, 1)
	existing, duplicate := s.devices[0], s.addDevice(s.cores[0], "wtg0", 2)
	s.run(2 * time.Second)
	statuses := s.shore.Demux.TakeStatuses()
	if existing.refusal != "" || !strings.Contains(duplicate.refusal, "another device") ||
		statuses[len(statuses)-1].NameConflicts != 1 {
		t.Errorf("refusals are %q and %q, and the status is %+v", existing.refusal, duplicate.refusal,
			statuses[len(statuses)-1])
	}
	if again := s.addDevice(s.cores[0], "wtg0", 1); again.refusal != "" || existing.refusal == "" {
		t.Errorf("a reconnection gave refusals %q and %q, expected it to replace the old connection", again.refusal,
			existing.refusal)
	}
}

func TestProtocolViolationsAreRefusedWithTheirCause(t *testing.T) {
	for cause, message := range map[string]lan.Message{
		"expected 1":        &lan.Frame{Class: lan.ClassControl, Sequence: 5},
		"cannot have class": &lan.Frame{Class: lan.ClassControl, Segment: 9},
		"is not expected":   &lan.Heartbeat{},
		"a repeated Hello":  &lan.Hello{Incarnation: 99},
	} {
		s := newTestSite(t, makeConditions(4000), 1, 1)
		s.cores[0].HandleMessage(s.now, 0, message)
		if !strings.Contains(s.devices[0].refusal, cause) {
			t.Errorf("%+v was refused with %q, expected %q", message, s.devices[0].refusal, cause)
		}
	}
}

func TestSchemaUploadsPassQueuedRegistrations(t *testing.T) {
	s := newTestSite(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, 1, 1)
	for range 600 {
		s.addDevice(s.cores[0], fmt.Sprint("wtg", len(s.devices)), 1)
	}
	upload := protocol.SchemaUpload{Schema: expect.Must(schema.New([]schema.Channel{{Name: "speed"}}))}
	for _, d := range []*testDevice{s.devices[500], s.devices[400]} {
		d.core.HandleMessage(s.now, d.id, &lan.Frame{Class: lan.ClassControl, Sequence: 1, Payload: upload.Append(nil)})
	}
	// No device writes a row, so only control messages use the link.
	for end := s.now + time.Second; s.now < end; s.now += TickInterval {
		expect.NoError(t, s.shore.Step(s.now))
		s.cores[0].Tick(s.now)
	}
	expect.Equal(t, "schemas on shore", s.schemaCount, 2)
}

func TestNoBlockGoesToTheDeadLeader(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 100)
	for range linksim.ReplicaCount {
		leader, blockCount := s.shore.GetLeader(), 0
		s.dropsPacket = func(pathIndex int, packet []byte) bool {
			if pathIndex == leader {
				blockCount += len(parsePacket(packet).Blocks)
			}
			return false
		}
		s.shore.Kill(s.now, leader)
		s.run(3 * time.Second)
		expect.Equal(t, fmt.Sprint("blocks sent to replica ", leader), blockCount, 0)
		s.shore.Restart(leader)
		s.run(5 * time.Second)
	}
}

package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

func TestP2SecondLossDoesNotMakeHighStaleOnAFullLink(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 400, DelayMs: 300, LossPercent: 2}, 1, 600)
	s.sampleBits = 2.5
	s.run(15 * time.Second)
	s.resetMeasurements()
	s.run(2 * time.Minute)
	s.expectLag(schema.High, 1, 2*time.Second)
}

func TestP5CollapseOfTheRateWidensAtOnce(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, 600)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 260 })
	// No sign of the collapse can reach the gateway within the round trip of 600 ms.
	if elapsed := s.runUntil(5*time.Second, s.isDegraded); elapsed > 1100*time.Millisecond {
		t.Errorf("the first lane was widened after %v, expected at most 500 ms after the round trip", elapsed)
	}
	s.run(10 * time.Second)
	s.expectLag(schema.High, 1, 2*time.Second)
}

func TestP5LanesShedInASurgeAreNotShedTwiceAndReturnSoon(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(650), 1, 600)
	s.sampleBits = 9
	s.run(3 * time.Second)
	for range 200 {
		_, before := s.countDegraded()
		s.run(testRowPeriod)
		if _, shed := s.countDegraded(); shed[schema.Low] == 0 || shed[schema.Normal] > before[schema.Normal] || shed[schema.High] > 0 {
			t.Fatalf("at %v the shed counts went from %v to %v under constant demand", s.now, before, shed)
		}
	}
	s.sampleBits = 0.6
	if elapsed := s.runUntil(time.Minute, func() bool { return !s.isDegraded() }); elapsed > 8*time.Second {
		t.Errorf("nominal bounds returned after %v, expected at most 8 s, which leaves 2 s for a frame to arrive", elapsed)
	}
}

func TestGatewayKeepsTheLevelOfADeviceThatItTakesOver(t *testing.T) {
	s := newTestSite(t, makeConditions(4000), 1, 1)
	s.run(TickInterval)
	d := s.addDevice(s.cores[0], "wtg1", 1)
	s.cores[0].HandleMessage(s.now, d.id, &lan.Frame{Class: lan.ClassLow, Segment: 99, Sequence: 7, Level: 3, Resent: true, Payload: []byte{1, 2, 3}})
	s.run(TickInterval)
	if level := d.heartbeat.Allocations[schema.Low].Level; level != 3 {
		t.Errorf("level = %d, expected the 3 of the resent frame", level)
	}
	s.run(time.Second)
	s.expectNominal()
}

func TestFullPacketsDoNotShortenTheHighInterval(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(383), 1, 600)
	s.sampleBits = 6
	for range 45 {
		if s.run(time.Second); s.cores[0].allocator.current.intervals[schema.High] != 800*time.Millisecond {
			t.Fatalf("at %v the interval is %v, expected 800 ms", s.now, s.cores[0].allocator.current.intervals[schema.High])
		}
	}
}

func TestP2StandbyTakesOverAtTheFadedRate(t *testing.T) {
	t.Parallel()
	for rateKbps, maxLag := range map[float64]time.Duration{4000: 700 * time.Millisecond, 400: 2 * time.Second, 150: 3 * time.Second} {
		// The offsets cover the period of the standby's empty packets.
		for offset := time.Duration(0); offset < time.Second; offset += 300 * time.Millisecond {
			t.Run(fmt.Sprint(rateKbps, "kbps/", offset), func(t *testing.T) {
				t.Parallel()
				s := newTestSite(t, makeConditions(4000), 1, 600, 0)
				s.sampleBits = 0.5
				s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = rateKbps })
				s.run(20*time.Second + offset)
				s.resetMeasurements()
				s.killFirstGateway()
				for range 100 {
					s.run(testRowPeriod)
					_, shed := s.countDegraded()
					if kbps := float64(convertToKbps(s.cores[0].sender.GetCapacity())); kbps < 0.8*rateKbps || kbps > 1.2*rateKbps || shed[schema.High] > 0 {
						t.Fatalf("at %v the capacity is %v kbps and %d High lanes are shed, expected about %v and 0", s.now, kbps, shed[schema.High], rateKbps)
					}
				}
				s.expectLag(schema.High, 1, maxLag)
			})
		}
	}
}

func TestFastGrowthWidensBeforeABacklogBuilds(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(700), 1, 600)
	s.expectNominal()
	for !s.isDegraded() {
		s.sampleBits *= 1.04
		s.run(testRowPeriod)
	}
	if wait := s.cores[0].sender.GetWait(s.now, link.Normal); wait > 550*time.Millisecond {
		t.Errorf("frames at nominal bounds had queued for %v at the first widening, expected at most 550 ms", wait)
	}
}

func TestFastGrowthFromALightLoadToAShortPeakWidensNothing(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(3000), 1, 600)
	for s.sampleBits < 7 {
		s.sampleBits *= 1.04
		s.run(testRowPeriod)
	}
	if s.run(3 * time.Second); s.changeCount > 0 {
		t.Errorf("%d allocations changed, expected none because the backlog fits the lag limits", s.changeCount)
	}
}

func TestShoreLearnsOfTheEndOfLeasesWithoutWaitingForTheNextStatus(t *testing.T) {
	s := newTestSite(t, linkemu.Conditions{RateKbps: 400, DelayMs: 300}, 1, 30)
	s.run(2 * testRowPeriod)
	s.sampleBits = 60
	s.runUntil(time.Second, func() bool { return !s.devices[0].heartbeat.LeasesAllowed })
	s.run(400 * time.Millisecond)
	statuses := s.shore.Demux.TakeStatuses()
	if last := statuses[len(statuses)-2:]; !last[0].LeasesAllowed || last[1].LeasesAllowed {
		t.Errorf("the last statuses are %+v, expected LeasesAllowed to turn false", last)
	}
}

func TestEmptyKeyframeOvertakesTheBacklogOfItsClass(t *testing.T) {
	s := newTestSite(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300}, 1, 2)
	var delivered []uint32
	s.shore.Deliver = func(message protocol.Message) { delivered = append(delivered, message.Segment.Number) }
	s.cores[0].HandleMessage(s.now, 0, &lan.Frame{Class: lan.ClassLow, Segment: 98, RowCount: 1, Payload: make([]byte, 50_000)})
	s.run(testRowPeriod)
	s.cores[0].HandleMessage(s.now, 1, &lan.Frame{Class: lan.ClassLow, Segment: 99, Payload: []byte{1}})
	s.run(time.Second)
	if !slices.Contains(delivered, 99) || slices.Contains(delivered, 98) {
		t.Errorf("segments %v were delivered, expected 99 and not yet 98", delivered)
	}
	if s.run(10 * time.Second); !slices.Contains(delivered, 98) {
		t.Error("the overtaken frame of segment 98 was not delivered")
	}
}

func TestConnectingDevicesAreNoGrowth(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(370), 1, 0)
	s.sampleBits = 0.5
	for index := range 600 {
		s.addDevice(s.cores[0], fmt.Sprint("wtg", index), 1)
	}
	if s.run(15 * time.Second); s.changeCount > 0 {
		t.Errorf("%d allocations changed, expected none because the demand fits", s.changeCount)
	}
}

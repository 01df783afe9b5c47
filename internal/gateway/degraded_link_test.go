package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/sim/linkemu"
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

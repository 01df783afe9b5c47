package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestP2LateTicksDoNotStarveTheLanes(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 600)
	// The pacer makes up for 30 ms of each tick, so the link still carries 1,200 kbps.
	s.tickInterval, s.sampleBits = 100*time.Millisecond, 2
	s.run(time.Minute)
	s.expectLag(schema.High, 1, 2*time.Second)
	s.expectLag(schema.Low, 1, 10*time.Second)
}

// A frame of High has about 1 byte, and 5 more if it shares no checksum.
func TestP2SmallFramesStayFreshInADeepFade(t *testing.T) {
	t.Parallel()
	for _, rateKbps := range []float64{18, 22, 26} {
		s := newEmptyTestSite(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300}, 1)
		s.sampleBits = 0.05
		s.addGateway(schema.DefaultLagLimits(), 90)
		s.run(15 * time.Second)
		s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = rateKbps })
		s.run(30 * time.Second)
		s.resetMeasurements()
		s.run(30 * time.Second)
		s.expectLag(schema.High, 1, 2*time.Second)
		s.expectLag(schema.Normal, 1, 10*time.Second)
		_, shed := s.countDegraded()
		expect.Equal(t, "shed lanes", shed, [schema.PriorityCount]int{})
	}
}

func TestLanesWithEqualDeadlinesAlternateBetweenPriorities(t *testing.T) {
	var r requester
	var lanes [4]lane
	for index := range lanes {
		lanes[index] = newLane(&r, schema.Normal+schema.Priority(index%2), &testHello)
		lanes[index].setState(laneWaiting)
	}
	schedule := allocator.Schedule{Interval: time.Second, MaxInterval: 9 * time.Second}
	for index := range lanes {
		next := r.findEarliestDeadline(time.Minute, &schedules{schedule, schedule, schedule},
			[]schema.Priority{schema.Normal, schema.Low})
		if next != &lanes[index] {
			t.Fatalf("request %d went to lane %d, expected %d", index, next.serial, lanes[index].serial)
		}
		next.setState(laneRequested)
		next.handleFrame(time.Minute, 0)
	}
}

func TestLongLagLimitOfOnePriorityKeepsTheOtherFresh(t *testing.T) {
	t.Parallel()
	for longer, shorter := range map[schema.Priority]schema.Priority{
		schema.Low: schema.Normal, schema.Normal: schema.Low,
	} {
		limits := schema.DefaultLagLimits()
		limits[longer] = 20 * time.Minute
		s := newTestSiteWithLimits(t, linkemu.Conditions{RateKbps: 64, DelayMs: 300}, limits, 1, 2)
		s.sampleBits = 45
		for range 900 {
			s.run(time.Second)
			// A device abandons a frame that is unsaved for 30 s.
			if wait := s.cores[0].sender.GetWait(s.now, linkClasses[longer]); wait > 10*time.Second {
				t.Fatalf("at %v a frame of %v has been queued for %v, expected at most 10s", s.now, longer, wait)
			}
		}
		s.expectLag(shorter, 1, limits[shorter])
		s.expectLag(longer, 1, limits[longer])
		if s.changeCount > 0 {
			t.Errorf("%d allocations changed, expected none because the demand fits", s.changeCount)
		}
	}
}

func TestLagLimitOfADayDoesNotDelayRecovery(t *testing.T) {
	t.Parallel()
	limits := schema.DefaultLagLimits()
	limits[schema.Low] = 24 * time.Hour
	s := newTestSiteWithLimits(t, linkemu.Conditions{RateKbps: 128, DelayMs: 300}, limits, 1, 20)
	s.sampleBits = 4.5
	s.startBackfill()
	for _, rateKbps := range []float64{20, 128} {
		s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = rateKbps })
		s.backfillBytes = 0
		s.run(90 * time.Second)
		expect.Equal(t, "is degraded", s.isDegraded(), rateKbps < 128)
	}
	expect.Equal(t, "backfill has resumed", s.backfillBytes > 0, true)
	expect.Equal(t, "leases are allowed", s.cores[0].allocation.AllowsLeases, true)
}

// A packet takes longer than a row's period, so frames of single rows would meet in the queue and share no checksum.
func TestNarrowLinkDoesNotAlternateWithFramesOfSingleRows(t *testing.T) {
	t.Parallel()
	s := newEmptyTestSite(t, linkemu.Conditions{RateKbps: 20, DelayMs: 300}, 1)
	s.sampleBits = 0.05
	s.addGateway(schema.DefaultLagLimits(), 40)
	s.run(30 * time.Second)
	for range 600 {
		if s.run(testRowPeriod); s.cores[0].allocation.Schedules[schema.High].Interval == 0 {
			t.Fatalf("at %v each row is sent at once", s.now)
		}
	}
}

// A packet takes longer than the delay of High's parity, which therefore is as large as High.
func TestParityOfANarrowLinkLeavesNormalFresh(t *testing.T) {
	t.Parallel()
	s := newEmptyTestSite(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300, LossPercent: 1}, 1)
	s.sampleBits = 0.3
	s.addGateway(schema.DefaultLagLimits(), 150)
	s.run(15 * time.Second)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 16 })
	s.run(time.Minute)
	s.resetMeasurements()
	s.run(2 * time.Minute)
	s.expectLag(schema.High, 0.999, 2*time.Second)
	s.expectLag(schema.Normal, 0.99, 10*time.Second)
}

// runNarrowLink measures two minutes of deviceCount devices, which begin a minute after a fade to rateKbps.
func runNarrowLink(t *testing.T, deviceCount int, sampleBits, rateKbps float64, seed uint64) *testSite {
	s := newEmptyTestSite(t, linkemu.Conditions{RateKbps: 100, DelayMs: 300, LossPercent: 1}, seed)
	s.sampleBits = sampleBits
	s.addGateway(schema.DefaultLagLimits(), deviceCount)
	s.run(15 * time.Second)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = rateKbps })
	s.run(time.Minute)
	s.resetMeasurements()
	s.run(2 * time.Minute)
	s.expectLag(schema.High, 0.999, 2*time.Second)
	return s
}

// On 16 and 20 kbps High is late at the start of every packet. On 28 kbps parity is over half as large as High.
func TestNarrowLinkKeepsNormalAndLowFresh(t *testing.T) {
	t.Parallel()
	for _, s := range []*testSite{
		runNarrowLink(t, 120, 0.3, 16, 2), runNarrowLink(t, 150, 0.3, 20, 1), runNarrowLink(t, 150, 1, 28, 2),
		runNarrowLink(t, 150, 1, 28, 3), runNarrowLink(t, 150, 1, 28, 4),
	} {
		s.expectLag(schema.Normal, 0.99, 10*time.Second)
		s.expectLag(schema.Low, 0.99, 10*time.Second)
	}
}

func TestHighIsWidenedUntilLowIsFreshOnANarrowLink(t *testing.T) {
	t.Parallel()
	lag := runNarrowLink(t, 150, 1, 32, 1).getLag(schema.Low, 0.99)
	expect.Failure(t, lag > 10*time.Second, "the 99th percentile of low's lag is %v, expected at most 10s", lag)
}

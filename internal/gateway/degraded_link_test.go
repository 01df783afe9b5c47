package gateway

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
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
	for _, sampleBits := range []float64{1, 1.5} {
		t.Run(fmt.Sprint(sampleBits, "bits"), func(t *testing.T) {
			t.Parallel()
			s := newTestSite(t, makeConditions(4000), 1, 600)
			s.sampleBits = sampleBits
			s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 260 })
			// No sign of the collapse can reach the gateway within the round trip of 600 ms.
			if elapsed := s.runUntil(5*time.Second, s.isDegraded); elapsed > 1100*time.Millisecond {
				t.Errorf("the first lane was widened after %v, expected at most 500 ms after the round trip", elapsed)
			}
			// At 1.5 bits the first estimate is above the link's rate for another 200 ms.
			if kbps := convertToKbps(s.cores[0].sender.GetCapacity()); sampleBits == 1 && kbps > 260 {
				t.Errorf("the capacity is %v kbps at the first widening, expected at most 260", kbps)
			}
			s.run(10 * time.Second)
			s.expectLag(schema.High, 1, 2*time.Second)
		})
	}
}

// A block of High may need a repair while the backlog of the collapse drains.
func TestP2LossAfterACollapseOfTheRateKeepsHighFresh(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{2, 3, 4} {
		s := newTestSite(t, makeConditions(4000), seed, 600)
		s.sampleBits = 1.5
		s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 260 })
		s.run(16 * time.Second)
		s.expectLag(schema.High, 1, 2*time.Second)
	}
}

// A full queue drops large packets and admits small ones, as a path with a smaller MTU does.
func TestCollapseOfTheRateKeepsTheMTU(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := newTestSite(t, makeConditions(4000), seed, 300)
		s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 100 })
		for range 50 {
			s.run(testRowPeriod)
			if mtu, _ := s.cores[0].sender.GetMTU(); mtu != link.MaxMTU {
				t.Fatalf("seed %d: at %v the MTU is %d, expected %d", seed, s.now, mtu, link.MaxMTU)
			}
		}
	}
}

func TestP5SurgeIsAnsweredOnceAndUndoneSoon(t *testing.T) {
	t.Parallel()
	// At 7 bits Normal and Low are decimated, and at 9 a part of High is widened too.
	for _, sampleBits := range []float64{7, 9} {
		t.Run(fmt.Sprint(sampleBits, "bits"), func(t *testing.T) {
			t.Parallel()
			s := newTestSite(t, makeConditions(626), 1, 600)
			s.sampleBits = sampleBits
			s.run(3 * time.Second)
			s.changeCount = 0
			s.run(27 * time.Second)
			if widened, shed := s.countDegraded(); widened[schema.Low] != 600 || shed != [3]int{} || s.changeCount > 0 {
				t.Errorf("%v lanes are widened and %v shed, and %d allocations changed under constant demand",
					widened, shed, s.changeCount)
			}
			s.expectLag(schema.High, 0.999, 2*time.Second)
			s.expectLag(schema.Low, 0.99, 10*time.Second)
			s.expectRecoveryFromSurge()
		})
	}
}

func TestP5LanesThatUnderstateTheirCostStayFresh(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(300), 1, 100)
	for _, d := range s.devices {
		d.unreportedShare = 0.75
	}
	// Even at max_bound the rows exceed the link, although their reports fit.
	s.sampleBits = 12
	s.run(40 * time.Second)
	s.expectLag(schema.Normal, 0.999, 10*time.Second)
	s.expectLag(schema.Low, 0.999, 10*time.Second)
}

func TestP5LanesShedInASurgeAreNotShedTwiceAndReturnSoon(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(650), 1, 600)
	// Even decimated, Low and a third of Normal do not fit. They are shed before their lag limit has passed.
	s.sampleBits = 29
	s.run(10 * time.Second)
	for range 200 {
		_, before := s.countDegraded()
		s.run(testRowPeriod)
		_, shed := s.countDegraded()
		if shed != before || shed[schema.Low] != 600 || shed[schema.Normal] == 0 || shed[schema.High] > 0 {
			t.Fatalf("at %v the shed counts went from %v to %v under constant demand", s.now, before, shed)
		}
	}
	s.expectRecoveryFromSurge()
}

func (s *testSite) expectRecoveryFromSurge() {
	s.t.Helper()
	s.sampleBits = 0.6
	if elapsed := s.runUntil(time.Minute, func() bool { return !s.isDegraded() }); elapsed > 8*time.Second {
		s.t.Errorf("nominal bounds returned after %v, expected at most 8 s, which leaves 2 s for a frame to arrive",
			elapsed)
	}
}

func TestGatewayKeepsTheStepOfADeviceThatItTakesOverUntilThereIsRoom(t *testing.T) {
	s := newTestSite(t, makeConditions(4000), 1, 1, 0)
	expected := lan.Step{Level: 3, Decimated: true}
	s.devices[0].heartbeat.Allocations[schema.Low].Step = expected
	s.killFirstGateway()
	if step := s.devices[0].heartbeat.Allocations[schema.Low].Step; step != expected {
		t.Errorf("step = %+v, expected the device's %+v", step, expected)
	}
	s.run(time.Second)
	s.expectNominal()
}

func TestFullPacketsDoNotShortenTheHighInterval(t *testing.T) {
	t.Parallel()
	for _, lossPercent := range []float64{0, 1} {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 383, DelayMs: 300, LossPercent: lossPercent}, 1, 600)
		s.sampleBits = 6
		for elapsedS := range 45 {
			s.run(time.Second)
			schedule := s.cores[0].allocation.Schedules[schema.High]
			if schedule.Interval < 8*testRowPeriod {
				t.Fatalf("%v%% loss: at %v the interval is %v, expected at least 8 rows", lossPercent, s.now,
					schedule.Interval)
			}
			// A packet's sending time in the base round trip would lower MaxInterval to 850 ms, which is still 8 rows.
			if elapsedS >= 5 && schedule.MaxInterval < 870*time.Millisecond {
				t.Fatalf("%v%% loss: at %v MaxInterval is %v, expected at least 870 ms", lossPercent, s.now,
					schedule.MaxInterval)
			}
		}
	}
}

func TestP2StandbyProbesLeaveNoQueueOnASlowLink(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 20, DelayMs: 300}, 1, 40, 0)
	s.sampleBits = 3
	s.run(20 * time.Second)
	before := s.shore.Uplink.GetCounters(s.now, 0).OverflowPackets
	s.resetMeasurements()
	s.run(2 * time.Minute)
	if count := s.shore.Uplink.GetCounters(s.now, 0).OverflowPackets - before; count > 0 {
		t.Errorf("the link's queue dropped %d packets", count)
	}
	s.expectLag(schema.High, 1, 2*time.Second)
}

func TestP2SmallSiteFollowsAFadeTo20Kbps(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, 8, 0)
	s.setLink(func(conditions *linkemu.Conditions) { conditions.RateKbps = 20 })
	s.run(15 * time.Second)
	s.resetMeasurements()
	s.run(time.Minute)
	if kbps := convertToKbps(s.cores[0].sender.GetCapacity()); kbps > 20 {
		t.Errorf("the capacity is %d kbps, expected at most 20", kbps)
	}
	s.expectLag(schema.High, 0.99, 2*time.Second)
}

// A share in proportion to one device would not even carry its gateway's keepalives.
func TestP2DeviceAloneOnAGatewayStaysFreshOnASlowLink(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(128), 1, 99, 1)
	s.run(25 * time.Second)
	s.expectLag(schema.High, 1, 3*time.Second)
}

func TestP2StandbyTakesOverAtTheFadedRate(t *testing.T) {
	t.Parallel()
	for rateKbps, maxLag := range map[float64]time.Duration{
		4000: 700 * time.Millisecond, 400: 2 * time.Second, 150: 3 * time.Second,
	} {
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
					if kbps := float64(convertToKbps(s.cores[0].sender.GetCapacity())); kbps < 0.8*rateKbps ||
						kbps > 1.2*rateKbps || shed[schema.High] > 0 {
						t.Fatalf("at %v the capacity is %v kbps and %d High lanes are shed, expected about %v and 0",
							s.now, kbps, shed[schema.High], rateKbps)
					}
				}
				s.expectLag(schema.High, 1, maxLag)
			})
		}
	}
}

func TestBacklogStaysAtTheDevices(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 700, DelayMs: 300}, 1, 600)
	s.sampleBits = 1.6
	core, hasBacklog := s.cores[0], false
	for range 1000 {
		s.run(TickInterval)
		hasBacklog = hasBacklog || core.allocation.Backlog > 20_000
		queued := core.measureQueues(s.now)
		if size := queued[schema.Normal] + queued[schema.Low]; size > 4*link.MaxPacketSize {
			t.Fatalf("at %v the gateway holds %v bytes of Normal and Low, expected at most 4 packets", s.now, size)
		}
	}
	if !hasBacklog {
		t.Error("the devices never had a backlog")
	}
}

func TestFastGrowthFromALightLoadToAShortPeakWidensNothing(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(3000), 1, 600)
	for s.sampleBits < 7 {
		s.sampleBits *= 1.04
		s.run(testRowPeriod)
	}
	s.run(3 * time.Second)
	if s.changeCount > 0 {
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

func TestConnectingDevicesAreNoGrowth(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(370), 1, 0)
	s.sampleBits = 0.5
	for index := range 600 {
		s.addDevice(s.cores[0], fmt.Sprint("wtg", index), 1)
	}
	s.run(15 * time.Second)
	if s.changeCount > 0 {
		t.Errorf("%d allocations changed, expected none because the demand fits", s.changeCount)
	}
}

func TestParityOfEveryPacketLeavesRoomForRetransmissions(t *testing.T) {
	t.Parallel()
	for _, deviceCount := range []int{20, 60} {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 12, DelayMs: 300, LossPercent: 1}, 1, deviceCount, 0)
		if elapsed := s.runUntil(2*time.Minute, s.cores[0].sender.IsStalled); elapsed <= 2*time.Minute {
			t.Errorf("the link of %d devices is stalled after %v", deviceCount, elapsed)
		}
	}
}

// Devices stay on an impaired gateway while the standby is disturbed.
func TestTwoLostProbesDoNotDisturbAStandby(t *testing.T) {
	t.Parallel()
	isDisturbedBy := func(lossCount int) bool {
		s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 0)
		s.run(15 * time.Second)
		s.dropsPacket = func(int, []byte) bool {
			lossCount--
			return lossCount >= 0
		}
		s.run(5 * time.Second)
		return s.cores[0].sender.IsDisturbed(s.now)
	}
	expect.Equal(t, "is disturbed by one loss", isDisturbedBy(1), false)
	expect.Failure(t, isDisturbedBy(2), "two losses in a row count as an outage")
}

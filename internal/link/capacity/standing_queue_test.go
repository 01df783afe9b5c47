package capacity_test

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link/capacity"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestQueueOfAnUnpacedBurstDrainsWithinThreeSeconds(t *testing.T) {
	const rateKbps = 200
	s := &scenario{conditions: linkemu.DefaultConditions(), load: rateKbps * bytesPerKilobit}
	s.conditions.RateKbps, s.conditions.LossPercent = rateKbps, 0
	s.estimator = capacity.NewEstimator(0.99 * s.load)
	s.uplink = linkemu.NewBottleneck(linkemu.Uplink, s.conditions, 1)
	getDelay := func() time.Duration {
		last := s.packets[s.receivedEnd-1]
		return last.ArrivalTime - last.SendTime
	}
	s.run(10 * time.Second)
	baseDelay := getDelay()
	for range 2 {
		s.sendPacket()
	}
	s.run(time.Second)
	if excess := getDelay() - baseDelay; excess < 90*time.Millisecond {
		t.Fatalf("the burst has added %v to the delay, expected at least 90ms", excess)
	}
	s.run(2 * time.Second)
	if excess := getDelay() - baseDelay; excess > 20*time.Millisecond {
		t.Errorf("the delay is still %v longer, expected at most 20ms", excess)
	}
	expect.Equal(t, "is faded", s.estimator.IsFaded(), false)
}

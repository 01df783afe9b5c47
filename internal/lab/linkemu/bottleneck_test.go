package linkemu

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// payloadSize makes a packet of 1000 bytes on the wire: 2 ms at 4 Mbps.
const payloadSize = 1000 - HeaderSize

type arrival struct {
	sequence int
	time     time.Duration
}

// drainUntil receives each packet at its deadline, up to limit.
func drainUntil(b *Bottleneck, limit time.Duration) (arrivals []arrival) {
	for deadline, found := b.NextDeadline(); found && deadline <= limit; deadline, found = b.NextDeadline() {
		if packet, ok := b.Receive(deadline); ok {
			arrivals = append(arrivals, arrival{packet.Destination.(int), deadline})
		}
	}
	return arrivals
}

func sendEvenly(b *Bottleneck, count int, spacing time.Duration) (arrivals []arrival) {
	payload := make([]byte, payloadSize)
	for sequence := range count {
		now := time.Duration(sequence) * spacing
		arrivals = append(arrivals, drainUntil(b, now)...)
		b.Send(now, Packet{payload, sequence})
	}
	return append(arrivals, drainUntil(b, math.MaxInt64)...)
}

func TestArrivalIsTransmissionTimePlusDelay(t *testing.T) {
	actual := sendEvenly(NewBottleneck(Uplink, Conditions{RateKbps: 4000, DelayMs: 300}, 1), 2, 0)
	if expected := []arrival{
		{0, 302 * time.Millisecond}, {1, 304 * time.Millisecond},
	}; !slices.Equal(actual, expected) {
		t.Fatalf("arrivals = %v, expected %v", actual, expected)
	}
}

func TestOverloadIsLimitedByRateAndQueue(t *testing.T) {
	b := NewBottleneck(Uplink, Conditions{RateKbps: 4000, QueueMs: 100}, 1)
	arrivals := sendEvenly(b, 10_000, time.Millisecond)
	if len(arrivals) != 5049 {
		t.Errorf("%d packets arrived, expected 4999 in 10 s and the 50 in the queue", len(arrivals))
	}
	for _, a := range arrivals {
		if delay := a.time - time.Duration(a.sequence)*time.Millisecond; delay > 100*time.Millisecond {
			t.Fatalf("packet %d took %v, more than the queue holds", a.sequence, delay)
		}
	}
	counters := b.GetCounters(11*time.Second, 0)
	if counters.OfferedBytes != 10_000_000 || counters.TransmittedBytes != 5_049_000 ||
		counters.OverflowPackets != 4951 {
		t.Errorf("counters = %+v", b.GetCounters(11*time.Second, NoIntervals))
	}
	if peak := counters.GetPeakKbps(time.Second); peak != 8000 || len(counters.Intervals) != 110 {
		t.Errorf("peak = %v kbps over %d intervals, expected 8000 over 110", peak, len(counters.Intervals))
	}
}

func TestLossHasTheConfiguredRateAndBurstLength(t *testing.T) {
	const count = 300_000
	for _, test := range []struct{ percent, burst, expectedBurst float64 }{
		{1, 1, 1.01}, {20, 1, 1.25}, {5, 4, 4}, {80, 2, 4},
	} {
		arrivals := sendEvenly(NewBottleneck(Uplink, Conditions{
			RateKbps: 4000, LossPercent: test.percent, LossBurst: test.burst,
		}, 1), count, 2*time.Millisecond)
		burstCount := 0
		for index := 1; index < len(arrivals); index++ {
			if arrivals[index].sequence > arrivals[index-1].sequence+1 {
				burstCount++
			}
		}
		lostCount := float64(count - len(arrivals))
		percent, burst := 100*lostCount/count, lostCount/float64(burstCount)
		if math.Abs(percent/test.percent-1) > 0.06 || math.Abs(burst/test.expectedBurst-1) > 0.06 {
			t.Errorf("%+v: lost %.2f%% in bursts of %.2f", test, percent, burst)
		}
	}
}

func TestOnlyReorderingChangesTheOrder(t *testing.T) {
	compareSequence := func(a, b arrival) int { return a.sequence - b.sequence }
	conditions := Conditions{RateKbps: 4000, JitterMs: 30, DuplicatePercent: 10}
	arrivals := sendEvenly(NewBottleneck(Uplink, conditions, 1), 10_000, 5*time.Millisecond)
	if !slices.IsSortedFunc(arrivals, compareSequence) || len(arrivals) < 10_900 || len(arrivals) > 11_100 {
		t.Errorf("expected about 11000 packets in order, got %d", len(arrivals))
	}
	conditions.ReorderPercent = 10
	arrivals = sendEvenly(NewBottleneck(Uplink, conditions, 1), 1000, 5*time.Millisecond)
	if slices.IsSortedFunc(arrivals, compareSequence) {
		t.Error("no packet was reordered")
	}
	if !slices.Equal(arrivals, sendEvenly(NewBottleneck(Uplink, conditions, 1), 1000, 5*time.Millisecond)) {
		t.Error("one seed gave two results")
	}
}

func TestRateChangeAppliesToQueuedPackets(t *testing.T) {
	b := NewBottleneck(Uplink, Conditions{RateKbps: 4000}, 1)
	for sequence := range 2 {
		b.Send(0, Packet{make([]byte, payloadSize), sequence})
	}
	b.SetConditions(time.Millisecond, Conditions{RateKbps: 400})
	if actual, expected := drainUntil(b, time.Hour),
		[]arrival{{0, 11 * time.Millisecond}, {1, 31 * time.Millisecond}}; !slices.Equal(actual, expected) {
		t.Fatalf("arrivals = %v, expected %v", actual, expected)
	}
}

func TestOutageDropsOnlyItsDirection(t *testing.T) {
	for direction, expectedCount := range map[Direction]int{Uplink: 0, Downlink: 2} {
		conditions := Conditions{RateKbps: 4000, DelayMs: 300}
		b := NewBottleneck(direction, conditions, 1)
		b.Send(0, Packet{nil, 0})
		conditions.UplinkDown = true
		b.SetConditions(100*time.Millisecond, conditions)
		b.Send(200*time.Millisecond, Packet{nil, 1})
		if arrivals := drainUntil(b, time.Hour); len(arrivals) != expectedCount {
			t.Errorf("direction %d delivered %d packets, expected %d", direction, len(arrivals), expectedCount)
		}
	}
}

func TestIntervalHistoryIsBounded(t *testing.T) {
	b := NewBottleneck(Uplink, DefaultConditions(), 1)
	b.Send(0, Packet{})
	b.Send(100*time.Hour, Packet{})
	counters := b.GetCounters(100*time.Hour+IntervalLength, 0)
	last := len(counters.Intervals) - 1
	if last >= maxIntervalCount || counters.FirstInterval+last != 3_600_000 || counters.Intervals[last] != HeaderSize {
		t.Fatalf("%d intervals from number %d end with %d bytes", last+1, counters.FirstInterval,
			counters.Intervals[last])
	}
}

func TestMergeNamesTheInvalidField(t *testing.T) {
	for change, expected := range map[string]string{
		`{"rate_kbps": 0}`: "rate_kbps", `{"rate": 1}`: `"rate"`, `{"loss_percent": "1"}`: "loss_percent",
	} {
		if _, err := DefaultConditions().Merge([]byte(change)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Merge(%s) = %v, expected an error about %s", change, err, expected)
		}
	}
}

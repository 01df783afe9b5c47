package check

import (
	"math"
	"testing"

	"twinsync.example/twinsync/internal/schema"
)

func TestBlindTime(t *testing.T) {
	isOfflineAt := func(fromRow, toRow int) func(int, int64) bool {
		return func(_ int, timeMs int64) bool { return getTimeMs(fromRow) <= timeMs && timeMs < getTimeMs(toRow) }
	}
	// The subscriber has the rows up to 10, so its value is past the lag limit from row 30 until row 90 arrives.
	for name, test := range map[string]struct {
		isOffline      func(int, int64) bool
		lastSampledRow int
		expectedMs     int64
	}{
		"one stall":                 {nil, rowCount, 6000},
		"an outage splits it":       {isOfflineAt(40, 70), rowCount, 2000},
		"an outage covers it":       {isOfflineAt(10, 90), rowCount, 0},
		"the channel stops earlier": {nil, 20, 1000},
	} {
		truth := newTruth("a", 0)
		for index, row := range truth.window.Load().rows {
			if index > test.lastSampledRow && index < 90 {
				row.qualities[speed.Channel] = schema.Absent
			}
		}
		checker := New([]*Truth{truth},
			Options{StartMs: startMs, EndMs: getTimeMs(rowCount), IsDeviceOffline: test.isOffline})
		subscriber := checker.AddSubscriber("subscriber")
		for _, index := range []int{10, 90} {
			subscriber.SampleLag(getTimeMs(index))
			subscriber.ObserveUpdate(speed, newSample(index, float64(index), 0.5))
		}
		subscriber.SampleLag(math.MaxInt64)
		blindMs := checker.Report().BlindMsMax
		if max(blindMs-test.expectedMs, test.expectedMs-blindMs) > SampleIntervalMs {
			t.Errorf("%s: the blind time is %d ms; expected %d", name, blindMs, test.expectedMs)
		}
	}
}

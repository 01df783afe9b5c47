package gateway

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/schema"
)

// The benchmarks report the High lag and the link use in virtual time. Run them with -benchtime 1x.

func BenchmarkRepair(b *testing.B) {
	for _, loss := range [][2]float64{{1, 1}, {1, 4}, {5, 4}} {
		for copyCount := range send.MaxCopyCount + 1 {
			b.Run(fmt.Sprintf("loss=%v/burst=%v/copies=%d", loss[0], loss[1], copyCount), func(b *testing.B) {
				measureTier(b, linkemu.Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: loss[0], LossBurst: loss[1]},
					tier{[3]time.Duration{0, time.Second, time.Second}, send.Policy{CopyCount: copyCount}})
			})
		}
	}
}

func BenchmarkFrameInterval(b *testing.B) {
	for _, intervals := range [][2]time.Duration{{0, 100}, {0, 500}, {0, 4000}, {200, 4000}, {500, 4000}, {800, 1000}, {800, 2000}, {800, 4000}, {1000, 4000}, {1200, 4000}} {
		high, other := intervals[0]*time.Millisecond, intervals[1]*time.Millisecond
		b.Run(fmt.Sprintf("high=%v/other=%v", high, other), func(b *testing.B) {
			measureTier(b, linkemu.DefaultConditions(), tier{[3]time.Duration{high, other, other}, send.Policy{BatchDelay: min(high, 30*time.Millisecond)}})
		})
	}
}

func measureTier(b *testing.B, conditions linkemu.Conditions, fixed tier) {
	const seconds = 200
	s := newTestSite(b, conditions, 7, 600)
	core := s.cores[0]
	for index := range core.allocator.tiers {
		core.allocator.tiers[index] = fixed
	}
	s.run(2 * time.Second)
	s.resetMeasurements()
	start := core.sender.GetCounters().Total
	s.run(seconds * time.Second)
	b.ReportMetric(float64(core.sender.GetCounters().Total-start)*8/1000/seconds, "kbps")
	for _, quantile := range []float64{0.99, 0.999, 1} {
		b.ReportMetric(float64(s.getLag(schema.High, quantile).Milliseconds()), fmt.Sprintf("p%v-ms", 100*quantile))
	}
}

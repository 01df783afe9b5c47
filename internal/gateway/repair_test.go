package gateway

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/sim/linkemu"
)

// BenchmarkRepair reports, in virtual time, the High lag and the link use of each repair policy
// and frame interval. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	policies := []link.Policy{{}, {CopyCount: 1}, {CopyCount: 2}, {ParityGroupSize: 4, ParityStride: 1}, {ParityGroupSize: 2, ParityStride: 1}, {ParityGroupSize: 3, ParityStride: 5}}
	for _, loss := range [][2]float64{{1, 1}, {1, 4}, {5, 4}} {
		for _, interval := range []time.Duration{0, 800 * time.Millisecond} {
			for _, policy := range policies {
				name := fmt.Sprintf("loss=%v/burst=%v/interval=%v/copies=%d/parity=%dx%d", loss[0], loss[1], interval, policy.CopyCount, policy.ParityGroupSize, policy.ParityStride)
				b.Run(name, func(b *testing.B) {
					policy.BatchDelay = min(interval, 30*time.Millisecond)
					measureTier(b, linkemu.Conditions{RateKbps: 4000, DelayMs: 300, LossPercent: loss[0], LossBurst: loss[1]},
						tier{[3]time.Duration{interval, time.Second, time.Second}, policy})
				})
			}
		}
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

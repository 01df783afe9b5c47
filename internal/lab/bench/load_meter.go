package bench

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/lab/localcluster"
)

// maxCheckerBusyFraction leaves the rest of a subscriber's time to the client's decoding. Above
// it, updates wait for the checker, and that wait is measured as lag.
const maxCheckerBusyFraction = 0.7

// loadMeter measures the share of time that one goroutine is busy, in periods of at least a second.
type loadMeter struct {
	periodStart  time.Time
	busyTime     time.Duration
	peakFraction float64
}

func (m *loadMeter) addBusyTime(from, to time.Time) {
	if m.periodStart.IsZero() {
		m.periodStart = from
	}
	m.busyTime += to.Sub(from)
	if length := to.Sub(m.periodStart); length >= time.Second {
		m.peakFraction = max(m.peakFraction, m.busyTime.Seconds()/length.Seconds())
		m.periodStart, m.busyTime = to, 0
	}
}

func (r *Result) addCheckerLoad(busyFraction float64) {
	r.CheckerBusyFraction = busyFraction
	if busyFraction > maxCheckerBusyFraction {
		r.Warnings = append(r.Warnings, fmt.Sprintf("bench's own readers fell behind (one was checking for %.0f%% "+
			"of a second), so lag is overstated; use fewer --subscribers or more cores", 100*busyFraction))
	}
}

// The limits beyond which the harness, and not the product, decides a figure.
const (
	maxDeviceLateMs      = 500
	maxBusyFraction      = 0.9
	maxSaturatedFraction = 0.05
	minPointReadFraction = 0.9
)

// addHarnessLoad warns if the simulated devices, the shared hosts, the machine or the point readers fell behind.
func (b *benchmark) addHarnessLoad() {
	result := &b.result
	warn := func(format string, arguments ...any) {
		result.Warnings = append(result.Warnings, fmt.Sprintf(format, arguments...))
	}
	if b.readerDelay > 0 {
		warn("the readers started %d ms after the devices, which counts as lag", b.readerDelay.Milliseconds())
	}
	for _, r := range b.runs {
		result.DeviceLateMsMax = max(result.DeviceLateMsMax, r.maxLateMs)
	}
	if result.DeviceLateMsMax > maxDeviceLateMs {
		warn("a simulated device wrote a row %d ms late, which counts as lag", result.DeviceLateMsMax)
	}
	result.MachineSaturatedFraction = b.getSaturatedFraction(func(from, to *usageSample) float64 {
		return 1 - (to.machineIdleS-from.machineIdleS)/(to.machineTotalS-from.machineTotalS)
	})
	if result.MachineSaturatedFraction > maxSaturatedFraction {
		warn("this machine had no idle cores for %.0f%% of the run, so lag is overstated and CPU use is unreliable",
			100*result.MachineSaturatedFraction)
	}
	for index, usage := range b.usageSamples[0].nodes {
		if usage.ThreadCount > 0 && usage.Role != localcluster.RoleTwin &&
			b.getSaturatedFraction(func(from, to *usageSample) float64 {
				return from.getCores(to, index) / float64(usage.ThreadCount)
			}) > maxSaturatedFraction {
			warn("the harness's process %s used all of its %d threads, so its sites' lag is overstated", usage.Name,
				usage.ThreadCount)
		}
	}
	if requested := b.getPointReadRate(); result.PointReadsPerS < minPointReadFraction*requested {
		warn("the point readers, which wait for each reply, made %.0f of %.0f reads a second", result.PointReadsPerS,
			requested)
	}
}

// getSaturatedFraction returns the share of the run in which getBusyFraction exceeded maxBusyFraction.
func (b *benchmark) getSaturatedFraction(getBusyFraction func(from, to *usageSample) float64) float64 {
	var saturatedTime time.Duration
	for index := range b.usageSamples[1:] {
		if from, to := &b.usageSamples[index], &b.usageSamples[index+1]; getBusyFraction(from, to) > maxBusyFraction {
			saturatedTime += to.at - from.at
		}
	}
	return saturatedTime.Seconds() / b.duration.Seconds()
}

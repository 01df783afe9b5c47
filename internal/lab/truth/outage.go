package truth

import (
	"slices"
	"strings"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
)

const (
	// releaseMargin is how long after every subscriber has replaced a value a point read may still return it.
	releaseMargin = 10 * time.Second
	// keptOutageTime is the start of an outage whose readings all stay in memory. It exceeds the
	// age of any frame that a device or gateway still holds after an outage.
	keptOutageTime = 2 * time.Minute
)

// Release frees the readings that no client can receive any more, at workload time at of a run that
// started at startMs.
func Release(checker *check.Checker, scenario *workload.Scenario, startMs int64, at time.Duration) {
	checker.ReleaseTruth(startMs+at.Milliseconds(), releaseMargin.Milliseconds())
	// Subscribers keep their values through an outage, and a lane resumes with its latest samples.
	// After a fault of its device, those can be earlier than the truth's latest.
	hasDeviceFault := slices.ContainsFunc(scenario.Events, func(event workload.Event) bool {
		return strings.HasPrefix(event.Target, "device")
	})
	if from, to, exists := scenario.FindLastOutage(at); exists && at < to && !hasDeviceFault {
		checker.ReleaseSuperseded(startMs+(from+keptOutageTime).Milliseconds(),
			startMs+(at-releaseMargin).Milliseconds())
	}
}

// OutageMeter measures the recovery from a run's last link outage. The outage's backfill has ended
// once the twin's count of backfilled readings is final.
type OutageMeter struct {
	backfillCount uint64
	backfillEnd   time.Duration
}

// ObserveBackfill notes the twin's count of backfilled readings at workload time at.
func (m *OutageMeter) ObserveBackfill(at time.Duration, readingCount uint64) {
	if readingCount != m.backfillCount {
		m.backfillCount, m.backfillEnd = readingCount, at
	}
}

// GetBackfillEnd returns the workload time at which the count of backfilled readings last changed.
func (m *OutageMeter) GetBackfillEnd() time.Duration { return m.backfillEnd }

// Measure returns nil if the scenario has no outage, or if the site did not recover during the run.
func (m *OutageMeter) Measure(report *check.Report, scenario *workload.Scenario, startMs int64) *check.Outage {
	duration := scenario.DurationS.Duration()
	from, to, exists := scenario.FindLastOutage(duration)
	if !exists || to > duration {
		return nil
	}
	getTimeMs := func(at time.Duration) int64 { return startMs + at.Milliseconds() }
	return report.MeasureOutage(getTimeMs(from), getTimeMs(to), getTimeMs(max(to, m.backfillEnd)))
}

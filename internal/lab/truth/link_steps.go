package truth

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// settleTime follows each change of the link, which the gateway learns of only from shore.
const settleTime = 3 * time.Second

// MeasureLateStaleMs returns the time for which any high stream was stale outside the settleTime of every change of
// the link, in a run that started at startMs.
func MeasureLateStaleMs(report *check.Report, scenario *workload.Scenario, startMs int64) (staleMs int64) {
	var changes []time.Duration
	for _, event := range scenario.Events {
		if event.ChangesLink() {
			changes = append(changes, event.AtS.Duration())
			if end, hasEnd := event.GetEnd(); hasEnd {
				changes = append(changes, end)
			}
		}
	}
	for _, sample := range report.Timeline {
		at, high := time.Duration(sample.TimeMs-startMs)*time.Millisecond, sample.Priorities[schema.High]
		isSettling := func(change time.Duration) bool { return at >= change && at <= change+settleTime }
		if high.FreshCount < high.StreamCount && !slices.ContainsFunc(changes, isSettling) {
			staleMs += check.SampleIntervalMs
		}
	}
	return staleMs
}

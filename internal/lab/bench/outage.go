package bench

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
)

// measureOutage describes the last link outage, or returns nil. Its backfill has ended once the
// twin's count of backfilled readings is final.
func (r *run) measureOutage(report *check.Report) *check.Outage {
	finalCount := r.statusSamples[len(r.statusSamples)-1].counters.GetBackfillReadings()
	backfillEnd := r.statusSamples[slices.IndexFunc(r.statusSamples, func(sample statusSample) bool {
		return sample.counters.GetBackfillReadings() == finalCount
	})].at
	getTimeMs := func(at time.Duration) int64 { return r.startMs + at.Milliseconds() }
	for _, record := range slices.Backward(r.cluster.ListEvents()) {
		if end, hasEnd := record.GetEnd(); record.Action == workload.ActionLinkDown && hasEnd {
			return report.MeasureOutage(getTimeMs(record.AtS.Duration()), getTimeMs(end), getTimeMs(max(end, backfillEnd)))
		}
	}
	return nil
}

package check

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/schema"
)

// warmUpMs is the start of a run that the baseline of an Outage leaves out, if the run allows.
const warmUpMs = 15_000

// Outage describes the recovery from a link outage. Durations count from the link's return.
type Outage struct {
	// HighFreshAfterMs is when every high stream was first fresh.
	HighFreshAfterMs int64 `json:"high_fresh_after_ms"`
	// BackfillMs is when the devices held no more rows for backfill.
	BackfillMs int64 `json:"backfill_ms"`
	// Before covers the time before the outage, and DuringBackfill that from HighFreshAfterMs to BackfillMs.
	Before         HighLag `json:"before"`
	DuringBackfill HighLag `json:"during_backfill"`
}

// HighLag describes the lag of high streams over part of a run.
type HighLag struct {
	// P99Ms is the 99th percentile of stream-seconds, rounded up to a multiple of 10 ms.
	P99Ms int64 `json:"high_lag_ms_p99"`
	MaxMs int64 `json:"high_lag_ms_max"`
}

// MeasureOutage describes an outage from startMs to endMs whose backfill ended at backfillEndMs.
// It returns nil if the high streams were not fresh again by the end of the timeline.
func (r *Report) MeasureOutage(startMs, endMs, backfillEndMs int64) *Outage {
	findIndex := func(timeMs int64) int {
		return sort.Search(len(r.Timeline), func(index int) bool { return r.Timeline[index].TimeMs >= timeMs })
	}
	afterReturn := r.Timeline[findIndex(endMs):]
	freshIndex := slices.IndexFunc(afterReturn, func(sample LagSample) bool {
		return sample.Priorities[schema.High].FreshCount == sample.Priorities[schema.High].StreamCount
	})
	if freshIndex < 0 {
		return nil
	}
	freshMs, firstMs := afterReturn[freshIndex].TimeMs, r.Timeline[0].TimeMs
	return &Outage{
		HighFreshAfterMs: freshMs - endMs,
		BackfillMs:       backfillEndMs - endMs,
		Before: summarizeHighLag(r.Timeline[findIndex(firstMs+
			min(warmUpMs, (startMs-firstMs)/2)):findIndex(startMs)]),
		DuringBackfill: summarizeHighLag(r.Timeline[findIndex(freshMs):findIndex(max(freshMs, backfillEndMs))]),
	}
}

func summarizeHighLag(samples []LagSample) (lag HighLag) {
	var counts [lagBucketCount]int64
	var streamCount int64
	for index := range samples {
		high := &samples[index].Priorities[schema.High]
		lag.MaxMs, streamCount = max(lag.MaxMs, high.MaxLagMs), streamCount+high.StreamCount
		for bucket, count := range samples[index].highLagCounts {
			counts[bucket] += int64(count)
		}
	}
	remaining := streamCount - streamCount/100
	for bucket, count := range counts[:lagBucketCount-1] {
		remaining -= count
		if remaining <= 0 {
			lag.P99Ms = int64(bucket) * lagBucketMs
			return lag
		}
	}
	lag.P99Ms = lag.MaxMs
	return lag
}

package bench

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newHighTimeline returns one sample of four high streams for each of freshCounts. Its BlindMs is its index.
func newHighTimeline(freshCounts ...int64) (timeline []check.LagSample) {
	for index, freshCount := range freshCounts {
		sample := check.LagSample{TimeMs: int64(index) * check.SampleIntervalMs, BlindMs: int64(index)}
		sample.Priorities[schema.High] = check.LagCounts{StreamCount: 4, FreshCount: freshCount}
		timeline = append(timeline, sample)
	}
	return timeline
}

func TestStalePeriodsCoverEveryStaleSample(t *testing.T) {
	expect.Equal(t, "stale periods", listStalePeriods(newHighTimeline(3, 4, 0, 1, 4, 2)),
		[]StalePeriod{{0, 0.097, 0}, {0.194, 0.388, 3}, {0.485, 0.582, 5}})
}

func TestOnlineFreshnessOmitsOnlyTheExcludedSamples(t *testing.T) {
	counts := countFreshHighStreams(newHighTimeline(4, 0, 2),
		func(timeMs int64) bool { return timeMs == check.SampleIntervalMs })
	expect.Equal(t, "fresh fraction", counts.getFraction(), 0.75)
}

func TestPercentilesCoverOnlyTheRequestsOfTheirRange(t *testing.T) {
	recorder, now := newLatencyRecorder(), time.Now()
	recorder.record(now.Add(-20*time.Minute), nil)
	recorder.record(now.Add(-time.Minute), nil)
	_, p99 := recorder.getPercentilesMs(now.Add(-10*time.Minute), now)
	if p99 < 59_000 || p99 > 600_000 {
		t.Errorf("p99 is %v ms; expected the latency of the request that began a minute ago", p99)
	}
}

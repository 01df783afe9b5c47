package session

import (
	"sort"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// maxAdjustmentCount limits timeline.adjustments to 1.5 MB, which is two weeks at a drift of 50 ppm.
const maxAdjustmentCount = 1 << 16

// adjustment is a change of the timeline's offset that applies to the samples after the monotonic time at.
type adjustment struct {
	at time.Duration
	// These are the sums of all adjustments before it and through it.
	sumBeforeMs, sumAfterMs int64
}

// recordAdjustment follows a change of offsetMs by changeMs.
func (t *timeline) recordAdjustment(now time.Duration, changeMs int64) {
	var last adjustment
	if count := len(t.adjustments); count > 0 {
		last = t.adjustments[count-1]
	}
	if len(t.adjustments) == maxAdjustmentCount {
		t.adjustments = t.adjustments[1:]
	}
	at := max(last.at, now, min(t.newestSampledAt, now+clock.MaxSkew))
	t.adjustments = append(t.adjustments, adjustment{at, last.sumAfterMs, last.sumAfterMs + changeMs})
}

// getSampleTimeMs returns the timestamp of a sample from monotonic time at. No later adjustment changes it, so a
// correction gets the timestamp of its sample.
func (t *timeline) getSampleTimeMs(at time.Duration) int64 {
	count := len(t.adjustments)
	first := sort.Search(count, func(index int) bool { return t.adjustments[index].at >= at })
	if first == count {
		return t.getTimeMs(at)
	}
	return t.getTimeMs(at) - (t.adjustments[count-1].sumAfterMs - t.adjustments[first].sumBeforeMs)
}

// hasAdjustmentsSince reports whether adjustments lacks none from monotonic time at on.
func (t *timeline) hasAdjustmentsSince(at time.Duration) bool {
	return len(t.adjustments) < maxAdjustmentCount || t.adjustments[0].at < at
}

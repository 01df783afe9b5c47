package legacy

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// joinClosestRanges joins the two neighbouring ranges of m that have the fewest rows between them, and stores those.
func joinClosestRanges(w *history.Writer, device string, priority schema.Priority, m *MissingRows) {
	closest, closestCount := 0, uint64(math.MaxUint64)
	for index := 1; index < len(m.ranges); index++ {
		earlier, later := &m.ranges[index-1], &m.ranges[index]
		if earlier.schema != later.schema {
			continue
		}
		count := later.rows.Start.Index - earlier.rows.End.Index
		// Times are subtracted exactly only from a range in which they ascend.
		if !earlier.rows.End.SharesBoot(later.rows.Start) || count < closestCount && !earlier.precedesInTime(later) {
			count = math.MaxUint64 - 1
		}
		if count < closestCount {
			closest, closestCount = index, count
		}
	}
	if closest > 0 {
		earlier, later := &m.ranges[closest-1], &m.ranges[closest]
		w.WriteDeliveredRows(
			device,
			later.schema,
			priority,
			position.Range{Start: earlier.rows.End, End: later.rows.Start},
			func(column int) (firstMs, lastMs int64, exists bool) { return earlier.getTimesBetween(later, column) },
		)
		m.ranges[closest].joinEarlier(&m.ranges[closest-1])
		m.ranges = slices.Delete(m.ranges, closest-1, closest)
	}
}

// getTimesBetween returns the times of column from the end of r to the start of later, if they ascend.
func (r *missingRange) getTimesBetween(later *missingRange, column int) (firstMs, lastMs int64, exists bool) {
	first, second := r.columns[column], later.columns[column]
	timesMs := []int64{first.afterMs, first.beforeMs, second.afterMs, second.beforeMs}
	return first.beforeMs, second.afterMs, first.beforeMs != 0 && slices.IsSorted(timesMs)
}

// precedesInTime reports whether no channel's neighbours show a step back from r to later.
func (r *missingRange) precedesInTime(later *missingRange) bool {
	for column, first := range r.columns {
		if second := later.columns[column]; first.afterMs > second.afterMs || second.afterMs > second.beforeMs {
			return false
		}
	}
	return true
}

// joinEarlier makes r start where earlier does.
func (r *missingRange) joinEarlier(earlier *missingRange) {
	for column, first := range earlier.columns {
		first.beforeMs = earlier.getBeforeMs(column)
		if second := &r.columns[column]; second.afterMs == second.beforeMs && first.afterMs != 0 {
			*second = first
		} else if first.afterMs != 0 && (first.afterMs < first.beforeMs || !first.hasPrevious) {
			beforeMs := max(first.beforeMs, r.getBeforeMs(column))
			*second = neighbours{min(first.afterMs, second.afterMs), beforeMs, first.hasPrevious, first.joinedMs}
		}
	}
	r.rows.Start, r.hasSamples = position.Min(earlier.rows.Start, r.rows.Start), true
	r.hasAcceptedSamples = r.hasAcceptedSamples && earlier.hasAcceptedSamples
	if earlier.frameMs == 0 || r.frameMs != 0 && earlier.frameMs > r.frameMs {
		r.frameMs = earlier.frameMs
	}
	r.start, r.plausibleMs = cmp.Or(r.start, earlier.start), cmp.Or(earlier.plausibleMs, r.plausibleMs)
}

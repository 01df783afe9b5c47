package history

import "slices"

// FilterUnsummarizedTimes returns those of timesMs, which ascend, at which history can hold a sample that did not
// become live. It modifies timesMs.
func (r *Reader) FilterUnsummarizedTimes(timesMs []int64) ([]int64, error) {
	spans, err := r.listStreamSpans(timesMs[0], timesMs[len(timesMs)-1]+1)
	return slices.DeleteFunc(timesMs, func(timeMs int64) bool {
		return !slices.ContainsFunc(spans, func(span *Span) bool {
			return span.unsummarized.overlaps(timeMs, timeMs+1)
		})
	}), err
}

package deterministic

import "slices"

// rowRange selects the elements of deviceProcess.writtenRows from start, inclusive, to end, exclusive.
type rowRange struct{ start, end int }

// listAcceptedRowCounts returns a copy of acceptedRowCounts that includes the present start.
func (d *deviceProcess) listAcceptedRowCounts() []int {
	counts := slices.Clone(d.acceptedRowCounts)
	if d.isRunning && d.sender.GetStatus(d.getNow()).Accepted {
		counts = append(counts, len(d.writtenRows))
	}
	return counts
}

// markUntraceableRows extends UntraceableTimes. The return of a closed copy looks like a longer downtime, unless shore
// knows of a start between the copy and its return.
func (d *deviceProcess) markUntraceableRows() {
	for _, undone := range d.closedCopyReturns {
		if slices.ContainsFunc(d.acceptedRowCounts, func(count int) bool {
			return undone.start < count && count <= undone.end
		}) {
			continue
		}
		for _, row := range d.writtenRows[undone.start:undone.end] {
			d.interruptions.UntraceableTimes[row.timeMs] = true
		}
	}
}

package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
)

// maxBufferedSampleCount limits a lane's unsent samples, Absent ones included, to about 9 MB.
const maxBufferedSampleCount = 1 << 20

// rowInfo describes one row of a rowBuffer.
type rowInfo struct {
	writtenAt time.Duration
	// leadMs is the ClockErrorMs that the row needs.
	leadMs int64
	// endIndex follows the row's index in the spool. It is 0 for the samples that a lane resumes with.
	endIndex uint64
	// resumedEnd is 0 except for those samples. It follows their rows, and precedes the refused samples after them.
	resumedEnd uint64
	activity   activity
	// skip states why samples before those of the row are in no live frame.
	skip            schema.Skip
	isTimeEstimated bool
}

// endsFrameOf reports whether the row cannot share the parameters of a frame that starts with first.
func (r *rowInfo) endsFrameOf(first *rowInfo) bool {
	return r.isTimeEstimated != first.isTimeEstimated || r.skip > first.skip
}

// rowBuffer holds a lane's rows until the gateway requests them.
type rowBuffer struct {
	schema.RowTable
	infos []rowInfo
	// spoolRows covers the rows, and any between them that did not become live.
	spoolRows rangeset.Range
	// incompleteEnd follows the last spool row with a sample that did not become live.
	incompleteEnd uint64
	// activity is the sum over infos.
	activity activity
}

func (b *rowBuffer) getRowCount() int { return len(b.infos) }

func (b *rowBuffer) isFull() bool { return len(b.Values) >= maxBufferedSampleCount }

func (b *rowBuffer) clear(width int) {
	b.Reset(width)
	*b = rowBuffer{RowTable: b.RowTable, infos: b.infos[:0]}
}

// claimRows extends spoolRows, which is one range and so also covers any refused rows before claimed. isIncomplete
// means that the buffer lacks a sample of the last row of claimed.
func (b *rowBuffer) claimRows(claimed rangeset.Range, isIncomplete bool) {
	if b.spoolRows.Count() == 0 {
		b.spoolRows.Start = claimed.Start
	} else if b.spoolRows.End < claimed.Start {
		b.incompleteEnd = claimed.Start
	}
	b.spoolRows.End = claimed.End
	if isIncomplete {
		b.incompleteEnd = claimed.End
	}
}

// describeRow completes the row that AppendRow has added.
func (b *rowBuffer) describeRow(info rowInfo) {
	b.infos = append(b.infos, info)
	b.activity = b.activity.add(info.activity, 1)
}

// countRowsUntil returns the number of leading rows that were written by the time end, and at least 1 if there is a
// row.
func (b *rowBuffer) countRowsUntil(end time.Duration) int {
	count := min(1, len(b.infos))
	for count < len(b.infos) && b.infos[count].writtenAt <= end {
		count++
	}
	return count
}

// startsWithResumedSamples reports whether the first row holds samples that the lane resumes with.
func (b *rowBuffer) startsWithResumedSamples() bool {
	return len(b.infos) > 0 && b.infos[0].endIndex == 0
}

// countResumedRows returns the number of leading rows with samples that the lane resumes with.
func (b *rowBuffer) countResumedRows() (count int) {
	for count < len(b.infos) && b.infos[count].endIndex == 0 {
		count++
	}
	return count
}

// limitToOneFrame returns how many of the first rowCount rows can share the parameters of a frame.
func (b *rowBuffer) limitToOneFrame(rowCount int) int {
	for count, info := range b.infos[:rowCount] {
		if info.endsFrameOf(&b.infos[0]) {
			return count
		}
	}
	return rowCount
}

// prefix is the leading rows of a rowBuffer. Its RowTable is valid until they are removed.
type prefix struct {
	schema.RowTable
	spoolRows rangeset.Range
	// isComplete means that RowTable has every sample of spoolRows.
	isComplete bool
	// rowInfo holds the sum of the rows' activity, and the maximum of each other field.
	rowInfo
}

func (b *rowBuffer) getPrefix(rowCount int) prefix {
	sampleCount := rowCount * b.Width
	result := prefix{
		RowTable: schema.RowTable{
			Width: b.Width, Times: b.Times[:rowCount], Qualities: b.Qualities[:sampleCount],
			Values: b.Values[:sampleCount],
		},
		spoolRows: b.spoolRows, isComplete: b.incompleteEnd <= b.spoolRows.Start,
	}
	for _, info := range b.infos[:rowCount] {
		result.rowInfo = rowInfo{
			writtenAt: max(result.writtenAt, info.writtenAt), leadMs: max(result.leadMs, info.leadMs),
			endIndex: max(result.endIndex, info.endIndex), activity: result.activity.add(info.activity, 1),
			skip: max(result.skip, info.skip), isTimeEstimated: info.isTimeEstimated,
		}
	}
	if rowCount < len(b.infos) {
		result.spoolRows.End = max(result.endIndex, result.spoolRows.Start)
	}
	return result
}

func (b *rowBuffer) removePrefix(removed *prefix) {
	rowCount := len(removed.Times)
	if rowCount == len(b.infos) {
		b.clear(b.Width)
		return
	}
	b.Times, b.infos = slices.Delete(b.Times, 0, rowCount), slices.Delete(b.infos, 0, rowCount)
	b.Qualities = slices.Delete(b.Qualities, 0, rowCount*b.Width)
	b.Values = slices.Delete(b.Values, 0, rowCount*b.Width)
	b.spoolRows.Start, b.activity = removed.spoolRows.End, b.activity.add(removed.activity, -1)
}

// removeEmptyRows removes the rows whose samples are all Absent. A later row can hold the first sample after a
// skip then, so all later rows state it.
func (b *rowBuffer) removeEmptyRows() {
	keptCount, skip := 0, schema.SkipNone
	b.activity = activity{}
	for row, info := range b.infos {
		skip = max(skip, info.skip)
		info.skip = skip
		qualities, values := b.Row(row)
		if slices.Max(qualities) == schema.Absent {
			continue
		}
		b.Times[keptCount], b.infos[keptCount] = b.Times[row], info
		copy(b.Qualities[keptCount*b.Width:], qualities)
		copy(b.Values[keptCount*b.Width:], values)
		b.activity = b.activity.add(info.activity, 1)
		keptCount++
	}
	b.Times, b.infos = b.Times[:keptCount], b.infos[:keptCount]
	b.Qualities, b.Values = b.Qualities[:keptCount*b.Width], b.Values[:keptCount*b.Width]
}

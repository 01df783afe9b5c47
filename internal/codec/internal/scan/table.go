// Package scan codes the times and qualities of a frame. A scan is a run of rows in which no channel
// occurs twice, so a source that stamps each channel separately gives predictors the same dense
// table as one that stamps whole rows.
package scan

import (
	"fmt"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/schema"
)

// maxSpanMs limits the time between the samples of one scan.
const maxSpanMs = 1 << 30

// Table holds one frame with a row per scan. Times holds the scans' reference times.
type Table struct {
	schema.RowTable
	// SampleTimes holds the time of each sample that is not Absent.
	SampleTimes []int64
	// IsContinued means that the first scan is the rest of the previous frame's last one.
	IsContinued bool
	// Marks holds, in an encoder, the samples that differ from their base quality in Qualities.
	Marks []Mark

	// hasRowPerScan means that each sample is known to have the time of its scan.
	hasRowPerScan bool

	// These are scratch space.
	isSampled []bool
	order     []uint64
	times     []int64
}

// Mark is a sample whose quality is above schema.NoData.
type Mark struct {
	Cell int
	schema.QualifiedValue
}

// resize makes scanCount scans of Absent samples.
func (t *Table) resize(width, scanCount int) {
	t.Width, t.Marks, t.hasRowPerScan = width, t.Marks[:0], false
	t.Times = numeric.Resize(t.Times, scanCount)
	t.Qualities = numeric.Resize(t.Qualities, scanCount*width)
	t.Values = numeric.Resize(t.Values, scanCount*width)
	t.Bounds = numeric.Resize(t.Bounds, scanCount*width)
	t.SampleTimes = numeric.Resize(t.SampleTimes, scanCount*width)
	clear(t.Qualities)
	clear(t.Values)
	clear(t.SampleTimes)
}

func hasSample(qualities []schema.Quality) bool {
	return slices.ContainsFunc(qualities, func(quality schema.Quality) bool { return quality != schema.Absent })
}

// Group fills t with rows, which follow those that m has coded. A Good Float sample that is not
// finite becomes a SensorFault.
func (m *Model) Group(t *Table, rows *schema.RowTable, channels []schema.Channel) {
	t.resize(len(channels), len(rows.Times))
	t.IsContinued = false
	scanCount := 0
	for start := 0; start < len(rows.Times); scanCount++ {
		end := 0
		if start == 0 && m.HasScan() {
			end = t.findEnd(rows, 0, m.current, m.firstSampleMs, m.lastSampleMs)
			t.IsContinued = end > 0
		}
		if end == 0 {
			first, _ := rows.Row(start)
			end = t.findEnd(rows, start+1, first, rows.Times[start], rows.Times[start])
		}
		t.Times[scanCount] = rows.Times[start]
		for ; start < end; start++ {
			t.addRow(scanCount, rows, start, channels)
		}
	}
	t.Times = t.Times[:scanCount]
}

func (t *Table) addRow(scan int, rows *schema.RowTable, row int, channels []schema.Channel) {
	qualities, values := rows.Row(row)
	for column, quality := range qualities {
		if quality == schema.Absent {
			continue
		}
		cell := scan*t.Width + column
		if quality.GetBase() == schema.Good && !numeric.IsFinite(values[column].Float()) &&
			channels[column].Kind == schema.Float {
			quality = schema.SensorFault
		}
		if quality > schema.NoData {
			t.Marks = append(t.Marks, Mark{cell, schema.QualifiedValue{Quality: quality, Value: values[column]}})
			quality = quality.GetBase()
		}
		t.Qualities[cell], t.SampleTimes[cell] = quality, rows.Times[row]
		if quality == schema.Good {
			t.Values[cell] = values[column]
		}
	}
}

// findEnd returns the index after the last row from start on that belongs to a scan which has the
// samples earlier, taken from firstMs to previousMs.
func (t *Table) findEnd(rows *schema.RowTable, start int, earlier []schema.Quality, firstMs, previousMs int64) int {
	if !hasSample(earlier) {
		return start
	}
	t.isSampled = numeric.Resize(t.isSampled, len(earlier))
	clear(t.isSampled)
	gapEnd := start
	var largestGapMs int64
	for row := start; row < len(rows.Times); row++ {
		qualities, _ := rows.Row(row)
		timeMs := rows.Times[row]
		if timeMs <= previousMs || uint64(timeMs-firstMs) > maxSpanMs || !hasSample(qualities) {
			return row
		}
		if gapMs := timeMs - previousMs; gapMs > largestGapMs {
			largestGapMs, gapEnd = gapMs, row
		}
		for column, quality := range qualities {
			if quality == schema.Absent {
				continue
			}
			switch {
			case !t.isSampled[column] && earlier[column] == schema.Absent:
				t.isSampled[column] = true
			case 2*largestGapMs > timeMs-firstMs:
				// The source pauses between its scans, so the rows after the pause start the next one.
				return gapEnd
			default:
				return row
			}
		}
		previousMs = timeMs
	}
	return len(rows.Times)
}

// Expand appends the rows that Group made t from to the empty block out. It fails if there are more than rowLimit.
func (t *Table) Expand(out *schema.RowTable, rowLimit int) error {
	if t.hasRowPerScan && len(out.Times)+len(t.Times) <= rowLimit {
		out.AppendRows(&t.RowTable, 0, len(t.Times))
		out.Bounds = append(out.Bounds, t.Bounds...)
		return nil
	}
	for scan, timeMs := range t.Times {
		first := scan * t.Width
		t.sortSamples(first)
		rowCount := t.countRows()
		if len(out.Times)+rowCount > rowLimit {
			return fmt.Errorf("the frame has more than %d rows", rowLimit)
		}
		if rowCount == 1 {
			if len(t.order) > 0 {
				timeMs = t.SampleTimes[first+int(t.order[0])]
			}
			out.Times = append(out.Times, timeMs)
			out.Qualities = append(out.Qualities, t.Qualities[first:][:t.Width]...)
			out.Values = append(out.Values, t.Values[first:][:t.Width]...)
			out.Bounds = append(out.Bounds, t.Bounds[first:][:t.Width]...)
			continue
		}
		var qualities []schema.Quality
		var values []schema.Value
		for position, key := range t.order {
			column := int(key & (1<<columnBits - 1))
			if position == 0 || key>>columnBits != t.order[position-1]>>columnBits {
				qualities, values = out.AppendRow(t.SampleTimes[first+column])
				out.Bounds = append(out.Bounds, t.Bounds[first:][:t.Width]...)
			}
			qualities[column], values[column] = t.Qualities[first+column], t.Values[first+column]
		}
	}
	return nil
}

const columnBits = 16

// countRows returns the number of distinct times in order, and at least 1.
func (t *Table) countRows() int {
	count := 1
	for position := 1; position < len(t.order); position++ {
		count += numeric.ToInt(t.order[position]>>columnBits != t.order[position-1]>>columnBits)
	}
	return count
}

// sortSamples sets order to the samples of the scan that starts at the cell first: the time since
// the scan's earliest sample, followed by columnBits for the column.
func (t *Table) sortSamples(first int) {
	qualities, times := t.Qualities[first:][:t.Width], t.SampleTimes[first:][:t.Width]
	earliestMs, latestMs := int64(math.MaxInt64), int64(math.MinInt64)
	t.order = t.order[:0]
	for column, quality := range qualities {
		if quality != schema.Absent {
			earliestMs, latestMs = min(earliestMs, times[column]), max(latestMs, times[column])
			t.order = append(t.order, uint64(column))
		}
	}
	if earliestMs < latestMs {
		for position, column := range t.order {
			t.order[position] |= uint64(times[column]-earliestMs) << columnBits
		}
		slices.Sort(t.order)
	}
}

// MergeRows sorts rows by time and joins those with one time, unless that would change the order
// of some channel's samples.
func MergeRows(rows *schema.RowTable) {
	isAscending := true
	for row := 1; row < len(rows.Times) && isAscending; row++ {
		isAscending = rows.Times[row] > rows.Times[row-1]
	}
	if isAscending || !areChannelsAscending(rows) {
		return
	}
	merged := schema.RowTable{Width: rows.Width}
	for _, timeMs := range slices.Compact(slices.Sorted(slices.Values(rows.Times))) {
		merged.AppendRow(timeMs)
	}
	for row, timeMs := range rows.Times {
		target, _ := slices.BinarySearch(merged.Times, timeMs)
		mergedQualities, mergedValues := merged.Row(target)
		qualities, values := rows.Row(row)
		for column, quality := range qualities {
			if quality != schema.Absent {
				mergedQualities[column], mergedValues[column] = quality, values[column]
			}
		}
	}
	*rows = merged
}

func areChannelsAscending(rows *schema.RowTable) bool {
	previousMs := slices.Repeat([]int64{math.MinInt64}, rows.Width)
	for row, timeMs := range rows.Times {
		qualities, _ := rows.Row(row)
		for column, quality := range qualities {
			if quality == schema.Absent {
				continue
			}
			if timeMs <= previousMs[column] {
				return false
			}
			previousMs[column] = timeMs
		}
	}
	return true
}

package history

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// deliveredRows is the rows between two missing ranges that were joined. The Store holds them, so the state of a lane
// stays bounded while its gaps stay exact.
type deliveredRows struct {
	rows     position.Range
	schema   *schema.Schema
	priority schema.Priority
	// columns holds each channel's times in which the joined range lacks nothing, or emptyRange.
	columns []timeRange
}

// joinClosestRanges joins the two neighbouring ranges of m that have the fewest rows between them, and stores those.
func (w *Writer) joinClosestRanges(device string, priority schema.Priority, m *MissingRows) {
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
		w.writeDeliveredRows(device, priority, &m.ranges[closest-1], &m.ranges[closest])
		m.ranges[closest].joinEarlier(&m.ranges[closest-1])
		m.ranges = slices.Delete(m.ranges, closest-1, closest)
	}
}

// getTimesBetween returns the times of column from the end of r to the start of later, or emptyRange if they do not
// ascend.
func (r *missingRange) getTimesBetween(later *missingRange, column int) timeRange {
	first, second := r.columns[column], later.columns[column]
	timesMs := []int64{first.afterMs, first.beforeMs, second.afterMs, second.beforeMs}
	if first.beforeMs == 0 || !slices.IsSorted(timesMs) {
		return emptyRange
	}
	return timeRange{minMs: first.beforeMs, maxMs: second.afterMs}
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

func (w *Writer) writeDeliveredRows(device string, priority schema.Priority, earlier, later *missingRange) {
	rows, times := position.Range{Start: earlier.rows.End, End: later.rows.Start}, emptyRange
	if rows.IsEmpty() {
		return
	}
	value := append(append(rows.Append(nil), byte(priority)), later.schema.Hash[:]...)
	previousMs := int64(0)
	for column := range later.columns {
		between := earlier.getTimesBetween(later, column)
		if value = wire.AppendBool(value, between != emptyRange); between != emptyRange {
			value = binary.AppendVarint(value, between.minMs-previousMs)
			value, previousMs = binary.AppendVarint(value, between.maxMs-between.minMs), between.minMs
			times.include(between.minMs)
			times.include(between.maxMs)
		}
	}
	if times != emptyRange {
		key := appendKeyTime(w.archive.newKey(tableDeliveredRows, device), times.maxMs)
		w.setValue(rows.Start.Append(append(key, byte(priority))), append(times.append(nil), value...))
	}
}

// listDeliveredRows returns the stored rows that overlap a range, in the order of positions.
func (r *Reader) listDeliveredRows(fromMs, toMs int64) (list []deliveredRows, err error) {
	keys := getRangeFrom(r.archive.newKey(tableDeliveredRows, r.state.Name), fromMs)
	err = iterate(r.openIterator, keys, func(_ []byte, value *wire.Reader) error {
		if !readTimeRange(value).overlaps(fromMs, toMs) {
			return nil
		}
		next := deliveredRows{rows: position.ReadRange(value)}
		next.priority = schema.Priority(value.ReadUvarintMax(schema.PriorityCount - 1))
		// While the log is applied again, the Store can name a channel list that the state lacks.
		if next.schema = findSchema(r.state.Schemas, schema.ReadHash(value)); next.schema == nil {
			return nil
		}
		previousMs := int64(0)
		for range next.schema.Lanes[next.priority].Channels {
			between := emptyRange
			if value.ReadBool() {
				previousMs += value.ReadVarint()
				between = timeRange{minMs: previousMs, maxMs: previousMs + value.ReadVarint()}
			}
			next.columns = append(next.columns, between)
		}
		list = append(list, next)
		return nil
	})
	slices.SortFunc(list, func(a, b deliveredRows) int { return a.rows.Start.Compare(b.rows.Start) })
	return list, err
}

// subtractDeliveredRows returns the parts of missing, of channel, that are outside of delivered.
func subtractDeliveredRows(missing MissingTimes, channel string, delivered []deliveredRows) (parts []MissingTimes) {
	for index := range delivered {
		d := &delivered[index]
		if d.priority != missing.priority || !d.rows.Overlaps(missing.rows) {
			continue
		}
		column, found := findColumn(d.schema, d.priority, channel)
		if !found || d.columns[column] == emptyRange {
			continue
		}
		// Backfill can have moved an end of missing into the delivered rows.
		if earlier := missing; missing.rows.Start.IsBefore(d.rows.Start) {
			earlier.LastMs = min(earlier.LastMs, d.columns[column].minMs-1)
			parts = appendUnlessEmpty(parts, earlier)
		}
		if !d.rows.End.IsBefore(missing.rows.End) {
			return parts
		}
		missing.FirstMs = max(missing.FirstMs, d.columns[column].maxMs+1)
	}
	return appendUnlessEmpty(parts, missing)
}

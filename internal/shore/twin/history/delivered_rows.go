package history

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// deliveredRows is the rows between two missing ranges that an earlier release has joined.
type deliveredRows struct {
	rows     position.Range
	schema   *schema.Schema
	priority schema.Priority
	// columns holds each channel's times in which the joined range lacks nothing, or emptyRange.
	columns []timeRange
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
		if next.schema = FindSchema(r.state.Schemas, schema.ReadHash(value)); next.schema == nil {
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
		if d.priority != missing.Priority || !d.rows.Overlaps(missing.Rows) {
			continue
		}
		column, found := FindColumn(d.schema, d.priority, channel)
		if !found || d.columns[column] == emptyRange {
			continue
		}
		// Backfill can have moved an end of missing into the delivered rows.
		if earlier := missing; missing.Rows.Start.IsBefore(d.rows.Start) {
			earlier.LastMs = min(earlier.LastMs, d.columns[column].minMs-1)
			parts = AppendUnlessEmpty(parts, earlier)
		}
		if !d.rows.End.IsBefore(missing.Rows.End) {
			return parts
		}
		missing.FirstMs = max(missing.FirstMs, d.columns[column].maxMs+1)
	}
	return AppendUnlessEmpty(parts, missing)
}

// FindSchema returns the one of schemas with hash, or nil.
func FindSchema(schemas []*schema.Schema, hash schema.Hash) *schema.Schema {
	index := slices.IndexFunc(schemas, func(candidate *schema.Schema) bool { return candidate.Hash == hash })
	if index < 0 {
		return nil
	}
	return schemas[index]
}

// WriteDeliveredRows stores rows, of a lane in channels, which lie between two missing ranges that an earlier release
// has joined. getTimes returns a column's first and last time among them, if it has any.
func (w *Writer) WriteDeliveredRows(
	device string, channels *schema.Schema, priority schema.Priority, rows position.Range,
	getTimes func(column int) (firstMs, lastMs int64, exists bool),
) {
	value := append(append(rows.Append(nil), byte(priority)), channels.Hash[:]...)
	times, previousMs := emptyRange, int64(0)
	for column := range channels.Lanes[priority].Channels {
		firstMs, lastMs, exists := getTimes(column)
		if value = wire.AppendBool(value, exists); exists {
			value = binary.AppendVarint(binary.AppendVarint(value, firstMs-previousMs), lastMs-firstMs)
			previousMs = firstMs
			times.include(firstMs)
			times.include(lastMs)
		}
	}
	if times != emptyRange && !rows.IsEmpty() {
		key := appendKeyTime(w.archive.newKey(tableDeliveredRows, device), times.maxMs)
		w.setValue(rows.Start.Append(append(key, byte(priority))), append(times.append(nil), value...))
	}
}

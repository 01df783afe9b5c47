package twin

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/legacy"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxRefusedRangeCount limits deviceState.refusedRows. Beyond it, elements are joined.
const maxRefusedRangeCount = 32

func (d *deviceState) describeLane(priority schema.Priority, nowMs int64) *legacy.LaneState {
	return &legacy.LaneState{
		Priority: priority, TimeMs: nowMs, CheckpointMs: d.refill.checkpoint.TimeMs,
		ClosedEnd: d.legacy.lanes[priority].GetClosedEnd(), ListStart: d.legacy.listStart,
		Owner: &d.owner.Register, OwnerStart: d.owner.getStart(), Lists: d.schemas,
	}
}

// listLegacyTimes returns the times in which channel can lack samples, in any of the device's lanes.
func (d *deviceState) listLegacyTimes(channel *schema.Channel, nowMs int64) (times []history.MissingTimes) {
	for priority := range schema.Priority(schema.PriorityCount) {
		times = d.legacy.lanes[priority].Missing.AppendTimes(times, channel, d.describeLane(priority, nowMs))
	}
	for index := range d.legacy.refusedRows {
		refused := &d.legacy.refusedRows[index]
		if priority, found := d.findRefusedLane(refused, channel); found &&
			d.legacy.lanes[priority].AwaitsRows(d.locateRefusedRows(refused, priority)) {
			// A sample at ToMs can be saved already, so the gap follows it.
			times = append(times, history.MissingTimes{FirstMs: refused.FromMs, LastMs: refused.ToMs + 1})
		}
	}
	return times
}

func (d *deviceState) locateRefusedRows(refused *protocol.RefusedRows, priority schema.Priority) position.Range {
	return position.Range{
		Start: d.locateRow(&d.owner, refused.Start), End: d.locateRow(&d.owner, refused.LaneEnds[priority]),
	}
}

// findRefusedLane returns the lane in which refused has samples of channel, if it can have any.
func (d *deviceState) findRefusedLane(refused *protocol.RefusedRows, channel *schema.Channel) (schema.Priority, bool) {
	channels := d.findSchema(refused.SchemaHash)
	if channels == nil {
		return channel.Priority, true
	}
	index, found := channels.FindChannel(channel.Name)
	if !found {
		return 0, false
	}
	return channels.Channels[index].Priority, refused.Channels.Contains(uint64(index))
}

// isSettled reports whether the rows of refused are saved, or a checkpoint has passed them. A backfill frame can show
// their loss before its report does.
func (d *deviceState) isSettled(refused *protocol.RefusedRows) bool {
	for priority := range schema.Priority(schema.PriorityCount) {
		ledger, rows := &d.legacy.lanes[priority].Ledger, d.locateRefusedRows(refused, priority)
		if ledger.GetClosedEnd().IsBefore(rows.End) && !ledger.IsSaved(rows) {
			return false
		}
	}
	return true
}

// addRefusedRows records a statement of the owner, and forgets the settled ones.
func (d *deviceState) addRefusedRows(incarnation uint64, added *protocol.RefusedRows) {
	if !d.isOwner(incarnation) || d.legacy == nil {
		return
	}
	d.legacy.refusedRows = append(slices.DeleteFunc(d.legacy.refusedRows, func(refused protocol.RefusedRows) bool {
		return d.isSettled(&refused) || refused.Start == added.Start && refused.LaneEnds == added.LaneEnds
	}), *added)
	if len(d.legacy.refusedRows) > maxRefusedRangeCount {
		d.legacy.refusedRows = protocol.JoinClosestRefusedRows(d.legacy.refusedRows,
			func(_, _ *protocol.RefusedRows) bool { return true })
	}
}

// writeLostRefusedRows stores the times of each statement whose rows loss has taken from a lane, or the last of them.
// The times do not tell which part of a statement is lost, so such a loss only makes the gaps among them uncertain.
func (w *worker) writeLostRefusedRows(device *deviceState, priority schema.Priority, loss legacy.Loss) {
	ledger := &device.legacy.lanes[priority].Ledger
	// A report of evicted rows has no start. They follow the last checkpoint.
	if loss.Rows.Start == (position.Position{}) {
		loss.Rows.Start = ledger.GetClosedEnd()
	}
	for index := range device.legacy.refusedRows {
		refused := &device.legacy.refusedRows[index]
		rows := device.locateRefusedRows(refused, priority)
		isWhole := rows.Intersect(loss.Rows) == rows || slices.Contains(ledger.GetLost().Intersect(rows), rows)
		if !ledger.HasLost(rows.Intersect(loss.Rows)) {
			continue
		}
		lost := history.MissingTimes{
			FirstMs: refused.FromMs, LastMs: refused.ToMs + 1,
			IsLost: isWhole, IsUncertain: !isWhole, IsLabel: !isWhole,
		}
		channels := cmp.Or(device.findSchema(refused.SchemaHash), device.info.Schema)
		for _, channel := range channels.Lanes[priority].Channels {
			if _, found := device.findRefusedLane(refused, &channel); found {
				w.writer.WriteMissingTimes(device.name, channel.Name, lost)
			}
		}
	}
}

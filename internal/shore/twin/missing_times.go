package twin

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxRefusedRangeCount limits deviceState.refusedRows. Beyond it, elements are joined.
const maxRefusedRangeCount = 32

func (d *deviceState) describeLane(priority schema.Priority, nowMs int64) *history.LaneState {
	return &history.LaneState{
		Priority: priority, TimeMs: nowMs, CheckpointMs: d.refill.checkpoint.TimeMs,
		ClosedEnd: d.lanes[priority].ledger.GetClosedEnd(), ListStart: d.listStart,
		Owner: &d.owner.Register, OwnerStart: d.getOwnerStart(), Lists: d.schemas,
	}
}

// listMissingTimes returns the times in which channel can lack samples, in any of the device's lanes.
func (d *deviceState) listMissingTimes(
	channel *schema.Channel, config *SiteConfig, nowMs int64,
) (times []history.MissingTimes) {
	for priority := range schema.Priority(schema.PriorityCount) {
		times = d.lanes[priority].missing.AppendTimes(times, channel, d.describeLane(priority, nowMs))
	}
	for index := range d.refusedRows {
		refused := &d.refusedRows[index]
		if priority, found := d.findRefusedLane(refused, channel); found &&
			d.lanes[priority].ledger.AwaitsRows(d.locateRefusedRows(refused, priority)) {
			// A sample at ToMs can be saved already, so the gap follows it.
			times = append(times, history.MissingTimes{FirstMs: refused.FromMs, LastMs: refused.ToMs + 1})
		}
	}
	if index, found := d.info.Schema.FindChannel(channel.Name); found {
		times = d.appendUnsentTimes(times, index, config, nowMs)
	}
	return times
}

// appendUnsentTimes appends the times after the live value of the channel at index that nothing has accounted for.
func (d *deviceState) appendUnsentTimes(
	dst []history.MissingTimes, index int, config *SiteConfig, nowMs int64,
) []history.MissingTimes {
	channel := &d.info.Schema.Channels[index]
	source, column := d.locateStream(index)
	// laterMs is the newest time of the lanes that have later rows.
	var laterMs int64
	for priority := range d.lanes {
		other := &d.lanes[priority]
		if position.Max(source.ledger.GetEnd(), source.ledger.GetClosedEnd()).IsBefore(other.ledger.GetEnd()) {
			laterMs = max(laterMs, other.newestMs)
		}
	}
	switch {
	case d.owner.incarnation == noIncarnation:
		// Only the device can tell what the rollback has discarded, and a removed one is refused.
		if firstMs := cmp.Or(source.newestMs, d.refill.checkpoint.TimeMs); firstMs != 0 {
			dst = append(dst, history.MissingTimes{
				FirstMs: firstMs + 1, LastMs: max(d.refill.rollbackMs, firstMs+1),
				IsLost: d.isRemoved, IsUncertain: true, IsLabel: true,
			})
		}
	case source.Shed:
		dst = source.missing.AppendShedTimes(dst, channel, source.values[column].AsOfMs,
			d.describeLane(channel.Priority, nowMs))
	case !config.IsStale(channel, &source.values[column], nowMs):
		dst = source.missing.AppendLaggingTimes(dst, channel, source.values[column].AsOfMs, laterMs, nowMs)
	}
	return dst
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
		ledger, rows := &d.lanes[priority].ledger, d.locateRefusedRows(refused, priority)
		if ledger.GetClosedEnd().IsBefore(rows.End) && !ledger.IsSaved(rows) {
			return false
		}
	}
	return true
}

// addRefusedRows records a statement of the owner, and forgets the settled ones.
func (d *deviceState) addRefusedRows(incarnation uint64, added *protocol.RefusedRows) {
	if !d.isOwner(incarnation) {
		return
	}
	d.refusedRows = append(slices.DeleteFunc(d.refusedRows, func(refused protocol.RefusedRows) bool {
		return d.isSettled(&refused) || refused.Start == added.Start && refused.LaneEnds == added.LaneEnds
	}), *added)
	if len(d.refusedRows) > maxRefusedRangeCount {
		d.refusedRows = protocol.JoinClosestRefusedRows(d.refusedRows,
			func(_, _ *protocol.RefusedRows) bool { return true })
	}
}

// writeLostRefusedRows stores the times of each statement whose rows loss has taken from a lane, or the last of them.
// The times do not tell which part of a statement is lost, so such a loss only makes the gaps among them uncertain.
func (w *worker) writeLostRefusedRows(device *deviceState, priority schema.Priority, loss history.Loss) {
	ledger := &device.lanes[priority].ledger
	// A report of evicted rows has no start. They follow the last checkpoint.
	if loss.Rows.Start == (position.Position{}) {
		loss.Rows.Start = ledger.GetClosedEnd()
	}
	for index := range device.refusedRows {
		refused := &device.refusedRows[index]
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

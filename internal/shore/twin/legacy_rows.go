package twin

import (
	"math"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// countRows updates the lane's ledger and missing rows with the frame in payload, which has decoded to w.rows. It
// returns the frame's positions, which for a frame without rows are an empty range at the ledger's end.
func (w *worker) countRows(
	device *deviceState, source *segment, payload []byte, parameters *schema.Parameters,
) position.Frame {
	priority, isBackfill := source.span.Priority, source.span.IsBackfill
	target, followsSkip := &device.lanes[priority], parameters.Skip != schema.SkipNone
	// An earlier release does not say whether a frame that follows a skip has all samples of its own rows.
	lacksSamples := parameters.Rows.LacksSamples || followsSkip && !parameters.Rows.IsStated
	frame := history.Frame{
		Span: &source.span, Rows: &w.rows, SavedMs: w.ingester.timeMs, IsDecimated: parameters.Decimated,
		FollowsSkip: followsSkip, OmitsSamples: !isBackfill && (parameters.Decimated || lacksSamples),
		CleanFromCount: source.cleanFromCount, ListStart: device.listStart, LacksSamples: parameters.Rows.LacksSamples,
	}
	if device.isLive(source) {
		frame.LiveValues = target
	}
	if owner := &device.owner; device.isOwner(source.incarnation) && source.boot.BootCount == owner.BootCount {
		frame.StartTimes = owner.StartTimes
	}
	// decodeFrame has split the same payload without an error.
	frame.Tags, _, _ = source.span.SplitPayload(payload)
	frame.Frame = position.Frame{
		Range: position.Range{
			Start: source.boot.WithIndex(parameters.Rows.Start), End: source.boot.WithIndex(parameters.Rows.End),
		},
		IsComplete: isBackfill || !frame.OmitsSamples && !followsSkip,
		IsBackfill: isBackfill, FollowsLoss: isBackfill && followsSkip, IsInferred: !parameters.Rows.IsStated,
	}
	frame.IsNominal = frame.IsComplete && parameters.Level == 0
	if isBackfill {
		w.unexpectedRows = target.ledger.FindUnexpected(frame.Range)
	}
	hasRows := len(w.rows.Times) > 0
	if frame.IsInferred {
		frame.Range, hasRows = inferRange(&frame, target.ledger.GetEnd())
	}
	if !hasRows {
		frame.Range = position.Range{Start: target.ledger.GetEnd(), End: target.ledger.GetEnd()}
		return frame.Frame
	}
	target.ledger.AddFrame(&frame.Frame)
	target.missing.AddFrame(&frame)
	w.updateMissingRows(device, priority)
	return frame.Frame
}

// GetAsOfMs implements history.Frame.LiveValues.
func (l *lane) GetAsOfMs(column int) int64 { return l.values[column].AsOfMs }

// markRepeatedRows returns payload, the next frame of source, as history stores it. A disk that was rolled back can
// have lost the measurement of its clock, and then sends saved rows again with estimated times.
func (d *deviceState) markRepeatedRows(source *segment, payload []byte) []byte {
	tags, frame, _ := source.span.SplitPayload(payload)
	ledger, hasRepeat := &d.lanes[source.span.Priority].ledger, false
	for index := range tags {
		tag := &tags[index]
		row := position.Range{Start: source.boot.WithIndex(tag.Index), End: source.boot.WithIndex(tag.Index + 1)}
		tag.IsRepeat = tag.IsTimeEstimated && row.Start.Lineage > 0 && ledger.IsSaved(row) && !ledger.HasUnreported(row)
		hasRepeat = hasRepeat || tag.IsRepeat
	}
	if !hasRepeat {
		return payload
	}
	return append(protocol.AppendRowTags(nil, tags), frame...)
}

// inferRange returns the positions of a frame from the log of an earlier release, if it has a row whose timestamp is
// in order. end is that of the lane's ledger.
func inferRange(frame *history.Frame, end position.Position) (rows position.Range, hasRows bool) {
	firstMs, lastMs, tags := int64(math.MaxInt64), int64(0), frame.Tags
	for row, timeMs := range frame.Rows.Times {
		if len(tags) > 0 && tags[0].Row == uint64(row) {
			tags = tags[1:]
		} else if !clock.IsFuture(timeMs, frame.SavedMs) {
			firstMs, lastMs = min(firstMs, timeMs), max(lastMs, timeMs)
		}
	}
	rows = position.InferRange(firstMs, lastMs)
	if !frame.IsBackfill {
		rows.Start = position.Min(end, rows.End)
	}
	return rows, lastMs > 0
}

func (w *worker) updateMissingRows(device *deviceState, priority schema.Priority) {
	if target := &device.lanes[priority]; !target.missing.IsEmpty() {
		w.writer.UpdateMissingRows(device.name, priority, &target.missing, &target.ledger, device.schemas)
	}
}

// locateRow returns the position of a row in the spool of sender.
func (d *deviceState) locateRow(sender *registration, row protocol.RowPosition) position.Position {
	if row.BootCount == 0 {
		return position.Position{}
	}
	return d.lineages.Locate(sender.lineage, row.BootCount, row.Index)
}

// locateBoot returns the position of index 0 of the start that wrote the rows of a segment of sender.
func (d *deviceState) locateBoot(sender *registration, header *protocol.SegmentHeader) position.Position {
	switch {
	case sender.lineage != 0 && header.BootCount == sender.BootCount:
		return d.lineages.AddSegment(sender.lineage, protocol.Boot{Count: sender.BootCount, Nonce: sender.BootNonce})
	case sender.lineage == 0 || header.BootNonce == 0 || header.BootCount > sender.BootCount:
		return d.locateRow(sender, protocol.RowPosition{BootCount: header.BootCount})
	}
	return d.lineages.LocateBoot(sender.lineage, protocol.Boot{Count: header.BootCount, Nonce: header.BootNonce})
}

// getOwnerStart returns the position of index 0 of the owner's start.
func (d *deviceState) getOwnerStart() position.Position {
	if d.owner.lineage == 0 {
		return position.Position{}
	}
	return position.Position{Lineage: d.owner.lineage, BootCount: d.owner.BootCount}
}

// startList follows the owner's registration of another channel list.
func (d *deviceState) startList() {
	d.listStart = d.getOwnerStart()
	for priority := range schema.Priority(schema.PriorityCount) {
		d.lanes[priority].missing.SetFirstList(d.info.Schema, priority)
	}
}

// assignLineage sets the lineage of request, which is about to become the owner. A new start learns how far shore has
// the rows of earlier ones.
func (d *deviceState) assignLineage(request *registration) {
	// An earlier release sends no nonce, and no positions.
	if request.BootNonce == 0 {
		return
	}
	owner := &d.owner
	if request.InstallationID != owner.InstallationID {
		d.receivedEnd = protocol.ReceivedEnd{}
	} else if request.BootCount != owner.BootCount || request.BootNonce != owner.BootNonce {
		var end position.Position
		var newestMs int64
		for priority := range d.lanes {
			source := &d.lanes[priority]
			end, newestMs = position.Max(end, source.ledger.GetEnd()), max(newestMs, source.newestMs)
		}
		if end.Lineage == owner.lineage && end.Lineage > 0 {
			d.receivedEnd = protocol.ReceivedEnd{
				RowPosition: protocol.RowPosition{BootCount: end.BootCount, Index: end.Index}, NewestMs: newestMs,
			}
		}
	}
	request.lineage = d.lineages.AddBoot(&request.Register)
	if request.lineage == owner.lineage {
		return
	}
	d.refusedRows = nil
	// The spool can have another start with the count of the one that wrote the newest row.
	end := &d.receivedEnd.RowPosition
	if end.BootCount != 0 && d.locateRow(request, *end) != d.locateRow(owner, *end) {
		end.BootCount, end.Index = d.lineages.GetLastSharedCount(request.lineage), protocol.AbandonedIndex
	}
}

// applyLoss records that the spool of an incarnation lacks rows.
func (i *ingester) applyLoss(device *deviceState, incarnation uint64, lost *protocol.LostRange) {
	sender := device.findRegistration(incarnation)
	loss := history.Loss{Rows: position.InferRange(lost.FromMs, lost.ToMs), FromMs: lost.FromMs, ToMs: lost.ToMs}
	switch {
	case lost.FromMs > lost.ToMs || lost.HasPositions() && sender == nil:
		return
	case lost.HasPositions():
		loss.Rows = position.Range{Start: device.locateRow(sender, lost.Start), End: device.locateRow(sender, lost.End)}
	default:
		i.workers[0].writer.WriteLostRange(device.name, lost.FromMs, lost.ToMs)
		i.lastLossMs = i.timeMs
		// An end in the future is a wrong timestamp, and does not say which rows are left.
		if clock.IsFuture(lost.ToMs, i.timeMs) {
			return
		}
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		target := &device.lanes[priority]
		if target.ledger.IsSaved(loss.Rows) {
			continue
		}
		// A lane without channels has saved nothing.
		if device.info != nil && len(target.values) > 0 {
			i.lastLossMs = i.timeMs
		}
		target.ledger.AddLoss(loss.Rows)
		i.workers[0].writeLostRefusedRows(device, priority, loss)
		if lost.HasPositions() || target.ledger.GetEnd().Lineage == 0 && !target.missing.IsEmpty() {
			target.missing.AddLoss(loss)
		}
		i.workers[0].updateMissingRows(device, priority)
	}
}

// closeRows follows the owner's statement that it has nothing left to send before the row at checkpoint.
func (i *ingester) closeRows(device *deviceState, checkpoint *protocol.Checkpoint) {
	// What an earlier release has left pending is at unknown positions among the rows from before the upgrade.
	if device.owner.lineage == 0 || checkpoint.BootCount < device.lineages.GetFirstBootCount() {
		return
	}
	end := device.locateRow(&device.owner,
		protocol.RowPosition{BootCount: checkpoint.BootCount, Index: checkpoint.EndIndex})
	for priority := range schema.Priority(schema.PriorityCount) {
		device.lanes[priority].ledger.CloseRows(end)
		if !end.IsBefore(device.listStart) {
			device.lanes[priority].missing.EndFormerList(device.info.Schema, device.describeLane(priority, i.timeMs))
		}
		i.workers[0].updateMissingRows(device, priority)
	}
	i.settleAlarms(device, end)
}

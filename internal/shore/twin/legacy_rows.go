package twin

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/legacy"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// countLegacyRows updates the lane's ledger and missing rows with the frame in payload, which has decoded to w.rows. It
// returns the frame's positions, which for a frame without rows are an empty range at the ledger's end.
func (w *worker) countLegacyRows(
	device *deviceState, source *segment, payload []byte, parameters *schema.Parameters,
) position.Frame {
	priority, isBackfill := source.span.Priority, source.span.IsBackfill
	target, followsSkip := &device.legacy.lanes[priority], parameters.Skip != schema.SkipNone
	// An earlier release does not say whether a frame that follows a skip has all samples of its own rows.
	lacksSamples := parameters.Rows.LacksSamples || followsSkip && !parameters.Rows.IsStated
	frame := legacy.Frame{
		Span:           &source.span,
		Rows:           &w.rows,
		SavedMs:        w.ingester.timeMs,
		IsDecimated:    parameters.Decimated,
		FollowsSkip:    followsSkip,
		OmitsSamples:   !isBackfill && (parameters.Decimated || lacksSamples),
		CleanFromCount: source.cleanFromCount,
		ListStart:      device.legacy.listStart,
		LacksSamples:   parameters.Rows.LacksSamples,
	}
	if device.isLive(source) {
		frame.LiveValues = &device.lanes[priority]
	}
	if owner := &device.owner; device.isOwner(source.incarnation) && source.boot.BootCount == owner.BootCount {
		frame.StartTimes = owner.StartTimes
	}
	// decodeFrame has split the same payload without an error.
	frame.Tags, _, _ = source.span.SplitPayload(payload)
	frame.Frame = position.Frame{
		Range:      source.locateRows(parameters),
		IsComplete: isBackfill || !frame.OmitsSamples && !followsSkip,
		IsBackfill: isBackfill, FollowsLoss: isBackfill && followsSkip, IsInferred: !parameters.Rows.IsStated,
	}
	frame.IsNominal = frame.IsComplete && parameters.Level == 0
	hasRows := len(w.rows.Times) > 0
	if frame.IsInferred {
		frame.Range, hasRows = inferRange(&frame, target.GetEnd())
	}
	if !hasRows {
		frame.Range = position.Range{Start: target.GetEnd(), End: target.GetEnd()}
		return frame.Frame
	}
	target.AddFrame(&frame.Frame)
	target.Missing.AddFrame(&frame)
	w.updateMissingRows(device, priority)
	return frame.Frame
}

// GetAsOfMs implements legacy.Frame.LiveValues.
func (l *lane) GetAsOfMs(column int) int64 { return l.values[column].AsOfMs }

// inferRange returns the positions of a frame from the log of an earlier release, if it has a row whose timestamp is
// in order. end is that of the lane's ledger.
func inferRange(frame *legacy.Frame, end position.Position) (rows position.Range, hasRows bool) {
	firstMs, lastMs, tags := int64(math.MaxInt64), int64(0), frame.Tags
	for row, timeMs := range frame.Rows.Times {
		if len(tags) > 0 && tags[0].Row == uint64(row) {
			tags = tags[1:]
		} else if !clock.IsFuture(timeMs, frame.SavedMs) {
			firstMs, lastMs = min(firstMs, timeMs), max(lastMs, timeMs)
		}
	}
	rows = legacy.InferRange(firstMs, lastMs)
	if !frame.IsBackfill {
		rows.Start = position.Min(end, rows.End)
	}
	return rows, lastMs > 0
}

func (w *worker) updateMissingRows(device *deviceState, priority schema.Priority) {
	if target := &device.legacy.lanes[priority]; !target.Missing.IsEmpty() {
		legacy.UpdateMissingRows(w.writer, device.name, priority, &target.Missing, &target.Ledger, device.schemas)
	}
}

// locateLegacyBoot returns the position of index 0 of the start that wrote the rows of a segment of sender.
func (d *deviceState) locateLegacyBoot(sender *registration, header *protocol.SegmentHeader) position.Position {
	switch {
	case sender.lineage != 0 && header.BootCount == sender.BootCount:
		return d.legacy.lineages.AddSegment(
			sender.lineage,
			protocol.Boot{Count: sender.BootCount, Nonce: sender.BootNonce},
		)
	case sender.lineage == 0 || header.BootNonce == 0 || header.BootCount > sender.BootCount:
		return d.locateRow(sender, protocol.RowPosition{BootCount: header.BootCount})
	}
	return d.legacy.lineages.LocateBoot(sender.lineage, protocol.Boot{Count: header.BootCount, Nonce: header.BootNonce})
}

// startLegacyList follows the owner's registration of another channel list.
func (d *deviceState) startLegacyList() {
	if d.legacy == nil {
		return
	}
	d.legacy.listStart = d.owner.getStart()
	for priority := range schema.Priority(schema.PriorityCount) {
		d.legacy.lanes[priority].Missing.SetFirstList(d.info.Schema, priority)
	}
}

// assignLegacyLineage sets the lineage of request, which is about to become the owner.
func (d *deviceState) assignLegacyLineage(request *registration) {
	// An earlier release sends no nonce, and no positions.
	if request.BootNonce == 0 {
		return
	}
	request.lineage = d.legacy.lineages.AddBoot(&request.Register)
	if request.lineage != d.owner.lineage {
		d.legacy.refusedRows = nil
	}
}

// applyLegacyLoss records that the spool of an incarnation lacks rows.
func (i *ingester) applyLegacyLoss(device *deviceState, incarnation uint64, lost *protocol.LostRange) {
	sender := device.findRegistration(incarnation)
	loss := legacy.Loss{Rows: legacy.InferRange(lost.FromMs, lost.ToMs), FromMs: lost.FromMs, ToMs: lost.ToMs}
	switch {
	case lost.FromMs > lost.ToMs || lost.HasPositions() && (sender == nil || device.legacy == nil):
		return
	case lost.HasPositions():
		loss.Rows = position.Range{Start: device.locateRow(sender, lost.Start), End: device.locateRow(sender, lost.End)}
	default:
		i.workers[0].writer.WriteLostRange(device.name, lost.FromMs, lost.ToMs)
		i.lastLossMs = i.timeMs
		// An end in the future is a wrong timestamp, and does not say which rows are left.
		if device.legacy == nil || clock.IsFuture(lost.ToMs, i.timeMs) {
			return
		}
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		target := &device.legacy.lanes[priority]
		if target.IsSaved(loss.Rows) {
			continue
		}
		// A lane without channels has saved nothing.
		if device.info != nil && len(device.lanes[priority].values) > 0 {
			i.lastLossMs = i.timeMs
		}
		target.AddLoss(loss.Rows)
		i.workers[0].writeLostRefusedRows(device, priority, loss)
		if lost.HasPositions() || target.GetEnd().Lineage == 0 && !target.Missing.IsEmpty() {
			target.Missing.AddLoss(loss)
		}
		i.workers[0].updateMissingRows(device, priority)
	}
}

// closeLegacyRows follows the owner's statement that it has nothing left to send before end.
func (i *ingester) closeLegacyRows(device *deviceState, end position.Position) {
	// What an earlier release has left pending is at unknown positions among the rows from before the upgrade.
	if device.owner.lineage == 0 || end.BootCount < device.legacy.lineages.GetFirstBootCount() {
		return
	}
	for priority := range schema.Priority(schema.PriorityCount) {
		device.legacy.lanes[priority].CloseRows(end)
		if !end.IsBefore(device.legacy.listStart) {
			device.legacy.lanes[priority].Missing.EndFormerList(
				device.info.Schema,
				device.describeLane(priority, i.timeMs),
			)
		}
		i.workers[0].updateMissingRows(device, priority)
	}
	i.settleAlarms(device, end)
}

// followsUnstoredCount reports whether r continues the starts that owner lists with a count that owner has skipped. A
// start that cannot store its count skips ahead, so the first one on the repaired disk has a lower count.
func (r *registration) followsUnstoredCount(owner *registration) bool {
	stored, boots := owner.EarlierBoots, append(slices.Clone(r.EarlierBoots), protocol.Boot{Count: r.BootCount})
	if len(stored) == 0 {
		return false
	}
	last := stored[len(stored)-1]
	index := slices.Index(r.EarlierBoots, last)
	return index >= 0 && boots[index+1].Count == last.Count+1 && r.BootCount < owner.BootCount
}

// endLegacySpool follows the registration of another installation.
func (d *deviceState) endLegacySpool() {
	for priority := 0; d.legacy != nil && priority < schema.PriorityCount; priority++ {
		d.legacy.lanes[priority].Missing.EndSpool(d.refill.checkpoint.TimeMs)
	}
}

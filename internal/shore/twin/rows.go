package twin

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// laneRows is the state of one lane's rows; see ledger.Lane.
type laneRows interface {
	alarm.Ledger
	FindPending(rows position.Range) position.Range
	FindUnexpected(rows position.Range) position.Range
	GetLastTimes(priority schema.Priority, channel string) (channelMs, laneMs int64)
}

func (d *deviceState) getLaneRows(priority schema.Priority) laneRows {
	if d.legacy != nil {
		return &d.legacy.lanes[priority]
	}
	return d.ledger.GetLane(priority)
}

// getSettled returns the position of the device's latest checkpoint.
func (d *deviceState) getSettled() position.Position {
	if d.legacy != nil {
		return d.legacy.lanes[schema.High].GetClosedEnd()
	}
	return d.ledger.GetSettled()
}

// getStart returns the position of index 0 of the sender's run, or zero for the first two releases.
func (r *registration) getStart() position.Position {
	if r.lineage == 0 {
		return position.Position{}
	}
	return position.Position{Lineage: r.lineage, BootCount: r.BootCount}
}

// locateRow returns the position of a row in the spool of sender.
func (d *deviceState) locateRow(sender *registration, row protocol.RowPosition) position.Position {
	if row.BootCount == 0 {
		return position.Position{}
	} else if d.legacy != nil {
		return d.legacy.lineages.Locate(sender.lineage, row.BootCount, row.Index)
	}
	return d.ledger.Locate(sender.getStart(), row)
}

// locateBoot returns the position of index 0 of the run of a segment of sender.
func (d *deviceState) locateBoot(sender *registration, header *protocol.SegmentHeader) position.Position {
	if d.legacy != nil {
		return d.locateLegacyBoot(sender, header)
	}
	return d.locateRow(sender, protocol.RowPosition{BootCount: header.BootCount})
}

// addRuns records the statements of request, which is about to become the owner, and sets its lineage.
func (i *ingester) addRuns(device *deviceState, request *registration) {
	if len(request.Runs) == 0 {
		device.assignLegacyLineage(request)
		return
	}
	previous := device.owner.getStart()
	if device.legacy != nil {
		previous = i.migrateLegacyRows(device, request)
	}
	start, hasLoss := device.ledger.AddRegistration(&request.Register, i.timeMs)
	if hasLoss {
		i.lastLossMs = i.timeMs
	}
	if previous.Lineage != 0 && previous.Lineage != start.Lineage {
		device.refill.raiseAsOfFloor()
	}
	i.addExtents(device, start, &request.Extents)
	if parentEnd := request.Runs[len(request.Runs)-1].ParentEnd; previous != start && parentEnd != protocol.RunClosed {
		for priority := range device.lanes {
			i.workers[0].writer.QueueRebuild(device.name, device.lanes[priority].newestMs+1)
		}
	}
	request.lineage, request.Runs, request.Extents = start.Lineage, nil, protocol.Extents{}
}

// applyExtents records a statement of an incarnation.
func (i *ingester) applyExtents(device *deviceState, incarnation uint64, statement *protocol.Extents) {
	if sender := device.findRegistration(incarnation); sender != nil {
		i.addExtents(device, sender.getStart(), statement)
	}
}

func (i *ingester) addExtents(device *deviceState, sender position.Position, statement *protocol.Extents) {
	if device.ledger.AddExtents(sender, statement) {
		i.lastLossMs = i.timeMs
	}
	i.compactLedger(device)
}

func (i *ingester) compactLedger(device *deviceState) {
	device.ledger.Compact(&ledger.Archive{
		Lists: i.schemas, DeviceLists: device.schemas, HasRoughLosses: i.capabilities.Has(capability.RoughLosses),
		Write: func(channel string, times history.MissingTimes) {
			i.workers[0].writer.WriteMissingTimes(device.name, channel, times)
		},
	})
}

// closeRows follows the owner's statement that it has nothing left to send before the row at checkpoint.
func (i *ingester) closeRows(device *deviceState, checkpoint *protocol.Checkpoint) {
	end := device.locateRow(&device.owner,
		protocol.RowPosition{BootCount: checkpoint.BootCount, Index: checkpoint.EndIndex})
	if device.legacy != nil {
		i.closeLegacyRows(device, end)
		return
	}
	device.ledger.AddCheckpoint(end)
	i.compactLedger(device)
	if !end.IsBefore(device.firstCountedRun) {
		i.settleAlarms(device, end)
	}
}

// countRows updates the device's ledger with the frame in payload, which has decoded to w.rows. It returns the frame's
// positions, which for a frame without rows are an empty range at the lane's end.
func (w *worker) countRows(
	device *deviceState, source *segment, payload []byte, parameters *schema.Parameters,
) position.Frame {
	if device.legacy != nil {
		return w.countLegacyRows(device, source, payload, parameters)
	}
	span, followsSkip := &source.span, parameters.Skip != schema.SkipNone
	frame := ledger.Frame{Schema: span.Schema, Priority: span.Priority, Parameters: parameters, Rows: &w.rows}
	frame.Frame = position.Frame{
		Range:      source.locateRows(parameters),
		IsComplete: span.IsBackfill || !parameters.Decimated && !parameters.Rows.LacksSamples && !followsSkip,
		IsBackfill: span.IsBackfill, FollowsLoss: span.IsBackfill && followsSkip,
	}
	frame.IsNominal = frame.IsComplete && parameters.Level == 0
	frame.CountsSamples = w.ingester.capabilities.Has(capability.CompleteChannels)
	frame.HasRoughLosses = w.ingester.capabilities.Has(capability.RoughLosses)
	if len(w.rows.Times) == 0 {
		end := device.ledger.GetLane(span.Priority).GetEnd()
		frame.Range = position.Range{Start: end, End: end}
		return frame.Frame
	}
	// decodeFrame has split the same payload without an error.
	frame.Tags, _, _ = span.SplitPayload(payload)
	device.ledger.AddFrame(&frame)
	return frame.Frame
}

// locateRows returns the rows that a frame of s states.
func (s *segment) locateRows(parameters *schema.Parameters) position.Range {
	rows := &parameters.Rows
	return position.Range{Start: s.boot.WithIndex(rows.Start), End: s.boot.WithIndex(rows.End)}
}

// markRepeatedRows returns payload, the next frame of source, as history stores it. A disk that was rolled back can
// have lost the measurement of its clock, and then sends saved rows again with estimated times.
func (d *deviceState) markRepeatedRows(source *segment, payload []byte) []byte {
	tags, frame, _ := source.span.SplitPayload(payload)
	hasRepeat := false
	for index := range tags {
		tag, rows := &tags[index], d.getLaneRows(source.span.Priority)
		row := position.Range{Start: source.boot.WithIndex(tag.Index), End: source.boot.WithIndex(tag.Index + 1)}
		tag.IsRepeat = tag.IsTimeEstimated && row.Start.Lineage > 0 && rows.IsSaved(row) &&
			rows.FindUnexpected(row).IsEmpty()
		hasRepeat = hasRepeat || tag.IsRepeat
	}
	if !hasRepeat {
		return payload
	}
	return append(protocol.AppendRowTags(nil, tags), frame...)
}

// listMissingTimes returns the times in which channel can lack samples, in any of the device's lanes.
func (s *state) listMissingTimes(device *deviceState, channel *schema.Channel) (times []history.MissingTimes) {
	if device.legacy != nil {
		times = device.listLegacyTimes(channel, s.timeMs)
	} else {
		times = device.ledger.ListMissingTimes(channel.Name, s.schemas)
	}
	if index, found := device.info.Schema.FindChannel(channel.Name); found {
		times = device.appendUnsentTimes(times, index, s.config, s.timeMs)
	}
	for index := 0; device.isRemoved && index < len(times); index++ {
		// The device is refused, so its pending rows arrive only if it is planned again.
		if missing := &times[index]; !missing.IsLost && !missing.IsUncertain {
			missing.IsLost, missing.IsUncertain, missing.IsInTransit = true, true, false
		}
	}
	return times
}

// appendUnsentTimes appends the times after the live value of the channel at index, for rows that no statement covers
// yet.
func (d *deviceState) appendUnsentTimes(
	dst []history.MissingTimes, index int, config *SiteConfig, nowMs int64,
) []history.MissingTimes {
	channel := &d.info.Schema.Channels[index]
	source, column := d.locateStream(index)
	value, rows := &source.values[column], d.getLaneRows(channel.Priority)
	var last history.LastTimes
	last.ChannelMs, last.LaneMs = rows.GetLastTimes(channel.Priority, channel.Name)
	last.ChannelMs = max(last.ChannelMs, value.AsOfMs)
	switch {
	case d.owner.incarnation == noIncarnation:
		// Only the device can tell what the rollback has discarded, and a removed one is refused.
		if firstMs := cmp.Or(source.newestMs, d.refill.checkpoint.TimeMs, d.getOldestLaneTime()); firstMs != 0 {
			dst = append(dst, history.MissingTimes{
				FirstMs: firstMs + 1, LastMs: max(d.refill.rollbackMs, firstMs+1),
				IsLost: d.isRemoved, IsUncertain: true, IsLabel: true,
			})
		}
	case source.Shed, config.IsStale(channel, value, nowMs) && d.trailsOneWayFrames(channel.Priority, config, nowMs):
		dst = last.AppendShedTimes(dst, channel, d.refill.checkpoint.TimeMs, nowMs)
	case !config.IsStale(channel, value, nowMs):
		// laterMs is the newest time of the lanes that have later rows.
		var laterMs int64
		for priority := range schema.Priority(schema.PriorityCount) {
			if position.Max(rows.GetEnd(), d.getSettled()).IsBefore(d.getLaneRows(priority).GetEnd()) {
				laterMs = max(laterMs, d.lanes[priority].newestMs)
			}
		}
		dst = last.AppendLaggingTimes(dst, channel, value.AsOfMs, laterMs, nowMs)
	}
	return dst
}

// trailsOneWayFrames reports whether the lane with priority has sent nothing since High's newest segment, which has one
// frame with rows and a fresh value. Without a downlink each frame of High is such a segment, and the other lanes only
// spool. The frame that starts a segment after a rollout has no row.
func (d *deviceState) trailsOneWayFrames(priority schema.Priority, config *SiteConfig, nowMs int64) bool {
	high, hasFreshValue := &d.lanes[schema.High], false
	for column := range high.values {
		channel := &d.info.Schema.Lanes[schema.High].Channels[column]
		hasFreshValue = hasFreshValue || !config.IsStale(channel, &high.values[column], nowMs)
	}
	return hasFreshValue && d.lanes[priority].minSegment < high.minSegment &&
		slices.ContainsFunc(d.segments, func(g *segment) bool {
			return g.span.Priority == schema.High && d.isLive(g) && g.nextSequence == 1 && g.span.HasRows()
		})
}

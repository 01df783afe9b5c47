package legacy

import (
	"cmp"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// LaneState is what the times of a lane's missing rows depend on besides its frames.
type LaneState struct {
	Priority schema.Priority
	// TimeMs is cluster time, and CheckpointMs a time at or before that of the device's first pending row, or 0.
	TimeMs, CheckpointMs int64
	// ClosedEnd is from the lane's ledger. ListStart is Frame.ListStart.
	ClosedEnd, ListStart position.Position
	// Owner is the registration of the device's newest start, whose rows begin at OwnerStart.
	Owner      *protocol.Register
	OwnerStart position.Position
	// Lists holds all known channel lists of the device.
	Lists []*schema.Schema
}

// AppendTimes appends the times in which channel can lack samples of m's lane.
func (m *MissingRows) AppendTimes(
	dst []history.MissingTimes,
	channel *schema.Channel,
	lane *LaneState,
) []history.MissingTimes {
	for index := range m.ranges {
		r := &m.ranges[index]
		if column, found := history.FindColumn(r.schema, lane.Priority, channel.Name); found {
			dst = m.appendTimes(dst, lane.Priority, r, column, lane.CheckpointMs)
		} else if label, exists := m.getLaneLabel(r, lane.CheckpointMs); exists &&
			!m.hasNeighbours(r, lane.Priority, channel.Name) &&
			(!r.isLost || hasLaneChannel(lane.Lists, lane.Priority, channel.Name)) {
			dst = append(dst, label)
		}
	}
	lastMs, isInLane := int64(0), channel.Priority == lane.Priority
	if m.schema != nil {
		if column, found := history.FindColumn(m.schema, lane.Priority, channel.Name); found {
			lastMs, isInLane = m.lastMs[column], true
		} else if !lane.ClosedEnd.IsBefore(lane.ListStart) && lane.ListStart.Lineage > 0 {
			isInLane = false // m.schema is the present list.
		}
	}
	if isInLane {
		return m.appendTrailingTimes(dst, lastMs, lane)
	}
	if hasIntermediateStart(position.Max(m.end, lane.ClosedEnd), lane.OwnerStart) {
		dst = lane.appendEarlierStarts(dst, max(m.getNewestMs(), lane.CheckpointMs))
	}
	return dst
}

// appendEarlierStarts appends a label from pendingMs, unless that is 0, to the last pending row of an earlier start.
func (l *LaneState) appendEarlierStarts(dst []history.MissingTimes, pendingMs int64) []history.MissingTimes {
	if pendingMs == 0 {
		return dst
	}
	return history.AppendUnlessEmpty(dst,
		history.MissingTimes{FirstMs: pendingMs, LastMs: l.Owner.StartTimes.EarlierRowsLastMs, IsLabel: true})
}

// appendTrailingTimes appends the times of the rows that no frame has passed, for a channel whose last sample is at
// lastMs. Those before a reported loss, and those of earlier starts, are pending until a checkpoint has passed them.
func (m *MissingRows) appendTrailingTimes(
	dst []history.MissingTimes,
	lastMs int64,
	lane *LaneState,
) []history.MissingTimes {
	next, pendingMs := position.Max(m.end, lane.ClosedEnd), lane.CheckpointMs
	if lastMs != 0 {
		pendingMs = lastMs + 1
	}
	for _, loss := range m.losses {
		if !m.end.IsBefore(loss.Rows.End) {
			continue
		}
		// The indexes of a lineage continue from one start to the next.
		start := loss.Rows.Start
		if pendingMs != 0 && next.IsBefore(start) && (next.Lineage < start.Lineage || next.Index < start.Index) {
			dst = history.AppendUnlessEmpty(
				dst,
				history.MissingTimes{FirstMs: pendingMs, LastMs: loss.FromMs - 1, EndsAtSample: true},
			)
		}
		dst = history.AppendUnlessEmpty(
			dst,
			history.MissingTimes{
				FirstMs:      max(loss.FromMs, lastMs+1),
				LastMs:       loss.ToMs,
				IsLost:       true,
				EndsAtSample: true,
			},
		)
		next, pendingMs = position.Max(next, loss.Rows.End), max(pendingMs, loss.ToMs+1)
	}
	if next.IsBefore(lane.OwnerStart) {
		dst = lane.appendEarlierStarts(dst, pendingMs)
	}
	return dst
}

// appendTimes appends the times of one column of r. Until backfill has reached a loss in a pending range, the times of
// its report divide that range.
func (m *MissingRows) appendTimes(
	dst []history.MissingTimes, priority schema.Priority, r *missingRange, column int, checkpointMs int64,
) []history.MissingTimes {
	times := r.columns[column]
	if r.isLost {
		dst = m.appendReportedTimes(dst, r, column)
	}
	if !times.hasPrevious {
		firstMs := cmp.Or(times.afterMs, times.beforeMs, r.savedMs)
		dst = m.appendLeadingTimes(dst, r, times.joinedMs, firstMs, checkpointMs)
	}
	if times.afterMs == 0 {
		return dst
	}
	rest := history.MissingTimes{
		FirstMs: times.afterMs + 1, LastMs: r.getBeforeMs(column) - 1, FrameMs: r.frameMs,
		Rows: r.rows, Priority: priority,
	}
	if r.isLost {
		rest.FirstMs = max(rest.FirstMs, times.joinedMs+1)
		rest.IsLost, rest.EndsAtSample = true, !r.hasSamples || times.beforeMs < times.afterMs
		rest.HasAcceptedSamples, rest.IsUncertain = r.hasAcceptedSamples, times.hasPrevious && r.isUncertain()
		// A sample with a refused timestamp can lie among the lost ones, and the gaps after it are still lost.
		if label := rest; rest.EndsAtSample && times.beforeMs > times.afterMs {
			label.EndsAtSample, label.IsLabel = false, true
			label.LastMs = min(label.LastMs, r.savedMs+clock.MaxSkew.Milliseconds())
			dst = history.AppendUnlessEmpty(dst, label)
			// The channel's former lane can bring samples after afterMs, and the lost rows follow those.
			if times.joinedMs != 0 && label.LastMs == rest.LastMs {
				rest.EndsAtSample, rest.HasAcceptedSamples = false, true
			}
		}
		return history.AppendUnlessEmpty(dst, rest)
	}
	dst = r.appendSteppedTimes(dst, times)
	// A device that has just started can accept times in the future, and then return to the right ones.
	if r.plausibleMs != 0 {
		dst = history.AppendUnlessEmpty(dst,
			history.MissingTimes{FirstMs: r.plausibleMs + 1, LastMs: min(times.afterMs-1, rest.LastMs)})
	}
	rest.LastMs = max(rest.LastMs, min(r.start.EarlierRowsLastMs, r.savedMs+clock.MaxSkew.Milliseconds()))
	for _, loss := range m.losses {
		earlier, lost := rest, rest
		lost.FirstMs, lost.LastMs, lost.IsLost = max(loss.FromMs, rest.FirstMs), min(loss.ToMs, rest.LastMs), true
		if !r.rows.Start.IsBefore(loss.Rows.Start) {
			lost.FirstMs = rest.FirstMs
		}
		if loss.Rows.Overlaps(r.rows) && lost.FirstMs <= lost.LastMs {
			earlier.LastMs, rest.FirstMs = lost.FirstMs-1, lost.LastMs+1
			dst = append(history.AppendUnlessEmpty(dst, earlier), lost)
		}
	}
	return history.AppendUnlessEmpty(dst, rest)
}

// appendReportedTimes appends the times that the device has reported for the lost range r. They are those of the rows
// next to it in the spool, which differ from the neighbours of column if their timestamps were refused.
func (m *MissingRows) appendReportedTimes(
	dst []history.MissingTimes,
	r *missingRange,
	column int,
) []history.MissingTimes {
	for _, loss := range m.losses {
		isBetweenNeighbours := loss.FromMs == r.columns[column].afterMs+1 && loss.FromMs < r.getBeforeMs(column)
		// The times of a report that starts earlier are also those of rows that the lane has saved.
		startsInRange := loss.Rows.Overlaps(r.rows) && !loss.Rows.Start.IsBefore(r.rows.Start)
		if startsInRange && loss.FromMs > 0 && !isBetweenNeighbours {
			dst = history.AppendUnlessEmpty(dst,
				history.MissingTimes{FirstMs: loss.FromMs, LastMs: loss.ToMs, IsLost: true, IsBetweenSamples: true})
		}
		// If the clock has stepped back among the lost rows, the last of them precede the next sample, and the first
		// lie among the samples after it.
		times, isOneSpool := r.columns[column], r.rows.Start.Lineage == r.rows.End.Lineage
		if isOneSpool && loss.Rows.Overlaps(r.rows) && loss.FromMs > 0 && times.beforeMs < times.afterMs {
			dst = history.AppendUnlessEmpty(dst, history.MissingTimes{
				FirstMs: max(loss.FromMs, times.beforeMs-clock.MaxSkew.Milliseconds()), LastMs: times.beforeMs - 1,
				IsLost: true, IsUncertain: true, IsLabel: true,
			})
			if times.beforeMs != 0 {
				dst = history.AppendUnlessEmpty(dst, history.MissingTimes{
					FirstMs: times.afterMs + 1, LastMs: min(loss.ToMs, r.getBeforeMs(column)),
					IsLost: true, IsUncertain: true, IsLabel: true,
				})
			}
		}
	}
	return dst
}

// appendSteppedTimes appends the times before times.afterMs that pending rows of r can have, if the clock is known to
// have stepped back among them.
func (r *missingRange) appendSteppedTimes(dst []history.MissingTimes, times neighbours) []history.MissingTimes {
	if !times.hasPrevious {
		return dst
	}
	// The previous sample was not in the future when it was written, so all rows of r were written within durationMs.
	durationMs := r.savedMs - times.afterMs + clock.MaxSkew.Milliseconds()
	if 0 < times.beforeMs && times.beforeMs < times.afterMs {
		dst = history.AppendUnlessEmpty(
			dst,
			history.MissingTimes{FirstMs: times.beforeMs - durationMs, LastMs: times.beforeMs - 1},
		)
	}
	if firstMs := r.start.FirstRowMs; firstMs != 0 {
		dst = history.AppendUnlessEmpty(
			dst,
			history.MissingTimes{FirstMs: firstMs, LastMs: min(firstMs+durationMs, times.afterMs-1)},
		)
	}
	return dst
}

// appendLeadingTimes appends the times of r before a channel's first sample, at firstMs. No sample tells when they
// start, but the device's reports do. A live frame can overtake those, and any earlier time is pending until then.
func (m *MissingRows) appendLeadingTimes(
	dst []history.MissingTimes, r *missingRange, joinedMs, firstMs, checkpointMs int64,
) []history.MissingTimes {
	pendingMs, isReported := max(checkpointMs, 1), false
	for _, loss := range m.losses {
		if loss.Rows.Overlaps(r.rows) && loss.FromMs > 0 {
			dst = history.AppendUnlessEmpty(dst,
				history.MissingTimes{FirstMs: loss.FromMs, LastMs: min(loss.ToMs, firstMs-1), IsLost: true})
			// A report of several rows has only one time if the device does not know the first.
			isReported = isReported || loss.FromMs < loss.ToMs || loss.Rows.End.Index <= loss.Rows.Start.Index+1
			if !r.rows.Start.IsBefore(loss.Rows.Start) {
				pendingMs = loss.ToMs + 1
			}
		}
	}
	if r.followsDestroyedRows() || r.isLost && !isReported && r.canLackLeadingSamples() {
		dst = history.AppendUnlessEmpty(dst, newLeadingLabel(joinedMs, firstMs))
	}
	// A channel's first sample is an event, so decimation has skipped none before it.
	if r.isLost || r.frameMs > 0 {
		return dst
	}
	return history.AppendUnlessEmpty(dst, history.MissingTimes{FirstMs: pendingMs, LastMs: firstMs - 1})
}

// canLackLeadingSamples reports whether r can have accepted samples before the first one of its frames.
func (r *missingRange) canLackLeadingSamples() bool { return r.frameMs == 0 && !r.hasAcceptedSamples }

// followsDestroyedRows is isUncertain, except at the device's first start, which is unclean only because its spool is
// new.
func (r *missingRange) followsDestroyedRows() bool {
	return r.isUncertain() && (r.rows.End.Lineage > 1 || r.cleanFromCount > 1)
}

// newLeadingLabel makes the gaps before a channel's first accepted sample, at firstMs, uncertain. Nothing tells when
// the destroyed rows begin, so the reason stays GapNoData. joinedMs is that of its neighbours.
func newLeadingLabel(joinedMs, firstMs int64) history.MissingTimes {
	return history.MissingTimes{FirstMs: max(joinedMs, 1), LastMs: firstMs - 1, IsUncertain: true, IsLabel: true}
}

// writeCrashTimes stores each channel's time around r, which has no known row, if r spans a crash.
func writeCrashTimes(w *history.Writer, device string, priority schema.Priority, r *missingRange) {
	if !r.isUncertain() {
		return
	}
	queuedStartsMs := map[int64]bool{}
	for column, channel := range r.schema.Lanes[priority].Channels {
		times := r.columns[column]
		if !times.hasPrevious && r.followsDestroyedRows() {
			w.WriteMissingTimes(device, channel.Name,
				newLeadingLabel(times.joinedMs, cmp.Or(times.afterMs, times.beforeMs, r.savedMs)))
		}
		// If the next run's timestamps start earlier, the sample after afterMs does not follow the downtime.
		hasSteppedBack := 0 < times.beforeMs && times.beforeMs < times.afterMs
		if !times.hasPrevious || times.afterMs == 0 || hasSteppedBack {
			continue
		}
		firstMs := times.afterMs + 1
		// A channel that has joined the lane can have later samples in its former one, so its range makes no gap.
		w.WriteMissingTimes(device, channel.Name, history.MissingTimes{
			FirstMs: firstMs, LastMs: max(r.getBeforeMs(column)-1, firstMs), IsUncertain: true,
			EndsAtSample: times.beforeMs == 0, IsLabel: times.joinedMs != 0, Rows: r.rows, Priority: priority,
		})
		if startMs := history.GetRollupStart(firstMs); !queuedStartsMs[startMs] {
			queuedStartsMs[startMs] = true
			w.QueueRebuild(device, firstMs)
		}
	}
}

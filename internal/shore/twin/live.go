package twin

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// applyLiveRows makes live those samples of w.rows that are later than their stream's as-of time
// and not in the future. The others are in history only.
func (w *worker) applyLiveRows(device *deviceState, source *segment, parameters *schema.Parameters, result *outcome) {
	priority, rows := source.span.Priority, &w.rows
	target := &device.lanes[priority]
	result.update = LaneUpdate{
		Device: device.info, Priority: priority, Parameters: *parameters,
		Rows: w.getArena().allocateRows(rows.Width, len(rows.Times)),
	}
	live := &result.update.Rows
	needsBounds := parameters.Skip != schema.SkipNone && target.keepTighterValues(rows, parameters) ||
		hasOtherBound(rows, device.info.Schema.Lanes[priority].Channels, parameters)
	if needsBounds {
		live.Bounds = takeSlice(&w.arena.rows.Bounds, len(rows.Bounds))
	}
	previousNewestMs := target.newestMs
	w.applyRegularSamples(target, &result.update)
	for row, timeMs := range rows.Times {
		qualities, values := rows.Row(row)
		if clock.IsFuture(timeMs, w.ingester.timeMs) {
			sampleCount := markUnsummarized(&source.span, timeMs, qualities)
			w.counters.Readings += sampleCount
			w.counters.FutureReadings += sampleCount
			for column, quality := range qualities {
				if quality != schema.Absent {
					target.refusedColumns.AddIndex(uint64(column))
				}
			}
			continue
		}
		lateCount := w.applyLiveRow(device, &result.update, row)
		liveCount := countSamples(qualities)
		w.counters.Readings += liveCount + lateCount
		if lateCount > 0 {
			w.counters.LateReadings += lateCount
			source.span.MarkUnsummarized(timeMs)
		}
		if liveCount > 0 {
			target.newestMs = max(target.newestMs, timeMs)
			live.Times = append(live.Times, timeMs)
			live.Qualities = append(live.Qualities, qualities...)
			live.Values = append(live.Values, values...)
			if needsBounds {
				live.Bounds = append(live.Bounds, rows.Bounds[row*rows.Width:][:rows.Width]...)
			}
		}
	}
	w.writer.FlushRollups()
	endsShedding := target.Shed && !parameters.Shed
	result.isRestated = target.needsRestatement(parameters)
	result.announcements = target.announceParameters(&result.update, previousNewestMs, w.ingester.timeMs)
	target.isChanged = true
	if endsShedding {
		device.alarms.FollowValues(alarmStreams{device}, priority, w.ingester.timeMs)
	}
}

// keepTighterValues gives a sample that is supplied again, in a new epoch or era, its earlier value and bound if those
// are tighter. A widening that was announced for later times does not cover it. It reports whether rows has changed.
func (l *lane) keepTighterValues(rows *schema.RowTable, parameters *schema.Parameters) (hasChanged bool) {
	for cell, quality := range rows.Qualities {
		column := cell % rows.Width
		held := &l.values[column]
		isTighter := quality.IsGood() && rows.Times[cell/rows.Width] == held.AsOfMs &&
			held.Quality.GetReported() <= schema.Good && held.Bound > 0 && held.Bound < rows.Bounds[cell]
		isStraddled := func(guard float64) bool {
			return held.Value.Float()-held.Bound <= guard && guard <= held.Value.Float()+held.Bound
		}
		// A source that starts over can give the time to another reading, which the intervals then tell apart.
		if isTighter && math.Abs(held.Value.Float()-rows.Values[cell].Float()) <= held.Bound+rows.Bounds[cell] &&
			!slices.ContainsFunc(findOverride(parameters.Overrides, column).Guards, isStraddled) {
			rows.Values[cell], rows.Bounds[cell] = held.Value, held.Bound
			hasChanged = true
		}
	}
	return hasChanged
}

// hasOtherBound reports whether a sample of rows has another bound than its channel's at the frame's level.
func hasOtherBound(rows *schema.RowTable, channels []schema.Channel, parameters *schema.Parameters) bool {
	// At MaxLevel, an exact channel stays exact even if it has a max_bound.
	if len(parameters.Overrides) == 0 && parameters.Level < schema.MaxLevel {
		return false
	}
	for column := range channels {
		bound := channels[column].BoundAt(parameters.Level)
		for cell := column; cell < len(rows.Bounds); cell += rows.Width {
			if rows.Bounds[cell] != bound && rows.Qualities[cell] != schema.Absent {
				return true
			}
		}
	}
	return false
}

// columnPart is the part of a column of worker.rows from startRow on.
type columnPart struct{ column, startRow int }

// applyRegularSamples does the work of applyLiveRow for each column's leading samples that are in order and end no
// rollup, a column at a time. It lists the rest in w.irregularParts.
func (w *worker) applyRegularSamples(target *lane, update *LaneUpdate) {
	times := w.rows.Times
	regular := history.RegularRows{RowTable: w.rows}
	rowCount := 0
	if len(times) > 0 && len(target.refusedColumns) == 0 && !update.Parameters.IsTimeEstimated {
		regular.MinuteStartMs = history.GetMinuteStart(times[0])
		for rowCount < len(times) && history.GetMinuteStart(times[rowCount]) == regular.MinuteStartMs &&
			!clock.IsFuture(times[rowCount], w.ingester.timeMs) {
			rowCount++
		}
	}
	regular.Times, w.irregularParts = times[:rowCount], w.irregularParts[:0]
	for column := range target.values {
		current := &target.values[column]
		endRow, lastRow := target.summaries[column].AddRegularSamples(
			&regular, column, current.AsOfMs, &target.definitions[column])
		if endRow < len(times) {
			w.irregularParts = append(w.irregularParts, columnPart{column, endRow})
		}
		if lastRow >= 0 {
			current.setSample(&w.rows, lastRow*w.rows.Width+column, times[lastRow],
				update.GetOriginMs(times[lastRow], w.ingester.timeMs))
		}
	}
}

func (v *Value) setSample(rows *schema.RowTable, cell int, asOfMs, originMs int64) {
	v.Value, v.Bound, v.Quality = rows.Values[cell], rows.Bounds[cell], rows.Qualities[cell]
	v.AsOfMs, v.OriginMs = asOfMs, originMs
}

// applyLiveRow updates a lane from the samples of one row in w.irregularParts, and makes the late ones Absent.
func (w *worker) applyLiveRow(device *deviceState, update *LaneUpdate, row int) (lateCount uint64) {
	target := &device.lanes[update.Priority]
	timeMs, bounds := w.rows.Times[row], w.rows.Bounds[row*w.rows.Width:]
	qualities, values := w.rows.Row(row)
	minuteStartMs, originMs := history.GetMinuteStart(timeMs), update.GetOriginMs(timeMs, w.ingester.timeMs)
	for _, part := range w.irregularParts {
		column, quality := part.column, qualities[part.column]
		if quality == schema.Absent || row < part.startRow {
			continue
		}
		current := &target.values[column]
		// In a new epoch or era the device supplies its latest sample again, which the summary can hold already.
		isRestated := timeMs == current.AsOfMs && current.OriginMs == clock.UnknownOriginMs
		if timeMs <= current.AsOfMs && !isRestated {
			qualities[column] = schema.Absent
			values[column] = 0
			bounds[column] = 0
			lateCount++
			if timeMs < current.AsOfMs {
				target.refusedColumns.AddIndex(uint64(column))
			}
			continue
		}
		// The device cannot state this skip, because it has sent the samples.
		if index := uint64(column); len(target.refusedColumns) > 0 && target.refusedColumns.Contains(index) {
			target.refusedColumns.Remove(rangeset.Range{Start: index, End: index + 1})
			update.Parameters.Skip = schema.SkipInterruption
		}
		current.setSample(&w.rows, row*w.rows.Width+column, timeMs, originMs)
		if isRestated {
			continue
		}
		summary := &target.summaries[column]
		if !summary.CanAdd(minuteStartMs, &target.definitions[column]) {
			w.writer.AddRollup(device.getHistoryLane(update.Priority), column, summary)
		}
		summary.AddValue(timeMs, values[column], bounds[column], quality, update.Parameters.IsTimeEstimated,
			&target.definitions[column])
	}
	return lateCount
}

func (d *deviceState) getHistoryLane(priority schema.Priority) history.Lane {
	return history.Lane{Device: d.name, Schema: d.info.Schema, Priority: priority}
}

// applyHistoricRows accounts for w.rows of a backfill segment or of a replaced live segment.
func (w *worker) applyHistoricRows(source *segment) {
	var sampleCount uint64
	for row, timeMs := range w.rows.Times {
		qualities, _ := w.rows.Row(row)
		sampleCount += markUnsummarized(&source.span, timeMs, qualities)
	}
	if source.span.IsBackfill {
		w.counters.BackfillReadings += sampleCount
		return
	}
	w.counters.Readings += sampleCount
	w.counters.LateReadings += sampleCount
}

// markUnsummarized records a row that is in history only, and returns its number of samples.
func markUnsummarized(span *history.Span, timeMs int64, qualities []schema.Quality) (sampleCount uint64) {
	sampleCount = countSamples(qualities)
	if sampleCount > 0 {
		span.MarkUnsummarized(timeMs)
	}
	return sampleCount
}

package source

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/assembler"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/schema/record"
)

// repeatState is how far a channel's changes have passed the samples of earlier sessions.
type repeatState struct {
	// matchedMs is the time of the last earlier sample that matchMovedSample has used.
	matchedMs int64
	// hasNewChange means that a change was no repeat. A server repeats in order, so no later one is either.
	hasNewChange bool
}

// compareWithEarlierSessions sets IsWritten and EarlierMs of converted, which is c.
func (w *scanWriter) compareWithEarlierSessions(c *change, converted *assembler.Change) {
	state, isPeerTime := &w.repeats[c.Channel], c.Time.Kind == record.UnixTime
	resolution := w.getResolution(c.Channel)
	switch {
	case c.isInitial || c.isHeld || c.isDeferred:
		return
	case isPeerTime:
		converted.IsWritten = w.isMovedRepeat(*converted)
		w.lastPeerChanges[c.Channel] = *converted
	case w.serverClock == nil:
		return
	case c.isNew || state.hasNewChange || c.isBackward:
		converted.IsWritten = w.isWritten(c.Channel, c.Time.Ms, 0, converted.Quality, converted.Value)
	case resolution > 0:
		converted.IsWritten = w.matchMovedSample(converted, resolution)
		c.isMovedMatch = converted.IsWritten
	default:
		converted.IsWritten = w.isWritten(c.Channel, c.Time.Ms, w.scanInterval/2, converted.Quality, converted.Value)
	}
	if converted.IsWritten || state.hasNewChange || converted.Quality != schema.Good {
		return
	}
	if c.isFirstOfMember && !c.isNew && !isPeerTime && w.hasEarlierNumber(converted) {
		// An earlier session has held the number, and may have seen the member change since.
		tolerance := max(resolution, w.scanInterval/2)
		converted.IsWritten = w.isWritten(c.Channel, c.Time.Ms, tolerance, schema.Held, converted.Value)
		c.isBeforeSession = false
	} else {
		w.markFirstNewChange(c, converted)
	}
}

// hasEarlierNumber reports whether an earlier session has the number of c among the samples next to c.
func (w *scanWriter) hasEarlierNumber(c *assembler.Change) bool {
	tolerance := max(w.channels[c.Channel].Interval, w.scanInterval) + assembler.MaxMargin
	serverMs, presentMs := w.convertToServerTime(c.TimeMs)
	for _, offsetMs := range w.rowOffsets.listOffsets(serverMs, presentMs, w.getOffsetToleranceMs()) {
		for _, quality := range [...]schema.Quality{schema.Held, schema.Good} {
			if len(w.sink.ListEarlierTimes(c.Channel, serverMs+offsetMs, tolerance, quality, c.Value)) > 0 {
				return true
			}
		}
	}
	return false
}

func (w *scanWriter) getResolution(channel int) time.Duration {
	return min(w.channels[channel].TimeResolution, w.scanInterval)
}

// markFirstNewChange sets EarlierMs of converted, which is c.
func (w *scanWriter) markFirstNewChange(c *change, converted *assembler.Change) {
	w.repeats[c.Channel].hasNewChange = true
	// A resolution can have moved the previous session's last sample beyond this change.
	if resolution := w.getResolution(c.Channel); resolution > 0 {
		earlierMs := w.sink.GetNewestTimeMs(c.Channel)
		if c.Time.Kind != record.UnixTime {
			earlierMs -= w.sink.GetTimestampMs(c.Time.Ms) - c.Time.Ms
		}
		if earlierMs < c.Time.Ms+resolution.Milliseconds() {
			converted.EarlierMs = earlierMs
		}
	}
}

// revokeFalseMatches follows compareWithEarlierSessions. A server repeats a channel's changes up to the last stored
// one, so matches that end with another number are new changes back to a recent value.
func (w *scanWriter) revokeFalseMatches(changes []change, batch []assembler.Change) {
	matchesByChannel := map[int][]int{}
	for index := range changes {
		if c := &changes[index]; c.isMovedMatch {
			matchesByChannel[c.Channel] = append(matchesByChannel[c.Channel], index)
		}
	}
	for channel, matches := range matchesByChannel {
		if w.isRoundIncomplete && !w.repeats[channel].hasNewChange {
			continue // Further repeats can follow.
		}
		// A new change is at most one tolerance before the last stored change, and a match at most one after it.
		toleranceMs := w.getResolution(channel).Milliseconds() + w.getOffsetToleranceMs()
		first, minMs := len(matches), batch[matches[len(matches)-1]].TimeMs-2*toleranceMs
		for first > 0 && batch[matches[first-1]].TimeMs >= minMs && w.endsWithOtherNumber(&batch[matches[first-1]]) {
			first--
		}
		if first == len(matches) || first > 0 && w.endsWithOtherNumber(&batch[matches[first-1]]) {
			continue // The repeats are complete, or the server has dropped the last ones.
		}
		for _, index := range matches[first:] {
			batch[index].IsWritten = false
		}
		w.markFirstNewChange(&changes[matches[first]], &batch[matches[first]])
	}
}

// endsWithOtherNumber reports whether the channel's newest sample is from an earlier session, and a number but c's.
func (w *scanWriter) endsWithOtherNumber(c *assembler.Change) bool {
	timeMs := w.sink.GetNewestTimeMs(c.Channel)
	return c.Quality == schema.Good && timeMs > 0 && timeMs <= w.sink.GetTimestampMs(w.startMs) &&
		!slices.ContainsFunc([]schema.QualifiedValue{
			{Quality: schema.Good, Value: c.Value}, {Quality: schema.Held, Value: c.Value},
			{Quality: schema.SensorFault}, {Quality: schema.NoData},
		}, func(sample schema.QualifiedValue) bool {
			return len(w.sink.ListEarlierTimes(c.Channel, timeMs, 0, sample.Quality, sample.Value)) > 0
		})
}

// isWritten reports whether an earlier session has a sample of the sink's clock, which a server has then sent again.
// The clocks of two sessions differ by up to tolerance.
func (w *scanWriter) isWritten(
	channel int, timeMs int64, tolerance time.Duration, quality schema.Quality, value schema.Value,
) bool {
	if timeMs > w.startMs {
		return false
	}
	serverMs, presentMs := w.convertToServerTime(timeMs)
	for _, offsetMs := range w.rowOffsets.listOffsets(serverMs, presentMs, w.getOffsetToleranceMs()) {
		if w.sink.HasEarlierSample(channel, serverMs+offsetMs, 0, quality, value) ||
			tolerance > 0 && w.sink.HasEarlierSample(channel, serverMs+offsetMs, tolerance, quality, value) {
			return true
		}
	}
	return false
}

// isWrittenInScan is isWritten for a held sample or a status. compareWithEarlierSessions has decided on each number.
func (w *scanWriter) isWrittenInScan(channel int, timeMs int64, quality schema.Quality, value schema.Value) bool {
	return quality != schema.Good && w.isWritten(channel, timeMs, w.scanInterval/2, quality, value)
}

// matchMovedSample is isWritten for a change that a resolution has yet to move by up to tolerance, as it has moved the
// earlier session's copy. The samples beside that do not matter, and it matches no two consecutive changes.
func (w *scanWriter) matchMovedSample(c *assembler.Change, tolerance time.Duration) bool {
	if c.TimeMs > w.startMs {
		return false
	}
	isCyclic := w.getMode(c.Channel) == schema.ModeCyclic
	if !isCyclic { // No equal reading of the next scan can match.
		tolerance += time.Duration(w.getOffsetToleranceMs()) * time.Millisecond
	}
	serverMs, presentMs := w.convertToServerTime(c.TimeMs)
	state := &w.repeats[c.Channel]
	previousMs, bestMs := state.matchedMs, int64(assembler.Never)
	for _, offsetMs := range w.rowOffsets.listOffsets(serverMs, presentMs, w.getOffsetToleranceMs()) {
		expectedMs := serverMs + offsetMs
		for _, timeMs := range w.sink.ListEarlierTimes(c.Channel, expectedMs, tolerance, c.Quality, c.Value) {
			// The earliest match leaves the later samples of a pulse to the later changes. A cyclic tag has equal ones.
			rankMs := timeMs - expectedMs
			if isCyclic {
				rankMs = max(rankMs, -rankMs)
			}
			if rankMs < bestMs && timeMs > previousMs {
				state.matchedMs, bestMs = timeMs, rankMs
			}
		}
	}
	return bestMs != assembler.Never
}

// isMovedRepeat reports whether c repeats a reading whose timestamp a time resolution has moved. The copies would get
// different timestamps, so neither the device nor history could match them.
func (w *scanWriter) isMovedRepeat(c assembler.Change) bool {
	channel := &w.channels[c.Channel]
	// Half an interval keeps the next reading of a constant channel from matching.
	tolerance := min(channel.TimeResolution, max(channel.Interval, w.scanInterval)/2)
	last := &w.lastPeerChanges[c.Channel]
	isLast := c.TimeMs == last.TimeMs && c.Quality == last.Quality && c.Value == last.Value
	return channel.TimeResolution > 0 && (isLast ||
		w.sink.HasEarlierSample(c.Channel, c.TimeMs, tolerance, c.Quality, c.Value))
}

// repeatNewestSample writes c at its stored time if it repeats the channel's newest sample, from before this session.
// The sink then skips it, and takes it as an input of computed channels.
func (w *scanWriter) repeatNewestSample(c assembler.Change) {
	if w.repeats[c.Channel].hasNewChange || w.sinkError != nil {
		return
	}
	timeMs := w.sink.GetNewestTimeMs(c.Channel)
	if isWithin(timeMs-c.TimeMs, w.channels[c.Channel].TimeResolution.Milliseconds()) &&
		w.sink.HasEarlierSample(c.Channel, timeMs, 0, c.Quality, c.Value) {
		w.row.Reset(len(w.channels))
		qualities, values := w.row.AppendRow(timeMs)
		qualities[c.Channel], values[c.Channel] = c.Quality, c.Value
		_ = w.writeScan(&w.row, true) // The error stays in sinkError.
	}
}

package alarm

import (
	"cmp"
	"math"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// point is one rule on one stream, or a built-in alarm, whose channel is nil.
type point struct {
	// The fields through the start of status share a cache line, because Engine.Advance reads them in every point.
	channel *schema.Channel
	// staleAtMs is the cluster time from which the stream's live value is stale.
	staleAtMs int64
	// chatter is nil unless the alarm has recently been raised or turned undetermined.
	chatter *chatter
	// sampleCause is that of the live value, whatever its age. It is CauseStale before the first one.
	sampleCause Cause
	// extendsSpan means that the timeline's last span reaches end and last, whatever its own fields say. A clear
	// frame then need not touch the timeline; see updateLastSpan.
	extendsSpan bool
	// isExcluded means that rule no longer selects the stream; see excludePoint.
	isExcluded bool
	// status is what the journal says. Its Cause can lack CauseStale; see Device.checkPoints.
	status Status

	rule *rule
	// channelIndex is the index of channel in the channel list, and column that in its lane.
	channelIndex, column int
	// asOfMs is the timestamp of the live value, and staleAfterMs the age from which it is stale.
	asOfMs, staleAfterMs int64
	// contradictedMs counts the milliseconds for which the live values have contradicted status.IsActive.
	contradictedMs int64
	// timeline is nil if every reading before end is evaluated. end follows the newest row that a frame has covered.
	timeline *timeline
	end      position.Position
	// last is the newest reading. tail is as much of its run as has arrived without a gap.
	last reading
	tail run
	// joined is the part without a raise of the last excursion that spans a restart, or nil. Its key is from before
	// that restart. Rows that a newer copy of the disk has there can show it to be an excursion of its own.
	joined *decision
	// closedGaps holds the gaps that were closed last, the oldest first.
	closedGaps []closedGap
	// clearedMs is the time of the last clear decision that was the newest one, or 0. It outlasts the timeline.
	clearedMs int64
	// priorMs is the timestamp up to which all readings but pending ones were saved before the point existed, or 0.
	priorMs int64
	// silencedMs is the cluster time at which the alarm was last silenced; see recorder.getSilencedMs.
	silencedMs int64
	// revision counts the edits of the rule. formerRules holds the revisions before it, the oldest first.
	revision    uint32
	formerRules []formerRule
	// descriptionEnds ascends, and has at most maxFormerRuleCount elements.
	descriptionEnds []descriptionEnd
	// editedRun, unless it is nil, is the delay that the present revision has started at an earlier live value.
	editedRun *run
	// editRaise is nil without a timeline.
	editRaise *editRaise
	// wasExcluded means that the newest decision is an exclusion; see decision.isExclusion.
	wasExcluded bool
}

// evaluation is the application of one frame or checkpoint to a point.
type evaluation struct {
	*point
	recorder *recorder
	// written is the channel of the samples, which can be of an earlier channel list.
	written *schema.Channel
	// settled and coveredFrom are those of the Device.
	settled, coveredFrom *position.Position
	// frameStart precedes the rows of the frame.
	frameStart position.Position
	// firstSender and otherCopyMs are those of the Device, and frameTimeMs is Frame.TimeMs, or 0.
	firstSender              position.Position
	otherCopyMs, frameTimeMs int64
	// hasUnorderedSample means that the key of one of the frame's samples is a guess.
	hasUnorderedSample bool
	// undeterminedMs is the timestamp of a reading that may meet the condition without deciding it, or 0.
	undeterminedMs int64
	// mismatch is why the rule of such a reading cannot evaluate its channel, or CauseNone.
	mismatch Cause
	// isLate means that the present sample is no fresh live value, and isRepeated that backfill brings it again.
	isLate, isRepeated bool
	// isDecimated means that readings can be omitted before each sample of the frame.
	isDecimated bool
	// isEdit means that the present revision decides at a reading of an earlier one.
	isEdit bool
	// restartsAtBadSamples applies the log of an earlier release as that release did.
	restartsAtBadSamples bool
	// hasInsertion means that decisions were inserted: from the index firstInsertion on, and before the last
	// laterDecisionCount ones.
	hasInsertion                       bool
	firstInsertion, laterDecisionCount int
}

// passClearSamples is the fast path for a stream in its normal state. It takes the leading rows of a live frame that
// continues the point's rows and leaves it in that state, and returns their number.
func (p *point) passClearSamples(frame *Frame, engine *Engine) (rowCount int) {
	if p.tail.zone != zoneClear || !p.tail.isDecided && (p.timeline != nil || p.status.IsActive) ||
		p.sampleCause != CauseNone || p.status.Cause != CauseNone || p.last.scope != frame.TimestampScope ||
		p.last.revision != p.revision {
		return 0
	}
	rows, floorMs, limitMs := frame.Rows, max(p.asOfMs, p.last.acceptedMs), int64(math.MaxInt64)
	// From episodesVersion on, clearedMs needs the off delay of an inactive alarm too. The reading that ends or
	// restarts that delay takes the general path.
	if p.tail.isDecided = p.tail.isDecided || !engine.HasVersion(episodesVersion); !p.tail.isDecided {
		if p.last.isBad || p.last.isRefused || p.tail.endMs != floorMs {
			return 0
		}
		limitMs = floorMs + min(p.rule.OffDelay.Milliseconds()-p.tail.heldMs, p.staleAfterMs)
	}
	lastMs, kind := floorMs, p.channel.Kind
	low, high := p.rule.Hold.GetFailingInterval()
	for cell := p.column; rowCount < len(rows.Times); rowCount, cell = rowCount+1, cell+rows.Width {
		quality, timeMs := rows.Qualities[cell], rows.Times[rowCount]
		if quality == schema.Absent {
			continue
		}
		if !quality.IsGood() || p.rule.Hold.RejectsHeld(quality) || timeMs <= lastMs || timeMs > limitMs ||
			clock.IsFuture(timeMs, frame.TimeMs) {
			break
		}
		value, bound := rows.Values[cell], rows.Bounds[cell]
		if kind != schema.Float || value.Float()-bound <= low || value.Float()+bound >= high {
			if canHold, _ := p.rule.Hold.Evaluate(kind, value, bound); canHold {
				break
			}
		}
		lastMs = timeMs
	}
	if lastMs > floorMs {
		if !p.tail.isDecided {
			p.tail.heldMs, p.tail.endMs = p.tail.heldMs+lastMs-floorMs, lastMs
		}
		p.last.end, p.last.acceptedMs, p.last.isRefused = frame.Positions.End, lastMs, false
		p.last.timeMs, p.last.isBad, p.last.isEstimated = lastMs, false, false
		p.asOfMs, p.staleAtMs, p.contradictedMs = lastMs, frame.getOriginMs(lastMs)+p.staleAfterMs, 0
	}
	return rowCount
}

// addFrame evaluates the readings in column of frame.
func (e *evaluation) addFrame(frame *Frame, column int) {
	e.updateLastSpan()
	rows := &frame.Positions
	e.written, e.frameStart = &frame.Schema.Lanes[frame.Priority].Channels[column], rows.Start
	e.frameTimeMs = frame.TimeMs
	// Backfill never repeats the frames of a replaced spool. The earlier release's rows can only extend the first span.
	isSaved := rows.IsNominal && (!rows.IsInferred || rows.IsBackfill || e.timeline == nil) ||
		rows.IsComplete && rows.End.Lineage < e.end.Lineage
	if e.timeline == nil && (!isSaved || rows.IsBackfill || rows.Start != e.end) {
		e.timeline = e.newTimeline()
	}
	e.isRepeated, e.restartsAtBadSamples = !isSaved, rows.IsInferred
	e.isDecimated = frame.Parameters.Decimated && e.recorder.engine.HasVersion(6)
	isNewest := !rows.End.IsBefore(e.end)
	if isNewest && e.canLackReadingsBefore(frame, column) {
		e.tail = interruption
	}
	e.end = position.Max(e.end, rows.End)
	if !rows.IsBackfill {
		e.addLiveFrame(frame, column, isNewest)
	}
	if e.timeline == nil {
		return
	}
	if !isSaved && !isNewest && e.recorder.engine.HasVersion(5) {
		e.addOvertakenFrame(frame, column)
	}
	if isSaved {
		e.isLate = true
		e.keepStateOfRemovedPoint(frame)
		if !frame.UnexpectedRows.IsEmpty() {
			e.addRowsOfClosedGap(frame, column)
		} else if returned := e.findReturnedRows(frame); !returned.IsEmpty() {
			e.addReturnedRows(frame, returned, column)
		}
		e.finishSpan(e.addSavedFrame(frame, column))
		// No better copy of the reading follows, and no live value has shown it.
		if e.undeterminedMs != 0 && !frame.IsLive && e.status.Cause == CauseNone && e.recorder.engine.HasVersion(5) {
			e.setCause(e.recorder, cmp.Or(e.mismatch, CauseStraddle), e.undeterminedMs)
			e.setCause(e.recorder, CauseNone, e.undeterminedMs)
		}
	}
	e.raiseLateAlarms()
	e.releaseTimeline()
}

// canLackReadingsBefore reports whether the channel at column can have readings between p.end and frame.
func (p *point) canLackReadingsBefore(frame *Frame, column int) bool {
	rows, omissions := &frame.Positions, &frame.Parameters.Omissions
	followsGap, followsSkip := p.end.IsBefore(rows.Start), !rows.IsBackfill && frame.Parameters.Skip != schema.SkipNone
	if !omissions.IsStated || !p.end.SharesBoot(rows.Start) {
		return followsGap || followsSkip
	}
	// A gap alone has only omitted samples, and a skip alone is from before p.end.
	return followsGap && (followsSkip && len(omissions.Channels) == 0 || omissions.MayInclude(column))
}

// addLiveFrame updates the point's live value from a frame of a live segment. If isNewest, it also continues the
// newest run, so that no alarm waits for backfill.
func (e *evaluation) addLiveFrame(frame *Frame, column int, isNewest bool) {
	parameters := frame.Parameters
	isUnguarded := parameters.Decimated && !e.isGuarded(parameters, column)
	// A refused sample that the frame lacks can lie between any two, and in any zone.
	lacksSamples := parameters.Rows.LacksSamples && parameters.Omissions.MayInclude(column)
	hidesCrossings := isUnguarded || lacksSamples
	row := 0
	if frame.IsLive && isNewest && !hidesCrossings {
		row = e.passClearSamples(frame, e.recorder.engine)
	}
	live := summary{last: e.last, tail: e.tail}
	var fresh Sample
	for ; row < len(frame.Rows.Times); row++ {
		sample := frame.getSample(row, column)
		isFuture := clock.IsFuture(sample.TimeMs, frame.TimeMs)
		if sample.Quality == schema.Absent || isFuture && frame.Positions.IsInferred {
			continue
		}
		distanceMs := sample.TimeMs - e.asOfMs
		isLiveValue := frame.IsLive && !e.isExcluded && !isFuture && distanceMs >= 0
		if isLiveValue {
			e.asOfMs, e.staleAtMs = sample.TimeMs, frame.getOriginMs(sample.TimeMs)+e.staleAfterMs
		}
		e.isLate = !isLiveValue || frame.TimeMs >= e.staleAtMs
		class := e.classify(&sample)
		key := sortKey{end: frame.Positions.End, acceptedMs: sample.TimeMs, scope: frame.TimestampScope}
		if isNewest && live.last.precedes(&key) {
			// A reading from before an edit needs only the former rule's guards.
			if lacksSamples || isUnguarded && e.findRevision(sample.TimeMs) == e.revision {
				live.interrupt()
			}
			e.timeline.noteLiveReading(class.zone)
			e.addSample(&live, &key, &sample, class.zone)
		}
		if isLiveValue {
			e.timeContradiction(class.zone, distanceMs)
			e.setSampleCause(class, isUnguarded)
		}
		if !e.isLate {
			fresh = sample
		}
	}
	if isNewest && lacksSamples {
		live.interrupt()
	}
	e.last, e.tail = live.last, live.tail
	e.applyPresentRule(&fresh)
	e.adoptDescription(&fresh)
}

// setSampleCause follows a new live value.
func (e *evaluation) setSampleCause(class classification, isUnguarded bool) {
	e.sampleCause = class.getCause(e.status.IsActive)
	if isUnguarded && class.zone != zoneBad {
		e.sampleCause = CauseDecimated
	} else if mismatch := e.rule.findMismatch(e.channel); mismatch != CauseNone {
		e.sampleCause = mismatch
	} else if e.sampleCause == CauseNone && e.isDelayOverdue() {
		e.sampleCause = CauseInterrupted
	}
	if !e.isLate || e.status.Cause != CauseStale {
		e.setCause(e.recorder, e.sampleCause, e.asOfMs)
	}
}

// start evaluates the stream's live value for a new point, if that value is fresh at cluster time nowMs.
func (e *evaluation) start(value *LiveValue, nowMs int64) {
	e.asOfMs, e.staleAtMs, e.sampleCause = value.TimeMs, nowMs+e.staleAfterMs, CauseStale
	if value.End.Lineage != 0 {
		e.end = value.End
	}
	if e.recorder.engine.HasVersion(5) {
		e.priorMs = value.TimeMs
	}
	e.adoptValue(value, nowMs)
}

// isGuarded reports whether a decimated frame with parameters has every crossing of the rule's thresholds in column.
// It can skip held samples, so it cannot time the delay of a rule that requires measured ones.
func (p *point) isGuarded(parameters *schema.Parameters, column int) bool {
	if p.rule.RequiresMeasured && max(p.rule.OnDelay, p.rule.OffDelay) > 0 {
		return false
	}
	guards := findGuards(parameters, column)
	return p.channel.SendsCrossings(p.rule.Set.GetThreshold(), guards) &&
		p.channel.SendsCrossings(p.rule.Hold.GetThreshold(), guards)
}

func (p *point) setLagLimits(limits schema.LagLimits) {
	p.staleAfterMs = limits.GetDeadlineMs(p.channel, 0)
}

// followValue takes the staleness of the stream's live value, which something other than a sample has changed at
// cluster time nowMs. If the value is fresh, the present rule evaluates it.
func (e *evaluation) followValue(value *LiveValue, nowMs int64) {
	if e.recorder.engine.HasVersion(5) {
		e.adoptValue(value, nowMs)
	}
}

func (e *evaluation) adoptValue(value *LiveValue, nowMs int64) {
	e.recorder.isChanged = true
	staleAtMs := value.OriginMs + e.staleAfterMs
	if value.Quality == schema.Absent || value.IsShed || nowMs >= staleAtMs {
		if e.sampleCause == CauseStale {
			// The stream's first frame is not overdue until the channel's value would be stale.
			nowMs += e.staleAfterMs
		}
		e.staleAtMs = min(e.staleAtMs, nowMs)
		return
	}
	e.asOfMs, e.staleAtMs = value.TimeMs, staleAtMs
	class := e.classify(&value.Sample)
	if !e.last.exists() {
		var live summary
		key := sortKey{
			end: e.end, acceptedMs: value.TimeMs, scope: value.TimestampScope, isScopeUnknown: !value.HasTimestampScope,
		}
		if !e.recorder.engine.HasVersion(5) {
			key.revision = e.revision
		}
		e.addSample(&live, &key, &value.Sample, class.zone)
		e.last, e.tail = live.last, live.tail
	}
	e.applyPresentRule(&value.Sample)
	e.adoptDescription(&value.Sample)
	e.setSampleCause(class, e.sampleCause == CauseDecimated)
}

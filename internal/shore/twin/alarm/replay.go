package alarm

import "slices"

// replay evaluates a stream a second time, in order and without omission, from the first sample that the live
// detector has missed until it catches up. It relies on two properties of a device: it backfills a lane oldest first,
// and it repeats the sample that ends each gap. The result therefore does not depend on how live frames and backfill
// interleave; see journal/alarms.md.
type replay struct {
	// detector has seen every sample through cursorMs. It last cleared at clearedMs.
	detector            detector
	cursorMs, clearedMs int64
	// isDeferred means that detector is active by the transition deferred, which the journal lacks, and that
	// the live detector may have raised the same excursion, or may still raise it.
	isDeferred bool
	deferred   transition

	// ranges holds the live samples after cursorMs that backfill does not have to bring, in order.
	ranges []liveRange
	// states holds what the live samples have proved after cursorMs, in order. An active state is a live raise.
	states []liveState
	// clearSinceMs is the time from which all live readings are in zoneClear without a gap, or 0.
	clearSinceMs int64
}

// liveState says whether the alarm was active at a time.
type liveState struct {
	timeMs   int64
	isActive bool
}

// liveStep is the evaluation of one live reading.
type liveStep struct {
	reading
	previousMs int64
	changes    []transition
	// isAfterBreak means that the reading at previousMs does not hold until this one.
	isAfterBreak bool
	// startsScope means that the reading at previousMs has another timestamp scope.
	startsScope bool
	// isRepeated means that backfill brings the sample again. isExact means that it cannot add anything to the time
	// from previousMs through the sample.
	isRepeated, isExact bool
}

// recordLiveStep keeps what the replay needs of a step that p.live has taken.
func (r *replay) recordLiveStep(p *point, step *liveStep) {
	current := r.updateRanges(p, step)
	addState := func(state liveState) {
		isImplied := current != nil && !current.isRepeated && current.convergedMs != 0 &&
			state.timeMs > current.convergedMs
		if len(r.states) == 0 || !isImplied {
			r.states = append(r.states, state)
		}
	}
	// A clear is kept even after an inactive state, because a range can imply a raise between the two.
	for _, change := range step.changes {
		addState(liveState{change.timeMs, change.isActive})
	}
	switch {
	case step.zone != zoneClear:
		r.clearSinceMs = 0
	case r.clearSinceMs == 0 || step.isAfterBreak:
		r.clearSinceMs = step.timeMs
	}
	isProvedInactive := r.clearSinceMs != 0 && step.timeMs-r.clearSinceMs >= getDelayMs(p.rule.Compiled, zoneClear)
	if isProvedInactive && (len(r.states) == 0 || r.states[len(r.states)-1].isActive) {
		addState(liveState{timeMs: step.timeMs})
	}
}

// updateRanges returns the range that has taken step, or nil if the step is left to backfill.
func (r *replay) updateRanges(p *point, step *liveStep) *liveRange {
	last := len(r.ranges) - 1
	isAdjacent := last >= 0 && r.ranges[last].lastMs == step.previousMs && !r.ranges[last].isEmpty()
	if !step.isExact {
		// Shedding in rotation would otherwise add a range per turn, while backfill is stopped.
		if isAdjacent && r.ranges[last].isRepeated {
			r.ranges = r.ranges[:last]
		}
		if step.startsScope {
			r.ranges = append(r.ranges, newLiveRange(step.timeMs, &step.reading))
		}
		return nil
	}
	if !isAdjacent {
		r.ranges, last = append(r.ranges, newLiveRange(step.previousMs, &step.reading)), last+1
	}
	current := &r.ranges[last]
	current.extend(p.rule.Compiled, &step.reading, isAdjacent && step.isAfterBreak)
	current.end, current.isRepeated = p.live, current.isRepeated && step.isRepeated
	return current
}

// addBackfill evaluates next, unless it is a repetition, and the live ranges that it reaches.
func (r *replay) addBackfill(out *recorder, p *point, next *reading) {
	r.passRanges(out, p, next.timeMs-1)
	if next.timeMs > r.cursorMs {
		r.stopOverdueDelay(p, next)
		r.addReading(out, p, next)
	}
	r.passRanges(out, p, r.cursorMs)
}

// passRanges evaluates the live ranges before which no sample is missing, if none is through completeMs.
func (r *replay) passRanges(out *recorder, p *point, completeMs int64) {
	count := 0
	for ; count < len(r.ranges) && r.ranges[count].afterMs <= completeMs; count++ {
		r.addRange(out, p, &r.ranges[count])
	}
	r.ranges = slices.Delete(r.ranges, 0, count)
}

func (r *replay) addRange(out *recorder, p *point, live *liveRange) {
	if live.isEmpty() {
		return
	}
	if r.cursorMs < live.afterMs {
		// Backfill has passed the samples before the range, so they are lost.
		r.detector.isTiming = false
	}
	r.stopOverdueDelay(p, &live.first)
	r.addReading(out, p, &live.first)
	if live.firstEndMs != 0 {
		r.addReading(out, p, &reading{timeMs: live.firstEndMs})
		r.addReading(out, p, &live.last)
	}
	if live.convergedMs == 0 {
		r.advance(out, p, live.lastMs)
		return
	}
	r.advance(out, p, live.convergedMs)
	r.raiseDeferred(out, p)
	r.advance(out, p, live.lastMs)
	r.detector = live.end
}

func (r *replay) stopOverdueDelay(p *point, next *reading) {
	if p.isOverdue(next, r.cursorMs, r.detector.scope) {
		r.detector.isTiming = false
	}
}

func (r *replay) addReading(out *recorder, p *point, next *reading) {
	r.advance(out, p, next.timeMs-1)
	var buffer [2]transition
	r.applyTransitions(out, p, r.detector.addReading(buffer[:0], p.rule.Compiled, next))
	r.advance(out, p, next.timeMs)
}

// advance moves cursorMs to timeMs, up to which the newest reading holds. The live states override detector, which
// differs from them only if backfill has lost samples that were live.
func (r *replay) advance(out *recorder, p *point, timeMs int64) {
	var buffer [1]transition
	r.applyTransitions(out, p, r.detector.advance(buffer[:0], p.rule.Compiled, timeMs+1))
	for ; len(r.states) > 0 && r.states[0].timeMs <= timeMs; r.states = r.states[1:] {
		state := r.states[0]
		if state.isActive {
			r.isDeferred = false
		} else if r.detector.isActive {
			r.applyTransitions(out, p, []transition{{timeMs: state.timeMs}})
		}
		if state.isActive != r.detector.isActive {
			r.detector.isActive, r.detector.isTiming = state.isActive, false
		}
	}
	r.cursorMs = timeMs
}

// advanceToClear skips to clearedMs, at which other samples have cleared the alarm.
func (r *replay) advanceToClear(out *recorder, p *point, clearedMs int64) {
	r.detector.isTiming = false
	r.advance(out, p, clearedMs)
	r.applyTransitions(out, p, []transition{{timeMs: clearedMs}})
	r.detector.isActive = false
}

func (r *replay) applyTransitions(out *recorder, p *point, changes []transition) {
	for _, change := range changes {
		if change.isActive {
			r.isDeferred, r.deferred = true, change
		} else {
			r.clearedMs = change.timeMs
			r.raiseDeferred(out, p)
		}
	}
}

func (r *replay) raiseDeferred(out *recorder, p *point) {
	if r.isDeferred {
		r.isDeferred = false
		p.raise(out, r.deferred, true)
	}
}

// raiseIfUnique raises the deferred alarm if the live detector cannot raise its excursion, so that the alarm does not
// wait for more backfill. isLiveUnable is the answer in the absence of live states.
func (r *replay) raiseIfUnique(out *recorder, p *point, isLiveUnable bool) {
	if len(r.states) > 0 && !r.states[0].isActive || len(r.states) == 0 && isLiveUnable {
		r.raiseDeferred(out, p)
	}
}

// forgetZones follows a change of the rule, under whose former thresholds the live readings were classified.
func (r *replay) forgetZones() {
	r.detector.isTiming, r.clearSinceMs = false, 0
	for index := range r.ranges {
		live := &r.ranges[index]
		live.first.zone, live.last.zone = zoneNeutral, zoneNeutral
		live.end.isTiming = false
	}
}

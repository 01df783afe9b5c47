package alarm

import (
	"cmp"
	"math"
)

// defaultHoldMs is how long a reading holds across a restart if its channel declares no interval, as in history.
const defaultHoldMs = 250

// run describes consecutive readings in one zone, with any bad ones between them. A reading holds until the next one,
// so a run does not depend on decimation, which sends every crossing of a guard. The zero value has no good reading.
type run struct {
	zone zone
	// isDecided means that the run has lasted for its delay, and that its decision is recorded.
	isDecided bool
	// wasSuspended means that a bad sample or a clock step has suspended the delay.
	wasSuspended bool
	// isInterruption means that readings can be missing after the last one.
	isInterruption bool
	// heldMs counts the milliseconds in which a good reading held. The last consecutive ones are from startMs through
	// endMs.
	heldMs, startMs, endMs int64
	// value and bound are those of the newest good reading.
	value, bound float64
	// low and high enclose the good readings until the decision. low is above high if they are unknown.
	low, high float64
}

// encloseReadings gives r a value and a bound that hold for each reading of next until its decision.
func (r *run) encloseReadings(next *run) {
	if next.low < next.high {
		r.value = next.low/2 + next.high/2
		r.bound = math.Nextafter(max(next.high-r.value, r.value-next.low), math.MaxFloat64)
	} else if next.low == next.high {
		r.value, r.bound = next.low, 0
	}
}

// interruption is the run that restarts delays where readings can be missing.
var interruption = run{zone: zoneNeutral, isInterruption: true}

// summary describes consecutive readings in constant space. Only its first run can continue earlier readings, and
// only its last one later readings.
type summary struct {
	first, last reading
	// tail is the last run. head is the first one if hasSeveralRuns.
	head, tail     run
	hasSeveralRuns bool
}

func (s *summary) getHead() *run {
	if s.hasSeveralRuns {
		return &s.head
	}
	return &s.tail
}

// startRun ends the last run.
func (s *summary) startRun(next run) {
	if !s.hasSeveralRuns && s.tail.zone != zoneBad {
		s.head, s.hasSeveralRuns = s.tail, true
	}
	s.tail = next
}

// interrupt makes delays restart after the summary's readings.
func (s *summary) interrupt() { s.startRun(interruption) }

// addSample appends a sample whose key follows that of s.last. z is its zone under the present rule.
func (e *evaluation) addSample(s *summary, key *sortKey, sample *Sample, z zone) {
	revision := max(key.revision, e.findRevision(max(sample.TimeMs, key.acceptedMs)))
	if e.inheritsRevision(key, &s.last) || !e.recorder.engine.HasVersion(5) {
		revision = max(revision, s.last.revision)
	}
	if e.editRaise != nil && revision < e.editRaise.revision {
		e.noteFormerReading(sample)
	}
	r, engine := e.findRule(revision), e.recorder.engine
	isExcluded := r == nil && engine.HasVersion(5) && !e.canBeDiscarded(revision)
	switch {
	case isExcluded:
		z = zoneNeutral
	case r == nil && z == zoneAlarm:
		z, e.undeterminedMs = zoneNeutral, cmp.Or(e.undeterminedMs, sample.TimeMs)
	case r != nil && (r != e.rule || z == zoneNeutral):
		class := e.classifyByRule(r, sample)
		if z = class.zone; class.straddlesSet {
			e.undeterminedMs = cmp.Or(e.undeterminedMs, sample.TimeMs)
		}
	}
	if z == zoneBad && sample.Quality.IsGood() && r != nil && engine.HasVersion(5) {
		if mismatch := r.findMismatch(e.written); mismatch != CauseNone {
			e.undeterminedMs, e.mismatch = cmp.Or(e.undeterminedMs, sample.TimeMs), mismatch
		}
	}
	if z == zoneBad && e.restartsAtBadSamples {
		z = zoneNeutral
	}
	next := reading{sortKey: *key, timeMs: sample.TimeMs, isBad: z == zoneBad}
	next.revision, next.intervalMs = revision, e.written.Interval.Milliseconds()
	next.staleAfterMs = e.recorder.engine.lagLimits.GetDeadlineMs(e.written, 0)
	value, bound := sample.Value.ToFloat(e.written.Kind), sample.getFloatBound(e.written.Kind)
	low, high := max(value-bound, -math.MaxFloat64), min(value+bound, math.MaxFloat64)
	if !engine.HasVersion(5) {
		// Another replica can have this reading from a snapshot without the limits.
		low, high = math.Inf(1), math.Inf(-1)
	}
	e.appendRun(s, &next, &run{
		zone: z, heldMs: 1, startMs: sample.TimeMs, endMs: sample.TimeMs,
		value: value, bound: bound, low: low, high: high,
	})
	if isExcluded && revision > s.last.revision {
		e.addExclusion(&next.sortKey)
	}
	s.last = next
}

// appendSummary appends next, between which and s no reading is missing.
func (e *evaluation) appendSummary(s, next *summary) {
	e.appendRun(s, &next.first, next.getHead())
	if next.hasSeveralRuns {
		s.startRun(next.tail)
	}
	if next.last.exists() {
		s.last = next.last
	}
}

// appendRun appends next, whose first reading, if it has one, is first. It leaves s.last to the caller.
func (e *evaluation) appendRun(s *summary, first *reading, next *run) {
	if !s.last.exists() {
		s.first = *first
	} else if first.exists() {
		e.holdLastReading(s, first, next.zone)
	}
	switch tail := &s.tail; next.zone {
	case zoneBad:
		return
	case tail.zone:
		if !tail.isDecided && (next.wasSuspended || !first.exists() || first.isBad || tail.endMs+1 != first.timeMs) {
			tail.wasSuspended = true
		}
		if next.zone == zoneAlarm && next.isDecided && !next.wasSuspended && !tail.isDecided && !first.isBad {
			e.completeDelay(tail, first, next)
		}
		if next.zone == zoneAlarm && tail.isDecided && !next.isDecided && first.exists() {
			e.decideAtSeverityEdit(&s.last, first, next)
		}
		if !tail.isDecided {
			tail.low, tail.high = min(tail.low, next.low), max(tail.high, next.high)
		}
		tail.heldMs, tail.isDecided = tail.heldMs+next.heldMs, tail.isDecided || next.isDecided
		// After a step back within next, its last consecutive readings can start where tail ends by coincidence.
		if tail.endMs+1 != next.startMs || next.heldMs > next.endMs-next.startMs+1 {
			tail.startMs = next.startMs
		}
		tail.endMs, tail.value, tail.bound = next.endMs, next.value, next.bound
		tail.isInterruption = next.isInterruption
		if next.zone == zoneAlarm && next.heldMs > 1 && !tail.isDecided && e.recorder.engine.HasVersion(5) {
			// The delay can end at any reading of next.
			tail.encloseReadings(next)
			e.checkDelay(tail, &first.sortKey)
			tail.value, tail.bound = next.value, next.bound
		}
	default:
		s.startRun(*next)
	}
	e.checkDelay(&s.tail, &first.sortKey)
}

// holdLastReading accounts for the time between s.last and next, which starts a run in nextZone.
func (e *evaluation) holdLastReading(s *summary, next *reading, nextZone zone) {
	distanceMs, isHeld := e.measureDistance(&s.last, next)
	if r := e.editedRun; r != nil && s.last.revision < next.revision && next.revision == e.revision &&
		r.startMs == s.last.timeMs && !s.tail.isInterruption {
		s.startRun(*r)
		s.last.revision = next.revision
	}
	switch {
	case !isHeld || s.last.revision != next.revision:
		s.interrupt()
	case s.last.isBad:
	case distanceMs > 0:
		s.tail.heldMs, s.tail.endMs = s.tail.heldMs+distanceMs-1, next.timeMs-1
		bound := s.tail.bound
		if e.isDecimated {
			// The guards keep the omitted readings in the zone, but nothing limits their values.
			s.tail.bound = unknownBound
		}
		e.checkDelay(&s.tail, &s.last.sortKey)
		s.tail.bound = bound
	case nextZone == s.tail.zone && !next.isBad:
		// The two readings share one millisecond.
		s.tail.heldMs--
	}
}

// measureDistance returns the time between two consecutive readings, and whether the first holds for it. A reading
// holds while it is fresh, and into another timestamp scope only if no reading was omitted. A step of the source's
// clock within a scope takes no time.
func (e *evaluation) measureDistance(previous, next *reading) (distanceMs int64, isHeld bool) {
	distanceMs = next.timeMs - previous.timeMs
	if next.scope != previous.scope {
		intervalMs := max(previous.intervalMs, next.intervalMs)
		if next.staleAfterMs == 0 {
			intervalMs = e.channel.Interval.Milliseconds()
		}
		isMeasured := !previous.isEstimated && !next.isEstimated
		return distanceMs, isMeasured && distanceMs > 0 && distanceMs <= cmp.Or(intervalMs+intervalMs/2, defaultHoldMs)
	}
	// A refused timestamp that repeats the accepted one is no step. Nor is one interval, as when cluster time steps.
	isStep := next.isRefused && !previous.isRefused || !next.isRefused && previous.timeMs != previous.acceptedMs
	isRegular := distanceMs <= next.intervalMs+next.intervalMs/4 && e.recorder.engine.HasVersion(6)
	if distanceMs < 0 || isStep && !isRegular {
		return 0, true
	}
	return distanceMs, distanceMs <= cmp.Or(next.staleAfterMs, e.staleAfterMs)
}

// checkDelay records the decision of r once it has lasted for its delay. key is that of a reading of r.
func (e *evaluation) checkDelay(r *run, key *sortKey) {
	inForce := e.findRule(key.revision)
	if r.isDecided || r.zone < zoneClear || inForce == nil {
		return
	}
	if excessMs := r.heldMs - 1 - getDelayMs(inForce.Compiled, r.zone); excessMs >= 0 {
		r.isDecided = true
		e.addDecision(key, transition{
			isActive: r.zone == zoneAlarm, timeMs: max(r.endMs-excessMs, r.startMs), value: r.value, bound: r.bound,
		})
	}
}

// completeDelay decides r, which next continues from first on for a whole on delay. Its own decision is later than
// the true one.
func (e *evaluation) completeDelay(r *run, first *reading, next *run) {
	if inForce := e.findRule(first.revision); inForce != nil && r.endMs+1 == first.timeMs {
		extensionMs := inForce.OnDelay.Milliseconds() + 1
		r.heldMs, r.endMs = r.heldMs+extensionMs, r.endMs+extensionMs
		if r.low, r.high = min(r.low, next.low), max(r.high, next.high); e.recorder.engine.HasVersion(5) {
			r.encloseReadings(next)
		}
		e.checkDelay(r, &first.sortKey)
	}
}

package alarm

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxFormerSourceCount limits the former sources of one point.
const maxFormerSourceCount = 4

// source is a queue of backfill. Samples are in order only within one.
type source struct {
	installationID uint64
	priority       schema.Priority
	// isAhead selects a timestamp scope that precedes the live samples but has later timestamps; see step_back.go.
	isAhead bool
}

// formerSource is a source that a stream had until cluster time endMs, when its device was replaced or its channel
// got another priority. It can still deliver the samples from before then.
type formerSource struct {
	source
	endMs int64
	replay
}

func (p *point) newReplay() *replay { return &replay{detector: p.live, cursorMs: p.lastMs} }

// retireSource leaves the samples that old has not delivered to a replay of their own. The present replay goes on
// without them, since old may never return.
func (p *point) retireSource(old source, nowMs int64) {
	former := formerSource{old, nowMs, *cmp.Or(p.replay, p.newReplay())}
	former.ranges, former.states = slices.Clone(former.ranges), slices.Clone(former.states)
	former.isDeferred = false
	p.addFormerSource(former)
}

// findFormerClear returns the time at which a former source has cleared the alarm, if that is the newest state known
// between afterMs and beforeMs.
func (p *point) findFormerClear(afterMs, beforeMs int64) (clearedMs int64, found bool) {
	newestMs := afterMs
	for index := range p.formerSources {
		former := &p.formerSources[index]
		if !former.isAhead && newestMs < former.cursorMs && former.cursorMs < beforeMs {
			newestMs = former.cursorMs
			clearedMs, found = former.clearedMs, !former.detector.isActive && former.clearedMs > afterMs
		}
	}
	return clearedMs, found
}

func (p *point) addFormerSource(former formerSource) {
	p.formerSources = append(p.formerSources, former)
	p.formerSources = p.formerSources[max(len(p.formerSources)-maxFormerSourceCount, 0):]
}

// resumeSource merges the former replays of from, which is the present source again, into the present replay, once
// next is new to that one. Otherwise endMs would split an excursion between two detectors.
func (p *point) resumeSource(r *recorder, from source, next *reading) {
	for index := 0; index < len(p.formerSources); index++ {
		former, cursorMs := &p.formerSources[index], p.lastMs
		if p.replay != nil {
			cursorMs = p.replay.cursorMs
		}
		// No replay can continue after lastMs.
		if former.source != from || next.timeMs <= cursorMs || former.cursorMs > p.lastMs {
			continue
		}
		if former.cursorMs > cursorMs {
			p.replay.continueFrom(r, p, &former.replay)
		}
		former.raiseDeferred(r, p)
		p.formerSources = slices.Delete(p.formerSources, index, index+1)
		index--
	}
}

// continueFrom skips to the cursor of former, and takes over its detector and its deferred alarm.
func (r *replay) continueFrom(out *recorder, p *point, former *replay) {
	r.passRanges(out, p, former.cursorMs-1)
	if r.cursorMs > former.cursorMs {
		return
	}
	if former.clearedMs > r.cursorMs {
		r.advanceToClear(out, p, former.clearedMs)
	}
	r.detector.isTiming = false
	r.advance(out, p, former.cursorMs)
	r.detector = former.detector
	if former.isDeferred && !r.isDeferred {
		r.isDeferred, r.deferred = true, former.deferred
		former.isDeferred = false
	}
}

// addFormerReading reports whether next belongs to a former source, and evaluates it if so.
func (p *point) addFormerReading(r *recorder, from source, next *reading) bool {
	index := slices.IndexFunc(p.formerSources, func(former formerSource) bool {
		return former.source == from && next.timeMs < former.endMs
	})
	if index >= 0 {
		p.formerSources[index].addBackfill(r, p, next)
	}
	return index >= 0
}

// addBackfillReading evaluates a reading from the stream's present source.
func (p *point) addBackfillReading(r *recorder, next *reading) {
	p.leaveAheadScope(next)
	if p.replay != nil && next.timeMs <= p.lastMs {
		p.replay.passRanges(r, p, next.timeMs-1)
		if clearedMs, found := p.findFormerClear(p.replay.cursorMs, next.timeMs); found {
			p.replay.advanceToClear(r, p, clearedMs)
		}
		p.replay.addBackfill(r, p, next)
	}
	if p.replay != nil && max(p.replay.cursorMs, next.timeMs) >= p.lastMs {
		p.finishReplay(r)
	}
	if next.timeMs <= p.lastMs {
		return
	}
	// Backfill has overtaken the live samples, and omits none, so it drives the live detector.
	if clearedMs, found := p.findFormerClear(p.lastMs, next.timeMs); found && p.live.isActive {
		p.live = detector{}
		p.applyTransition(r, transition{timeMs: clearedMs}, true)
	}
	if p.isOverdue(next, p.lastMs, p.live.scope) {
		p.live.isTiming = false
	}
	var buffer [2]transition
	for _, change := range p.live.addReading(buffer[:0], p.rule.Compiled, next) {
		p.applyTransition(r, change, true)
	}
	p.lastMs = next.timeMs
}

// finishReplay corrects the live detector, now that no sample through lastMs is missing.
func (p *point) finishReplay(r *recorder) {
	finished := p.replay
	p.replay = nil
	finished.passRanges(r, p, p.lastMs)
	if finished.cursorMs < p.lastMs {
		// The spool has lost the samples in between.
		finished.detector.isTiming = false
		finished.advance(r, p, p.lastMs)
	}
	switch exact := &finished.detector; {
	case exact.isActive == p.live.isActive:
		finished.raiseDeferred(r, p)
	case !exact.isActive:
		p.applyTransition(r, transition{timeMs: finished.clearedMs}, true)
	case finished.isDeferred:
		p.applyTransition(r, finished.deferred, true)
	default:
		// Only a change of the rule, or lost samples, can leave an excursion active after its late alarm.
		return
	}
	p.live = finished.detector
}

// raiseUniqueAlarms follows a frame; see replay.raiseIfUnique.
func (p *point) raiseUniqueAlarms(r *recorder) {
	if p.replay != nil {
		p.replay.raiseIfUnique(r, p, p.live.isActive)
	}
	for index := range p.formerSources {
		p.formerSources[index].raiseIfUnique(r, p, true)
	}
}

// forgetDelays follows a change of the rule.
func (p *point) forgetDelays() {
	p.live.isTiming = false
	if p.replay != nil {
		p.replay.forgetZones()
	}
	for index := range p.formerSources {
		p.formerSources[index].forgetZones()
	}
}

package alarm

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

// maxFormerSourceCount limits the former sources of one point.
const maxFormerSourceCount = 4

// source is a queue of backfill. Samples are in order only within one.
type source struct {
	installationID uint64
	priority       schema.Priority
	// isAhead selects a timestamp scope whose samples are ahead of the live ones, because cluster time has stepped
	// back. They must not move the live detector past the samples that are still to come.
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
		if former := &p.formerSources[index]; newestMs < former.cursorMs && former.cursorMs < beforeMs {
			newestMs = former.cursorMs
			clearedMs, found = former.clearedMs, !former.detector.isActive && former.clearedMs > afterMs
		}
	}
	return clearedMs, found
}

// findAheadSource returns the index of the replay for the samples of scope, or -1.
func (p *point) findAheadSource(scope uint32) int {
	return slices.IndexFunc(p.formerSources, func(former formerSource) bool {
		return former.isAhead && former.detector.scope == scope
	})
}

// startAheadSource leaves the remaining samples of scope to a replay that continues the present one.
func (p *point) startAheadSource(scope uint32) {
	start := cmp.Or(p.replay, p.newReplay())
	ahead := formerSource{source: source{isAhead: true}}
	ahead.detector, ahead.cursorMs = start.detector, start.cursorMs
	ahead.detector.isTiming = ahead.detector.isTiming && ahead.detector.scope == scope
	ahead.detector.scope = scope
	p.addFormerSource(ahead)
}

// addAheadReading reports whether next, from the present source, is ahead of the live samples, and evaluates it if so.
func (p *point) addAheadReading(r *recorder, next *reading, nowMs int64) bool {
	if next.scope == p.live.scope {
		return false
	}
	if clock.IsFuture(next.timeMs, nowMs) && p.findAheadSource(next.scope) < 0 {
		p.startAheadSource(next.scope)
	}
	index := p.findAheadSource(next.scope)
	if index >= 0 {
		p.formerSources[index].addBackfill(r, p, next)
	}
	return index >= 0
}

// rewind lets the live detector take next if backfill of another scope has moved it ahead of cluster time.
func (p *point) rewind(next *reading, nowMs int64) {
	if next.scope != p.live.scope && clock.IsFuture(p.lastMs, nowMs) {
		p.startAheadSource(p.live.scope)
		p.lastMs, p.live.isTiming = next.timeMs-1, false
	}
}

func (p *point) addFormerSource(former formerSource) {
	p.formerSources = append(p.formerSources, former)
	p.formerSources = p.formerSources[max(len(p.formerSources)-maxFormerSourceCount, 0):]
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

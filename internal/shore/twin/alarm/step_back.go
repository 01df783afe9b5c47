package alarm

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
)

// A device whose timestamps step back starts a new scope. The former scope is then ahead: its samples precede the live
// ones, although their timestamps are later. The replay's detector takes them in that order, without moving
// replay.cursorMs, so an excursion that spans the step is one excursion. Each scope that is ahead has a formerSource,
// which holds only the scope and its own cursor.

// findAheadSource returns the formerSource of scope, or nil if scope is not ahead.
func (p *point) findAheadSource(scope uint32) *formerSource {
	index := slices.IndexFunc(p.formerSources, func(former formerSource) bool {
		return former.isAhead && former.detector.scope == scope
	})
	if index < 0 {
		return nil
	}
	return &p.formerSources[index]
}

// addAheadSource records that scope is ahead, and that its samples through cursorMs are evaluated.
func (p *point) addAheadSource(scope uint32, cursorMs int64) *formerSource {
	if p.findAheadSource(scope) == nil {
		p.addFormerSource(formerSource{source: source{isAhead: true}, replay: replay{detector: detector{scope: scope}}})
	}
	ahead := p.findAheadSource(scope)
	ahead.cursorMs = max(ahead.cursorMs, cursorMs)
	return ahead
}

// isAhead reports whether next, from backfill, has reached the time of a live sample that a later scope has sent.
func (p *point) isAhead(next *reading, nowMs int64) bool {
	r := p.replay
	if r == nil || len(r.ranges) == 0 || next.timeMs < r.ranges[0].afterMs {
		return false
	}
	// Scopes have no order. One that starts here can be the later one, if the spool has lost the live samples.
	isEarlier := next.scope == r.detector.scope || p.findAheadSource(r.detector.scope) != nil ||
		clock.IsFuture(next.timeMs, nowMs)
	hasScope := func(live liveRange) bool { return live.first.scope == next.scope }
	return isEarlier && !slices.ContainsFunc(r.ranges, hasScope)
}

// addAheadReading reports whether next, from the present source, is ahead of the live samples, and evaluates it if so.
func (p *point) addAheadReading(r *recorder, next *reading, nowMs int64) bool {
	if next.scope == p.live.scope {
		return false
	}
	ahead := p.findAheadSource(next.scope)
	if ahead == nil {
		if !p.isAhead(next, nowMs) {
			return false
		}
		ahead = p.addAheadSource(next.scope, p.replay.cursorMs)
	}
	if next.timeMs <= ahead.cursorMs {
		return true
	}
	p.replay = cmp.Or(p.replay, p.newReplay())
	exact := &p.replay.detector
	if p.isOverdue(next, ahead.cursorMs, exact.scope) {
		exact.isTiming = false
	}
	var buffer [2]transition
	p.replay.applyTransitions(r, p, exact.addReading(buffer[:0], p.rule.Compiled, next))
	ahead.cursorMs = next.timeMs
	return true
}

// leaveAheadScope prepares the replay for next, which is not ahead. No delay spans the step.
func (p *point) leaveAheadScope(next *reading) {
	if p.replay == nil || next.scope == p.replay.detector.scope || p.findAheadSource(p.replay.detector.scope) == nil {
		return
	}
	p.replay.detector.isTiming = false
	if next.scope == p.live.scope {
		p.replay.cursorMs = min(p.replay.cursorMs, next.timeMs-1)
	}
}

// rewind lets the live detector take next if backfill of an earlier scope has moved it past next.
func (p *point) rewind(next *reading, context *liveContext) {
	isPassed := clock.IsFuture(p.lastMs, context.nowMs) || context.followsSkip && next.timeMs <= p.lastMs
	if next.scope == p.live.scope || !isPassed {
		return
	}
	p.addAheadSource(p.live.scope, p.lastMs)
	p.lastMs = next.timeMs - 1
	p.replay = cmp.Or(p.replay, p.newReplay())
	p.live.isTiming = false
}

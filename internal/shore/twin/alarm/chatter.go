package alarm

import (
	"encoding/binary"
	"iter"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// An alarm chatters if it keeps being raised more than chatterRate times per chatterPeriodMs, the usual criterion
// under ISA-18.2. It gets that far only after a burst of chatterBurst raises, which are reported singly.
const (
	chatterPeriodMs = 60_000
	chatterRate     = 3
	chatterBurst    = 10
	chatterCostMs   = chatterPeriodMs / chatterRate
	// maxSummarySize ends a Summary early. Backfill can bring hours of chatter within one period.
	maxSummarySize = 4096
)

// The aspects of an alarm chatter independently, so neither a faulty sensor's flapping quality nor backfill absorbs a
// live raise.
const (
	aspectActivity = iota
	aspectCause
	aspectLateActivity
	aspectCount
)

// limiter is a leaky bucket of one aspect's onsets: EventRaised or EventUndetermined. It drains in the readings' time.
// An episode lasts from its overflow until the last chatterPeriodMs have fewer than chatterRate onsets.
type limiter struct {
	levelMs int64
	// onsetsMs holds the times of the last onsets, in the order of their arrival.
	onsetsMs [chatterRate]int64
	// startMs is the readings' time at which the episode began.
	startMs int64
	// settleAtMs is the cluster time at which it ends without another onset, or 0 until the next check sets that.
	settleAtMs int64
	// isExceeded means that there is an episode, whose transitions are summarized.
	isExceeded bool
	// origin is that of the last raise with an event of its own. An episode has no raise of another origin.
	origin raiseOrigin
}

// addOnset reports whether the onset overflows the bucket.
func (l *limiter) addOnset(timeMs int64) bool {
	lastMs := l.onsetsMs[chatterRate-1]
	copy(l.onsetsMs[:], l.onsetsMs[1:])
	l.onsetsMs[chatterRate-1], l.settleAtMs = timeMs, 0
	return l.fillBucket(timeMs - lastMs)
}

// fillBucket adds an onset at distanceMs from the last one, and reports whether the bucket overflows.
func (l *limiter) fillBucket(distanceMs int64) bool {
	levelMs := max(l.levelMs-max(distanceMs, -distanceMs), 0) + chatterCostMs
	l.levelMs = min(levelMs, chatterBurst*chatterCostMs)
	return levelMs > chatterBurst*chatterCostMs
}

// coversOnset reports whether an onset at timeMs belongs to the episode.
func (l *limiter) coversOnset(timeMs int64, origin raiseOrigin) bool {
	return l.isExceeded && l.origin == origin && l.startMs <= timeMs && timeMs <= l.onsetsMs[0]+chatterPeriodMs
}

// chatter limits the events of one point. While an aspect is exceeded, operators see it held: the alarm stays active
// or undetermined, and keeps its acknowledgement.
type chatter struct {
	limiters [aspectCount]limiter
	// cause is the held one, while aspectCause is exceeded.
	cause Cause
	// raise is that of the newest excursion if it was summarized, and otherwise zero. It has no Sequence.
	raise Raise
	// dueMs is the cluster time at which the summary is due, or 0 until the next check sets that.
	dueMs int64
	// summary holds the transitions that the journal lacks, and lastMs the time of the last, or 0.
	summary []byte
	lastMs  int64
}

func (p *point) isHeldActive() bool {
	return p.chatter != nil &&
		(p.chatter.limiters[aspectActivity].isExceeded || p.chatter.limiters[aspectLateActivity].isExceeded)
}

func (p *point) isHeldUndetermined() bool {
	return p.chatter != nil && p.chatter.limiters[aspectCause].isExceeded
}

func (p *point) isChattering() bool { return p.isHeldActive() || p.isHeldUndetermined() }

// continueEpisode precedes an onset's change of p.status, and reports whether the onset is to be summarized. Otherwise
// it ends any episode of aspect, since backfill brings an hour of readings in seconds.
func (p *point) continueEpisode(r *recorder, aspect int, timeMs int64, origin raiseOrigin) bool {
	c := p.chatter
	switch {
	case c == nil:
	case c.limiters[aspect].coversOnset(timeMs, origin):
		c.limiters[aspect].addOnset(timeMs)
		return true
	case aspect == aspectLateActivity && c.limiters[aspectActivity].coversOnset(timeMs, origin):
		return true
	case c.limiters[aspect].isExceeded:
		p.settleEpisode(r, aspect, min(timeMs, c.limiters[aspect].onsetsMs[0]+chatterPeriodMs))
	case aspect != aspectCause && p.isHeldActive():
		// The journal keeps the order of an alarm's raises and clears.
		p.recordSummary(r, timeMs)
	}
	return false
}

// countOnset follows an onset that has an event of its own, and starts an episode if it is one too many.
func (p *point) countOnset(r *recorder, aspect int, timeMs int64, origin raiseOrigin) {
	if !r.engine.released.limitsChatter {
		return
	}
	if p.chatter == nil {
		p.chatter = new(chatter)
	}
	l := &p.chatter.limiters[aspect]
	if l.origin = origin; l.addOnset(timeMs) {
		l.startMs = slices.Min(l.onsetsMs[:])
		p.startEpisode(r, aspect, timeMs)
	}
}

func (p *point) startEpisode(r *recorder, aspect int, timeMs int64) {
	c := p.chatter
	if !p.isChattering() {
		c.dueMs = 0
	}
	c.limiters[aspect].isExceeded = true
	if aspect == aspectCause {
		c.cause = p.status.Cause
	}
	r.record(p, EventChattered, timeMs, Author{}).Summary = c.takeSummary()
}

// summarizeTransition takes a transition, which p.status already has, in place of an event.
func (p *point) summarizeTransition(r *recorder, kind EventKind, timeMs int64, isLate bool) {
	c := p.chatter
	if kind == EventUndetermined && c.cause != p.status.Cause {
		c.cause, r.isChanged = p.status.Cause, true
	}
	c.appendTransition(Transition{TimeMs: timeMs, Kind: kind, IsActive: p.status.IsActive, IsLate: isLate})
	if len(c.summary) >= maxSummarySize {
		p.recordSummary(r, timeMs)
	}
}

// checkChatter ends the episodes and records the summary that are due at cluster time nowMs.
func (p *point) checkChatter(r *recorder, nowMs int64) {
	if !r.engine.HasVersion(5) {
		p.checkChatterV2(r, nowMs)
		return
	}
	c, hasRecentOnset := p.chatter, false
	for aspect := range c.limiters {
		l := &c.limiters[aspect]
		if l.levelMs == 0 {
			continue
		}
		if l.settleAtMs == 0 {
			l.settleAtMs = nowMs + chatterPeriodMs
			// Live readings keep pace with cluster time, and backfill need not.
			if l.isExceeded && aspect != aspectLateActivity {
				l.settleAtMs -= max(l.onsetsMs[chatterRate-1]-l.onsetsMs[0], 0)
			}
		}
		if nowMs < l.settleAtMs {
			hasRecentOnset = true
		} else if l.isExceeded {
			p.settleEpisode(r, aspect, nowMs)
		}
	}
	switch {
	case !hasRecentOnset:
		p.chatter = nil
	case c.dueMs == 0:
		c.dueMs = nowMs + chatterPeriodMs
	case nowMs >= c.dueMs:
		c.dueMs = nowMs + chatterPeriodMs
		p.recordSummary(r, nowMs)
	}
}

// settleEpisode ends the episode of aspect. Its next onsets are a new burst.
func (p *point) settleEpisode(r *recorder, aspect int, effectiveMs int64) {
	c := p.chatter
	c.limiters[aspect] = limiter{}
	// The operator may have acknowledged a nuisance. What remains is a standing alarm.
	needsNotice := aspect == aspectActivity
	if aspect == aspectCause {
		c.cause = CauseNone
	} else if c.raise != (Raise{}) && !c.limiters[aspectActivity].isExceeded {
		if p.status.IsActive {
			c.raise.Sequence = p.status.Raise.Sequence
			p.status.Raise = c.raise
		}
		c.raise, needsNotice = Raise{}, true
	}
	p.recordSettling(r, needsNotice, effectiveMs)
}

func (p *point) recordSettling(r *recorder, needsNotice bool, effectiveMs int64) {
	if c := p.chatter; needsNotice && p.status.IsActive && !r.isSilenced(p) {
		r.recordNotice(p, EventSettled, effectiveMs, Author{}).Summary = c.takeSummary()
	} else {
		r.record(p, EventSettled, effectiveMs, Author{}).Summary = c.takeSummary()
	}
}

func (p *point) recordSummary(r *recorder, effectiveMs int64) {
	if len(p.chatter.summary) > 0 {
		r.record(p, EventChattered, effectiveMs, Author{}).Summary = p.chatter.takeSummary()
	}
}

// Transition is what a Summary keeps of an event up to EventDetermined.
type Transition struct {
	// TimeMs is the event's EffectiveMs.
	TimeMs int64
	Kind   EventKind
	// IsActive is as of after the transition, and not held.
	IsActive, IsLate bool
}

// Summary is an encoded list of transitions; see docs/format/alarms.md.
type Summary string

// The low bits of an encoded Transition. The others hold its distance from the previous one.
const (
	transitionKindMask  = 3
	transitionActiveBit = 4
	transitionLateBit   = 8
	transitionTimeShift = 4
)

func (c *chatter) appendTransition(t Transition) {
	code := (t.TimeMs-c.lastMs)<<transitionTimeShift | int64(t.Kind)
	if t.IsActive {
		code |= transitionActiveBit
	}
	if t.IsLate {
		code |= transitionLateBit
	}
	c.summary, c.lastMs = binary.AppendVarint(c.summary, code), t.TimeMs
}

func (c *chatter) takeSummary() Summary {
	summary := Summary(c.summary)
	c.summary, c.lastMs = nil, 0
	return summary
}

// IterateTransitions yields the transitions in the order in which they were found.
func (s Summary) IterateTransitions() iter.Seq[Transition] {
	return func(yield func(Transition) bool) {
		var timeMs int64
		for reader := wire.NewReader([]byte(s)); ; {
			code := reader.ReadVarint()
			timeMs += code >> transitionTimeShift
			if reader.Err() != nil || !yield(Transition{
				TimeMs: timeMs, Kind: EventKind(code & transitionKindMask),
				IsActive: code&transitionActiveBit != 0, IsLate: code&transitionLateBit != 0,
			}) {
				return
			}
		}
	}
}

// ListOpenSummaries returns an event without a sequence for each alarm with transitions that the journal lacks.
func (e *Engine) ListOpenSummaries() (events []Event) {
	for r, p := range e.iteratePoints(SelectAll()) {
		if p.chatter != nil && len(p.chatter.summary) > 0 {
			events = append(events,
				Event{Kind: EventChattered, Alarm: r.describePoint(p), Summary: Summary(p.chatter.summary)})
		}
	}
	return events
}

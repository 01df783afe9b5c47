package alarm

import (
	"encoding/binary"
	"iter"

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

// The aspects of an alarm chatter independently, so a faulty sensor's flapping quality does not absorb a raise.
const (
	aspectActivity = iota
	aspectCause
	aspectCount
)

// limiter is a leaky bucket of one aspect's onsets: EventRaised or EventUndetermined. It drains in the readings' time.
type limiter struct {
	levelMs int64
	// liveMs and lateMs are the times of the last such onsets. Backfill has a timeline of its own.
	liveMs, lateMs int64
	// count is the number of onsets in the present period.
	count uint64
	// isExceeded means that the aspect's transitions are summarized.
	isExceeded bool
}

// addOnset reports whether the onset overflows the bucket.
func (l *limiter) addOnset(timeMs int64, isLate bool) bool {
	lastMs := &l.liveMs
	if isLate {
		lastMs = &l.lateMs
	}
	levelMs := max(l.levelMs-max(timeMs-*lastMs, *lastMs-timeMs), 0) + chatterCostMs
	*lastMs, l.levelMs = timeMs, min(levelMs, chatterBurst*chatterCostMs)
	l.count++
	return levelMs > chatterBurst*chatterCostMs
}

// chatter limits the events of one point. While an aspect is exceeded, operators see it held: the alarm stays active
// or undetermined, and keeps its acknowledgement.
type chatter struct {
	limiters [aspectCount]limiter
	// cause is the held one, while aspectCause is exceeded.
	cause Cause
	// dueMs is the cluster time at which the present period ends, or 0 until the next check starts one.
	dueMs int64
	// summary holds the transitions that the journal lacks, and lastMs the time of the last, or 0.
	summary []byte
	lastMs  int64
}

func (p *point) isChattering() bool {
	return p.chatter != nil &&
		(p.chatter.limiters[aspectActivity].isExceeded || p.chatter.limiters[aspectCause].isExceeded)
}

// countOnset follows an onset that has an event of its own, and starts chatter if it is one too many.
func (p *point) countOnset(r *recorder, aspect int, timeMs int64, isLate bool) {
	if !r.engine.limitsChatter {
		return
	}
	if p.chatter == nil {
		p.chatter = new(chatter)
	}
	c, l := p.chatter, &p.chatter.limiters[aspect]
	if !l.addOnset(timeMs, isLate) {
		return
	}
	if !p.isChattering() {
		c.dueMs = 0
	}
	// The aspect does not settle at the end of this period, which can be short.
	l.isExceeded, l.count = true, chatterRate
	if aspect == aspectCause {
		c.cause = p.status.Cause
	}
	r.record(p, EventChattered, timeMs, Author{}).Summary = c.takeSummary()
}

// summarizeTransition reports whether it has taken a transition, which p.status already has, in place of an event.
func (p *point) summarizeTransition(r *recorder, kind EventKind, timeMs int64, isLate bool) bool {
	c, aspect := p.chatter, aspectActivity
	if kind >= EventUndetermined {
		aspect = aspectCause
	}
	if c == nil || !c.limiters[aspect].isExceeded {
		return false
	}
	if kind == EventRaised || kind == EventUndetermined {
		c.limiters[aspect].addOnset(timeMs, isLate)
	}
	if kind == EventUndetermined && c.cause != p.status.Cause {
		c.cause, r.isChanged = p.status.Cause, true
	}
	c.appendTransition(Transition{TimeMs: timeMs, Kind: kind, IsActive: p.status.IsActive, IsLate: isLate})
	if len(c.summary) >= maxSummarySize {
		p.recordSummary(r, timeMs)
	}
	return true
}

// checkChatter ends a period at cluster time nowMs, if that is due. An aspect settles after a period below chatterRate.
func (p *point) checkChatter(r *recorder, nowMs int64) {
	c := p.chatter
	if c.dueMs == 0 {
		c.dueMs = nowMs + chatterPeriodMs
	}
	if nowMs < c.dueMs {
		return
	}
	c.dueMs = nowMs + chatterPeriodMs
	var hasSettled [aspectCount]bool
	hasOnsets := false
	for aspect := range c.limiters {
		l := &c.limiters[aspect]
		hasOnsets, hasSettled[aspect] = hasOnsets || l.count > 0, l.isExceeded && l.count < chatterRate
		l.isExceeded, l.count = l.isExceeded && !hasSettled[aspect], 0
	}
	if hasSettled[aspectCause] {
		c.cause = CauseNone
	}
	switch {
	case hasSettled[aspectActivity] && p.status.IsActive && !p.status.IsSilenced():
		// The operator may have acknowledged a nuisance. What remains is a standing alarm.
		r.recordNotice(p, EventSettled, nowMs, Author{}).Summary = c.takeSummary()
	case hasSettled[aspectActivity] || hasSettled[aspectCause]:
		r.record(p, EventSettled, nowMs, Author{}).Summary = c.takeSummary()
	case p.isChattering():
		p.recordSummary(r, nowMs)
	case !hasOnsets:
		p.chatter = nil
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

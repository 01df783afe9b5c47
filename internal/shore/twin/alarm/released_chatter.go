package alarm

// Clients have read the events of an earlier release's log entries, and acknowledged by their sequences. So before
// version 5, chatter is limited as in version 2: in fixed periods, with one limiter for live and late raises.

// The indexes at which a limiter of version 2 keeps its fields in onsetsMs: the times of the last live and the last
// late onset, and the number of onsets in the period.
const (
	liveIndexV2 = iota
	lateIndexV2
	countIndexV2
)

func (l *limiter) addOnsetV2(timeMs int64, isLate bool) (overflows bool) {
	lastMs := &l.onsetsMs[liveIndexV2]
	if isLate {
		lastMs = &l.onsetsMs[lateIndexV2]
	}
	overflows = l.fillBucket(timeMs - *lastMs)
	*lastMs = timeMs
	l.onsetsMs[countIndexV2]++
	return overflows
}

// reportTransitionV2 records or summarizes a transition of kind, which p.status already has.
func (p *point) reportTransitionV2(r *recorder, kind EventKind, change transition, isLate bool) {
	aspect, isOnset := aspectActivity, kind == EventRaised || kind == EventUndetermined
	if kind >= EventUndetermined {
		aspect = aspectCause
	}
	if p.chatter != nil && p.chatter.limiters[aspect].isExceeded {
		if isOnset {
			p.chatter.limiters[aspect].addOnsetV2(change.timeMs, isLate)
		}
		p.summarizeTransition(r, kind, change.timeMs, isLate)
		return
	}
	if kind == EventRaised {
		p.status.Raise = Raise{TimeMs: change.timeMs, IsLate: isLate, Value: change.value, Bound: change.bound}
	}
	if kind == EventRaised && !p.status.IsSilenced() {
		r.recordNotice(p, kind, change.timeMs, Author{})
	} else {
		r.record(p, kind, change.timeMs, Author{})
	}
	if !isOnset || !r.engine.released.limitsChatter {
		return
	}
	if p.chatter == nil {
		p.chatter = new(chatter)
	}
	if l := &p.chatter.limiters[aspect]; l.addOnsetV2(change.timeMs, isLate) {
		l.onsetsMs[countIndexV2] = chatterRate
		p.startEpisode(r, aspect, change.timeMs)
	}
}

// checkChatterV2 ends a period at cluster time nowMs, if that is due.
func (p *point) checkChatterV2(r *recorder, nowMs int64) {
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
		count := l.onsetsMs[countIndexV2]
		hasOnsets, hasSettled[aspect] = hasOnsets || count > 0, l.isExceeded && count < chatterRate
		l.isExceeded, l.onsetsMs[countIndexV2] = l.isExceeded && !hasSettled[aspect], 0
	}
	if hasSettled[aspectCause] {
		c.cause = CauseNone
	}
	switch {
	case hasSettled[aspectActivity] || hasSettled[aspectCause]:
		p.recordSettling(r, hasSettled[aspectActivity], nowMs)
	case p.isChattering():
		p.recordSummary(r, nowMs)
	case !hasOnsets:
		p.chatter = nil
	}
}

// upgradeState precedes the first Command of at least version 5. An episode continues from its last onset.
func (e *Engine) upgradeState(host Host) {
	for _, p := range e.iteratePoints(SelectAll()) {
		for aspect := 0; p.chatter != nil && aspect < aspectCount; aspect++ {
			l := &p.chatter.limiters[aspect]
			l.startMs = max(l.onsetsMs[liveIndexV2], l.onsetsMs[lateIndexV2])
			l.onsetsMs = [...]int64{l.startMs, l.startMs, l.startMs}
		}
	}
	for _, d := range e.devices {
		// The device can lack guards for which there was no room.
		host.SetAlarms(d.deviceName, d)
	}
}

// readLimitersV2 reads the two limiters that live and late onsets shared.
func (c *coder) readLimitersV2(state *chatter) {
	for _, aspect := range []int{aspectActivity, aspectCause} {
		l := &state.limiters[aspect]
		c.codeVarints(&l.levelMs, &l.onsetsMs[liveIndexV2], &l.onsetsMs[lateIndexV2])
		l.onsetsMs[countIndexV2] = int64(c.reader.ReadUvarint())
		c.codeBools(&l.isExceeded)
	}
}

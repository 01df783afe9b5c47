package alarm

import (
	"cmp"
	"time"
)

// recorder collects the events of one device, or of the site. They get their sequences in Engine.TakeEvents.
type recorder struct {
	engine     *Engine
	deviceName string
	pending    []pendingEvent
	// view is the last published one. isChanged means that it is out of date.
	view      *DeviceView
	isChanged bool
}

type pendingEvent struct {
	Event
	source *point
	// isNotice means that the event's sequence becomes Status.NoticeSequence and Raise.Sequence.
	isNotice bool
}

// getShownStatus returns p's status as operators see it.
func (r *recorder) getShownStatus(p *point) Status {
	status := p.status
	status.OutOfServiceUntilMs = r.engine.outOfService.find(r.deviceName).UntilMs
	status.IsUnacknowledged = status.IsUnacknowledged && !status.IsSilenced()
	if p.isChattering() {
		status.IsChattering = true
		status.IsActive = status.IsActive || p.isHeldActive()
		status.Cause = cmp.Or(status.Cause, p.chatter.cause)
	}
	return status
}

func (r *recorder) describePoint(p *point) Alarm {
	return describeAlarm(r.deviceName, p.rule, p.channel, r.getShownStatus(p))
}

// record adds an event with p's present status.
func (r *recorder) record(p *point, kind EventKind, effectiveMs int64, author Author) *pendingEvent {
	r.isChanged = true
	r.pending = append(r.pending, pendingEvent{
		Event: Event{EffectiveMs: effectiveMs, Kind: kind, Alarm: r.describePoint(p), Author: author}, source: p,
	})
	event := &r.pending[len(r.pending)-1]
	if kind.concernsRaise() {
		event.Alarm.setDescription(p.status.Raise.former)
	}
	return event
}

// recordNotice adds an event that demands an acknowledgement.
func (r *recorder) recordNotice(p *point, kind EventKind, effectiveMs int64, author Author) *pendingEvent {
	p.status.IsUnacknowledged = true
	event := r.record(p, kind, effectiveMs, author)
	event.isNotice = true
	return event
}

// raise reports an excursion that does not change status.IsActive. The alarm keeps the time and value of a later one
// if it is active, or unacknowledged with a higher severity.
func (p *point) raise(r *recorder, change transition, isLate bool, origin raiseOrigin) {
	if !r.engine.HasVersion(5) {
		p.reportTransitionV2(r, EventRaised, change, isLate)
		return
	}
	isSummarized := p.continueEpisode(r, getRaiseAspect(isLate), change.timeMs, origin)
	isLessSevere := origin.severity != 0 && origin.severity < p.status.Raise.getSeverity(p.rule)
	isSuperseded := (p.status.IsActive || p.status.IsUnacknowledged && isLessSevere) &&
		change.timeMs < p.getNewestRaise().TimeMs
	p.reportRaise(r, change, origin, isLate, isSummarized, isSuperseded)
}

func getRaiseAspect(isLate bool) int {
	if isLate {
		return aspectLateActivity
	}
	return aspectActivity
}

// getNewestRaise returns the raise of the newest excursion, whether it was summarized or not.
func (p *point) getNewestRaise() Raise {
	if p.chatter != nil {
		return cmp.Or(p.chatter.raise, p.status.Raise)
	}
	return p.status.Raise
}

// iterateRaises yields the raises that p holds: the shown one, and a later one that is summarized.
func (p *point) iterateRaises(yield func(*Raise) bool) {
	if (p.status.Raise.TimeMs == 0 || yield(&p.status.Raise)) && p.chatter != nil && p.chatter.raise.TimeMs != 0 {
		yield(&p.chatter.raise)
	}
}

// reportRaise makes the alarm unacknowledged, unless it is silenced or the raise is summarized.
func (p *point) reportRaise(
	r *recorder, change transition, origin raiseOrigin, isLate, isSummarized, isSuperseded bool,
) {
	raise := Raise{TimeMs: change.timeMs, IsLate: isLate, Value: change.value, Bound: change.bound}
	if raise.setDescription(origin.description, p.rule); isSummarized {
		if !isSuperseded {
			p.chatter.raise = raise
		}
		p.summarizeTransition(r, EventRaised, change.timeMs, isLate)
		return
	}
	shown := p.status.Raise
	p.status.Raise = raise
	record := r.recordNotice
	if r.isSilenced(p) {
		record = r.record
		// An excursion from before the silencing needs its acknowledgement afterwards.
		p.status.IsUnacknowledged = p.status.IsUnacknowledged || isLate && change.timeMs < r.getSilencedMs(p)
	}
	// Like a summarized transition, the event has the true activity, even while another episode holds the alarm.
	record(p, EventRaised, change.timeMs, Author{}).Alarm.IsActive = p.status.IsActive
	if isSuperseded {
		// The raise has no sequence until the end of the log entry.
		p.status.Raise = shown
		p.status.Raise.Sequence = 0
	} else if p.chatter != nil {
		p.chatter.raise = Raise{}
	}
	if p.isHeldActive() && !p.status.IsActive {
		// Watchers learn that the hold continues.
		r.record(p, EventChattered, change.timeMs, Author{})
	}
	p.countOnset(r, getRaiseAspect(isLate), change.timeMs, origin)
}

// correctRaise reports that the excursion which was raised at raisedMs began with change.
func (p *point) correctRaise(r *recorder, raisedMs int64, change transition) {
	shown := &p.status.Raise
	if p.chatter != nil && p.chatter.raise.TimeMs == raisedMs {
		shown = &p.chatter.raise
	}
	if shown.TimeMs == raisedMs {
		shown.TimeMs, shown.Value, shown.Bound = change.timeMs, change.value, change.bound
		shown.IsLate = shown.IsLate || change.timeMs != raisedMs
	}
	raised := time.UnixMilli(raisedMs).UTC().Format(time.RFC3339Nano)
	record := r.record
	// As in reportRaise, an excursion from before the silencing needs an acknowledgement.
	if silencedMs := r.getSilencedMs(p); change.timeMs < silencedMs && silencedMs <= raisedMs &&
		r.engine.HasVersion(5) {
		if r.isSilenced(p) {
			p.status.IsUnacknowledged = true
		} else if p.status.NoticeSequence < p.status.Raise.Sequence {
			record = r.recordNotice
		}
	}
	record(p, EventCorrected, change.timeMs, Author{Comment: "the true time of the raise at " + raised})
}

// applyTransition sets the alarm's state. origin concerns only a raise.
func (p *point) applyTransition(r *recorder, change transition, isLate bool, origin raiseOrigin) {
	isSummarized := change.isActive && r.engine.HasVersion(5) &&
		p.continueEpisode(r, getRaiseAspect(isLate), change.timeMs, origin)
	switch p.status.IsActive, p.contradictedMs = change.isActive, 0; {
	case change.isActive && !r.engine.HasVersion(5):
		p.raise(r, change, isLate, origin)
	case change.isActive:
		p.reportRaise(r, change, origin, isLate, isSummarized, false)
	case p.isHeldActive():
		p.summarizeTransition(r, EventCleared, change.timeMs, isLate)
	default:
		r.record(p, EventCleared, change.timeMs, Author{})
	}
}

func (p *point) setCause(r *recorder, cause Cause, effectiveMs int64) {
	if cause == p.status.Cause {
		return
	}
	kind, isSummarized := EventDetermined, p.isHeldUndetermined()
	if cause != CauseNone {
		kind = EventUndetermined
		isSummarized = r.engine.HasVersion(5) && p.continueEpisode(r, aspectCause, effectiveMs, raiseOrigin{})
	}
	if p.status.Cause = cause; !r.engine.HasVersion(5) {
		p.reportTransitionV2(r, kind, transition{timeMs: effectiveMs}, false)
		return
	}
	if isSummarized {
		p.summarizeTransition(r, kind, effectiveMs, false)
		return
	}
	r.record(p, kind, effectiveMs, Author{})
	if kind == EventUndetermined {
		p.countOnset(r, aspectCause, effectiveMs, raiseOrigin{})
	}
}

func (r *recorder) removePoint(p *point, nowMs int64) {
	if p.isChattering() {
		p.recordSummary(r, nowMs)
	}
	if status := r.getShownStatus(p); status.GetState() != StateNormal {
		p.status, p.chatter = Status{Raise: p.status.Raise}, nil
		r.record(p, EventRemoved, nowMs, Author{Comment: r.describeRemoval(p)})
	}
}

// describeRemoval returns the comment of p's EventRemoved.
func (r *recorder) describeRemoval(p *point) string {
	switch {
	case p.channel == nil || !r.engine.HasVersion(episodesVersion):
	case r.engine.rules.byName[p.rule.Name] == nil:
		return removedComment
	case p.isExcluded:
		return excludedComment
	}
	return ""
}

// commentClear gives comment to any EventCleared among the pending events from startIndex on.
func (r *recorder) commentClear(startIndex int, comment string) {
	for index := startIndex; index < len(r.pending) && r.engine.HasVersion(episodesVersion); index++ {
		if event := &r.pending[index]; event.Kind == EventCleared {
			event.Comment = comment
		}
	}
}

// CollectEvents takes the events of d's frames. Call it for devices in an order that all replicas share.
func (e *Engine) CollectEvents(d *Device) {
	if d != nil && len(d.pending) > 0 {
		e.collectEvents(&d.recorder)
	}
}

func (e *Engine) collectEvents(r *recorder) {
	e.pending, r.pending = append(e.pending, r.pending...), nil
}

// findRenewedPoints returns the points that this log entry has raised, or given a new need for an acknowledgement.
// Those events have no sequence yet, so nobody has seen them.
func (e *Engine) findRenewedPoints() map[*point]bool {
	isRenewed := map[*point]bool{}
	addEvents := func(events []pendingEvent) {
		for index := range events {
			if event := &events[index]; event.isNotice || event.Kind == EventRaised {
				isRenewed[event.source] = true
			}
		}
	}
	addEvents(e.pending)
	for _, d := range e.devices {
		addEvents(d.pending)
	}
	return isRenewed
}

// TakeEvents numbers and returns the collected events of the log entry with cluster time nowMs.
func (e *Engine) TakeEvents(nowMs int64) []Event {
	if len(e.pending) == 0 {
		return nil
	}
	events := make([]Event, len(e.pending))
	// raiseSequences holds the points that these events have raised so far.
	raiseSequences := map[*point]uint64{}
	for index, event := range e.pending {
		e.sequence++
		event.Sequence, event.TimeMs = e.sequence, nowMs
		status := &event.source.status
		if event.Kind == EventRaised || event.isNotice && e.HasVersion(5) {
			raiseSequences[event.source], status.Raise.Sequence = e.sequence, e.sequence
		}
		if event.isNotice {
			status.NoticeSequence = e.sequence
		}
		event.Alarm.Raise.Sequence = cmp.Or(raiseSequences[event.source], event.Alarm.Raise.Sequence)
		event.Alarm.NoticeSequence = status.NoticeSequence
		events[index] = event.Event
	}
	e.pending = nil
	return events
}

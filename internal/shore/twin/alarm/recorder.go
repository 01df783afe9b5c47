package alarm

import "cmp"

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
	// isNotice means that the event's sequence becomes Status.NoticeSequence.
	isNotice bool
}

// getShownStatus returns p's status as operators see it.
func (p *point) getShownStatus() Status {
	status := p.status
	status.IsUnacknowledged = status.IsUnacknowledged && !status.IsSilenced()
	if p.isChattering() {
		status.IsChattering = true
		status.IsActive = status.IsActive || p.chatter.limiters[aspectActivity].isExceeded
		status.Cause = cmp.Or(status.Cause, p.chatter.cause)
	}
	return status
}

func (r *recorder) describePoint(p *point) Alarm {
	return describeAlarm(r.deviceName, p.rule, p.channel, p.getShownStatus())
}

// record adds an event with p's present status.
func (r *recorder) record(p *point, kind EventKind, effectiveMs int64, author Author) *pendingEvent {
	r.isChanged = true
	r.pending = append(r.pending, pendingEvent{
		Event: Event{EffectiveMs: effectiveMs, Kind: kind, Alarm: r.describePoint(p), Author: author}, source: p,
	})
	return &r.pending[len(r.pending)-1]
}

// recordNotice adds an event that demands an acknowledgement.
func (r *recorder) recordNotice(p *point, kind EventKind, effectiveMs int64, author Author) *pendingEvent {
	p.status.IsUnacknowledged = true
	event := r.record(p, kind, effectiveMs, author)
	event.isNotice = true
	return event
}

// raise makes the alarm unacknowledged, unless it is silenced or chatters. It leaves status.IsActive to the caller.
func (p *point) raise(r *recorder, change transition, isLate bool) {
	if p.summarizeTransition(r, EventRaised, change.timeMs, isLate) {
		return
	}
	p.status.Raise = Raise{TimeMs: change.timeMs, IsLate: isLate, Value: change.value, Bound: change.bound}
	if p.status.IsSilenced() {
		r.record(p, EventRaised, change.timeMs, Author{})
	} else {
		r.recordNotice(p, EventRaised, change.timeMs, Author{})
	}
	p.countOnset(r, aspectActivity, change.timeMs, isLate)
}

func (p *point) applyTransition(r *recorder, change transition, isLate bool) {
	p.status.IsActive = change.isActive
	if change.isActive {
		p.raise(r, change, isLate)
	} else if !p.summarizeTransition(r, EventCleared, change.timeMs, isLate) {
		r.record(p, EventCleared, change.timeMs, Author{})
	}
}

func (p *point) setCause(r *recorder, cause Cause, effectiveMs int64) {
	if cause == p.status.Cause {
		return
	}
	p.status.Cause = cause
	kind := EventUndetermined
	if cause == CauseNone {
		kind = EventDetermined
	}
	if p.summarizeTransition(r, kind, effectiveMs, false) {
		return
	}
	r.record(p, kind, effectiveMs, Author{})
	if kind == EventUndetermined {
		p.countOnset(r, aspectCause, effectiveMs, false)
	}
}

func (r *recorder) removePoint(p *point, nowMs int64) {
	if p.isChattering() {
		p.recordSummary(r, nowMs)
	}
	if status := p.getShownStatus(); status.GetState() != StateNormal {
		p.status, p.chatter = Status{Raise: p.status.Raise}, nil
		r.record(p, EventRemoved, nowMs, Author{})
	}
}

// CollectEvents takes the events of d's frames. Call it for devices in an order that all replicas share.
func (e *Engine) CollectEvents(d *Device) {
	if d != nil && len(d.pending) > 0 {
		e.pending, d.pending = append(e.pending, d.pending...), nil
	}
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
		if event.Kind == EventRaised {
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

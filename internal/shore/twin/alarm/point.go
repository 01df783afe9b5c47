package alarm

import (
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

// point is one rule on one stream, or a built-in alarm, whose channel is nil.
type point struct {
	rule    *rule
	channel *schema.Channel
	column  int
	// staleAfterMs is the age from which the channel's value is stale.
	staleAfterMs int64

	live detector
	// lastMs is the time of the newest sample that live has seen, and before the first one the rule's creation.
	lastMs int64
	// stepMs follows the median distance between two samples. It is 0 while that is unknown.
	stepMs int64
	// staleAtMs is the cluster time from which the newest sample is stale.
	staleAtMs int64
	// isContinuous means that the next live sample follows the one at lastMs without an unseen crossing.
	isContinuous bool
	// wasActive means that live has been active since the newest gap started.
	wasActive bool
	// sampleCause is that of the newest sample, whatever its age. It is CauseStale before the first sample.
	sampleCause Cause

	// status is what the journal says. Its Cause can lack CauseStale; see Device.checkPoints.
	status Status
	// gaps ascends in time, and its elements do not overlap.
	gaps []gap
}

// recorder collects the events of one device, or of the site. They get their sequences in Engine.TakeEvents.
type recorder struct {
	deviceName string
	pending    []pendingEvent
}

type pendingEvent struct {
	Event
	source *point
}

func (r *recorder) describePoint(p *point) Alarm {
	alarm := p.rule.describe()
	alarm.Device, alarm.Status = r.deviceName, p.status
	if p.channel != nil {
		alarm.Channel, alarm.Unit = p.channel.Name, p.channel.Unit
	}
	return alarm
}

// record adds an event with p's present status.
func (r *recorder) record(p *point, kind EventKind, effectiveMs int64, author Author) {
	r.pending = append(r.pending, pendingEvent{
		Event{EffectiveMs: effectiveMs, Kind: kind, Alarm: r.describePoint(p), Author: author}, p,
	})
}

// raise makes the alarm unacknowledged. It leaves status.IsActive to the caller.
func (p *point) raise(r *recorder, change transition, isLate bool) {
	p.status.IsUnacknowledged = !p.status.IsSilenced()
	p.status.Raise = Raise{TimeMs: change.timeMs, IsLate: isLate, Value: change.value, Bound: change.bound}
	r.record(p, EventRaised, change.timeMs, Author{})
}

func (p *point) applyTransition(r *recorder, change transition, isLate bool) {
	p.status.IsActive = change.isActive
	if change.isActive {
		p.raise(r, change, isLate)
	} else {
		r.record(p, EventCleared, change.timeMs, Author{})
	}
}

func (p *point) setCause(r *recorder, cause Cause, effectiveMs int64) {
	if cause == p.status.Cause {
		return
	}
	p.status.Cause = cause
	if cause == CauseNone {
		r.record(p, EventDetermined, effectiveMs, Author{})
	} else {
		r.record(p, EventUndetermined, effectiveMs, Author{})
	}
}

// liveContext describes the frame of a live sample.
type liveContext struct {
	// nowMs is cluster time. The sample was taken no earlier than cluster time originMs.
	nowMs, originMs int64
	// isUnguarded means that the lane is decimated without the rule's guards.
	isDecimated, isUnguarded bool
}

// addLiveSample evaluates a sample that has become the stream's live value.
func (p *point) addLiveSample(r *recorder, sample *Sample, context liveContext) {
	p.staleAtMs = context.originMs + p.staleAfterMs
	isStale := context.nowMs >= p.staleAtMs
	switch {
	case p.isOvertaken(sample.TimeMs, isStale):
		p.addHistoricSample(r, sample, 0)
	case p.sampleCause == CauseStale && sample.TimeMs <= p.lastMs:
		// The first sample is from before the rule's creation.
		p.lastMs, p.isContinuous = sample.TimeMs, true
		fallthrough
	case sample.TimeMs > p.lastMs:
		p.evaluateLiveSample(r, sample, context, isStale)
	}
	if p.status.Cause != p.sampleCause && p.sampleCause != CauseStale && (!isStale || p.status.Cause != CauseStale) {
		p.setCause(r, p.sampleCause, sample.TimeMs)
	}
}

// isOvertaken reports whether backfill is already past the live sample at timeMs. A fresh sample far behind
// backfill has a wrong timestamp instead, and still counts.
func (p *point) isOvertaken(timeMs int64, isStale bool) bool {
	if !p.hasOpenGap() {
		return false
	}
	leadMs := p.gaps[len(p.gaps)-1].cursorMs - timeMs
	return leadMs > 0 && (isStale || leadMs <= p.staleAfterMs)
}

func (p *point) evaluateLiveSample(r *recorder, sample *Sample, context liveContext, isStale bool) {
	distanceMs := sample.TimeMs - p.lastMs
	isAfterGap := p.hasOpenGap() || distanceMs > p.staleAfterMs ||
		(!p.isContinuous || context.isUnguarded) && !p.isAdjacent(distanceMs) ||
		!context.isDecimated && p.isStall(distanceMs)
	if p.isContinuous && !context.isDecimated && p.sampleCause != CauseStale {
		p.updateStep(distanceMs)
	}
	if isAfterGap {
		p.closeGap(sample.TimeMs)
		p.live.isTiming = false
	}
	var buffer [2]transition
	changes, cause := p.live.addSample(buffer[:0], p.rule.Compiled, p.channel.Kind, sample)
	for _, change := range changes {
		p.wasActive = true
		p.applyTransition(r, change, isStale)
	}
	p.sampleCause, p.isContinuous = cause, cause != CauseStraddle
	if context.isUnguarded && cause != CauseBadQuality {
		p.sampleCause = CauseDecimated
	}
	// A straddling sample stays within the next gap, because backfill can bring it with a tighter bound.
	if cause != CauseStraddle || isAfterGap {
		p.lastMs = sample.TimeMs
	}
	if len(p.gaps) > 0 {
		p.updateSequel(r, isAfterGap, changes, sample.TimeMs)
	}
}

// isAdjacent reports whether no sample fits between two that are distanceMs apart.
func (p *point) isAdjacent(distanceMs int64) bool {
	// A burst of samples shortens stepMs for a while.
	stepMs := max(p.stepMs, min(p.channel.Interval.Milliseconds(), minStallMs))
	return distanceMs <= stepMs+stepMs/2
}

// minStallMs is less than the time for which a device queues rows before it leaves them to backfill.
const minStallMs = 800

// isStall reports whether distanceMs, within a segment, is more than the jitter of the channel's samples.
func (p *point) isStall(distanceMs int64) bool {
	return distanceMs > minStallMs && distanceMs > 3*p.stepMs && distanceMs > 2*p.channel.Interval.Milliseconds()
}

func (p *point) updateStep(distanceMs int64) {
	if p.stepMs == 0 {
		p.stepMs = distanceMs
	}
	limitMs := 1 + p.stepMs/16
	p.stepMs += max(min(distanceMs-p.stepMs, limitMs), -limitMs)
}

// setLagLimits derives staleAfterMs, with the margin by which ages are overestimated.
func (p *point) setLagLimits(limits schema.LagLimits) {
	p.staleAfterMs = clock.GetDeadlineMs(0, p.channel.StaleAfter(limits))
}

package alarm

import (
	"cmp"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/schema"
)

// defaultHoldMs is how long a reading holds across an interruption if its channel declares no interval, as in history.
const defaultHoldMs = 250

// point is one rule on one stream, or a built-in alarm, whose channel is nil.
type point struct {
	rule    *rule
	channel *schema.Channel
	// channelIndex is the index of channel in the channel list, and column that in its lane.
	channelIndex, column int
	// staleAfterMs is the age from which the channel's value is stale.
	staleAfterMs int64

	live detector
	// lastMs is the time of the newest sample that live has seen, and before the first one the rule's creation.
	lastMs int64
	// staleAtMs is the cluster time from which the newest sample is stale.
	staleAtMs int64
	// sampleCause is that of the newest sample, whatever its age. It is CauseStale before the first sample.
	sampleCause Cause

	// status is what the journal says. Its Cause can lack CauseStale; see Device.checkPoints.
	status Status
	// chatter is nil unless the alarm has recently been raised or turned undetermined.
	chatter *chatter
	// replay is nil unless backfill has yet to bring a sample that live has missed.
	replay        *replay
	formerSources []formerSource
}

// liveContext describes the frame of a live sample.
type liveContext struct {
	// nowMs is cluster time. The sample was taken no earlier than cluster time originMs.
	nowMs, originMs int64
	// isUnguarded means that the lane is decimated without the rule's guards.
	isDecimated, isUnguarded bool
	// followsSkip means that samples before this one can have been left to backfill, and isRepeated that backfill
	// brings this one again.
	followsSkip, isRepeated bool
}

// addLiveSample evaluates a sample that has become the stream's live value.
func (p *point) addLiveSample(r *recorder, sample *Sample, context *liveContext) {
	p.staleAtMs = context.originMs + p.staleAfterMs
	isStale := context.nowMs >= p.staleAtMs
	if p.sampleCause == CauseStale && p.lastMs == p.rule.createdMs && p.replay == nil {
		// The first sample counts even if it is from before the rule's creation.
		p.lastMs = min(p.lastMs, sample.TimeMs-1)
	}
	next := p.classify(sample)
	p.rewind(&next, context)
	if next.timeMs > p.lastMs {
		p.addLiveReading(r, &next, context, isStale)
	}
	p.sampleCause = p.live.getCause(&next)
	if context.isUnguarded && !next.isBad {
		p.sampleCause = CauseDecimated
	} else if !p.rule.appliesTo(p.channel.Unit) {
		p.sampleCause = CauseOtherUnit
	}
	if !isStale || p.status.Cause != CauseStale {
		p.setCause(r, p.sampleCause, sample.TimeMs)
	}
}

// classify takes a sample in another unit for a bad one, which neither raises nor clears the alarm.
func (p *point) classify(sample *Sample) reading {
	if !p.rule.appliesTo(p.channel.Unit) {
		return reading{timeMs: sample.TimeMs, scope: sample.scope, isBad: true}
	}
	return classifySample(p.rule.Compiled, p.channel.Kind, sample)
}

func (p *point) addLiveReading(r *recorder, next *reading, context *liveContext, isLate bool) {
	isOverdue := p.isOverdue(next, p.lastMs, p.live.scope)
	isAfterGap := context.followsSkip || context.isUnguarded || context.isDecimated && isOverdue
	// Backfill can decide a straddling sample, with a tighter bound or with the rule's guards.
	isProvisional := context.isRepeated && (next.straddlesSet || next.straddlesHold)
	isExact := !isAfterGap && !isProvisional
	if !isExact && p.replay == nil {
		p.replay = p.newReplay()
	}
	if isAfterGap || isOverdue {
		p.live.isTiming = false
	}
	startsScope := next.scope != p.live.scope
	var buffer [2]transition
	changes := p.live.addReading(buffer[:0], p.rule.Compiled, next)
	for _, change := range changes {
		p.applyTransition(r, change, isLate)
	}
	if p.replay != nil {
		p.replay.recordLiveStep(p, &liveStep{
			reading: *next, previousMs: p.lastMs, changes: changes, isAfterBreak: isAfterGap || isOverdue,
			startsScope: startsScope, isRepeated: context.isRepeated, isExact: isExact,
		})
	}
	p.lastMs = next.timeMs
}

// isOverdue reports whether the reading at previousMs, of previousScope, stops holding before next. It holds while it
// is fresh. Across a restart of the device or a loss in its spool, it holds only if no reading is missing.
func (p *point) isOverdue(next *reading, previousMs int64, previousScope uint32) bool {
	distanceMs, intervalMs := next.timeMs-previousMs, p.channel.Interval.Milliseconds()
	isInterrupted := next.scope != previousScope || next.followsLoss
	return distanceMs > p.staleAfterMs || isInterrupted && distanceMs > cmp.Or(intervalMs+intervalMs/2, defaultHoldMs)
}

// setLagLimits derives staleAfterMs, with the margin by which ages are overestimated.
func (p *point) setLagLimits(limits schema.LagLimits) {
	p.staleAfterMs = clock.GetDeadlineMs(0, p.channel.StaleAfter(limits))
}

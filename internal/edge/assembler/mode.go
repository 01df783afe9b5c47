package assembler

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// regularCount regular intervals, of which repeatCount end with an unchanged value, show restamping.
	regularCount, repeatCount = 6, 3
	// steadyCount regular intervals show that a tag is moving, and a silence of as many that it rests.
	steadyCount = 12
	// maxPeriodMs is the longest interval that counts as regular.
	maxPeriodMs = 60_000
)

// Stamping is what is known about a channel's timestamps. It outlives sessions and runs, in which a tag whose
// timestamps have stopped would look like a constant.
type Stamping struct {
	Mode       schema.Mode
	IsDeclared bool
	// Period is the time between the timestamps of a cyclic channel, or of an undecided one that has never rested.
	Period time.Duration
}

// run describes a tag's latest regular timestamps: count intervals of about periodMs up to lastMs.
type run struct {
	lastMs, periodMs   int64
	lastValue          schema.QualifiedValue
	count, repeatCount int
}

// addChange reports whether change repeats the previous value.
func (r *run) addChange(change *Change) (isRepeat bool) {
	intervalMs, isRepeat := change.TimeMs-r.lastMs, change.getValue() == r.lastValue
	if errorMs := intervalMs - r.periodMs; intervalMs <= maxPeriodMs && 2*max(errorMs, -errorMs) < r.periodMs {
		r.count++
		r.periodMs += errorMs / int64(min(r.count+1, 4))
	} else {
		r.periodMs, r.count, r.repeatCount = intervalMs, 0, 0
	}
	// A server stamps each failed poll, also of a tag that it does not restamp.
	if isRepeat && change.Quality == schema.Good {
		r.repeatCount++
	}
	r.lastMs, r.lastValue = change.TimeMs, change.getValue()
	return isRepeat
}

// decideMode takes each change of t, and reports whether it repeats the previous value.
func (a *Assembler) decideMode(t *tag, change *Change) (isRepeat bool) {
	hasRested := a.isResting(t, change.TimeMs)
	isRepeat = t.run.addChange(change)
	switch period := time.Duration(t.run.periodMs) * time.Millisecond; {
	case t.IsDeclared:
	case t.Mode == schema.ModeCyclic:
		if hasRested && !isRepeat { // Its timestamps were those of a movement.
			*t.Stamping = Stamping{Mode: schema.ModeOnChange}
		}
	case t.run.count >= regularCount && t.run.repeatCount >= repeatCount:
		*t.Stamping = Stamping{Mode: schema.ModeCyclic, Period: period}
	case t.Mode == schema.ModeUndeclared && t.Period == 0 && t.run.count >= steadyCount &&
		t.run.periodMs > a.intervalMs/2 && change.Quality == schema.Good:
		t.Period = period
	}
	return isRepeat
}

// isResting reports whether, before timeMs, only other tags have had timestamps for steadyCount of t's periods. It
// leaves out the latest scan, since the tags of a controller that resumes arrive one by one.
func (a *Assembler) isResting(t *tag, timeMs int64) bool {
	return t.held.Quality == schema.Good && len(t.queue) == 0 &&
		min(a.previous.timeMs, timeMs)-t.changedMs >= steadyCount*max(t.Period.Milliseconds(), a.intervalMs)
}

// findSourcePeriodMs returns the longest expected time without any timestamp, or Never if all tags can rest at once.
// The only moving tag of a source is found to rest once none of its changes can be in transit any more.
func (a *Assembler) findSourcePeriodMs() int64 {
	var last *tag
	periodMs, movingCount := int64(Never), 0
	for index := range a.tags {
		// A tag whose failure the server reports need not have timestamps.
		if t := &a.tags[index]; t.Period > 0 && t.held.Quality <= schema.Good && a.heartbeat.timeoutMs == 0 {
			last, periodMs, movingCount = t, min(periodMs, t.Period.Milliseconds()), movingCount+1
		}
	}
	if movingCount == 1 && last.Mode == schema.ModeUndeclared && len(last.queue) == 0 &&
		a.nowMs-max(last.arrivalMs, last.changedMs) > periodMs+maxLatenessMs {
		*last.Stamping = Stamping{Mode: schema.ModeOnChange}
		return Never
	}
	return periodMs
}

// heartbeat follows the channel whose changes show that the controller runs.
type heartbeat struct {
	channel   int
	timeoutMs int64
	// value is its last number. It has changed at least once per timeoutMs during earlier and current.
	value            schema.QualifiedValue
	current, earlier span
}

func (h *heartbeat) addChange(change *Change) {
	if change.Channel != h.channel || change.Quality != schema.Good {
		return
	}
	if h.value.Quality == schema.Good && h.value.Value != change.Value {
		if change.TimeMs > h.current.endMs {
			h.earlier, h.current.startMs = h.current, change.TimeMs
		}
		h.current.endMs = change.TimeMs + h.timeoutMs
	}
	h.value = change.getValue()
}

func (h *heartbeat) isRunningAt(timeMs int64) bool {
	return h.timeoutMs == 0 || h.current.contains(timeMs) || h.earlier.contains(timeMs)
}

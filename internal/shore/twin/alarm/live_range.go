package alarm

import "twinsync.example/twinsync/internal/schema/alarmrule"

// liveRange summarizes consecutive live readings in constant space, for a detector whose state before them is not
// known yet. A run is a sequence of readings in one zone. The first run can complete an earlier delay. Later runs
// have no effect until one lasts for its own delay. All detectors then agree, so the live one is exact from there on.
type liveRange struct {
	// afterMs is the time of the sample before the range, which backfill repeats. lastMs is that of its last one.
	afterMs, lastMs int64
	// first starts the first run, which ends at firstEndMs, or 0 while it lasts.
	first      reading
	firstEndMs int64
	// last starts the run that converged, or else the newest one.
	last reading
	// convergedMs is the time at which that run had lasted for its delay, or 0. end is the live detector at lastMs.
	convergedMs int64
	end         detector
	// isRepeated means that backfill brings all samples of the range again.
	isRepeated bool
}

func newLiveRange(afterMs int64, first *reading) liveRange {
	return liveRange{afterMs: afterMs, lastMs: first.timeMs, first: *first, last: *first, isRepeated: true}
}

// isEmpty reports whether l only marks the first live sample of a timestamp scope, for point.isAhead.
func (l *liveRange) isEmpty() bool { return l.lastMs == l.afterMs }

// extend includes next. isOverdue means that the previous reading does not hold until next.
func (l *liveRange) extend(rule *alarmrule.Compiled, next *reading, isOverdue bool) {
	runEndMs := next.timeMs
	if isOverdue {
		runEndMs = l.lastMs + 1
	}
	l.checkConvergence(rule, runEndMs)
	if l.convergedMs == 0 && next.timeMs > l.lastMs && (isOverdue || next.zone != l.last.zone) {
		l.last = *next
		if l.firstEndMs == 0 {
			l.firstEndMs = runEndMs
		}
	}
	l.lastMs = next.timeMs
	l.checkConvergence(rule, next.timeMs+1)
}

// checkConvergence sets convergedMs if the delay of the newest run ends before timeMs.
func (l *liveRange) checkConvergence(rule *alarmrule.Compiled, timeMs int64) {
	if l.convergedMs != 0 || l.last.zone == zoneNeutral {
		return
	}
	if deadlineMs := l.last.timeMs + getDelayMs(rule, l.last.zone); deadlineMs < timeMs {
		l.convergedMs = deadlineMs
	}
}

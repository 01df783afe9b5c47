package assembler

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// MaxLateness is how long after its timestamp a change is expected at most. A later one shows a backlog.
	MaxLateness = 5 * time.Second
	// MaxMargin is the largest lateness for which a whole scan waits.
	MaxMargin = 700 * time.Millisecond

	maxLatenessMs = int64(MaxLateness / time.Millisecond)
	// marginMs is the time that a change may take from its timestamp to the server. No protocol bounds it.
	marginMs = 200
	// silenceMarginMs is added to the margin while no tag changes, which is also what a stalled source looks like.
	silenceMarginMs = 300
	// lagDurationMs is how long after a late change the margin is longer.
	lagDurationMs = 30_000
	// maxStallMs is the longest delay of a Confirm, beyond the round trip, across which a value is held.
	maxStallMs = 500
)

// evidence is what the source has stated about the absence of changes.
type evidence struct {
	// intervalMs is Options.ConfirmInterval, and roundTripMs the argument of SetRoundTrip.
	intervalMs, roundTripMs int64
	// publishMs is the argument of the last Confirm, or 0, and requestMs that of the last SetRequestTime.
	publishMs, requestMs int64
	// delays holds the recent spans in which a Confirm was overdue, in ascending order.
	delays []publishDelay
	lag    lag
}

// lag lengthens the margin by extraMs until the publish at endMs.
type lag struct{ extraMs, endMs int64 }

func (l lag) getExtraMs(publishMs int64) int64 {
	if publishMs < l.endMs {
		return l.extraMs
	}
	return 0
}

type span struct{ startMs, endMs int64 }

func (s span) contains(timeMs int64) bool { return s.startMs <= timeMs && timeMs <= s.endMs }

// publishDelay is a span in which a Confirm was overdue. Before requestMs, the server had no request to answer.
type publishDelay struct {
	span
	requestMs int64
}

// getWatermarkMs returns the time up to which every change counts as reported, if that takes extraMs more than the
// margin. A server that has stalled needs the same time for its backlog, counted from the end of the stall.
func (e *evidence) getWatermarkMs(extraMs int64) int64 {
	watermarkMs := e.publishMs - marginMs - e.lag.getExtraMs(e.publishMs) - extraMs
	for _, delay := range e.delays {
		if watermarkMs < delay.endMs {
			return min(watermarkMs, delay.startMs)
		}
	}
	return watermarkMs
}

// SetRoundTrip states by how much the network lengthens the time between two calls of Confirm.
func (a *Assembler) SetRoundTrip(roundTrip time.Duration) {
	a.evidence.roundTripMs = roundTrip.Milliseconds()
}

// SetRequestTime states when the request was sent whose response is the next Confirm.
func (a *Assembler) SetRequestTime(timeMs int64) { a.evidence.requestMs = timeMs }

// Confirm states that every change that the server had at publishMs has been added.
func (a *Assembler) Confirm(publishMs int64) {
	e := &a.evidence
	if publishMs <= e.publishMs {
		return
	}
	e.delays = slices.DeleteFunc(e.delays, func(delay publishDelay) bool {
		return delay.endMs < publishMs-maxLatenessMs
	})
	if dueMs := e.publishMs + e.intervalMs; e.publishMs != 0 && publishMs > dueMs {
		e.delays = append(e.delays, publishDelay{span{dueMs, publishMs}, e.requestMs})
		// A server that did not publish in time did not sample in time either.
		if publishMs-dueMs-e.roundTripMs > maxStallMs {
			for index := range a.tags {
				a.tags[index].unobservedMs = publishMs + a.tags[index].samplingMs
			}
		}
	}
	for index := 0; e.publishMs == 0 && index < len(a.tags); index++ { // A backlog can precede the first call.
		a.tags[index].unobservedMs = max(a.tags[index].unobservedMs, publishMs-e.intervalMs-maxStallMs)
	}
	e.publishMs = publishMs
}

// ConfirmValue states that a read at or after timeMs has returned the value of the channel's last change.
func (a *Assembler) ConfirmValue(channel int, timeMs int64) { a.tags[channel].readMs = timeMs }

// observeLateness adds the lateness of change to the margin of t, and up to MaxMargin to that of all tags.
func (a *Assembler) observeLateness(t *tag, change *Change) {
	e := &a.evidence
	latenessMs := e.publishMs - change.TimeMs - t.samplingMs
	if t.lag = (lag{}); latenessMs > marginMs && change.TimeMs > t.unobservedMs && t.changedMs > 0 && !change.IsHeld {
		t.lag = lag{latenessMs, e.publishMs + lagDurationMs}
		e.lag = lag{min(max(latenessMs, e.lag.getExtraMs(e.publishMs)), MaxMargin.Milliseconds()-marginMs), t.lag.endMs}
	}
}

// isUnsampledAt reports whether timeMs lies between two publishes, of which the server has delayed the second so long
// that a scan of t fits between its samples.
func (a *Assembler) isUnsampledAt(t *tag, timeMs int64) bool {
	e, toleranceMs := &a.evidence, max(t.samplingMs, a.intervalMs-t.samplingMs)
	return t.samplingMs > 0 && slices.ContainsFunc(e.delays, func(delay publishDelay) bool {
		return timeMs > delay.startMs-e.intervalMs && timeMs <= delay.endMs &&
			delay.endMs-max(delay.startMs, delay.requestMs)-e.roundTripMs > toleranceMs
	})
}

// getTagWatermarkMs returns the time up to which t has no change but those that have been added.
func (a *Assembler) getTagWatermarkMs(t *tag) int64 {
	e := &a.evidence
	watermarkMs := min(e.getWatermarkMs(t.samplingMs), e.publishMs-marginMs-t.lag.getExtraMs(e.publishMs)-t.samplingMs)
	// A pending change is evidence itself, and a bad status has no number to confirm.
	if a.needsReads && len(t.queue) == 0 && t.held.Quality == schema.Good {
		return min(watermarkMs, max(t.readMs, t.changedMs))
	}
	return watermarkMs
}

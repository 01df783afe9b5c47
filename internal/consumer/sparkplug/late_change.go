package sparkplug

import (
	"slices"
	"time"

	"twinsync.example/twinsync/client"
)

// The delay between two searches for a late change doubles up to maxTailDelay. lateChangeTimeout is a spool's default
// retention.
const (
	minLateChangeDelay = time.Second
	lateChangeTimeout  = 72 * time.Hour
)

// lateChange is the cause of a dispute. It reaches shore as backfill, so history can have the dispute without it, and
// without a gap. It lies from fromMs to toMs, up to the first disputed sample. A computed channel has none.
type lateChange struct {
	fromMs, toMs        int64
	disputedAt, retryAt time.Time
	// hasHeldSample means that the host has got a disputed sample at fromMs.
	hasHeldSample bool
}

// awaitLateChange follows a dispute from sinceMs to the mark at markMs.
func (c *coverage) awaitLateChange(sinceMs, markMs int64) {
	if sinceMs >= markMs || slices.ContainsFunc(c.lateChanges, func(l lateChange) bool { return l.fromMs == sinceMs }) {
		return
	} else if len(c.lateChanges) == maxMissedRangeCount {
		c.lateChanges = c.lateChanges[1:]
	}
	now := time.Now()
	c.lateChanges = append(c.lateChanges, lateChange{sinceMs, markMs - 1, now, now.Add(minLateChangeDelay), false})
}

// matchLateChanges takes a sample that the host has got from history.
func (c *coverage) matchLateChanges(sample *client.HistorySample) {
	for index := range slices.Backward(c.lateChanges) {
		if l := &c.lateChanges[index]; sample.TimeMs < l.fromMs || sample.TimeMs > l.toMs {
			continue
		} else if sample.IsHeld {
			l.toMs, l.hasHeldSample = max(sample.TimeMs-1, l.fromMs), sample.TimeMs == l.fromMs
		} else if _, isMark := sample.GetDisputeStartMs(); !isMark {
			c.lateChanges = slices.Delete(c.lateChanges, index, index+1)
		}
	}
}

// retryLateChanges adds the ranges of those that are due to missed, unless backfill has yet to read them.
func (c *coverage) retryLateChanges(now time.Time) {
	c.lateChanges = slices.DeleteFunc(c.lateChanges, func(l lateChange) bool {
		return now.Sub(l.disputedAt) > lateChangeTimeout
	})
	for index := range c.lateChanges {
		l := &c.lateChanges[index]
		if now.After(l.retryAt) && (len(c.missed) == 0 || c.missed[0].afterMs >= l.toMs) {
			l.retryAt = now.Add(min(now.Sub(l.disputedAt), maxTailDelay))
			c.addDispute(l.fromMs, l.toMs)
		}
	}
}

// listRetriedHeldTimes returns the times that are missed only for a late change, and whose held sample the host has.
func (c *coverage) listRetriedHeldTimes() (timesMs []int64) {
	for _, l := range c.lateChanges {
		if l.hasHeldSample && slices.Contains(c.missed, missedRange{l.fromMs - 1, l.fromMs + 1}) {
			timesMs = append(timesMs, l.fromMs)
		}
	}
	return timesMs
}

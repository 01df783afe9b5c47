package sparkplug

import (
	"slices"
	"time"

	"twinsync.example/twinsync/client"
)

// The delay between two searches for late changes doubles up to maxTailDelay. The search ends maxTailDelay after the
// last that it has found, or without one after lateChangeTimeout, which is a spool's default retention.
const (
	minLateChangeDelay = time.Second
	lateChangeTimeout  = 72 * time.Hour
)

// lateChange is the search for the causes of a dispute from fromMs to toMs. They reach shore as backfill, so history
// can have the dispute without them, and without a gap. A computed channel has none.
type lateChange struct {
	// searchEndMs is toMs once a change has been found. The first does not follow the first disputed sample.
	fromMs, searchEndMs, toMs      int64
	disputedAt, retryAt, expiresAt time.Time
	// sentMs holds the times of the samples in the range that are not held, and that the host has.
	sentMs []int64
	// hasHeldSamples means that the host has the disputed samples, and hasChange that it has the first change.
	hasHeldSamples, hasChange bool
}

// awaitLateChange follows a dispute from sinceMs to the mark at markMs.
func (c *coverage) awaitLateChange(sinceMs, markMs int64) {
	if sinceMs >= markMs || slices.ContainsFunc(c.lateChanges, func(l lateChange) bool {
		return l.fromMs == sinceMs && l.toMs == markMs-1
	}) {
		return
	} else if len(c.lateChanges) == maxMissedRangeCount {
		c.lateChanges = c.lateChanges[1:]
	}
	now := time.Now()
	c.lateChanges = append(c.lateChanges, lateChange{
		fromMs: sinceMs, searchEndMs: markMs - 1, toMs: markMs - 1,
		disputedAt: now, retryAt: now.Add(minLateChangeDelay), expiresAt: now.Add(lateChangeTimeout),
	})
}

// listDisputes returns streamState.Disputes.
func (c *coverage) listDisputes() (disputes [][3]int64) {
	for _, l := range c.lateChanges {
		disputes = append(disputes, [3]int64{l.fromMs, l.toMs + 1, l.expiresAt.UnixMilli()})
	}
	return disputes
}

// resumeLateChanges continues the searches of an earlier process. The host gets their disputed samples once more.
func (c *coverage) resumeLateChanges(disputes [][3]int64) {
	for _, dispute := range disputes {
		if c.awaitLateChange(dispute[0], dispute[1]); len(c.lateChanges) > 0 {
			l := &c.lateChanges[len(c.lateChanges)-1]
			l.expiresAt = time.UnixMilli(dispute[2])
			c.addDispute(l.fromMs, l.toMs)
		}
	}
}

func (l *lateChange) contains(timeMs int64) bool { return l.fromMs <= timeMs && timeMs <= l.toMs }

// matchLateChanges takes a sample that the host has got from history.
func (c *coverage) matchLateChanges(sample *client.HistorySample) {
	for index := range c.lateChanges {
		l := &c.lateChanges[index]
		if !l.contains(sample.TimeMs) {
			continue
		} else if sample.IsHeld {
			if !l.hasChange {
				l.searchEndMs = min(l.searchEndMs, max(sample.TimeMs-1, l.fromMs))
			}
			continue
		}
		if position, found := slices.BinarySearch(l.sentMs, sample.TimeMs); !found {
			l.sentMs = slices.Insert(l.sentMs, position, sample.TimeMs)
		}
		if _, isMark := sample.GetDisputeStartMs(); !isMark && sample.TimeMs <= l.searchEndMs {
			now := time.Now()
			// Further changes lie among the disputed samples.
			l.searchEndMs, l.disputedAt, l.hasChange = l.toMs, now, true
			l.retryAt, l.expiresAt = now.Add(minLateChangeDelay), now.Add(maxTailDelay)
		}
	}
}

// retryLateChanges adds the ranges of those that are due to missed, unless backfill has yet to read them.
func (c *coverage) retryLateChanges(now time.Time) {
	c.lateChanges = slices.DeleteFunc(c.lateChanges, func(l lateChange) bool { return now.After(l.expiresAt) })
	for index := range c.lateChanges {
		l := &c.lateChanges[index]
		if now.After(l.retryAt) && c.deliveredMs >= l.toMs && (len(c.missed) == 0 || c.missed[0].afterMs >= l.toMs) {
			l.retryAt, l.hasHeldSamples = now.Add(min(now.Sub(l.disputedAt), maxTailDelay)), true
			c.addDispute(l.fromMs, l.searchEndMs)
		}
	}
}

// rewindLateChanges follows a sign that the host has lost messages.
func (c *coverage) rewindLateChanges() {
	for index := range c.lateChanges {
		c.lateChanges[index].sentMs, c.lateChanges[index].hasHeldSamples = nil, false
	}
}

// listRetriedLateChanges returns a copy of the searches whose ranges can be missed only for their sake.
func (c *coverage) listRetriedLateChanges() (retried []lateChange) {
	for _, l := range c.lateChanges {
		if l.hasHeldSamples {
			l.sentMs = slices.Clone(l.sentMs)
			retried = append(retried, l)
		}
	}
	return retried
}

// hasSent reports whether the host has sample, by a result of listRetriedLateChanges.
func (l *lateChange) hasSent(sample *client.HistorySample) bool {
	_, found := slices.BinarySearch(l.sentMs, sample.TimeMs)
	return l.contains(sample.TimeMs) && (sample.IsHeld || found)
}

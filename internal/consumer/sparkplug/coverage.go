package sparkplug

import "twinsync.example/twinsync/client"

// maxMissedRangeCount limits a metric's memory. Beyond it the newest range grows, so the live samples within that
// range are repeated as historical ones.
const maxMissedRangeCount = 256

// missedRange lies between two samples that the host has. Both limits are exclusive.
type missedRange struct{ afterMs, beforeMs int64 }

// coverage records where a metric's live messages can have left samples out.
type coverage struct {
	// seenMs is the time of the newest sample, and deliveredMs of the newest that the host has, or 0.
	seenMs, deliveredMs int64
	// isIncomplete means that samples between deliveredMs and seenMs can exist, and expectsSkip that some can exist
	// between seenMs and the next sample.
	isIncomplete, expectsSkip bool
	// missed ascends, and holds what has not been published as historical.
	missed []missedRange
	// checkpoints begins with the oldest, and none of them is ever modified.
	checkpoints [checkpointCount]checkpoint
}

// addSample records a live sample. It ignores one that is not newer than seenMs.
func (c *coverage) addSample(value *client.Value) {
	timeMs := getTimestampMs(value.AsOf)
	if timeMs <= c.seenMs {
		return
	}
	c.isIncomplete = c.isIncomplete || c.expectsSkip || value.Decimated || c.seenMs != c.deliveredMs
	c.seenMs, c.expectsSkip = timeMs, value.Decimated
}

// markDelivered records that the host has the newest sample.
func (c *coverage) markDelivered() {
	if c.seenMs == c.deliveredMs {
		return
	}
	switch {
	case c.deliveredMs == 0:
		c.resetCheckpoints(checkpoint{deliveredMs: c.seenMs - 1})
	case !c.isIncomplete || c.seenMs == c.deliveredMs+1:
	case len(c.missed) == maxMissedRangeCount:
		c.missed[len(c.missed)-1].beforeMs = c.seenMs
	default:
		c.missed = append(c.missed, missedRange{c.deliveredMs, c.seenMs})
	}
	c.deliveredMs, c.isIncomplete = c.seenMs, false
}

// removeMissed removes the times up to lastMs, inclusive, from missed.
func (c *coverage) removeMissed(lastMs int64) {
	for len(c.missed) > 0 && c.missed[0].beforeMs <= lastMs+1 {
		c.missed = c.missed[1:]
	}
	if len(c.missed) == 0 {
		c.missed = nil
		return
	}
	c.missed[0].afterMs = max(c.missed[0].afterMs, lastMs)
}

package sparkplug

import (
	"cmp"

	"twinsync.example/twinsync/client"
)

const (
	// maxMissedRangeCount limits a metric's memory. Beyond it the newest range grows, so the live
	// samples within that range are repeated as historical ones.
	maxMissedRangeCount = 256
	// initialStepMs is the assumed time between samples until the first one is measured.
	initialStepMs = 1000
)

// missedRange lies between two samples that the host has. Both limits are exclusive.
type missedRange struct{ afterMs, beforeMs int64 }

// coverage records where a metric's live messages can have left samples out.
type coverage struct {
	// seenMs is the time of the newest sample, and deliveredMs of the newest that the host has, or 0.
	seenMs, deliveredMs int64
	// isIncomplete means that samples between deliveredMs and seenMs can exist.
	isIncomplete, wasDecimated bool
	// stepMs is the moving average of the time between samples, or 0.
	stepMs int64
	// missed ascends, and holds what has not been published as historical.
	missed []missedRange
}

// getMaxStepMs returns the longest time between two samples that leaves no room for another.
func (c *coverage) getMaxStepMs(channel *client.Channel) int64 {
	return cmp.Or(c.stepMs, channel.Interval.Milliseconds(), initialStepMs) * 3 / 2
}

// addSample records a live sample. It ignores one that is not newer than seenMs.
func (c *coverage) addSample(value *client.Value, channel *client.Channel) {
	timeMs := getTimestampMs(value.AsOf)
	if timeMs <= c.seenMs {
		return
	}
	if c.seenMs > 0 {
		stepMs, maxStepMs := timeMs-c.seenMs, c.getMaxStepMs(channel)
		isDecimated := value.Decimated || c.wasDecimated
		c.isIncomplete = c.isIncomplete || isDecimated || stepMs > maxStepMs || c.seenMs != c.deliveredMs
		if !isDecimated {
			stepMs = min(stepMs, 2*maxStepMs)
			c.stepMs = (7*cmp.Or(c.stepMs, min(stepMs, maxStepMs)) + stepMs + 4) / 8
		}
	}
	c.seenMs, c.wasDecimated = timeMs, value.Decimated
}

// markDelivered records that the host has the newest sample.
func (c *coverage) markDelivered() {
	if c.seenMs == c.deliveredMs {
		return
	}
	switch {
	case !c.isIncomplete || c.deliveredMs == 0 || c.seenMs == c.deliveredMs+1:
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

package sparkplug

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"twinsync.example/twinsync/client"
)

// maxMissedRangeCount limits a metric's memory. Beyond it the newest range grows, so the live samples within that
// range are repeated as historical ones.
const maxMissedRangeCount = 256

// missedRange lies between two samples that the host has. Both limits are exclusive.
type missedRange struct{ afterMs, beforeMs int64 }

// coverage records where a metric's live messages can have left samples out.
type coverage struct {
	channelName string
	// seenMs is the time of the newest sample. The host needs none up to deliveredMs but those in missed. Both are 0
	// until the coverage starts.
	seenMs, deliveredMs int64
	// isIncomplete means that samples between deliveredMs and seenMs can exist, and expectsSkip that some can exist
	// between seenMs and the next sample.
	isIncomplete, expectsSkip bool
	// missed ascends, and holds what has not been published as historical.
	missed []missedRange
	// newDisputes holds the ranges that addDispute has added since the newest window began to read history.
	newDisputes []missedRange
	// lateChanges holds the causes of disputes that the host lacks.
	lateChanges []lateChange
	// checkpoints begins with the oldest, and none of them is ever modified.
	checkpoints [checkpointCount]checkpoint
	// fallbackMs holds two earlier results of getResumeMs, the older first, while the host's session is unconfirmed.
	fallbackMs [2]int64
}

// startAfter makes the host need every sample after afterMs.
func (c *coverage) startAfter(afterMs int64) {
	c.seenMs, c.deliveredMs, c.expectsSkip = afterMs, afterMs, true
	c.fallbackMs = [2]int64{afterMs, afterMs}
	c.resetCheckpoints(checkpoint{deliveredMs: afterMs})
}

// getStartMs returns the time after which the host needs a stream's samples, given the first one that the publisher
// sees. It converts startedAt by that sample's age, because timestamps can be in any clock.
func getStartMs(first *client.Value, startedAt time.Time) int64 {
	timeMs := getTimestampMs(first.AsOf)
	sinceStart := time.Since(startedAt) - first.GetAge()
	if sinceStart < 0 && first.IsStale() {
		return timeMs
	}
	return max(timeMs-max(sinceStart, 0).Milliseconds()-1, 1)
}

// addSample records a live sample. It ignores one that is not newer than seenMs.
func (c *coverage) addSample(value *client.Value, startedAt time.Time) {
	timeMs := getTimestampMs(value.AsOf)
	if c.seenMs == 0 && timeMs > 0 {
		c.startAfter(getStartMs(value, startedAt))
	}
	if timeMs <= c.seenMs {
		return
	}
	if value.Quality == client.Disputed {
		c.addDispute(getTimestampMs(value.DisputedSince), c.deliveredMs)
		c.awaitLateChange(getTimestampMs(value.DisputedSince), timeMs)
	}
	c.isIncomplete = c.isIncomplete || c.expectsSkip || value.Decimated || c.seenMs != c.deliveredMs
	c.seenMs, c.expectsSkip = timeMs, value.Decimated
}

// markDelivered records that the host has the newest sample.
func (c *coverage) markDelivered() {
	if c.isIncomplete {
		c.addMissed(c.seenMs)
	}
	c.deliveredMs, c.isIncomplete = c.seenMs, false
}

// markMissed leaves the samples up to the newest to backfill.
func (c *coverage) markMissed() {
	c.addMissed(c.seenMs + 1)
	c.deliveredMs, c.isIncomplete = c.seenMs, false
}

// addMissed adds the times between deliveredMs and beforeMs to missed.
func (c *coverage) addMissed(beforeMs int64) {
	switch count := len(c.missed); {
	case beforeMs <= c.deliveredMs+1:
	case count == maxMissedRangeCount || count > 0 && c.missed[count-1].beforeMs > c.deliveredMs:
		c.missed[count-1].beforeMs = beforeMs
	default:
		c.missed = append(c.missed, missedRange{c.deliveredMs, beforeMs})
	}
}

// addDispute makes the host need the samples from sinceMs to lastMs again, because it can have held ones as good.
func (c *coverage) addDispute(sinceMs, lastMs int64) {
	if disputed := (missedRange{max(sinceMs, 1) - 1, lastMs + 1}); sinceMs <= lastMs {
		c.missed, c.newDisputes = insertRange(c.missed, disputed), insertRange(c.newDisputes, disputed)
	}
}

// insertRange returns the union of the ascending ranges and added, in at most maxMissedRangeCount ranges.
func insertRange(ranges []missedRange, added missedRange) (union []missedRange) {
	index, _ := slices.BinarySearchFunc(ranges, added.afterMs,
		func(r missedRange, afterMs int64) int { return cmp.Compare(r.afterMs, afterMs) })
	for _, r := range slices.Insert(ranges, index, added) {
		if count := len(union); count == maxMissedRangeCount || count > 0 && r.afterMs < union[count-1].beforeMs {
			union[count-1].beforeMs = max(union[count-1].beforeMs, r.beforeMs)
		} else {
			union = append(union, r)
		}
	}
	return union
}

// removeMissed removes the times up to lastMs, inclusive, from missed, except for those in newDisputes.
func (c *coverage) removeMissed(lastMs int64) {
	for len(c.missed) > 0 && c.missed[0].beforeMs <= lastMs+1 {
		c.missed = c.missed[1:]
	}
	if len(c.missed) == 0 {
		c.missed = nil
	} else {
		c.missed[0].afterMs = max(c.missed[0].afterMs, lastMs)
	}
	for _, disputed := range c.newDisputes {
		c.missed = insertRange(c.missed, disputed)
	}
}

// listCoverages yields the coverage of each present and each removed channel.
func (d *device) listCoverages() iter.Seq[*coverage] {
	return func(yield func(*coverage) bool) {
		for channel := range d.metrics {
			if !yield(&d.metrics[channel].coverage) {
				return
			}
		}
		for _, c := range d.removed {
			if !yield(c) {
				return
			}
		}
	}
}

// inheritCoverage takes over previous, which is from another channel list or from the state file.
func (d *device) inheritCoverage(previous coverage) {
	previous.expectsSkip = true
	if channel, found := d.channelByName[previous.channelName]; found {
		d.metrics[channel].coverage = previous
	} else if previous.seenMs != 0 {
		d.removed[previous.channelName] = &previous
	}
}

// findCoverage returns the coverage of a present or removed channel, or nil.
func (d *device) findCoverage(channelName string) *coverage {
	if channel, found := d.channelByName[channelName]; found {
		return &d.metrics[channel].coverage
	}
	return d.removed[channelName]
}

// addTail leaves a channel's samples up to lastMs to backfill. They begin after startMs if it has never been live.
func (d *device) addTail(channelName string, startMs, lastMs int64) {
	c := d.findCoverage(channelName)
	if c == nil {
		c = &coverage{channelName: channelName}
		d.removed[channelName] = c
	}
	if c.seenMs == 0 {
		c.startAfter(startMs)
	}
	if lastMs > c.seenMs {
		c.seenMs, c.expectsSkip = lastMs, true
		c.markMissed()
	}
}

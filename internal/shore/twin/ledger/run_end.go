package ledger

import (
	"cmp"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// appendEndTimes appends the time from the last known sample of c.run to the channel's next sample. The run was
// not closed, so it can have had further rows. known holds the times of its known rows in c.
func (c *channelRows) appendEndTimes(dst, known []history.MissingTimes) []history.MissingTimes {
	r, lastMs, oldestMs := c.run, c.limit.afterMs, c.run.getOldestMs()
	for _, times := range known {
		if lastMs < times.LastMs && times.LastMs <= r.newestMs {
			lastMs = times.LastMs
		}
	}
	// The lane can have sent none of the rows that the other lanes have.
	if lastMs == 0 && c.Start == r.firstIndex && r.keptEnd < r.knownEnd && oldestMs != 0 {
		lastMs = c.getRunStartMs() - 1
	}
	// A channel that has joined the lane has no sample in it. Its destroyed rows follow the lane's last frame.
	if lastMs == 0 && c.index >= 0 && max(c.Start, r.keptEnd) < r.knownEnd && oldestMs != 0 {
		dst = history.AppendUnlessEmpty(dst, history.MissingTimes{
			FirstMs: max(c.limits.getNewestMs()+1, oldestMs), LastMs: r.newestMs,
			IsLost: true, IsUncertain: true, HasAcceptedSamples: true,
		})
	}
	lastMs = cmp.Or(lastMs, r.findNewestMs())
	if lastMs == 0 && !r.isKept {
		// The source's timestamps can precede the registration too.
		lastMs = r.listedMs - 1
		dst = append(dst, history.MissingTimes{FirstMs: 1, LastMs: lastMs, IsUncertain: true, IsLabel: true})
	}
	times := history.MissingTimes{
		FirstMs: lastMs + 1, LastMs: max(c.latestMs, lastMs+1),
		IsLost:      !r.isKept || r.isTruncated || r.keptEnd < r.knownEnd,
		IsUncertain: true, EndsAtSample: true,
		// Only a sample of its own tells where the channel's samples end.
		IsLabel: lastMs == 0 || lastMs != c.limit.afterMs,
	}
	// A channel can resume later than its run, and a refused sample can lie in the downtime.
	downtime := history.MissingTimes{
		FirstMs: times.FirstMs, LastMs: max(c.nextRunMs, lastMs) + clock.MaxSkew.Milliseconds(), IsUncertain: true,
		IsLabel: times.IsLabel,
	}
	if c.nextRunMs > times.FirstMs {
		// A sample before the next run is of another one, and tells nothing about the end of this one.
		times.LastMs, times.EndsAtSample, times.IsBetweenSamples = c.nextRunMs-1, false, true
		// The run can have had a sample at any time, although the distance of those around it is no gap.
		if c.hasRoughLosses && c.isIrregular && c.limit.afterMs == 0 && lastMs != 0 {
			times.IsLabel = false
		}
	} else if c.nextRunMs == 0 {
		downtime.LastMs = times.LastMs
	}
	if measured := r.findMeasuredRun(); measured.findNewestMs() != r.findNewestMs() {
		// The times of r do not tell when it has ended.
		dst = history.AppendUnlessEmpty(dst, history.MissingTimes{
			FirstMs: measured.findNewestMs() + 1, LastMs: downtime.LastMs, IsUncertain: true, IsLabel: true,
		})
	}
	if times.IsBetweenSamples && c.lane.refusedMs >= times.FirstMs {
		// The run's own refused samples make times void, and the unknown rows follow those.
		later := times
		later.FirstMs, later.IsLabel = c.lane.refusedMs+1, false
		dst = history.AppendUnlessEmpty(dst, later)
	}
	if refusedMs := c.findLastRefusedMs(); c.hasRoughLosses && 0 < refusedMs && refusedMs < lastMs {
		// The unknown rows can continue the refused timestamps of the last known one.
		dst = append(dst, history.MissingTimes{
			FirstMs: refusedMs + 1, LastMs: lastMs, IsUncertain: true, IsLabel: true, EndsAtSample: true,
		})
	}
	hasSteppedBack := min(lastMs, c.leastLaterMs) > 0 && c.leastLaterMs <= times.LastMs
	mayHoldRefusedSamples := times.IsLost && !times.IsLabel && c.previousRunMs < times.FirstMs
	if c.hasRoughLosses && times.IsBetweenSamples && (hasSteppedBack || mayHoldRefusedSamples) {
		// The samples of a later run make times void, and can have hidden those of the replaced disk.
		hidden := history.MissingTimes{
			FirstMs: times.FirstMs, LastMs: c.findNextStartMs(lastMs) - 1,
			IsLost: true, IsUncertain: true, HasAcceptedSamples: true,
		}
		if hidden.LastMs == times.LastMs && !times.IsLabel {
			times = hidden // It has every gap of times, and the Store has one key for both.
		} else {
			dst = history.AppendUnlessEmpty(dst, hidden)
		}
	}
	if c.hasRoughLosses && !r.isKept && c.latestMs > downtime.LastMs {
		// The next disk's timestamps can be behind, so only its registration limits those of the replaced one.
		dst = append(dst,
			history.MissingTimes{FirstMs: downtime.LastMs, LastMs: c.latestMs, IsUncertain: true, IsLabel: true})
	}
	if c.nextLaneMs <= times.FirstMs {
		stepped := c.getTimesBeforeNextRun()
		stepped.IsUncertain = true
		dst = history.AppendUnlessEmpty(dst, stepped)
	}
	return history.AppendUnlessEmpty(append(dst, times), downtime)
}

// findLastRefusedMs returns the timestamp of the lane's last known row if it was refused, or else 0.
func (c *channelRows) findLastRefusedMs() int64 {
	for index := range c.lane.extents {
		if extent := &c.lane.extents[index]; isAscending(extent) && extent.GetRows().End == c.run.knownEnd {
			return extent.MaxMs
		}
	}
	return c.lane.refusedMs
}

// findNextStartMs returns the least time of the first later run that starts after afterMs and by c.latestMs, or else
// the time that follows c.latestMs. The result is at most c.nextRunMs.
func (c *channelRows) findNextStartMs(afterMs int64) int64 {
	for _, later := range c.laterRuns {
		if oldestMs := later.getOldestMs(); afterMs < oldestMs && oldestMs <= c.latestMs {
			return min(oldestMs, c.nextRunMs)
		}
	}
	return min(c.latestMs+1, c.nextRunMs)
}

// getTimesBeforeNextRun labels the gap that ends at the lane's next run. If the timestamps step back between the runs,
// they can have done so before the last rows of c.run. The range is empty if that run has no time yet.
func (c *channelRows) getTimesBeforeNextRun() history.MissingTimes {
	firstMs := min(cmp.Or(c.run.getOldestMs(), c.nextLaneMs), c.run.findNewestMsBefore(c.nextLaneMs)+1)
	return history.MissingTimes{FirstMs: firstMs, LastMs: c.nextLaneMs - 1, IsLabel: true, StartsAtSample: true}
}

package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// restartSlackMs covers the delay with which a run learns of a restart.
const restartSlackMs = 3000

// laneModes is what a subscription was told about a lane, apart from its bound level.
type laneModes struct{ isDecimated, isShed changes[bool] }

// skipKey groups the wrongly skipped readings between a value taken in second fromSecond and an update
// that arrived in second toSecond.
type skipKey struct {
	fromSecond, toSecond int64
	isHiddenEvent        bool
}

type skipFinding struct {
	count   int64
	example string
}

// skipLog holds findings until Report. After an interruption or a keyframe a lane resumes with its
// newest samples, which is no violation, and a subscriber can see neither.
type skipLog struct {
	findings      map[skipKey]*skipFinding
	restartCounts RestartCounts
	lastPollMs    int64
	restartTimes  intervals
	// checkedCount counts the readings that CheckSkippedHistory has seen.
	checkedCount int64
}

// RestartCounts holds the twin's count of keyframes, and the devices' count of the times that a
// lane could not reach shore or refused a timestamp, as it does while cluster time is behind.
// A start counts too, because a rollback can erase its keyframes from the twin's count.
type RestartCounts struct{ Keyframes, Interruptions uint64 }

// ObserveRestarts notes the counts at nowMs. Call it at least once a second while a replica answers.
func (c *Checker) ObserveRestarts(nowMs int64, counts RestartCounts) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := &c.skips
	if counts != log.restartCounts {
		log.restartTimes.add(log.lastPollMs, nowMs)
	}
	log.restartCounts, log.lastPollMs = counts, nowMs
}

// ObserveShedding records that announcement starts or ends the shedding of its lane.
func (c *Client) ObserveShedding(announcement Announcement, isShed bool) {
	modes := &c.modes[getLaneID(announcement.Device, announcement.Priority)]
	modes.isShed = append(modes.isShed, change[bool]{announcement.EffectiveMs, isShed})
}

// ObserveDecimation records that announcement starts or ends the decimation of its lane.
func (c *Client) ObserveDecimation(announcement Announcement, isDecimated bool) {
	modes := &c.modes[getLaneID(announcement.Device, announcement.Priority)]
	modes.isDecimated = append(modes.isDecimated, change[bool]{announcement.EffectiveMs, isDecimated})
}

// checkDecimation checks the guarantees of decimation for an update that is flagged as decimated, or that skipped
// the readings after c.beforeSkip.
func (c *Client) checkDecimation(stream Stream, sample *Sample) {
	checker, previous := c.checker, &c.beforeSkip
	modes := c.modes[getLaneID(stream.Device, checker.getChannel(stream).Priority)]
	if sample.IsDecimated && !modes.isDecimated.getValueAt(sample.AsOfMs) {
		checker.reportViolation(&checker.violations.UnannouncedDecimations,
			"%s received %s as of %d as decimated, which was not announced",
			c.name, checker.formatStream(stream), sample.AsOfMs)
	}
	if !c.hasJustSkipped || previous.asOfMs == never ||
		checker.devices[stream.Device].window.Load().isUnordered ||
		wasShed(modes.isShed, previous.asOfMs) {
		return
	}
	if !sample.IsDecimated {
		c.recordSkip(stream, previous, false, previous.asOfMs)
	} else if timeMs, exists := checker.findEvent(stream, previous.asOfMs, sample.AsOfMs); exists {
		c.recordSkip(stream, previous, true, timeMs)
	}
}

// GetSkip returns the time after which the last update that was observed skipped readings, if it did.
func (c *Client) GetSkip() (afterMs int64, exists bool) {
	return c.beforeSkip.asOfMs, c.hasJustSkipped && c.beforeSkip.asOfMs != never
}

// CheckSkippedHistory checks the readings of stream between the live samples at afterMs and at nextMs, which is
// decimated. isReported tells whether history has a sample or a gap at a time.
func (c *Checker) CheckSkippedHistory(stream Stream, afterMs, nextMs int64, isReported func(timeMs int64) bool) {
	for skipped := range c.devices[stream.Device].listReadings(stream.Channel, afterMs+1, nextMs-1) {
		c.mutex.Lock()
		c.skips.checkedCount++
		c.mutex.Unlock()
		if !isReported(skipped.timeMs) {
			c.reportViolation(&c.violations.UnreportedSkips, "history of %s has neither a sample nor a gap at %d",
				c.formatStream(stream), skipped.timeMs)
		}
	}
}

// wasShed reports whether the lane was shed at any time from fromMs on.
func wasShed(modes changes[bool], fromMs int64) bool {
	for _, mode := range slices.Backward(modes) {
		if mode.value || mode.effectiveMs < fromMs {
			return mode.value
		}
	}
	return false
}

// findEvent returns the time of the first reading between fromMs and toMs, both exclusive, that
// decimation must not skip.
func (c *Checker) findEvent(stream Stream, fromMs, toMs int64) (timeMs int64, exists bool) {
	channel, thresholds := c.getChannel(stream), c.listGuards(stream, fromMs)
	var previous reading
	for current := range c.devices[stream.Device].listReadings(stream.Channel, fromMs, toMs-1) {
		crossesGuard := func(threshold float64) bool {
			return cmp.Compare(previous.value.Float(), threshold) != cmp.Compare(current.value.Float(), threshold)
		}
		switch {
		case previous.quality == schema.Absent:
		case previous.quality != current.quality:
			return current.timeMs, true
		case current.quality != schema.Good:
		case channel.Bound == 0 && !channel.IsCounter && previous.value != current.value,
			slices.ContainsFunc(thresholds, crossesGuard):
			return current.timeMs, true
		}
		previous = current
	}
	return 0, false
}

func (c *Client) recordSkip(stream Stream, previous *heldValue, isHiddenEvent bool, timeMs int64) {
	checker := c.checker
	nowMs := checker.options.StartMs + int64(c.sampleIndex)*SampleIntervalMs
	if nowMs > checker.options.EndMs {
		return
	}
	key := skipKey{previous.sampledAtMs / 1000, nowMs / 1000, isHiddenEvent}
	checker.mutex.Lock()
	defer checker.mutex.Unlock()
	if checker.skips.findings[key] == nil {
		description := "the readings after %d, and the next value was not flagged as decimated"
		if isHiddenEvent {
			description = "the event at %d, which decimation must send"
		}
		example := fmt.Sprintf("%s did not receive from %s "+description, c.name, checker.formatStream(stream), timeMs)
		checker.skips.findings[key] = &skipFinding{example: example}
	}
	checker.skips.findings[key].count++
}

// verifySkips reports the findings that no keyframe or interruption explains.
func (c *Checker) verifySkips() {
	log := &c.skips
	// Restarts after the last poll are unknown.
	restarts := slices.Concat(log.restartTimes, intervals{{log.lastPollMs, c.options.EndMs}})
	keys := slices.SortedFunc(maps.Keys(log.findings), func(a, b skipKey) int {
		return cmp.Or(cmp.Compare(a.toSecond, b.toSecond),
			cmp.Compare(log.findings[a].example, log.findings[b].example))
	})
	for _, key := range keys {
		explains := func(restart interval) bool {
			return restart.fromMs <= 1000*key.toSecond+restartSlackMs && restart.toMs >= 1000*key.fromSecond
		}
		if slices.ContainsFunc(restarts, explains) {
			continue
		}
		counter := &c.violations.UnannouncedDecimations
		if key.isHiddenEvent {
			counter = &c.violations.HiddenEvents
		}
		c.reportViolation(counter, "%s", log.findings[key].example)
		*counter += log.findings[key].count - 1
	}
	clear(log.findings)
}

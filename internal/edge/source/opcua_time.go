package source

import (
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/edge/assembler"
)

// maxJitterMs is how much later than its earliest a source with a clock of its own may deliver a change.
const maxJitterMs = 150

// maxBacklogMs is the age beyond which the timestamp of a change shows a clock that was never set.
const maxBacklogMs = int64(365 * 24 * time.Hour / time.Millisecond)

const maxLatenessMs = int64(assembler.MaxLateness / time.Millisecond)

// publishTimes holds the times of one response, on the sink's clock.
type publishTimes struct {
	clock *serverClock
	// previousMs is the publishMs of the last complete response, or 0.
	previousMs, publishMs, arrivedMs int64
	// replacesOldTimes means that a timestamp beyond MaxLateness, or out of order, comes from a wrong clock.
	replacesOldTimes bool
	// isOverdue means that the response's changes can have waited in the server's queues since previousMs.
	isOverdue bool
	// isNew is that of uaclient.Message.
	isNew bool
}

func (t publishTimes) convertTime(timestamp time.Time) int64 {
	return t.clock.convertTime(timestamp, t.publishMs)
}

// itemClock gives the changes of one monitored item ascending times on the sink's clock.
type itemClock struct {
	// startMs is when the item was created, and lastMs the time of its last change, or 0.
	startMs, lastMs int64
	// resumedMs is when the queue that an earlier process has left begins, judging by the channel's newest sample. It
	// is 0 if that is unknown or not needed.
	resumedMs int64
	// startsWithRepeat means that an earlier process can have had the first value, which is then no change.
	startsWithRepeat bool
	// samplingMs is how long the server may take to notice a change.
	samplingMs int64
	// changePublishMs is the last response with a change.
	changePublishMs int64
	// sourceOffsetMs moves the timestamps of a source with a clock of its own to the sink's clock. It is the
	// least difference that was seen between a publish and the newest timestamp in it.
	sourceOffsetMs int64
	// leadMs is how far the source's clock is ahead at least, or 0.
	leadMs int64
	// goodTimestamp is that of the last value with a Good status.
	goodTimestamp time.Time
	// failedMs is the time of the first status since then that is not good, or 0 if that is unknown.
	failedMs int64
	// lateMs is how late the last new timestamp that was kept has reached the server, in the response of latePublishMs.
	lateMs, latePublishMs int64
}

// isAmendment reports whether value repeats a late timestamp within its lateness, and so is as late itself.
func (c *itemClock) isAmendment(previous, value *ua.DataValue, publishMs int64) bool {
	return hasGoodStatus(value) && getTimestamp(value).Equal(getTimestamp(previous)) &&
		publishMs < c.latePublishMs+c.lateMs
}

// isRestored reports whether value ends a bad status without a new timestamp. A server that has regained its source
// reports a resting value like that, but also the start of a backlog.
func (c *itemClock) isRestored(previous, value *ua.DataValue, times publishTimes) bool {
	timestamp := getTimestamp(value)
	if previous == nil || hasGoodStatus(previous) || !hasGoodStatus(value) || timestamp.IsZero() {
		return false
	}
	isOld := times.convertTime(timestamp) < min(c.lastMs-toleranceMs, times.publishMs-maxLatenessMs)
	return timestamp.Equal(c.goodTimestamp) || isOld && c.goodTimestamp.IsZero() ||
		timestamp.Equal(getTimestamp(previous)) && !c.isAmendment(previous, value, times.publishMs)
}

// findFirstTime returns the time of an item's first value. isInitial means that the value is older than that.
func (c *itemClock) findFirstTime(timestamp time.Time, times publishTimes) (timeMs int64, isInitial bool) {
	timeMs = times.convertTime(timestamp)
	switch {
	case timestamp.IsZero() || timeMs > times.publishMs+toleranceMs: // The value's age is unknown.
		timeMs, isInitial = times.publishMs, true
	case timeMs < c.startMs || c.startsWithRepeat:
		// The next change can be stamped before startMs too.
		c.lastMs = max(timeMs, 1)
		return times.publishMs, true
	}
	c.lastMs = max(timeMs, c.lastMs+1) // The channel can have been NoData up to now.
	return c.lastMs, isInitial
}

// getReportedMs returns a time at which the server had not seen the changes of a response.
func (c *itemClock) getReportedMs(times publishTimes) int64 {
	reportedMs := max(times.previousMs, c.startMs)
	if times.replacesOldTimes && times.previousMs == 0 {
		reportedMs = max(reportedMs, min(c.resumedMs, times.publishMs))
	}
	return reportedMs - c.samplingMs
}

// findChangeTime returns the time of value, which follows previous. newest is the item's last value in the same
// response. The other results are 0 unless the timestamp was replaced. A time before lastMs is out of order.
//
// A timestamp in the future comes from another clock than the server's (OPC 10000-4, section 7.11.3). An old one can
// also come from a backlog, in which replacing it would make an old value fresh.
func (c *itemClock) findChangeTime(
	previous, value, newest *ua.DataValue, times publishTimes,
) (timeMs, uncertaintyMs, skewMs int64) {
	reportedMs, timestamp := c.getReportedMs(times), getTimestamp(value)
	timeMs = times.convertTime(timestamp)
	c.changePublishMs = times.publishMs
	// A change that has waited for longer than the lead is not in the future. Only one that is too early for the lead
	// shows that the clock has been corrected.
	if timeMs > times.publishMs+toleranceMs {
		c.leadMs = times.convertTime(getTimestamp(newest)) - times.publishMs
	} else if timeMs-c.leadMs < reportedMs-min(c.leadMs/4, maxJitterMs) {
		c.leadMs = 0
	}
	isOld, isBackward := reportedMs-timeMs > maxLatenessMs, timeMs < c.lastMs-toleranceMs
	isRepeated := timestamp.Equal(getTimestamp(previous))
	switch {
	case timestamp.IsZero(), isRepeated && !c.isAmendment(previous, value, times.publishMs),
		c.isRestored(previous, value, times):
		return c.findUndatedTime(value, reportedMs, times)
	case timeMs > times.publishMs+toleranceMs || c.leadMs > toleranceMs, reportedMs-timeMs > maxBacklogMs,
		times.replacesOldTimes && (isOld || isBackward):
		skewMs, timeMs = timeMs-times.publishMs, c.findExposureTime(value, newest, reportedMs, times)
		c.lateMs = 0
	default:
		if !isRepeated {
			c.lateMs, c.latePublishMs = reportedMs-timeMs, times.publishMs
		}
		if !isBackward {
			c.lastMs = max(c.lastMs+1, timeMs)
			return c.lastMs, 0, 0
		} else if hasGoodStatus(value) {
			return timeMs, 0, 0
		}
		return c.findUndatedTime(value, reportedMs, times)
	}
	c.lastMs = max(c.lastMs+1, timeMs)
	return c.lastMs, max(c.lastMs-reportedMs, 0), skewMs
}

// findUndatedTime is findChangeTime for a value whose timestamp does not date it. One that can have waited in a queue
// gets the earliest possible time, with an uncertainty of assembler.Never, because a later one could make it fresh.
func (c *itemClock) findUndatedTime(
	value *ua.DataValue, reportedMs int64, times publishTimes,
) (timeMs, uncertaintyMs, skewMs int64) {
	if !times.isOverdue {
		c.lastMs = max(c.lastMs+1, times.publishMs)
		return c.lastMs, max(c.lastMs-reportedMs, 0), 0
	}
	c.lastMs = max(c.lastMs+1, reportedMs, times.findServerTime(value, reportedMs))
	return c.lastMs, assembler.Never, 0
}

// findServerTime returns when the server got value after reportedMs, or 0 if it does not state that.
func (t publishTimes) findServerTime(value *ua.DataValue, reportedMs int64) int64 {
	if timeMs := t.convertTime(value.ServerTimestamp); timeMs > reportedMs-maxJitterMs && timeMs <= t.publishMs &&
		!value.ServerTimestamp.Equal(value.SourceTimestamp) {
		return timeMs
	}
	return 0
}

// findExposureTime returns when the server got a value whose source timestamp does not tell that.
func (c *itemClock) findExposureTime(value, newest *ua.DataValue, reportedMs int64, times publishTimes) int64 {
	if serverMs := times.findServerTime(value, reportedMs); serverMs != 0 {
		return serverMs
	}
	isPlausible := func(timeMs int64) bool { return timeMs > reportedMs-maxJitterMs && timeMs <= times.publishMs }
	// node-opcua copies the source timestamp into the server timestamp.
	if newestMs := getTimestamp(newest).UnixMilli(); !isPlausible(newestMs + c.sourceOffsetMs) {
		c.sourceOffsetMs = times.publishMs - newestMs
	}
	return min(max(getTimestamp(value).UnixMilli()+c.sourceOffsetMs, reportedMs-maxJitterMs), times.publishMs)
}

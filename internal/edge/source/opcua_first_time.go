package source

import (
	"time"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/edge/assembler"
)

const (
	// maxRepeatedTimeMs is how long after a timestamp of whole seconds a change that has it can be published.
	maxRepeatedTimeMs = int64((time.Second + assembler.MaxMargin) / time.Millisecond)
	// maxUnacknowledgedMs is the usual limit of the time before a crash whose changes a server sends again.
	maxUnacknowledgedMs = int64(2 * opcuaCommitInterval / time.Millisecond)
)

// setFirstTime dates c, the change of an item's first value. That can continue what an earlier process has received,
// so the channel's newest sample stands in for the previous value. The result is findChangeTime's skewMs.
func (s *subscriptionState) setFirstTime(c *change, value, newest *ua.DataValue, times publishTimes) (skewMs int64) {
	item, timestamp := &s.items[c.Channel], getTimestamp(value)
	timeMs := times.convertTime(timestamp)
	isQueued := !s.trustsSourceTime && !item.startsWithRepeat && !timestamp.IsZero() && timeMs >= item.startMs
	// After a crash, the changes that precede the newest sample come again.
	mayRepeatTime := isQueued && times.isNew && timestamp.Nanosecond() == 0
	if item.resumedMs = 0; times.replacesOldTimes || mayRepeatTime {
		item.resumedMs = s.findResumedMs(c.Channel, times)
	}
	reportedMs := item.getReportedMs(times)
	switch {
	case isQueued && times.replacesOldTimes && reportedMs-timeMs > maxLatenessMs:
		item.lastMs = max(item.lastMs+1, item.findExposureTime(value, newest, reportedMs, times))
		c.Time.Ms, c.uncertaintyMs, skewMs = item.lastMs, max(item.lastMs-reportedMs, 0), timeMs-times.publishMs
	case mayRepeatTime && s.hasSampleInSecond(c.Channel, timeMs):
		item.lastMs = max(item.lastMs, item.resumedMs)
		c.Time.Ms, c.uncertaintyMs, _ = item.findUndatedTime(value, reportedMs, times)
		c.hasRepeatedTime = true
	default:
		c.Time.Ms, c.isInitial = item.findFirstTime(timestamp, times)
		c.isInitial = c.isInitial && !s.trustsSourceTime
	}
	return skewMs
}

// findResumedMs returns itemClock.resumedMs.
func (s *subscriptionState) findResumedMs(channelIndex int, times publishTimes) int64 {
	sink, startMs := s.writer.sink, s.scans.startMs
	newestMs, startTimestampMs := sink.GetNewestTimeMs(channelIndex), sink.GetTimestampMs(startMs)
	if newestMs == 0 || newestMs > startTimestampMs {
		return 0
	} else if !times.isNew {
		newestMs -= maxUnacknowledgedMs
	}
	return startMs + newestMs - startTimestampMs
}

// hasSampleInSecond reports whether the channel's newest sample can have had the timestamp timeMs, a whole second.
func (s *subscriptionState) hasSampleInSecond(channelIndex int, timeMs int64) bool {
	leadMs := s.items[channelIndex].resumedMs - timeMs
	return leadMs > s.scans.getResolution(channelIndex).Milliseconds()-toleranceMs && leadMs < maxRepeatedTimeMs
}

package source

import (
	"context"
	"time"

	"twinsync.example/twinsync/internal/base/uaclient"
)

const (
	// rateSampleCount is the number of changes over which an item's rate is measured.
	rateSampleCount = 20
	// maxThrottledCount is the number of changes after which a throttled item's rate is measured again.
	maxThrottledCount = 10 * rateSampleCount
	// maxOversampling is how often per source.interval a server is asked to sample at most.
	maxOversampling = 4
)

// itemRate is how often an item is sampled and changes.
type itemRate struct {
	// requestedInterval is 0 until adjustSampling has changed it, and samplingInterval is the server's revision of it.
	requestedInterval, samplingInterval time.Duration
	// changeInterval is the mean time between rateSampleCount recent changes, or 0.
	changeInterval time.Duration
	changeCount    int
	// lastChangeMs is the time of the last change.
	windowStartMs, lastChangeMs int64
}

func (r *itemRate) countChange(timeMs int64) {
	if r.changeCount%rateSampleCount == 0 {
		if r.changeCount > 0 {
			r.changeInterval = time.Duration(timeMs-r.windowStartMs) * time.Millisecond / rateSampleCount
		}
		r.windowStartMs = timeMs
	}
	r.changeCount, r.lastChangeMs = r.changeCount+1, timeMs
}

// countStallLoss counts a stall of the server once, if a tag that keeps changing lacks its changes of that time. A
// server that samples reports only the last of them, and sets no overflow bit.
func (s *subscriptionState) countStallLoss(item *monitoredItem, timeMs int64) {
	missedMs := min(timeMs, s.stallEndMs) - max(item.lastChangeMs, s.stallEndMs-s.stallMs)
	periodMs := item.changeInterval.Milliseconds()
	wasChanging := item.lastChangeMs > s.stallEndMs-s.stallMs-2*periodMs-s.clock.maxHoldMs-maxJitterMs
	if periodMs > 0 && wasChanging && missedMs > max(2*periodMs, s.stallMs/2) {
		s.stallEndMs, s.stallMs = 0, 0
		s.writer.sink.AddSourceLosses(1)
		s.writer.warn(lossWarning, "the server has stalled and skipped changes, which leaves a gap", nil)
	}
}

// updateRequest reports whether requestedInterval has changed. silence is the least time since the last change.
// Sampling once per interval hides an item's own rate, so that is measured anew after a pause, and now and then.
func (r *itemRate) updateRequest(interval, silence time.Duration) bool {
	previous := r.requestedInterval
	if previous == interval && (silence > max(interval, r.samplingInterval)*3/2 || r.changeCount >= maxThrottledCount) {
		*r = itemRate{samplingInterval: r.samplingInterval}
	} else {
		r.requestedInterval = r.chooseSamplingInterval(interval)
	}
	return r.requestedInterval != previous
}

// chooseSamplingInterval returns the interval to request. Every item starts with 0, for which a server reports each
// change or else samples as fast as it can (OPC 10000-4, section 5.12.1.2), so that it misses no scan.
func (r *itemRate) chooseSamplingInterval(interval time.Duration) time.Duration {
	switch {
	case r.changeInterval > 0 && r.changeInterval < interval*2/3: // The link would carry more than was configured.
		return interval
	// Faster sampling only loads the server. node-opcua revises 0 to 100 ms, but grants 50 ms on request.
	case r.samplingInterval > 0 && r.samplingInterval < interval/maxOversampling, r.samplingInterval > interval/2:
		return max(r.requestedInterval, interval/maxOversampling)
	}
	return r.requestedInterval
}

// adjustSampling requests each item's new requestedInterval. The members of a node follow the first of them.
// It repeats the request of each resumed item once per connection, because a crash or a lost response leaves the
// server's interval unknown. That waits for the backlog, so that a smaller queue cannot drop it.
func (s *opcuaSubscription) adjustSampling(ctx context.Context) error {
	repeatsRequests := !s.hasRepeatedSampling && s.state.incompleteSinceMs == 0
	s.hasRepeatedSampling = s.hasRepeatedSampling || repeatsRequests
	intervals := map[*uaclient.Item]time.Duration{}
	for source, channels := range s.channelsByItem {
		item := &s.state.items[channels[0]]
		silence := time.Duration(s.state.publishMs-item.changePublishMs) * time.Millisecond
		if item.state == monitored &&
			(item.updateRequest(s.settings.Interval, silence) || repeatsRequests && source.GetBacklog() > 0) {
			intervals[source] = item.requestedInterval
		}
	}
	err := s.client.SetSampling(ctx, intervals)
	for source := range intervals {
		for _, index := range s.channelsByItem[source] {
			s.state.setSampling(index, source.SamplingMs, source.QueueSize)
		}
	}
	return err
}

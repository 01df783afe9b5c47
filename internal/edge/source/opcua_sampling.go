package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gopcua/opcua/ua"
)

const (
	// opcuaQueueSize is the number of samples per item that the server keeps between two publishes.
	opcuaQueueSize = 100
	// rateSampleCount is the number of changes over which an item's rate is measured.
	rateSampleCount = 20
	// maxThrottledCount is the number of changes after which a throttled item's rate is measured again.
	maxThrottledCount = 10 * rateSampleCount
	// maxOversampling is how often per source.interval a server is asked to sample at most.
	maxOversampling = 4
)

// filterCodes say that a server does not take the timestamp trigger for an item.
var filterCodes = []ua.StatusCode{
	ua.StatusBadMonitoredItemFilterUnsupported, ua.StatusBadMonitoredItemFilterInvalid, ua.StatusBadFilterNotAllowed,
}

// itemRate is how often an item is sampled and changes.
type itemRate struct {
	// requestedInterval is 0 until adjustSampling has changed it, and samplingInterval is the server's revision of it.
	requestedInterval, samplingInterval time.Duration
	// changeInterval is the mean time between rateSampleCount recent changes, or 0.
	changeInterval time.Duration
	changeCount    int
	windowStartMs  int64
}

func (r *itemRate) countChange(timeMs int64) {
	if r.changeCount%rateSampleCount == 0 {
		if r.changeCount > 0 {
			r.changeInterval = time.Duration(timeMs-r.windowStartMs) * time.Millisecond / rateSampleCount
		}
		r.windowStartMs = timeMs
	}
	r.changeCount++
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

// getParameters asks for a notification with each new timestamp, which tells a constant value from a late one.
func (s *opcuaSubscription) getParameters(channelIndex int, samplingInterval time.Duration) *ua.MonitoringParameters {
	parameters := &ua.MonitoringParameters{
		ClientHandle: uint32(channelIndex), SamplingInterval: float64(samplingInterval) / float64(time.Millisecond),
		QueueSize: opcuaQueueSize, DiscardOldest: true,
	}
	if !s.state.items[channelIndex].hasNoFilter {
		parameters.Filter = ua.NewExtensionObject(
			&ua.DataChangeFilter{Trigger: ua.DataChangeTriggerStatusValueTimestamp})
	}
	return parameters
}

// adjustSampling requests each item's new requestedInterval. One that the server refuses stays as it is.
func (s *opcuaSubscription) adjustSampling(ctx context.Context) error {
	var requests []*ua.MonitoredItemModifyRequest
	for index := range s.state.items {
		item := &s.state.items[index]
		silence := time.Duration(s.state.publishMs-item.changePublishMs) * time.Millisecond
		if item.state == monitored && item.updateRequest(s.settings.Interval, silence) {
			requests = append(requests, &ua.MonitoredItemModifyRequest{
				MonitoredItemID: item.id, RequestedParameters: s.getParameters(index, item.requestedInterval),
			})
		}
	}
	for batch := range slices.Chunk(requests, s.batchSize) {
		response, err := sendRequest[*ua.ModifyMonitoredItemsResponse](ctx, s.client, &ua.ModifyMonitoredItemsRequest{
			SubscriptionID: s.id, TimestampsToReturn: ua.TimestampsToReturnBoth, ItemsToModify: batch,
		})
		switch {
		case errors.Is(err, ua.StatusBadServiceUnsupported):
			return nil
		case err != nil:
			return err
		case len(response.Results) != len(batch) || slices.Contains(response.Results, nil):
			return fmt.Errorf("the server returned %d results for %d items", len(response.Results), len(batch))
		}
		for position, result := range response.Results {
			if result.StatusCode&severityMask == ua.StatusGood {
				s.state.setSampling(int(batch[position].RequestedParameters.ClientHandle),
					result.RevisedSamplingInterval, result.RevisedQueueSize)
			}
		}
	}
	return nil
}

package engine

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/query"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// callsPerSlot is how many calls a selector makes for each concurrent one, so that they end at about the same time.
	callsPerSlot = 4
	// minCallRollupCount is the number of rollups per channel below which a further call costs more than it saves.
	minCallRollupCount = 256
	// maxSmallCallCount limits the concurrent calls that read few rollups, as those of an instant query of many small
	// sites do. They spend their time in barriers, which then share round trips. HTTP/2 allows 250.
	maxSmallCallCount = 240
)

// stepCall is one call of GetSteps.
type stepCall struct {
	request  *apiv1.GetStepsRequest
	response *apiv1.GetStepsResponse
}

// takeDevices returns the leading devices that one call covers, and their channels.
func takeDevices(remaining []*apiv1.DeviceChannels, maxCount int, stepCount int64) (devices, channels []string) {
	count := 1
	for count < min(len(remaining), maxCount) && remaining[count].Site == remaining[0].Site {
		count++
	}
	channels = listChannelNames(remaining[:count]...)
	for count > 1 && int64(count*len(channels))*stepCount > query.MaxStepPointCount {
		count /= 2
		channels = listChannelNames(remaining[:count]...)
	}
	for _, device := range remaining[:count] {
		devices = append(devices, device.Device)
	}
	return devices, channels
}

// listRequests divides grid and the selected streams into requests within the limit of GetSteps.
func (r *selectorRead) listRequests(
	grid stepGrid, rangeMs int64, statistic apiv1.Statistic, isOfBounds bool,
) iter.Seq[*apiv1.GetStepsRequest] {
	return func(yield func(*apiv1.GetStepsRequest) bool) {
		windowCount := ((grid.count-1)*grid.stepMs+rangeMs)/history.RollupLength.Milliseconds() + 1
		maxDeviceCount := max(len(r.devices)/(callsPerSlot*r.callCount)+1, int(minCallRollupCount/windowCount))
		for remaining := r.devices; len(remaining) > 0; {
			devices, channels := takeDevices(remaining, maxDeviceCount, grid.count)
			stepCount := int64(max(query.MaxStepPointCount/(len(devices)*len(channels)), 1))
			for first := int64(0); first < grid.count; first += stepCount {
				if !yield(&apiv1.GetStepsRequest{
					Site: remaining[0].Site, Devices: devices, Channels: channels, StartMs: grid.getTime(first),
					StepMs: grid.stepMs, StepCount: uint32(min(stepCount, grid.count-first)),
					RangeMs: rangeMs, Statistic: statistic, OfBounds: isOfBounds && rangeMs > 0,
				}) {
					return
				}
			}
			remaining = remaining[len(devices):]
		}
	}
}

// getCallWeight returns request's share of maxSmallCallCount. At most callCount large calls run at one time.
func (r *selectorRead) getCallWeight(request *apiv1.GetStepsRequest) int64 {
	const rollupsPerWeight = 16
	largeWeight := int64(maxSmallCallCount / r.callCount)
	if request.Decode {
		return largeWeight
	}
	windowCount := (int64(request.StepCount-1)*request.StepMs+request.RangeMs)/history.RollupLength.Milliseconds() + 1
	rollupCount := int64(len(request.Devices)*len(request.Channels)) * max(windowCount, int64(request.StepCount))
	return min(1+rollupCount/rollupsPerWeight, largeWeight)
}

// runCalls sends requests concurrently, and calls check with each response, one at a time.
func (r *selectorRead) runCalls(
	ctx context.Context, requests iter.Seq[*apiv1.GetStepsRequest], check func(stepCall) error,
) error {
	group, groupCtx := errgroup.WithContext(ctx)
	slots := semaphore.NewWeighted(maxSmallCallCount)
	var mutex sync.Mutex
	for request := range requests {
		weight := r.getCallWeight(request)
		if slots.Acquire(groupCtx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer slots.Release(weight)
			response, err := r.api.GetSteps(groupCtx, request)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			return check(stepCall{request, response})
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// readSteps returns the calls that together answer the selector for metric, in order of their first steps.
// It asks for what the rollups answer first, so that a query that is too expensive is refused before it decodes.
func (r *selectorRead) readSteps(ctx context.Context, metric string) ([]stepCall, error) {
	var calls []stepCall
	var deferred []*apiv1.GetStepsRequest
	pointCount := 0
	addCall := func(call stepCall) error {
		calls = append(calls, call)
		r.warnOfStreams(errIncomplete, call.response.IncompleteStreams...)
		for _, series := range call.response.Series {
			pointCount += len(series.Values)
		}
		if pointCount > maxSampleCount {
			return fmt.Errorf("a selector has more than %d points; select fewer streams or a longer step",
				maxSampleCount)
		}
		for _, device := range call.response.DeferredDevices {
			request := proto.CloneOf(call.request)
			request.Devices, request.Decode = []string{device.Device}, true
			deferred = append(deferred, request)
			if err := r.chargeDecoding(device.ReadingCount); err != nil {
				return err
			}
		}
		return nil
	}
	err := r.runCalls(ctx, r.listRequests(r.grid, r.rangeMs, r.statistic, metric == boundMetric), addCall)
	if err == nil {
		err = r.runCalls(ctx, slices.Values(deferred), addCall)
	}
	slices.SortFunc(calls, func(a, b stepCall) int { return cmp.Compare(a.request.StartMs, b.request.StartMs) })
	return calls, err
}

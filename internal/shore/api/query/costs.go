package query

import (
	"context"
	"maps"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec/cost"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// These limit a measurement to about 4 s of one core. Twice the devices changed no share by more than another draw of
// them did; see journal/measurements/breadth.md.
const (
	maxCostDeviceCount = 8
	// MaxCostSampleCount is the number of samples of one device that a measurement holds.
	MaxCostSampleCount = 250_000
)

// MeasureCosts encodes the history of some of t's devices again. Costs change with the weather, so it measures
// all channels over one part of span. It holds one device at a time, and so reads each twice.
func (s *Site) MeasureCosts(
	ctx context.Context, t *selection.Target, span TimeRange,
) (*apiv1.GetChannelCostsResponse, error) {
	all, err := s.listHistoryDevices(t, span)
	if err != nil {
		return nil, err
	}
	devices := make([]*historyDevice, min(len(all), maxCostDeviceCount))
	measurableSets := make([]rangeset.Set, len(devices))
	for index := range devices {
		devices[index] = &all[index*len(all)/len(devices)]
		read, err := s.readCostSamples(ctx, devices[index], span)
		if err != nil {
			return nil, err
		}
		measurableSets[index] = read.findMeasurable(s.listShedLanes(devices[index].name))
	}
	common := findCommonRange(measurableSets)
	span = TimeRange{FromMs: span.FromMs + int64(common.Start), ToMs: span.FromMs + int64(common.End)}
	var costs cost.Table
	for index, device := range devices {
		if common.Count() == 0 || measurableSets[index].CountWithin(common) < common.Count() {
			continue
		}
		read, err := s.readCostSamples(ctx, device, span)
		if err != nil {
			return nil, err
		}
		if err := s.Admission.RunOnCore(ctx, s.Name, func() error {
			costs.AddDevice(read.listSeries())
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return convertCosts(&costs, devices, span), nil
}

// findCommonRange returns the range that maximizes its length times the number of sets that contain it.
func findCommonRange(sets []rangeset.Set) (best rangeset.Range) {
	// remaining holds each set from the first range that ends after the present start.
	remaining, bestScore := slices.Clone(sets), uint64(0)
	var starts, ends []uint64
	for _, candidate := range slices.Concat(sets...) {
		starts = append(starts, candidate.Start)
	}
	slices.Sort(starts)
	for _, start := range slices.Compact(starts) {
		ends = ends[:0]
		for index, set := range remaining {
			for len(set) > 0 && set[0].End <= start {
				set = set[1:]
			}
			if remaining[index] = set; len(set) > 0 && set[0].Start <= start {
				ends = append(ends, set[0].End)
			}
		}
		slices.Sort(ends)
		for index, end := range ends {
			if score := uint64(len(ends)-index) * (end - start); score > bestScore {
				best, bestScore = rangeset.Range{Start: start, End: end}, score
			}
		}
	}
	return best
}

func convertCosts(costs *cost.Table, devices []*historyDevice, span TimeRange) *apiv1.GetChannelCostsResponse {
	response := &apiv1.GetChannelCostsResponse{DeviceCount: uint32(costs.DeviceCount)}
	if costs.DeviceCount > 0 {
		response.From, response.To = convert.Time(span.FromMs), convert.Time(span.ToMs)
	}
	unmeasured := map[string]bool{}
	for _, device := range devices {
		for _, name := range device.channels {
			unmeasured[name] = true
		}
	}
	for _, c := range costs.ListChannels() {
		delete(unmeasured, c.Name)
		response.Channels = append(response.Channels, &apiv1.ChannelCost{
			Channel: c.Name, Unit: c.Unit, Bound: c.Bound, BitsPerSecond: c.BitsPerSecond, Share: c.Share,
			DoublingSaving: c.DoublingSaving,
		})
	}
	response.UnmeasuredChannels = slices.Sorted(maps.Keys(unmeasured))
	return response
}

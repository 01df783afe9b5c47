package query

import (
	"context"
	"errors"
	"maps"
	"slices"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/codec/cost"
	"twinsync.example/twinsync/internal/shore/api/selection"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// These limit a measurement to about 2 s of one core.
const (
	maxCostDeviceCount = 16
	// MaxCostSampleCount is the number of samples of one device that a measurement holds.
	MaxCostSampleCount = 250_000
)

// MeasureCosts encodes the history of some of t's devices again.
func (s *Site) MeasureCosts(
	ctx context.Context, t *selection.Target, span TimeRange,
) (*apiv1.GetChannelCostsResponse, error) {
	devices, err := s.listHistoryDevices(t, span)
	if err != nil {
		return nil, err
	}
	var costs cost.Table
	count := min(len(devices), maxCostDeviceCount)
	for index := range count {
		series, err := s.readNominalSeries(ctx, &devices[index*len(devices)/count], span)
		if err != nil {
			return nil, err
		}
		costs.AddDevice(series)
	}
	response := &apiv1.GetChannelCostsResponse{DeviceCount: uint32(costs.DeviceCount)}
	for _, c := range costs.ListChannels() {
		response.Channels = append(response.Channels, &apiv1.ChannelCost{
			Channel: c.Name, Unit: c.Unit, Bound: c.Bound, BitsPerSecond: c.BitsPerSecond, Share: c.Share,
			DoublingSaving: c.DoublingSaving,
		})
	}
	return response, nil
}

var errEnoughSamples = errors.New("the measurement has enough samples")

// readNominalSeries returns each channel's first samples. A series ends at a widened sample, which would
// look cheaper than it is, and at a change of the channel's definition.
func (s *Site) readNominalSeries(ctx context.Context, device *historyDevice, span TimeRange) ([]*cost.Series, error) {
	series, hasEnded := map[int]*cost.Series{}, map[int]bool{}
	sampleLimit, readCount := MaxCostSampleCount/len(device.channels), 0
	err := s.Twin.ReadHistory(s.Admission.NewScanContext(ctx), device.newQuery(span), func(page history.Page) error {
		for _, sample := range page.Samples {
			if series[page.Channel] == nil {
				series[page.Channel] = cost.NewSeries(*page.Definition)
			}
			target := series[page.Channel]
			isComparable := sample.Bound <= target.Channel.Bound && *page.Definition == target.Channel
			switch sampleCount := len(target.Rows.Times); {
			case sampleCount == sampleLimit || !isComparable && sampleCount > 0:
				hasEnded[page.Channel] = true
			case isComparable && !hasEnded[page.Channel]:
				target.AddSample(sample.TimeMs, sample.Quality, sample.Value)
			}
		}
		readCount += len(page.Samples)
		if len(hasEnded) == len(device.channels) || readCount > 4*MaxCostSampleCount {
			return errEnoughSamples
		}
		return nil
	})
	if err != nil && !errors.Is(err, errEnoughSamples) {
		return nil, err
	}
	return slices.Collect(maps.Values(series)), nil
}

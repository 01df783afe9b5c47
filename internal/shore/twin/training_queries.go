package twin

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// GetTrafficTime returns for how long the site has received messages.
func (s *Site) GetTrafficTime() time.Duration {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return time.Duration(s.trafficMs) * time.Millisecond
}

// ListSpans returns the result of history.Reader.ListSpanSummaries for a device.
func (s *Site) ListSpans(deviceName string, channels *schema.Schema) (spans []history.SpanSummary, err error) {
	err = s.useReader(deviceName, nil, func(reader *history.Reader) (err error) {
		spans, err = reader.ListSpanSummaries(channels)
		return err
	})
	return spans, err
}

// ReadHistorySerially is ReadHistory on one core.
func (s *Site) ReadHistorySerially(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return s.useReader(query.Device, query.Channels, func(reader *history.Reader) error {
		reader.DecodeSerially()
		return reader.ReadSamples(ctx, query.FromMs, query.ToMs, visit)
	})
}

// costTimeoutMs is the uptime without a frame after which a lane's cost is out of date.
const costTimeoutMs = 30_000

// DeviceCost is the result of codec.Decoder.MeasureCostRatio for a device's most urgent lane that has one.
type DeviceCost struct {
	Device string
	Ratio  float64
}

// ListDeviceCosts returns the costs of the active devices with channels, relative to their model, or none without one.
func (s *Site) ListDeviceCosts(channels *schema.Schema) (costs []DeviceCost, err error) {
	model, err := s.loadCurrentModel(channels.Hash)
	if model == nil {
		return nil, err
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	for _, device := range s.devices {
		if device.info == nil || device.isRemoved || device.info.Schema.Hash != channels.Hash {
			continue
		}
		if ratio, isMeasured := device.measureCostRatio(model, s.uptimeMs-costTimeoutMs); isMeasured {
			costs = append(costs, DeviceCost{device.name, ratio})
		}
	}
	return costs, nil
}

// loadCurrentModel returns a channel list's model, or nil. It does not delay Apply while it parses.
func (s *Site) loadCurrentModel(schemaHash schema.Hash) (*codec.Model, error) {
	s.stateMutex.Lock()
	var current modelRecord
	if record := s.models.findCurrent(schemaHash); record != nil {
		current = *record
	}
	s.stateMutex.Unlock()
	if current.hash == 0 || current.parsed != nil {
		return current.parsed, nil
	}
	return s.archive.LoadModel(current.hash)
}

func (d *deviceState) measureCostRatio(model *codec.Model, minActiveMs int64) (ratio float64, isMeasured bool) {
	for priority := range schema.Priority(schema.PriorityCount) {
		for _, g := range d.segments {
			if g.span.Priority != priority || g.decoder == nil || g.activeMs < minActiveMs || !d.isLive(g) {
				continue
			}
			if ratio, isMeasured = g.decoder.MeasureCostRatio(model); isMeasured {
				return ratio, true
			}
		}
	}
	return 0, false
}

// GetNewestRowMs returns the newest as-of time of a device's streams, or 0.
func (s *Site) GetNewestRowMs(deviceName string) (newestMs int64) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if device := s.deviceByName[deviceName]; device != nil {
		for priority := range device.lanes {
			newestMs = max(newestMs, device.lanes[priority].newestMs)
		}
	}
	return newestMs
}

// HasTraining reports whether training is the newest report on its channel list.
func (s *Site) HasTraining(training Training) bool {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	return slices.Contains(s.models.trainings, training)
}

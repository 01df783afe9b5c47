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
func (q *querier) GetTrafficTime() time.Duration {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return time.Duration(q.trafficMs) * time.Millisecond
}

// ListSpans returns the result of history.Reader.ListSpanSummaries for a device.
func (q *querier) ListSpans(deviceName string, channels *schema.Schema) (spans []history.SpanSummary, err error) {
	err = q.useReader(deviceName, nil, func(reader *history.Reader) (err error) {
		spans, err = reader.ListSpanSummaries(channels)
		return err
	})
	return spans, err
}

// ReadHistorySerially is ReadHistory on one core.
func (q *querier) ReadHistorySerially(ctx context.Context, query history.Query, visit func(history.Page) error) error {
	return q.useReader(query.Device, query.Channels, func(reader *history.Reader) error {
		reader.DecodeSerially()
		return reader.ReadSamples(ctx, query.FromMs, query.ToMs, visit)
	})
}

// costTimeoutMs is the uptime without a frame after which a lane's cost is out of date.
const costTimeoutMs = 30_000

// DeviceCost is the result of codec.CostMeter.MeasureRatio for a device's most urgent lane that has one.
type DeviceCost struct {
	Device string
	Ratio  float64
}

// NewCostMeter returns the meter of a saved model. It never waits for Apply.
func (q *querier) NewCostMeter(hash codec.ModelHash) (*codec.CostMeter, error) {
	model, err := q.archive.LoadModel(hash)
	if err != nil {
		return nil, err
	}
	return codec.NewCostMeter(model), nil
}

// ListDeviceCosts returns the costs of those of model.Devices that are active. meter is that of model.Hash.
func (q *querier) ListDeviceCosts(model *ModelStatus, meter *codec.CostMeter) (costs []DeviceCost) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	for _, name := range model.Devices {
		device := q.deviceByName[name]
		if device == nil || device.info == nil || device.info.Schema.Hash != model.Schema.Hash {
			continue
		}
		if ratio, isMeasured := device.measureCostRatio(meter, q.uptimeMs-costTimeoutMs); isMeasured {
			costs = append(costs, DeviceCost{name, ratio})
		}
	}
	return costs
}

func (d *deviceState) measureCostRatio(meter *codec.CostMeter, minActiveMs int64) (ratio float64, isMeasured bool) {
	for priority := range schema.Priority(schema.PriorityCount) {
		for _, g := range d.segments {
			if g.span.Priority != priority || g.decoder == nil || g.activeMs < minActiveMs || !d.isLive(g) {
				continue
			}
			if ratio, isMeasured = meter.MeasureRatio(g.decoder); isMeasured {
				return ratio, true
			}
		}
	}
	return 0, false
}

// GetNewestRowMs returns the newest as-of time of a device's streams, or 0.
func (q *querier) GetNewestRowMs(deviceName string) (newestMs int64) {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	if device := q.deviceByName[deviceName]; device != nil {
		for priority := range device.lanes {
			newestMs = max(newestMs, device.lanes[priority].newestMs)
		}
	}
	return newestMs
}

// HasTraining reports whether training is the newest report on its channel list.
func (q *querier) HasTraining(training Training) bool {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	return slices.Contains(q.models.trainings, training)
}

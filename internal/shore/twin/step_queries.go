package twin

import (
	"context"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// ReadSteps evaluates query for a device's channels; see history.Reader.ReadSteps.
func (q *querier) ReadSteps(
	ctx context.Context, device string, channels []string, query history.StepQuery,
) (steps history.Steps, err error) {
	err = q.useReader(device, channels, func(reader *history.Reader) (err error) {
		steps, err = reader.ReadSteps(ctx, query, func() history.RecentSamples {
			return q.listRecentSamples(device, channels)
		})
		return err
	})
	return steps, err
}

// FilterUnsummarizedTimes is that of history.Reader.
func (q *querier) FilterUnsummarizedTimes(device string, channels []string, timesMs []int64) ([]int64, error) {
	err := q.useReader(device, channels, func(reader *history.Reader) (err error) {
		timesMs, err = reader.FilterUnsummarizedTimes(timesMs)
		return err
	})
	return timesMs, err
}

// listRecentSamples returns the ring's samples of channels under the device's newest channel list.
func (p *publisher) listRecentSamples(deviceName string, channels []string) history.RecentSamples {
	p.viewMutex.RLock()
	device, _ := p.view.FindDevice(deviceName)
	items := slices.Clone(p.ring.items)
	p.viewMutex.RUnlock()
	recent := history.RecentSamples{Samples: make([][]history.Sample, len(channels))}
	for _, item := range items {
		batch := item.batch
		for index := range batch.Updates.Len() {
			if source, _ := batch.Updates.GetLane(index); source == device {
				recent.Schema = device.Schema
				appendSamples(recent.Samples, channels, new(batch.Updates.Get(index)))
			}
		}
	}
	return recent
}

// appendSamples appends update's samples of each of channels to its element of samples.
func appendSamples(samples [][]history.Sample, channels []string, update *LaneUpdate) {
	list := update.Device.Schema
	for position, name := range channels {
		index, found := list.FindChannel(name)
		if !found || list.Channels[index].Priority != update.Priority {
			continue
		}
		column := list.LaneIndexes[index]
		for row, timeMs := range update.Rows.Times {
			if qualities, values := update.Rows.Row(row); qualities[column] != schema.Absent {
				samples[position] = append(samples[position], history.Sample{
					TimeMs: timeMs, Value: values[column], Bound: update.GetBound(row, column),
					Quality: qualities[column],
				})
			}
		}
	}
}

// ListDefinitions returns the channel called name once for each unit and time resolution that it has
// in the device's channel lists, the newest first.
func (d *RecordedDevice) ListDefinitions(name string) (definitions []*schema.Channel) {
	add := func(channels *schema.Schema) {
		index, found := channels.FindChannel(name)
		if found && !slices.ContainsFunc(definitions, func(other *schema.Channel) bool {
			return history.SharesStepSeries(other, &channels.Channels[index])
		}) {
			definitions = append(definitions, &channels.Channels[index])
		}
	}
	add(d.Schema)
	for _, channels := range slices.Backward(d.schemas) {
		if channels != d.Schema {
			add(channels)
		}
	}
	return definitions
}

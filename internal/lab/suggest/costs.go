package suggest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"twinsync.example/twinsync/internal/codec/cost"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// Costs are measured on at most maxCostDeviceCount devices, and maxCostSampleCount samples of each.
	maxCostDeviceCount = 8
	maxCostSampleCount = 2_000_000
	// listedCostCount limits the rows of WriteCosts.
	listedCostCount = 10
)

// MeasureCosts returns the channels of w, which must not be endless, the most expensive first.
func MeasureCosts(ctx context.Context, w *workload.Workload) ([]cost.Channel, error) {
	var costs cost.Table
	count := min(len(w.Devices), maxCostDeviceCount)
	for index := 0; index < count && ctx.Err() == nil; index++ {
		series, err := readSeries(w, index*len(w.Devices)/count)
		if err != nil {
			return nil, err
		}
		costs.AddDevice(series)
	}
	return costs.ListChannels(), ctx.Err()
}

func readSeries(w *workload.Workload, deviceIndex int) (series []*cost.Series, err error) {
	source, err := w.OpenSource(deviceIndex)
	if err != nil {
		return nil, err
	}
	for _, channel := range w.Devices[deviceIndex].Channels {
		series = append(series, cost.NewSeries(channel))
	}
	var row schema.RowTable
	for sampleCount := 0; sampleCount < maxCostSampleCount; {
		if err := source.Next(&row); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for channel, quality := range row.Qualities {
			if quality != schema.Absent {
				series[channel].AddSample(row.Times[0], quality, row.Values[channel])
				sampleCount++
			}
		}
	}
	return series, nil
}

// WriteCosts writes the first channels as a table.
func WriteCosts(output io.Writer, channels []cost.Channel) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nmost expensive channels\tbound\tbit/s per device\tshare\tdoubling saves")
	for _, c := range channels[:min(len(channels), listedCostCount)] {
		fmt.Fprintf(table, "%s\t%v %s\t%.1f\t%.1f%%\t%.1f%%\n", c.Name, c.Bound, c.Unit, c.BitsPerSecond, 100*c.Share,
			100*c.DoublingSaving)
	}
	return table.Flush()
}

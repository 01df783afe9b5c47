package training

import (
	"context"
	"errors"
	"slices"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

const (
	// maxReadSampleCount ends the read of a range that is far denser than the scan rate predicts.
	maxReadSampleCount = 3 * maxRunSampleCount
	// maxTableCellCount bounds a lane's rows before they are compacted to scans.
	maxTableCellCount = 8_000_000
)

var errTooDense = errors.New("the range has too many samples")

// sample is what training needs of a history.Sample.
type sample struct {
	timeMs  int64
	value   schema.Value
	quality schema.Quality
}

// readRun returns a device's compacted rows from fromMs, inclusive, to toMs, exclusive. It ends before the
// first sample that is widened, waits for backfill, or has another definition.
func readRun(
	ctx context.Context, site *twin.Site, channels *schema.Schema, device string, fromMs, toMs int64,
) (run train.Run, err error) {
	query := history.Query{Device: device, FromMs: fromMs, ToMs: toMs}
	for index := range channels.Channels {
		query.Channels = append(query.Channels, channels.Channels[index].Name)
	}
	samples := make([][]sample, len(channels.Channels))
	sampleCount := 0
	endMs := toMs
	err = site.ReadHistorySerially(ctx, query, func(page history.Page) error {
		endMs = min(endMs, findNominalEnd(&page, &channels.Channels[page.Channel], toMs))
		for _, read := range page.Samples {
			samples[page.Channel] = append(samples[page.Channel], sample{read.TimeMs, read.Value, read.Quality})
		}
		sampleCount += len(page.Samples)
		if sampleCount > maxReadSampleCount {
			return errTooDense
		}
		return nil
	})
	if errors.Is(err, errTooDense) {
		return run, nil
	}
	var columns [schema.PriorityCount][][]sample
	for index, channel := range channels.Channels {
		nominal := slices.DeleteFunc(samples[index], func(s sample) bool { return s.timeMs >= endMs })
		columns[channel.Priority] = append(columns[channel.Priority], nominal)
	}
	for priority := range run {
		run[priority] = buildTable(columns[priority])
	}
	run.Compact(channels)
	return run, err
}

// findNominalEnd returns the time of the first sample or gap of page that does not show channel at its
// nominal bound, or toMs.
func findNominalEnd(page *history.Page, channel *schema.Channel, toMs int64) int64 {
	for _, gap := range page.Gaps {
		if gap.Reason == history.GapPending {
			toMs = min(toMs, gap.FromMs)
		}
	}
	isRedefined := page.Definition.Kind != channel.Kind || page.Definition.Unit != channel.Unit
	for _, read := range page.Samples {
		if isRedefined || read.Bound > channel.Bound {
			return min(toMs, read.TimeMs)
		}
	}
	return toMs
}

// buildTable returns one row per distinct time of columns, or no rows if that would exceed maxTableCellCount.
func buildTable(columns [][]sample) schema.RowTable {
	var timesMs []int64
	for _, column := range columns {
		for _, s := range column {
			timesMs = append(timesMs, s.timeMs)
		}
	}
	slices.Sort(timesMs)
	timesMs = slices.Compact(timesMs)
	table := schema.RowTable{Width: len(columns)}
	if len(timesMs)*table.Width > maxTableCellCount {
		return table
	}
	for _, timeMs := range timesMs {
		qualities, values := table.AppendRow(timeMs)
		for index := range columns {
			for ; len(columns[index]) > 0 && columns[index][0].timeMs == timeMs; columns[index] = columns[index][1:] {
				qualities[index], values[index] = columns[index][0].quality, columns[index][0].value
			}
		}
	}
	return table
}

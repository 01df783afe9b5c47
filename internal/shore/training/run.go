package training

import (
	"cmp"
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

// timeRange is from fromMs, inclusive, to toMs, exclusive.
type timeRange struct{ fromMs, toMs int64 }

// readRun returns a device's compacted rows of the longest part of the time from fromMs, inclusive, to toMs,
// exclusive, in which no sample is widened, waits for backfill, or has another definition.
// It can fail with errTooDense.
func readRun(
	ctx context.Context, site *twin.Site, channels *schema.Schema, device string, fromMs, toMs int64,
) (run train.Run, err error) {
	query := history.Query{Device: device, FromMs: fromMs, ToMs: toMs}
	for index := range channels.Channels {
		query.Channels = append(query.Channels, channels.Channels[index].Name)
	}
	samples := make([][]sample, len(channels.Channels))
	sampleCount := 0
	var unusable []timeRange
	err = site.ReadHistorySerially(ctx, query, func(page history.Page) error {
		unusable = appendUnusableRanges(unusable, &page, &channels.Channels[page.Channel])
		for _, read := range page.Samples {
			samples[page.Channel] = append(samples[page.Channel],
				sample{read.TimeMs, read.Value, read.Quality.GetBase()})
		}
		sampleCount += len(page.Samples)
		if sampleCount > maxReadSampleCount {
			return errTooDense
		}
		return nil
	})
	if err != nil {
		return run, err
	}
	usable := findLongestRange(timeRange{fromMs, toMs}, unusable)
	var columns [schema.PriorityCount][][]sample
	for index, channel := range channels.Channels {
		nominal := slices.DeleteFunc(samples[index], func(s sample) bool {
			return s.timeMs < usable.fromMs || s.timeMs >= usable.toMs
		})
		columns[channel.Priority] = append(columns[channel.Priority], nominal)
	}
	for priority := range run {
		run[priority] = buildTable(columns[priority])
	}
	run.Compact(channels)
	return run, nil
}

// ignoreTooDense returns nil for errTooDense, which leaves an empty run.
func ignoreTooDense(err error) error {
	if errors.Is(err, errTooDense) {
		return nil
	}
	return err
}

// appendUnusableRanges appends the times at which page does not show channel at its nominal bound.
func appendUnusableRanges(ranges []timeRange, page *history.Page, channel *schema.Channel) []timeRange {
	for _, gap := range page.Gaps {
		if gap.Reason == history.GapPending {
			ranges = append(ranges, timeRange{gap.FromMs, gap.ToMs})
		}
	}
	isRedefined := page.Definition.Kind != channel.Kind || page.Definition.Unit != channel.Unit
	followsUnusable := false
	for _, read := range page.Samples {
		isUnusable := isRedefined || read.Bound > channel.Bound
		if isUnusable && followsUnusable {
			ranges[len(ranges)-1].toMs = read.TimeMs + 1
		} else if isUnusable {
			ranges = append(ranges, timeRange{read.TimeMs, read.TimeMs + 1})
		}
		followsUnusable = isUnusable
	}
	return ranges
}

// findLongestRange returns the longest part of whole that overlaps none of excluded.
func findLongestRange(whole timeRange, excluded []timeRange) (longest timeRange) {
	slices.SortFunc(excluded, func(a, b timeRange) int { return cmp.Compare(a.fromMs, b.fromMs) })
	fromMs := whole.fromMs
	for _, next := range append(excluded, timeRange{whole.toMs, whole.toMs}) {
		if toMs := min(next.fromMs, whole.toMs); toMs > fromMs && toMs-fromMs > longest.toMs-longest.fromMs {
			longest = timeRange{fromMs, toMs}
		}
		fromMs = max(fromMs, next.toMs)
	}
	return longest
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

package history

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// MaxWindowCount limits the windows of one read, summed over its series. A window that is a
// multiple of RollupLength counts once per RollupLength.
const MaxWindowCount = 500_000

// ReadWindows returns the windows that overlap a range, ordered by stream. A stream has one
// WindowSeries for each unit, kind and period that it had in the range, the oldest first.
//
// Windows start at multiples of length since the Unix epoch. A multiple of RollupLength is served
// from rollups; any other length decodes the range.
func (r *Reader) ReadWindows(ctx context.Context, fromMs, toMs int64, length time.Duration) ([]WindowSeries, error) {
	fromMs, toMs, err := checkRange(fromMs, toMs)
	if err != nil {
		return nil, err
	}
	if length < time.Millisecond || length%time.Millisecond != 0 {
		return nil, fmt.Errorf("%w: window length %v must be a positive number of milliseconds", ErrInvalidQuery,
			length)
	}
	lengthMs, usesRollups := length.Milliseconds(), length%RollupLength == 0
	fromMs, toMs = floorTime(fromMs, lengthMs), ceilTime(toMs, lengthMs)
	unit := length
	if usesRollups {
		unit = RollupLength
	}
	if err := checkWindowCount((toMs-fromMs)/unit.Milliseconds(), unit, len(r.state.Streams)); err != nil {
		return nil, err
	}
	e, err := r.newExtent(ctx, fromMs, toMs, usesRollups)
	if err != nil {
		return nil, err
	}
	grid := &windowGrid{fromMs: fromMs, toMs: toMs, lengthMs: lengthMs}
	builders := make([]windowBuilder, len(r.state.Streams))
	for stream := range builders {
		builders[stream] = windowBuilder{
			grid: grid, definitions: r.definitions[stream], coverage: e.newCoverage(stream),
		}
		builders[stream].addSummary(e.before[stream])
	}
	addSummary := func(stream int, summary *Summary) { builders[stream].addSummary(summary) }
	if usesRollups {
		err = e.readRollups(ctx, r.listStreams(), e.fromMs, e.toMs, addSummary)
	} else {
		err = e.summarizeSamples(ctx, r.listStreams(), e.fromMs, e.toMs, lengthMs, addSummary)
	}
	if err != nil {
		return nil, err
	}
	var series []WindowSeries
	for stream := range builders {
		builders[stream].addSummary(e.after[stream])
		series = builders[stream].finish(series, stream, e)
	}
	return series, grid.err
}

func checkWindowCount(windowCount int64, length time.Duration, seriesCount int) error {
	if windowCount > int64(MaxWindowCount/max(seriesCount, 1)) {
		return fmt.Errorf("%w: %d windows of %v for each of %d channels exceed the limit of %d in total",
			ErrInvalidQuery, windowCount, length, seriesCount, MaxWindowCount)
	}
	return nil
}

// summarizeSamples decodes a range, and passes the Summaries of each stream to visit in order of time.
func (e *extent) summarizeSamples(
	ctx context.Context, streams []int, fromMs, toMs, lengthMs int64, visit func(stream int, summary *Summary),
) error {
	summarizers := make([]*summarizer, len(e.holes))
	getEndMs := func(firstMs int64) int64 { return floorTime(firstMs, lengthMs) + lengthMs }
	for _, stream := range streams {
		summarizers[stream] = e.newSummarizer(stream, getEndMs, func(summary *Summary) { visit(stream, summary) })
	}
	err := e.reader.scanRange(ctx, e.spans, streams, fromMs, toMs, func(stream int, samples []Sample) error {
		for _, sample := range samples {
			summarizers[stream].addSample(sample)
		}
		return nil
	})
	for _, stream := range streams {
		summarizers[stream].flush()
	}
	return err
}

// windowGrid is the windows of one read.
type windowGrid struct {
	fromMs, toMs, lengthMs int64
	seriesCount            int
	// err is set once the series exceed MaxWindowCount.
	err error
}

// windowTotals accumulates one Window.
type windowTotals struct {
	goodCount, badCount uint64
	coveredMs           int64
	// held includes what holds from before the window. valueCount is at least the number of its
	// samples, and maxBound at least the bound of each.
	held            weightedValues
	valueCount      uint64
	maxBound        float64
	isTimeEstimated bool
}

// addSamples includes summary, except for the hold of its last samples.
func (t *windowTotals) addSamples(summary *Summary, period float64) {
	t.goodCount += summary.goodCount
	t.badCount += summary.badCount
	t.coveredMs += summary.lastMs - summary.firstMs - summary.gapMs
	t.held.add(&summary.held, summary.held.weight, period)
	t.valueCount += summary.goodCount
	t.maxBound = max(t.maxBound, summary.maxBound)
	t.isTimeEstimated = t.isTimeEstimated || summary.flags&summaryHasEstimatedTime != 0
}

// addHold includes the last samples of summary for holdMs.
func (t *windowTotals) addHold(summary *Summary, holdMs, period float64) {
	t.held.add(&summary.last, holdMs, period)
	t.valueCount += summary.goodCount
	// Both terms cover the last samples. summary.maxBound alone can be that of a sample before the window.
	t.maxBound = max(t.maxBound, min(summary.maxBound, summary.last.boundSum/sumScale+underflowError))
	t.isTimeEstimated = t.isTimeEstimated || summary.flags&summaryEndsWithEstimatedTime != 0
}

func (t *windowTotals) getWindow(fromMs, lengthMs int64, period float64) Window {
	window := Window{
		FromMs:    fromMs,
		ToMs:      fromMs + lengthMs,
		GoodCount: t.goodCount,
		BadCount:  t.badCount,
		// No reading is further than maxBound from its value, so neither is an extreme.
		Minimum:         Estimate{t.held.minimum, t.maxBound},
		Maximum:         Estimate{t.held.maximum, t.maxBound},
		Completeness:    float64(t.coveredMs) / float64(lengthMs),
		IsTimeEstimated: t.isTimeEstimated,
	}
	window.Mean, window.MeanStatus = t.held.getMean(t.valueCount, t.maxBound == 0, period)
	return window
}

// seriesTotals holds the windows of the samples that agree with definition in unit, kind, period and resolution.
type seriesTotals struct {
	definition *definedChannel
	windows    []windowTotals
}

// windowBuilder turns one stream's Summaries, in order of time, into windows.
type windowBuilder struct {
	grid        *windowGrid
	definitions []definedChannel
	coverage    coverage
	previous    Summary
	series      []seriesTotals
}

// getWindows returns the windows for samples with definition, or nil if there are too many.
func (b *windowBuilder) getWindows(definition *definedChannel) []windowTotals {
	index := slices.IndexFunc(b.series, func(series seriesTotals) bool {
		return series.definition.channel.SharesSeries(definition.channel) &&
			series.definition.period == definition.period
	})
	if index >= 0 {
		return b.series[index].windows
	}
	grid := b.grid
	grid.seriesCount++
	windowCount := (grid.toMs - grid.fromMs) / grid.lengthMs
	grid.err = checkWindowCount(windowCount, time.Duration(grid.lengthMs)*time.Millisecond, grid.seriesCount)
	if grid.err != nil {
		return nil
	}
	b.series = append(b.series, seriesTotals{definition, make([]windowTotals, windowCount)})
	return b.series[len(b.series)-1].windows
}

// visitOverlaps calls visit for each window that overlaps a range, with the length of the overlap.
func (b *windowBuilder) visitOverlaps(
	definition *definedChannel, fromMs, toMs int64, visit func(window *windowTotals, overlapMs int64),
) {
	fromMs, toMs = max(fromMs, b.grid.fromMs), min(toMs, b.grid.toMs)
	if fromMs >= toMs {
		return
	}
	windows := b.getWindows(definition)
	for index := (fromMs - b.grid.fromMs) / b.grid.lengthMs; fromMs < toMs && windows != nil; index++ {
		endMs := min(b.grid.fromMs+(index+1)*b.grid.lengthMs, toMs)
		visit(&windows[index], endMs-fromMs)
		fromMs = endMs
	}
}

// addSummary includes the stream's next samples, which lie in one window or outside the grid. summary may be nil.
func (b *windowBuilder) addSummary(summary *Summary) {
	if summary == nil {
		return
	}
	definition := &b.definitions[summary.schemaIndex]
	if !b.coverage.hasSample {
		b.coverage.definition = definition
	}
	b.addStretch(b.coverage.measure(summary.firstMs))
	b.visitOverlaps(definition, summary.firstMs, summary.firstMs+1, func(window *windowTotals, _ int64) {
		window.addSamples(summary, definition.period)
	})
	b.previous = *summary
	b.coverage.advance(summary.lastMs, definition)
}

// addStretch includes the time after the previous Summary.
func (b *windowBuilder) addStretch(measured stretch) {
	definition, startMs := b.coverage.definition, b.coverage.lastMs
	if !b.coverage.hasSample {
		startMs++
	}
	b.visitOverlaps(definition, startMs, measured.gapStartMs, func(window *windowTotals, overlapMs int64) {
		window.coveredMs += overlapMs
	})
	if b.previous.last.weight == 0 {
		return
	}
	// A sample holds for at least 1 ms, even if one with another definition has the same time.
	b.visitOverlaps(definition, startMs, max(measured.holdEndMs, startMs+1),
		func(window *windowTotals, overlapMs int64) {
			window.addHold(&b.previous, float64(overlapMs), definition.period)
		})
}

// finish appends the stream's series to all. A stream without samples has one, with its newest definition.
func (b *windowBuilder) finish(all []WindowSeries, stream int, e *extent) []WindowSeries {
	// Only the next sample can show that the time after the last one's hold lacks no reading.
	last := b.coverage.measureEnd(e.getEndMs())
	last.gapStartMs = min(last.gapStartMs, last.holdEndMs)
	b.addStretch(last)
	if len(b.series) == 0 {
		b.getWindows(e.newCoverage(stream).definition)
	}
	for _, totals := range b.series {
		series := WindowSeries{Channel: stream, Definition: totals.definition.channel}
		series.Windows = make([]Window, len(totals.windows))
		for index := range series.Windows {
			fromMs := b.grid.fromMs + int64(index)*b.grid.lengthMs
			series.Windows[index] = totals.windows[index].getWindow(fromMs, b.grid.lengthMs, totals.definition.period)
		}
		all = append(all, series)
	}
	return all
}

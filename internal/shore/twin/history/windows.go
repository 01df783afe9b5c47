package history

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/calendar"
	"twinsync.example/twinsync/internal/schema"
)

// MaxWindowCount limits the windows of one read, summed over its series.
const MaxWindowCount = 500_000

const (
	// maxWindowRangeMs limits the rollups that one read visits per stream.
	maxWindowRangeMs = 200 * 366 * 24 * 3600 * 1000
	// maxLoadedRollupCount limits those that are in memory at once.
	maxLoadedRollupCount = 1 << 15
)

// ReadWindows returns the windows of grid that overlap a range, ordered by stream. A stream has one
// WindowSeries for each unit, kind and period that it had in the range, the oldest first.
func (r *Reader) ReadWindows(ctx context.Context, fromMs, toMs int64, grid calendar.Grid) ([]WindowSeries, error) {
	fromMs, toMs, err := checkRange(fromMs, toMs)
	if err != nil {
		return nil, err
	} else if err := grid.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidQuery, err)
	}
	fromMs, toMs, windowCount := grid.Cover(fromMs, toMs)
	if err := checkWindowCount(windowCount, len(r.state.Streams)); err != nil {
		return nil, err
	}
	windows := &windowGrid{boundaries: grid.ListBoundaries(fromMs, toMs)}
	usesRollups := grid.GetUsualLengthMs() >= time.Hour.Milliseconds() ||
		!slices.ContainsFunc(windows.boundaries, dividesRollup)
	e, err := r.newExtent(ctx, fromMs, toMs, usesRollups)
	if err != nil {
		return nil, err
	}
	builders := make([]windowBuilder, len(r.state.Streams))
	for stream := range builders {
		builders[stream] = windowBuilder{
			grid: windows, definitions: r.definitions[stream], coverage: e.newCoverage(stream),
		}
		builders[stream].addSummary(e.before[stream])
	}
	addSummary := func(stream int, summary *Summary) { builders[stream].addSummary(summary) }
	if usesRollups {
		err = e.summarizeRollups(ctx, windows, addSummary)
	} else {
		err = e.summarizeSamples(ctx, r.listStreams(), e.fromMs, e.toMs, windows.getEndMs, addSummary)
	}
	if err != nil {
		return nil, err
	}
	var series []WindowSeries
	for stream := range builders {
		builders[stream].addSummary(e.after[stream])
		series = builders[stream].finish(series, stream, e)
	}
	return series, windows.err
}

func checkWindowCount(windowCount int64, seriesCount int) error {
	if windowCount > int64(MaxWindowCount/max(seriesCount, 1)) {
		return fmt.Errorf("%w: %d windows for each of %d channels exceed the limit of %d in total",
			ErrInvalidQuery, windowCount, seriesCount, MaxWindowCount)
	}
	return nil
}

func dividesRollup(boundaryMs int64) bool { return boundaryMs%rollupMs != 0 }

// summarizeRollups passes the Summaries of all streams to visit, each stream's in order of time. It decodes only the
// rollup windows that a boundary of grid divides.
func (e *extent) summarizeRollups(ctx context.Context, grid *windowGrid, visit func(int, *Summary)) error {
	streams, dividers := e.reader.listStreams(), slices.Clone(grid.boundaries)
	dividers = slices.DeleteFunc(dividers,
		func(timeMs int64) bool { return !dividesRollup(timeMs) || timeMs < e.fromMs })
	if e.toMs-e.fromMs > maxWindowRangeMs {
		return fmt.Errorf("%w: the windows cover more than 200 years", ErrInvalidQuery)
	}
	batchMs := int64(max(maxLoadedRollupCount/max(len(streams), 1), 1)) * rollupMs
	for fromMs := e.fromMs; fromMs < e.toMs; {
		toMs, err := min(fromMs+batchMs, e.toMs), ctx.Err()
		switch {
		case err != nil:
		case len(dividers) > 0 && GetRollupStart(dividers[0]) == fromMs:
			for toMs = fromMs + rollupMs; len(dividers) > 0 && dividers[0] < toMs; {
				dividers = dividers[1:]
			}
			err = e.summarizeSamples(ctx, streams, fromMs, toMs, grid.getEndMs, visit)
		case len(dividers) > 0:
			toMs = min(toMs, GetRollupStart(dividers[0]))
			fallthrough
		default:
			err = e.readRollups(ctx, streams, fromMs, toMs, visit)
		}
		if fromMs = toMs; err != nil {
			return err
		}
	}
	return nil
}

// summarizeSamples decodes a range, and passes the Summaries of each stream to visit in order of time.
func (e *extent) summarizeSamples(
	ctx context.Context, streams []int, fromMs, toMs int64, getEndMs func(firstMs int64) int64,
	visit func(stream int, summary *Summary),
) error {
	summarizers := make([]*summarizer, len(e.holes))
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
	// boundaries holds the start of each window, and the end of the last.
	boundaries  []int64
	seriesCount int
	// err is set once the series exceed MaxWindowCount.
	err error
}

// findEnd returns the index of the first boundary after timeMs, or their number.
func (g *windowGrid) findEnd(timeMs int64) int {
	index, _ := slices.BinarySearch(g.boundaries, timeMs+1)
	return index
}

// getEndMs returns the first boundary after timeMs.
func (g *windowGrid) getEndMs(timeMs int64) int64 {
	if index := g.findEnd(timeMs); index < len(g.boundaries) {
		return g.boundaries[index]
	}
	return math.MaxInt64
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

func (t *windowTotals) getWindow(fromMs, lengthMs int64, channel *schema.Channel, period float64) Window {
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
	if channel.IsCode() && window.MeanStatus != MeanNoValue {
		window.Mean, window.MeanStatus = Estimate{}, MeanCode
	}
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
	// index is that of the window that was visited last.
	index int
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
	windowCount := len(grid.boundaries) - 1
	grid.err = checkWindowCount(int64(windowCount), grid.seriesCount)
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
	boundaries := b.grid.boundaries
	fromMs, toMs = max(fromMs, boundaries[0]), min(toMs, boundaries[len(boundaries)-1])
	if fromMs >= toMs {
		return
	}
	windows := b.getWindows(definition)
	if fromMs < boundaries[b.index] || fromMs >= boundaries[b.index+1] {
		b.index = b.grid.findEnd(fromMs) - 1
	}
	for index := b.index; fromMs < toMs && windows != nil; index++ {
		endMs := min(boundaries[index+1], toMs)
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
		series := WindowSeries{Channel: stream, Definition: e.reader.findNewestChannel(stream, totals.definition)}
		series.Windows = make([]Window, len(totals.windows))
		for index := range series.Windows {
			fromMs, toMs := b.grid.boundaries[index], b.grid.boundaries[index+1]
			series.Windows[index] = totals.windows[index].getWindow(fromMs, toMs-fromMs, series.Definition,
				totals.definition.period)
		}
		all = append(all, series)
	}
	return all
}

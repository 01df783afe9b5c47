package history

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/calendar"
)

// MaxWindowCount limits the windows of one read, summed over its series.
const MaxWindowCount = 500_000

// maxWindowRangeMs limits the rollups that one read visits per stream.
const maxWindowRangeMs = 200 * 366 * 24 * 3600 * 1000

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
		!slices.ContainsFunc(windows.boundaries, dividesMinute)
	e, err := r.newExtent(ctx, fromMs, toMs, usesRollups)
	if err != nil {
		return nil, err
	}
	decodedToMs := e.toMs
	if usesRollups {
		decodedToMs = min(e.toMs, r.state.RollupHorizonMs)
	}
	expired, err := e.findExpiredHoles(ctx, e.fromMs, decodedToMs)
	if err != nil {
		return nil, err
	}
	for stream := range expired {
		e.holes[stream] = mergeHoles(e.holes[stream], expired[stream])
	}
	builders, err := e.buildWindows(ctx, windows, usesRollups, nil)
	// A meter can report 0 or an error value for days. Looking that far back for every counter that rests would cost
	// more than repeating the reads in which one leaves its level at once.
	if err == nil && slices.ContainsFunc(builders, func(b windowBuilder) bool { return b.lacksOrigin() }) {
		windows.seriesCount = 0
		builders, err = e.buildWindows(ctx, windows, usesRollups, builders)
	}
	if err != nil {
		return nil, err
	}
	var series []WindowSeries
	for stream := range builders {
		builders[stream].addSummary(e.after[stream])
		series = builders[stream].finish(series)
	}
	return series, windows.err
}

// buildWindows returns a builder for each stream that has all samples of the extent. earlier is nil, or the result of
// the first attempt.
func (e *extent) buildWindows(
	ctx context.Context, windows *windowGrid, usesRollups bool, earlier []windowBuilder,
) (_ []windowBuilder, err error) {
	r := e.reader
	builders := make([]windowBuilder, len(r.state.Streams))
	for stream := range builders {
		builders[stream] = e.newWindowBuilder(stream, windows)
		builders[stream].needsOrigin = earlier != nil && earlier[stream].lacksOrigin()
		builders[stream].addSummary(e.before[stream])
	}
	if err := r.addCounterNeighbours(ctx, builders, min(e.fromMs, windows.boundaries[0]), true); err != nil {
		return nil, err
	}
	addSummary := func(stream int, summary *Summary) {
		builders[stream].addCounterSamples(summary)
		builders[stream].addSummary(summary)
	}
	if usesRollups {
		err = e.summarizeRollups(ctx, windows, addSummary)
	} else {
		err = e.summarizeSamples(ctx, r.listStreams(), e.fromMs, e.toMs, windows.getEndMs, addSummary)
	}
	if err == nil {
		err = r.addCounterNeighbours(ctx, builders, max(e.toMs, windows.getLastBoundaryMs()), false)
	}
	return builders, err
}

func checkWindowCount(windowCount int64, seriesCount int) error {
	if windowCount > int64(MaxWindowCount/max(seriesCount, 1)) {
		return fmt.Errorf("%w: %d windows for each of %d channels exceed the limit of %d in total",
			ErrInvalidQuery, windowCount, seriesCount, MaxWindowCount)
	}
	return nil
}

func dividesMinute(boundaryMs int64) bool { return boundaryMs%minuteMs != 0 }

// summarizeRollups passes the Summaries of all streams to visit, each stream's in order of time. It decodes only the
// rollup windows in which a boundary of grid divides a Summary.
func (e *extent) summarizeRollups(ctx context.Context, grid *windowGrid, visit func(int, *Summary)) error {
	if e.toMs-e.fromMs > maxWindowRangeMs {
		return fmt.Errorf("%w: the windows cover more than 200 years", ErrInvalidQuery)
	}
	return e.newSummaryRead(grid, visit).readRange(ctx, e.fromMs, e.toMs)
}

// newSummaryRead returns a read of Summaries that no boundary of grid divides.
func (e *extent) newSummaryRead(grid *windowGrid, visit func(int, *Summary)) *summaryRead {
	read := &summaryRead{
		extent: e, getEndMs: grid.getEndMs, visit: visit,
		canUse:         func(summary *Summary) bool { return grid.getEndMs(summary.firstMs) > summary.lastMs },
		getNeededRange: func(_ int, startMs int64) timeRange { return timeRange{startMs, startMs + rollupMs - 1} },
	}
	if !slices.ContainsFunc(grid.boundaries, func(boundaryMs int64) bool { return boundaryMs%rollupMs != 0 }) {
		read.canUse = func(*Summary) bool { return true }
	}
	// Where the sealed rollups have expired, one of late rows cannot know what lay between them.
	if canUse, horizonMs := read.canUse, e.reader.state.RollupHorizonMs; e.fromMs < horizonMs {
		read.canUse = func(summary *Summary) bool { return summary.firstMs >= horizonMs && canUse(summary) }
	}
	return read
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

func (g *windowGrid) getLastBoundaryMs() int64 { return g.boundaries[len(g.boundaries)-1] }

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

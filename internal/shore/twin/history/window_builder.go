package history

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// seriesTotals holds the windows of the samples that agree with channel in unit, kind, period and resolution.
type seriesTotals struct {
	// channel is the newest of those samples' definitions.
	channel *schema.Channel
	period  float64
	windows []windowTotals
	counter counterTrack
}

// windowBuilder turns one stream's Summaries, in order of time, into windows.
type windowBuilder struct {
	extent   *extent
	stream   int
	grid     *windowGrid
	coverage coverage
	previous Summary
	series   []*seriesTotals
	// current is the series of currentDefinition, which was asked for last.
	current           *seriesTotals
	currentDefinition *definedChannel
	// index is that of the window that was visited last.
	index int
	// needsOrigin makes the search before the read go on past the rest of a counter.
	needsOrigin bool
	// lacksBefore and lacksAfter mean that the search for a counter's samples on that side needed an unavailable file.
	lacksBefore, lacksAfter bool
}

func (e *extent) newWindowBuilder(stream int, grid *windowGrid) windowBuilder {
	return windowBuilder{extent: e, stream: stream, grid: grid, coverage: e.newCoverage(stream)}
}

// getSeries returns the series of the samples with definition. It has no windows until one is visited.
func (b *windowBuilder) getSeries(definition *definedChannel) *seriesTotals {
	if definition == b.currentDefinition {
		return b.current
	}
	channel := b.extent.reader.findNewestChannel(b.stream, definition)
	index := slices.IndexFunc(b.series, func(series *seriesTotals) bool { return series.channel == channel })
	if index < 0 {
		index, b.series = len(b.series), append(b.series, &seriesTotals{channel: channel, period: definition.period})
	}
	b.current, b.currentDefinition = b.series[index], definition
	return b.current
}

// allocateWindows leaves series without windows if there are too many.
func (b *windowBuilder) allocateWindows(series *seriesTotals) {
	grid := b.grid
	grid.seriesCount++
	windowCount := len(grid.boundaries) - 1
	if grid.err = checkWindowCount(int64(windowCount), grid.seriesCount); grid.err == nil {
		series.windows = make([]windowTotals, windowCount)
	}
}

// visitOverlaps calls visit for each window of series that overlaps a range, with the length of the overlap.
func (b *windowBuilder) visitOverlaps(
	series *seriesTotals, fromMs, toMs int64, visit func(window *windowTotals, overlapMs int64),
) {
	boundaries := b.grid.boundaries
	fromMs, toMs = max(fromMs, boundaries[0]), min(toMs, boundaries[len(boundaries)-1])
	if fromMs >= toMs {
		return
	}
	if series.windows == nil {
		b.allocateWindows(series)
	}
	if fromMs >= boundaries[b.index+1] {
		b.index++
	}
	if fromMs < boundaries[b.index] || fromMs >= boundaries[b.index+1] {
		b.index = b.grid.findEnd(fromMs) - 1
	}
	for index := b.index; fromMs < toMs && series.windows != nil; index++ {
		endMs := min(boundaries[index+1], toMs)
		visit(&series.windows[index], endMs-fromMs)
		fromMs = endMs
	}
}

// addSummary includes the stream's next samples, which lie in one window or outside the grid. summary may be nil.
func (b *windowBuilder) addSummary(summary *Summary) {
	if summary == nil {
		return
	}
	definition := &b.extent.reader.definitions[b.stream][summary.schemaIndex]
	if !b.coverage.hasSample {
		b.coverage.definition = definition
	}
	b.addStretch(b.coverage.measure(summary.firstMs))
	series := b.getSeries(definition)
	b.visitOverlaps(series, summary.firstMs, summary.firstMs+1, func(window *windowTotals, _ int64) {
		window.addSamples(summary, series.period)
		if series.channel.IsCode() {
			window.addStates(summary, definition, b.extent.reader.findNumbering(b.stream, summary, definition))
		}
	})
	b.previous = *summary
	b.coverage.advancePast(summary, definition)
}

// addStretch includes the time after the previous Summary.
func (b *windowBuilder) addStretch(measured stretch) {
	series, startMs := b.getSeries(b.coverage.definition), b.coverage.lastMs
	if !b.coverage.hasSample {
		startMs++
	}
	isHeld, coveredEndMs := b.previous.last.weight != 0, measured.gapStartMs
	if measured.expired != (Gap{}) {
		// The time after the horizon lacks no reading, although the one that holds there has expired.
		coveredEndMs = min(coveredEndMs, measured.expired.FromMs)
		b.visitOverlaps(series, measured.expired.ToMs, measured.gapStartMs,
			func(window *windowTotals, overlapMs int64) { window.coveredMs += overlapMs })
	}
	b.visitOverlaps(series, startMs, coveredEndMs, func(window *windowTotals, overlapMs int64) {
		if window.coveredMs += overlapMs; isHeld && series.channel.IsCode() {
			numbering := b.extent.reader.findNumbering(b.stream, &b.previous, b.coverage.definition)
			window.addLastState(&b.previous, numbering, overlapMs)
		}
	})
	if !isHeld {
		return
	}
	// A sample holds for at least 1 ms, even if one with another definition has the same time.
	b.visitOverlaps(series, startMs, max(measured.holdEndMs, startMs+1), func(window *windowTotals, overlapMs int64) {
		window.addHold(&b.previous, float64(overlapMs), series.period)
	})
}

// finish appends the stream's series to all. A stream without samples has one, with its newest definition.
func (b *windowBuilder) finish(all []WindowSeries) []WindowSeries {
	// Only the next sample can show that the time after the last one's hold lacks no reading.
	last := b.coverage.measureEnd(b.extent.getEndMs())
	last.gapStartMs = min(last.gapStartMs, last.holdEndMs)
	b.addStretch(last)
	if !slices.ContainsFunc(b.series, func(series *seriesTotals) bool { return series.windows != nil }) {
		b.allocateWindows(b.getSeries(b.extent.newCoverage(b.stream).definition))
	}
	for _, totals := range b.series {
		if totals.windows == nil {
			continue
		}
		b.finishCounter(totals)
		series := WindowSeries{Channel: b.stream, Definition: totals.channel}
		series.Windows = make([]Window, len(totals.windows))
		for index := range series.Windows {
			fromMs, toMs := b.grid.boundaries[index], b.grid.boundaries[index+1]
			series.Windows[index] = totals.windows[index].getWindow(fromMs, toMs-fromMs, totals.channel, totals.period)
		}
		all = append(all, series)
	}
	return all
}

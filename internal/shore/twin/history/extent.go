package history

import (
	"context"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// maxScanMarginMs limits how far beyond its range a read decodes samples. The neighbouring samples
// of a slower stream come from rollups.
const maxScanMarginMs = 60_000

// extent holds what a read needs around its range. Whether an end of the range lies in a gap, and
// what holds there, depends on the samples up to one gap threshold beyond it.
type extent struct {
	reader *Reader
	// The read visits all samples from fromMs to toMs. outerFromMs and outerToMs add the longest threshold.
	fromMs, toMs           int64
	outerFromMs, outerToMs int64
	spans                  []*Span
	// The rest has one element per stream. before has its last samples before fromMs, and after its
	// first ones from toMs. Either is nil if there are none, or none that matter.
	holes         [][]hole
	before, after []*Summary
}

// getMarginMs returns the longest gap threshold that the stream has had.
func (r *Reader) getMarginMs(stream int) (marginMs int64) {
	for index := range r.definitions[stream] {
		marginMs = max(marginMs, r.definitions[stream][index].gapThresholdMs)
	}
	return marginMs
}

// newExtent returns the extent of a range. With isAligned, its ends are multiples of rollupMs.
func (r *Reader) newExtent(ctx context.Context, fromMs, toMs int64, isAligned bool) (*extent, error) {
	var marginMs int64
	var slowStreams []int
	for stream := range r.state.Streams {
		marginMs = max(marginMs, r.getMarginMs(stream))
		if r.getMarginMs(stream) > maxScanMarginMs {
			slowStreams = append(slowStreams, stream)
		}
	}
	floorMs := int64(math.MinInt64)
	widenRange := func(marginMs int64) (int64, int64) {
		startMs, endMs := fromMs-marginMs, toMs+marginMs
		if isAligned || len(slowStreams) > 0 {
			startMs, endMs = GetRollupStart(startMs), ceilTime(endMs, rollupMs)
		}
		return max(startMs, floorMs), max(endMs, floorMs)
	}
	e := &extent{
		reader: r, before: make([]*Summary, len(r.state.Streams)), after: make([]*Summary, len(r.state.Streams)),
	}
	var err error
	if e.spans, err = r.listStreamSpans(widenRange(marginMs)); err != nil {
		return nil, err
	}
	// Only rows that arrived late are retained before the horizon.
	floorMs = min(r.state.HorizonMs, GetRollupStart(e.getRowRange().minMs))
	e.fromMs, e.toMs = widenRange(min(marginMs, maxScanMarginMs))
	e.outerFromMs, e.outerToMs = widenRange(marginMs)
	if e.holes, err = r.listHoles(e.outerFromMs, e.outerToMs); err != nil {
		return nil, err
	}
	if err := e.resolveOuterHoles(ctx); err != nil {
		return nil, err
	}
	if len(slowStreams) == 0 || len(e.spans) == 0 {
		return e, nil
	}
	return e, e.findNeighbours(ctx, slowStreams)
}

// getRowRange returns the range of the rows of all spans.
func (e *extent) getRowRange() timeRange {
	rows := emptyRange
	for _, span := range e.spans {
		rows.include(span.rows.limit().minMs)
		rows.include(span.rows.limit().maxMs)
	}
	return rows
}

// findNeighbours fills before and after for streams.
func (e *extent) findNeighbours(ctx context.Context, streams []int) error {
	// Limiting the margins to the saved rows keeps a very long interval cheap.
	rows := e.getRowRange()
	fromMs := max(e.outerFromMs, GetRollupStart(rows.minMs))
	err := e.readRollups(ctx, streams, fromMs, e.fromMs, func(stream int, summary *Summary) {
		e.before[stream] = summary
	})
	if err != nil {
		return err
	}
	toMs := min(e.outerToMs, GetRollupStart(rows.maxMs)+rollupMs)
	return e.readRollups(ctx, streams, e.toMs, toMs, func(stream int, summary *Summary) {
		if e.after[stream] == nil {
			e.after[stream] = summary
		}
	})
}

// newCoverage returns the stream's coverage at the start of the extent.
func (e *extent) newCoverage(stream int) coverage {
	definitions, newest := e.reader.definitions[stream], e.reader.state.Streams[stream].Channel
	index := slices.IndexFunc(e.reader.state.Schemas, func(channels *schema.Schema) bool {
		position, found := channels.FindChannel(newest.Name)
		return found && channels.Channels[position] == *newest
	})
	return coverage{lastMs: e.outerFromMs - 1, definition: &definitions[index], waiting: e.holes[stream]}
}

// getEndMs returns the time up to which the read knows that no further sample exists.
func (e *extent) getEndMs() int64 { return min(e.outerToMs, e.reader.state.TimeMs) }

func (e *extent) newSummarizer(stream int, getEndMs func(int64) int64, emit func(*Summary)) *summarizer {
	return &summarizer{
		definitions: e.reader.definitions[stream], getEndMs: getEndMs, coverage: e.newCoverage(stream), emit: emit,
	}
}

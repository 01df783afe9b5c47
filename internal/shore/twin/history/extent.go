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
	// spans has every span that can make a rollup stale, and all others if hasAllSpans. rows covers every sample and
	// rollup.
	spans       []*Span
	hasAllSpans bool
	rows        timeRange
	// files holds the rollups from sealedFromMs on.
	files        []rollupFile
	sealedFromMs int64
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

// newExtent returns the extent of a range. With isAligned, it is for a read of rollups: its ends are multiples of
// rollupMs, and it reaches beyond the horizon.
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
	startMs, endMs := widenRange(marginMs)
	err := e.listContents(startMs, endMs, isAligned, isAligned || len(slowStreams) > 0)
	if err != nil {
		return nil, err
	}
	// A lost file in the margins must not keep the range from being sealed.
	e.files = slices.DeleteFunc(e.files, func(file rollupFile) bool {
		return r.isSealing && (file.toMs <= fromMs || file.fromMs >= toMs) && r.archive.isLost(&file)
	})
	// Only rows that arrived late are retained before that. From there on, a sample that is not found did not exist.
	floorMs = min(e.sealedFromMs, GetRollupStart(e.rows.minMs))
	e.fromMs, e.toMs = widenRange(min(marginMs, maxScanMarginMs))
	e.outerFromMs, e.outerToMs = widenRange(marginMs)
	if e.holes, err = r.listHoles(e.outerFromMs, e.outerToMs); err != nil {
		return nil, err
	}
	if err := e.resolveOuterHoles(ctx); err != nil {
		return nil, err
	}
	if len(slowStreams) == 0 || e.rows == emptyRange {
		return e, nil
	}
	return e, e.findNeighbours(ctx, slowStreams)
}

// maxUnindexedRangeMs is the longest range whose rollups are cheaper to visit than the manifest of partitions is.
const maxUnindexedRangeMs = 2 * blockMs

// listContents sets the spans, the files and the rows of a range.
func (e *extent) listContents(fromMs, toMs int64, isAligned, needsRollups bool) (err error) {
	r, sealedToMs := e.reader, toMs
	e.rows, e.hasAllSpans, e.sealedFromMs = emptyRange, !isAligned, r.state.HorizonMs
	if isAligned {
		// Rows before the rollups' horizon are in no file of rollups.
		e.sealedFromMs, sealedToMs = r.state.RollupHorizonMs, min(toMs, r.state.RollupHorizonMs)
	}
	if e.spans, err = r.listLaneSpans(fromMs, toMs, sealedToMs, r.findLanes()); err != nil {
		return err
	}
	for _, span := range e.spans {
		e.rows.includeRange(span.rows)
	}
	if needsRollups {
		e.files, err = r.archive.listRollupFiles(r.openIterator, max(fromMs, e.sealedFromMs), toMs)
	}
	if !isAligned || err != nil || r.archive.store.Sealed == nil {
		return err
	} else if fromMs >= r.state.HorizonMs && toMs-fromMs <= maxUnindexedRangeMs {
		e.rows.includeRange(timeRange{fromMs, toMs - 1})
		return nil
	}
	for index := range e.files {
		e.rows.includeRange(timeRange{max(e.files[index].fromMs, e.sealedFromMs), e.files[index].toMs - 1})
	}
	partitions, err := r.listPartitions(fromMs, toMs)
	for index := range partitions {
		e.rows.includeRange(partitions[index].rows)
	}
	return err
}

// listSpans returns the spans that overlap a part of the extent, in the order of Reader.listStreamSpans.
func (e *extent) listSpans(fromMs, toMs int64) ([]*Span, error) {
	if !e.hasAllSpans && e.reader.archive.store.Sealed != nil {
		return e.reader.listStreamSpans(fromMs, toMs)
	}
	return slices.DeleteFunc(slices.Clone(e.spans), func(span *Span) bool { return !span.rows.overlaps(fromMs, toMs) }),
		nil
}

// findNeighbours fills before and after for streams.
func (e *extent) findNeighbours(ctx context.Context, streams []int) error {
	// Limiting the margins to the saved rows keeps a very long interval cheap.
	rows := e.rows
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
		endMs: math.MinInt64,
	}
}

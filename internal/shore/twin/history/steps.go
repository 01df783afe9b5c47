package history

import (
	"cmp"
	"context"
	"slices"
	"sync"
)

// maxBatchRollupCount limits the rollups that ReadSteps holds at one time, summed over its streams.
const maxBatchRollupCount = 1 << 14

// ReadSteps evaluates query for all streams. It takes a window from its rollups if they give the same
// values as its samples, which they do unless a step or the start of a range lies among those.
// Only the other windows are decoded, unless listRecent has their samples.
func (r *Reader) ReadSteps(ctx context.Context, query StepQuery, listRecent func() RecentSamples) (Steps, error) {
	if err := query.Validate(); err != nil {
		return Steps{}, err
	}
	r.isDeferring = !query.MayDecode || query.Statistic == StatisticCost
	fromMs, toMs := query.StartMs-max(query.RangeMs-1, 0), query.GetTime(query.StepCount-1)+1
	e, err := r.newExtent(ctx, fromMs, toMs, true)
	if err != nil || len(e.spans) == 0 {
		return Steps{IncompleteChannels: e.listIncompleteStreams(&query)}, err
	}
	if query.Statistic == StatisticCost {
		isUnused := func(span *Span) bool { return !query.overlaps(span.rows.limit().minMs, span.rows.limit().maxMs) }
		r.deferDecoding(slices.DeleteFunc(e.spans, isUnused), r.listStreams(), fromMs, toMs)
		return Steps{DeferredReadingCount: r.deferredReadingCount}, nil
	}
	read := stepRead{
		extent: e, query: &query, builders: make([]stepBuilder, len(r.state.Streams)),
		getRecent: sync.OnceValue(listRecent),
	}
	for stream := range read.builders {
		read.builders[stream] = stepBuilder{
			query: &query, definitions: r.definitions[stream], coverage: e.newCoverage(stream),
		}
	}
	if query.Statistic.IsInstant() {
		// The samples before and after a step decide what holds at it.
		fromMs, toMs = e.fromMs, e.toMs
		read.addNeighbours(e.before)
	}
	rows := e.getRowRange()
	fromMs = GetRollupStart(max(fromMs, e.fromMs, rows.minMs))
	toMs = ceilTime(min(toMs, e.toMs, rows.maxMs+1), rollupMs)
	batchMs := int64(max(maxBatchRollupCount/len(read.builders), 1)) * rollupMs
	for ; fromMs < toMs; fromMs += batchMs {
		if err := read.readBatch(ctx, fromMs, min(fromMs+batchMs, toMs)); err != nil {
			return Steps{}, err
		}
	}
	if r.deferredReadingCount > 0 {
		return Steps{DeferredReadingCount: r.deferredReadingCount}, nil
	}
	if query.Statistic.IsInstant() {
		read.addNeighbours(e.after)
	}
	result := Steps{IncompleteChannels: e.listIncompleteStreams(&query)}
	for stream := range read.builders {
		result.Series = read.builders[stream].finish(result.Series, stream, e.getEndMs())
	}
	return result, nil
}

// deferDecoding counts the readings that a scan of streams would decode from those of spans that overlap a range.
func (r *Reader) deferDecoding(spans []*Span, streams []int, fromMs, toMs int64) {
	for _, span := range spans {
		if span.rows.overlaps(fromMs, toMs) && slices.ContainsFunc(streams, func(stream int) bool {
			_, found := FindColumn(span.Schema, span.Priority, r.state.Streams[stream].Channel.Name)
			return found
		}) {
			r.deferredReadingCount += span.rowCount * uint64(len(span.GetChannels()))
		}
	}
}

// listIncompleteStreams returns the streams that lack readings which query would use. e may be nil.
func (e *extent) listIncompleteStreams(query *StepQuery) (streams []int) {
	for stream := 0; e != nil && stream < len(e.holes); stream++ {
		if slices.ContainsFunc(e.holes[stream], func(missing hole) bool {
			// Rows that are only in transit are no cause for a warning.
			return missing.reason != GapNoData && !missing.isInTransit && !missing.isVoid &&
				query.overlaps(missing.minMs, missing.maxMs)
		}) {
			streams = append(streams, stream)
		}
	}
	return streams
}

// stepRead is the state of one call of ReadSteps.
type stepRead struct {
	*extent
	query *StepQuery
	// builders has one element per stream.
	builders  []stepBuilder
	getRecent func() RecentSamples
}

// addNeighbours adds the samples outside the extent. No step lies among them.
func (s *stepRead) addNeighbours(summaries []*Summary) {
	for stream, summary := range summaries {
		s.builders[stream].addSummary(summary)
	}
}

// streamBatch holds one stream's part of a batch of rollup windows.
type streamBatch struct {
	// summaries are the rollups of the windows that are not decoded.
	summaries []*Summary
	// decoded holds the ranges to decode, in ascending order, at most one per window.
	decoded    []timeRange
	summarizer *summarizer
}

// readBatch passes the windows from fromMs to toMs to the builders.
func (s *stepRead) readBatch(ctx context.Context, fromMs, toMs int64) error {
	batches := make([]streamBatch, len(s.builders))
	err := s.readRollups(ctx, s.reader.listStreams(), fromMs, toMs, func(stream int, summary *Summary) {
		batch, startMs := &batches[stream], GetRollupStart(summary.firstMs)
		if count := len(batch.decoded); count > 0 && batch.decoded[count-1].minMs >= startMs {
			return
		}
		if s.query.canUse(summary) {
			batch.summaries = append(batch.summaries, summary)
			return
		}
		for len(batch.summaries) > 0 && batch.summaries[len(batch.summaries)-1].firstMs >= startMs {
			batch.summaries = batch.summaries[:len(batch.summaries)-1]
		}
		if needed := s.getNeededRange(stream, startMs); needed.minMs <= needed.maxMs {
			batch.decoded = append(batch.decoded, needed)
		}
	})
	if err == nil {
		err = s.decodeBatch(ctx, batches)
	}
	for stream := range batches {
		s.addRollupsBefore(stream, &batches[stream], toMs)
	}
	if err == nil {
		err = ctx.Err()
	}
	return err
}

// getNeededRange returns the part of the window at startMs whose samples can affect a step of stream.
func (s *stepRead) getNeededRange(stream int, startMs int64) timeRange {
	beforeMs, afterMs := s.query.RangeMs, int64(0)
	if s.query.Statistic.IsInstant() {
		beforeMs, afterMs = s.reader.getMarginMs(stream), s.reader.getMarginMs(stream)
	}
	first, end := s.query.FindStep(startMs-afterMs), s.query.FindStep(startMs+rollupMs+beforeMs)
	if first >= end {
		return emptyRange
	}
	return timeRange{
		minMs: max(startMs, s.query.GetTime(first)-beforeMs),
		maxMs: min(startMs+rollupMs-1, s.query.GetTime(end-1)+afterMs),
	}
}

func (s *stepRead) addRollupsBefore(stream int, batch *streamBatch, timeMs int64) {
	for ; len(batch.summaries) > 0 && batch.summaries[0].firstMs < timeMs; batch.summaries = batch.summaries[1:] {
		s.builders[stream].addSummary(batch.summaries[0])
	}
}

// decodeBatch decodes the ranges of all batches in one scan, because one span can cover many of them.
func (s *stepRead) decodeBatch(ctx context.Context, batches []streamBatch) error {
	var streams []int
	all := emptyRange
	for stream := range batches {
		batch := &batches[stream]
		if len(batch.decoded) == 0 {
			continue
		}
		// A Summary stays in its window, so that the rollups between two decoded windows keep their order.
		getEndMs := func(firstMs int64) int64 { return min(s.query.findCut(firstMs)+1, getWindowEnd(firstMs)) }
		batch.summarizer = s.newSummarizer(stream, getEndMs, func(summary *Summary) {
			s.addRollupsBefore(stream, batch, summary.firstMs)
			s.builders[stream].addSummary(summary)
		})
		defer batch.summarizer.flush()
		needed := timeRange{minMs: batch.decoded[0].minMs, maxMs: batch.decoded[len(batch.decoded)-1].maxMs}
		if samples, found := s.findRecentSamples(s.getRecent(), stream, needed); found {
			batch.addSamples(samples, s.query.IsOfBounds)
			continue
		}
		streams = append(streams, stream)
		all.include(needed.minMs)
		all.include(needed.maxMs)
	}
	if len(streams) == 0 {
		return nil
	}
	spans := slices.DeleteFunc(slices.Clone(s.spans), func(span *Span) bool {
		return !slices.ContainsFunc(streams, func(stream int) bool { return batches[stream].needs(span.rows) })
	})
	if s.reader.isDeferring {
		s.reader.deferDecoding(spans, streams, all.minMs, all.maxMs+1)
		return nil
	}
	return s.reader.scanRange(ctx, spans, streams, all.minMs, all.maxMs+1, func(stream int, samples []Sample) error {
		batches[stream].addSamples(samples, s.query.IsOfBounds)
		return nil
	})
}

// addSamples summarizes those of the stream's next samples that lie in a range to decode.
func (b *streamBatch) addSamples(samples []Sample, isOfBounds bool) {
	for _, sample := range samples {
		for len(b.decoded) > 0 && b.decoded[0].maxMs < sample.TimeMs {
			b.decoded = b.decoded[1:]
		}
		if len(b.decoded) == 0 || sample.TimeMs < b.decoded[0].minMs {
			continue
		}
		if isOfBounds {
			// A run has no sum of bounds, so each sample forms its own.
			b.summarizer.flush()
		}
		b.summarizer.addSample(sample)
	}
}

// needs reports whether rows overlaps a range to decode.
func (b *streamBatch) needs(rows timeRange) bool {
	index, _ := slices.BinarySearchFunc(b.decoded, rows.minMs, func(decoded timeRange, timeMs int64) int {
		return cmp.Compare(decoded.maxMs, timeMs)
	})
	return index < len(b.decoded) && b.decoded[index].minMs <= rows.maxMs
}

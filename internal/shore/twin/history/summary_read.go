package history

import (
	"cmp"
	"context"
	"slices"
)

// A read holds at most maxBatchRollupCount rollup windows at one time, summed over its streams, each with up to ten
// Summaries of a minute. It holds only the cachedRollupCount that fit in a core's cache, unless a day has more.
const maxBatchRollupCount, cachedRollupCount = 1 << 13, 1 << 10

// summaryRead passes each stream's Summaries to visit, in order of time. It takes a rollup window from its rollups if
// canUse accepts them all, and otherwise decodes it.
type summaryRead struct {
	*extent
	canUse func(*Summary) bool
	// getNeededRange returns the part of the window at startMs that is decoded for stream.
	getNeededRange func(stream int, startMs int64) timeRange
	// getEndMs returns the end of a decoded Summary that starts at firstMs.
	getEndMs func(firstMs int64) int64
	// findRecent, which may be nil, returns the samples of a range if they need no decoding.
	findRecent func(stream int, needed timeRange) ([]Sample, bool)
	// isPerSample gives each decoded sample its own Summary.
	isPerSample bool
	visit       func(stream int, summary *Summary)
}

// streamBatch holds one stream's part of a batch of rollup windows.
type streamBatch struct {
	// summaries are the rollups of the windows that are not decoded.
	summaries []*Summary
	// decoded holds the ranges to decode, in ascending order, at most one per window.
	decoded    []timeRange
	summarizer *summarizer
}

// readRange reads the part of a range that has rows.
func (s *summaryRead) readRange(ctx context.Context, fromMs, toMs int64) (err error) {
	if s.rows == emptyRange {
		return nil
	}
	fromMs = GetRollupStart(max(fromMs, s.fromMs, s.rows.minMs))
	toMs = ceilTime(min(toMs, s.toMs, s.rows.maxMs+1), rollupMs)
	streamCount := int64(max(len(s.holes), 1))
	batchMs := min(max(floorTime(cachedRollupCount/streamCount*rollupMs, blockMs), blockMs),
		max(maxBatchRollupCount/streamCount, 1)*rollupMs)
	for fromMs < toMs && err == nil {
		// A batch ends with a block if it can, so that each is parsed once.
		endMs := min(floorTime(fromMs+batchMs, min(batchMs, blockMs)), toMs)
		err, fromMs = cmp.Or(s.readBatch(ctx, fromMs, endMs), ctx.Err()), endMs
	}
	return err
}

func (s *summaryRead) readBatch(ctx context.Context, fromMs, toMs int64) error {
	ranges, err := s.loadRollups(ctx, s.reader.listStreams(), fromMs, toMs)
	if err != nil {
		return err
	}
	isRetained, err := s.matchRetainedSamples(ctx, ranges)
	if err != nil {
		return err
	}
	batches := make([]streamBatch, len(ranges))
	for stream := range ranges {
		batches[stream].summaries = make([]*Summary, 0, len(ranges[stream].rollups))
		for index := range ranges[stream].rollups {
			window := &ranges[stream].rollups[index]
			hasSamples, hasExpired := isRetained[window]
			s.planWindow(&batches[stream], stream, window, fromMs+int64(index)*rollupMs, hasExpired && !hasSamples)
		}
	}
	err = s.decodeBatch(ctx, batches)
	for stream := range batches {
		s.visitRollupsBefore(stream, &batches[stream], toMs)
	}
	return err
}

func (s *summaryRead) canUseAll(summaries []Summary) bool {
	for index := range summaries {
		if !s.canUse(&summaries[index]) {
			return false
		}
	}
	return true
}

// planWindow adds the window at startMs to batch. If it lacksSamples, a rollup that is of no use becomes a gap.
func (s *summaryRead) planWindow(batch *streamBatch, stream int, window *rollup, startMs int64, lacksSamples bool) {
	if !lacksSamples && (!s.canUseAll(window.head) || !s.canUseAll(window.tail)) {
		if needed := s.getNeededRange(stream, startMs); needed.minMs <= needed.maxMs {
			batch.decoded = append(batch.decoded, needed)
		}
		return
	}
	for _, part := range [...][]Summary{window.head, window.tail} {
		for index := range part {
			if summary := &part[index]; !lacksSamples || s.canUse(summary) {
				batch.summaries = append(batch.summaries, summary)
			} else {
				batch.summaries = append(batch.summaries, summary.replaceByGap())
			}
		}
	}
}

// matchRetainedSamples tells, for each sealed window before the horizon that the read would decode, whether all of its
// samples are left. Only those that arrived late are.
func (s *summaryRead) matchRetainedSamples(ctx context.Context, ranges []rollupRange) (map[*rollup]bool, error) {
	r, isRetained := s.reader, map[*rollup]bool{}
	matcher := sampleMatcher{reader: r}
	for stream := range ranges {
		target := &ranges[stream]
		target.visitParts(timeRange{target.fromMs, r.state.HorizonMs - 1}, func(window *rollup, part timeRange) {
			if window.file != nil && !s.canUseAll(window.head) {
				isRetained[window] = false
				matcher.addWindow(stream, part.minMs, window, window.head)
			}
		})
	}
	if len(isRetained) == 0 {
		return nil, nil
	}
	fromMs, toMs := matcher.times.minMs, matcher.times.maxMs+1
	spans, err := s.listSpans(fromMs, toMs)
	if err != nil || r.isDeferring && r.deferDecoding(spans, r.listStreams(), fromMs, toMs) {
		return isRetained, err
	}
	return isRetained, matcher.matchSamples(ctx, spans, isRetained)
}

func (s *summaryRead) visitRollupsBefore(stream int, batch *streamBatch, timeMs int64) {
	for ; len(batch.summaries) > 0 && batch.summaries[0].firstMs < timeMs; batch.summaries = batch.summaries[1:] {
		s.visit(stream, batch.summaries[0])
	}
}

// decodeBatch decodes the ranges of all batches in one scan, because one span can cover many of them.
func (s *summaryRead) decodeBatch(ctx context.Context, batches []streamBatch) error {
	var streams []int
	all := emptyRange
	for stream := range batches {
		batch := &batches[stream]
		if len(batch.decoded) == 0 {
			continue
		}
		// A Summary stays in its window, so that the rollups between two decoded windows keep their order.
		getEndMs := func(firstMs int64) int64 { return min(s.getEndMs(firstMs), getWindowEnd(firstMs)) }
		batch.summarizer = s.newSummarizer(stream, getEndMs, func(summary *Summary) {
			s.visitRollupsBefore(stream, batch, summary.firstMs)
			s.visit(stream, summary)
		})
		defer batch.summarizer.flush()
		needed := timeRange{minMs: batch.decoded[0].minMs, maxMs: batch.decoded[len(batch.decoded)-1].maxMs}
		if s.findRecent != nil {
			if samples, found := s.findRecent(stream, needed); found {
				batch.addSamples(samples, s.isPerSample)
				continue
			}
		}
		streams = append(streams, stream)
		all.includeRange(needed)
	}
	if len(streams) == 0 {
		return nil
	}
	spans, err := s.listSpans(all.minMs, all.maxMs+1)
	spans = slices.DeleteFunc(spans, func(span *Span) bool {
		return !slices.ContainsFunc(streams, func(stream int) bool { return batches[stream].needs(span.rows) })
	})
	if err != nil || s.reader.isDeferring && s.reader.deferDecoding(spans, streams, all.minMs, all.maxMs+1) {
		return err
	}
	return s.reader.scanRange(ctx, spans, streams, all.minMs, all.maxMs+1, func(stream int, samples []Sample) error {
		batches[stream].addSamples(samples, s.isPerSample)
		return nil
	})
}

// addSamples summarizes those of the stream's next samples that lie in a range to decode.
func (b *streamBatch) addSamples(samples []Sample, isPerSample bool) {
	for _, sample := range samples {
		for len(b.decoded) > 0 && b.decoded[0].maxMs < sample.TimeMs {
			b.decoded = b.decoded[1:]
		}
		if len(b.decoded) == 0 || sample.TimeMs < b.decoded[0].minMs {
			continue
		}
		if isPerSample {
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

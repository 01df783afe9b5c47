package history

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxGroupSampleCount limits the samples of the spans that are decoded in parallel.
	maxGroupSampleCount = 1 << 18
	// maxPendingSampleCount limits the decoded samples that wait for an overlapping span.
	maxPendingSampleCount = 1 << 20
)

// scan merges overlapping spans into ascending samples without duplicates.
//
// It decodes spans in the order of their oldest row, so a sample is final once it is older than
// the next span. If too many samples wait, a pass ends early and another starts from there.
type scan struct {
	reader *Reader
	// streams holds indexes into the reader's streams.
	streams []int
	// emit receives the next samples of the reader's stream at an index. It may modify them.
	emit       func(stream int, samples []Sample) error
	maxPending int
	// The current pass covers fromMs, inclusive, to endMs, exclusive.
	fromMs, endMs int64
	pending       [][]Sample
}

// selection is a span with the columns that a scan reads.
type selection struct {
	span *Span
	// columns[i] is the lane index of the scan's stream at positions[i].
	columns, positions []int
	samples            [][]Sample
}

// scanRange emits the samples of streams in a range. spans is ordered as by listSpans.
func (r *Reader) scanRange(ctx context.Context, spans []*Span, streams []int, fromMs, toMs int64, emit func(int, []Sample) error) error {
	if err := r.archive.limiter.scans.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.archive.limiter.scans.Release(1)
	state := scan{reader: r, streams: streams, emit: emit, maxPending: r.maxPending, pending: make([][]Sample, len(streams))}
	for state.fromMs = fromMs; state.fromMs < toMs; state.fromMs = state.endMs {
		state.endMs = toMs
		if err := state.runPass(ctx, spans); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) runPass(ctx context.Context, spans []*Span) error {
	for isFirst := true; len(spans) > 0; isFirst = false {
		var group []*selection
		group, spans = s.selectGroup(spans)
		if err := s.decodeGroup(ctx, group, isFirst && len(spans) == 0); err != nil {
			return err
		}
		for _, selected := range group {
			for index, position := range selected.positions {
				s.pending[position] = mergeSamples(s.pending[position], selected.samples[index])
			}
		}
		finalMs := s.endMs
		if len(spans) > 0 {
			finalMs = min(finalMs, spans[0].rows.minMs)
		}
		if err := s.emitBefore(finalMs); err != nil {
			return err
		}
		s.limitPending()
	}
	return nil
}

// selectGroup takes the next spans to decode from the front of spans.
func (s *scan) selectGroup(spans []*Span) (group []*selection, rest []*Span) {
	sampleCount := 0
	for ; len(spans) > 0 && len(group) < s.reader.archive.limiter.getGroupSize() && sampleCount < maxGroupSampleCount; spans = spans[1:] {
		if !spans[0].rows.overlaps(s.fromMs, s.endMs) {
			continue
		}
		selected := &selection{span: spans[0]}
		for position, stream := range s.streams {
			if column, found := selected.span.findColumn(s.reader.state.Streams[stream].Channel.Name); found {
				selected.columns, selected.positions = append(selected.columns, column), append(selected.positions, position)
			}
		}
		if len(selected.columns) > 0 {
			group = append(group, selected)
			sampleCount += len(selected.columns) * int(selected.span.rowCount)
		}
	}
	return group, spans
}

// decodeGroup decodes in parallel. A group that is a whole pass may burst; see Limiter.
func (s *scan) decodeGroup(ctx context.Context, group []*selection, isWholePass bool) error {
	limiter := s.reader.archive.limiter
	isBurst := isWholePass && limiter.tryBurst(len(group))
	if isBurst {
		defer limiter.decoders.Release(int64(limiter.decoderCount))
	}
	decode := func(selected *selection) error {
		if !isBurst {
			if err := limiter.decoders.Acquire(ctx, 1); err != nil {
				return err
			}
			defer limiter.decoders.Release(1)
		}
		return s.decodeSelection(selected)
	}
	if len(group) == 1 {
		return decode(group[0])
	}
	var workers errgroup.Group
	for _, selected := range group {
		workers.Go(func() error { return decode(selected) })
	}
	return workers.Wait()
}

// decodeSelection fills selected.samples. It steps back over a bad checkpoint.
func (s *scan) decodeSelection(selected *selection) error {
	replay := replayer{archive: s.reader.archive, source: s.reader.openIterator}
	for stepCount := 0; ; stepCount++ {
		selected.samples = make([][]Sample, len(selected.columns))
		for index := range selected.samples {
			selected.samples[index] = make([]Sample, 0, selected.span.rowCount)
		}
		decoder, err := replay.seekStart(selected.span, stepCount)
		if err == nil {
			err = replay.decodeSpan(selected.span, decoder, func(rows *schema.Block) bool { return selected.collectRows(rows, s.fromMs, s.endMs) })
		}
		if !errors.Is(err, errCorrupt) || stepCount == maxStepCount {
			return err
		}
	}
}

// collectRows adds the samples of rows that are in a range, and reports whether later rows can be.
func (s *selection) collectRows(rows *schema.Block, fromMs, toMs int64) bool {
	channels := s.span.GetChannels()
	for row, timeMs := range rows.Times {
		if timeMs >= toMs && !s.span.isUnordered {
			return false
		}
		if timeMs < fromMs || timeMs >= toMs {
			continue
		}
		for index, column := range s.columns {
			if cell := row*rows.Width + column; rows.Qualities[cell] != schema.Absent {
				s.samples[index] = append(s.samples[index], Sample{
					TimeMs: timeMs, Value: rows.Values[cell], Bound: rows.Bounds[cell], Quality: rows.Qualities[cell], Kind: channels[column].Kind,
					isBackfill: s.span.IsBackfill,
				})
			}
		}
	}
	return true
}

// mergeSamples adds samples, in any order, to the ascending list merged, and keeps one per time.
func mergeSamples(merged, samples []Sample) []Sample {
	start := max(len(merged), 1)
	if len(merged) == 0 {
		merged = samples
	} else {
		merged = append(merged, samples...)
	}
	for start < len(merged) && merged[start-1].TimeMs < merged[start].TimeMs {
		start++
	}
	if start >= len(merged) {
		return merged
	}
	slices.SortStableFunc(merged, func(a, b Sample) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	unique := merged[:1]
	for _, sample := range merged[1:] {
		last := &unique[len(unique)-1]
		if sample.TimeMs != last.TimeMs {
			unique = append(unique, sample)
		} else {
			*last = chooseSample(*last, sample)
		}
	}
	return unique
}

// chooseSample returns the one of two samples with one time that history keeps: the tighter, or
// else the first. A caller can give two readings one timestamp, so backfill replaces a live sample,
// on which clients may have acted, only if it can be a tighter copy of it.
func chooseSample(first, second Sample) Sample {
	if first.isBackfill && !second.isBackfill {
		first, second = second, first
	}
	if second.Quality != first.Quality || second.Bound >= first.Bound {
		return first
	}
	if second.isBackfill && !first.isBackfill {
		const roundingMargin = 1 + 0x1p-40
		if math.Abs(second.Value.Float()-first.Value.Float()) > (first.Bound+second.Bound)*roundingMargin {
			return first
		}
		second.isBackfill = false
	}
	return second
}

// countBefore returns how many of the ascending samples are before timeMs.
func countBefore(samples []Sample, timeMs int64) int {
	count, _ := slices.BinarySearchFunc(samples, timeMs, func(sample Sample, timeMs int64) int { return cmp.Compare(sample.TimeMs, timeMs) })
	return count
}

func (s *scan) emitBefore(timeMs int64) error {
	for position, samples := range s.pending {
		if count := countBefore(samples, timeMs); count > 0 {
			for index := range count {
				samples[index].isBackfill = false
			}
			if err := s.emit(s.streams[position], samples[:count]); err != nil {
				return err
			}
			s.pending[position] = samples[:copy(samples, samples[count:])]
		}
	}
	return nil
}

// limitPending moves the end of the pass back if too many samples wait. Some stream keeps a
// sample, so the pass still makes progress.
func (s *scan) limitPending() {
	total := 0
	for _, samples := range s.pending {
		total += len(samples)
	}
	if total <= s.maxPending {
		return
	}
	keepCount := max(s.maxPending/2/len(s.pending), 1)
	for _, samples := range s.pending {
		if len(samples) > keepCount {
			s.endMs = min(s.endMs, samples[keepCount].TimeMs)
		}
	}
	for position, samples := range s.pending {
		s.pending[position] = samples[:countBefore(samples, s.endMs)]
	}
}

package history

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxGroupSampleCount limits the samples of the spans that are decoded in parallel.
	maxGroupSampleCount = 1 << 18
	// maxPendingSampleCount limits the decoded samples that wait for an overlapping span.
	maxPendingSampleCount = 1 << 20
	// A Page ends at the first change of key after pageSize samples.
	pageSize = 8192
)

// scan merges overlapping spans into ascending samples, one per reading.
//
// It decodes spans in the order of their oldest row, so a sample is final once it is older than
// the next span. If too many samples wait, a pass ends early and another starts from there.
type scan struct {
	reader *Reader
	// streams holds indexes into the reader's streams.
	streams []int
	// emit receives the next samples of the reader's stream at an index, about pageSize at most.
	// It may modify them, and may return a *Pause.
	emit       func(stream int, samples []Sample) error
	maxPending int
	// The rest of the current pass covers start, inclusive, to end, exclusive.
	start, end sampleKey
	pending    [][]Sample
	// emittedEnds holds the key after each stream's emitted samples. A pause can leave it past start.
	emittedEnds []sampleKey
	replayers   replayerCache
}

// selection is a span with the columns that a scan reads.
type selection struct {
	span   *Span
	replay *replayer
	// columns[i] is the lane index of the scan's stream at indexes[i].
	// schemaIndexes[i] is the Sample.schemaIndex of that stream's samples in the span.
	columns, indexes []int
	schemaIndexes    []uint16
	samples          [][]Sample
}

// scanRange emits the samples of streams in a range. spans is ordered as by listStreamSpans.
func (r *Reader) scanRange(
	ctx context.Context, spans []*Span, streams []int, fromMs, toMs int64, emit func(int, []Sample) error,
) error {
	disputes, err := r.listDisputes(fromMs, toMs)
	if err != nil {
		return err
	}
	state := scan{
		reader:  r,
		streams: streams,
		emit: func(stream int, samples []Sample) error {
			return emit(stream, applyDisputes(samples, disputes[stream]))
		},
		maxPending:  r.maxPending,
		pending:     make([][]Sample, len(streams)),
		emittedEnds: slices.Repeat([]sampleKey{{timeMs: fromMs}}, len(streams)),
	}
	for state.start = (sampleKey{timeMs: fromMs}); state.start.timeMs < toMs; state.start = state.end {
		state.end = sampleKey{timeMs: toMs}
		if err := state.runPass(ctx, spans); err != nil {
			clear(state.pending)
			state.replayers = replayerCache{}
			if err := finishPause(err); err != nil {
				return err
			}
			state.end = state.start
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
			for column, index := range selected.indexes {
				s.pending[index] = mergeSamples(s.pending[index], selected.samples[column])
			}
		}
		final := s.end
		if len(spans) > 0 && spans[0].rows.minMs <= final.timeMs {
			final = sampleKey{timeMs: spans[0].rows.minMs}
		}
		if err := s.emitBefore(final); err != nil {
			return err
		}
		s.limitPending()
	}
	return nil
}

// selectGroup takes the next spans to decode from the front of spans.
func (s *scan) selectGroup(spans []*Span) (group []*selection, rest []*Span) {
	sampleCount, groupSize := 0, s.reader.archive.limiter.getGroupSize()
	for ; len(spans) > 0 && len(group) < groupSize && sampleCount < maxGroupSampleCount; spans = spans[1:] {
		if !spans[0].rows.overlaps(s.start.timeMs, s.end.timeMs+1) {
			continue
		}
		selected := &selection{span: spans[0]}
		schemaIndex := slices.Index(s.reader.state.Schemas, selected.span.Schema)
		for index, stream := range s.streams {
			name := s.reader.state.Streams[stream].Channel.Name
			if column, found := FindColumn(selected.span.Schema, selected.span.Priority, name); found {
				selected.columns, selected.indexes = append(selected.columns, column), append(selected.indexes, index)
				selected.schemaIndexes = append(selected.schemaIndexes,
					s.reader.definitions[stream][schemaIndex].schemaIndex)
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
	tasks, err := s.assignReplayers(slices.DeleteFunc(slices.Clone(group), s.loadCached))
	if err == nil && len(tasks) > 0 {
		err = throttle.Wait(ctx)
	}
	if err != nil {
		return err
	}
	limiter := s.reader.archive.limiter
	isBurst := isWholePass && limiter.tryBurst(len(tasks))
	if isBurst {
		defer limiter.decoders.Release(int64(limiter.decoderCount))
	}
	decode := func(selected *selection) error {
		if !isBurst {
			if err := limiter.decoders.Acquire(ctx, 1); err != nil {
				return err
			}
			defer limiter.decoders.Release(1)
			release, err := admitDecoding(ctx)
			if err != nil {
				return err
			}
			defer release()
		}
		return s.decodeAndCache(selected)
	}
	runTask := func(task []*selection) (err error) {
		for index := 0; index < len(task) && err == nil; index++ {
			err = decode(task[index])
		}
		return err
	}
	if len(tasks) == 1 {
		return runTask(tasks[0])
	}
	var workers errgroup.Group
	for _, task := range tasks {
		workers.Go(func() error { return runTask(task) })
	}
	return workers.Wait()
}

// assignReplayers splits group into tasks, whose selections share a replayer and so decode one after the other.
func (s *scan) assignReplayers(group []*selection) (tasks [][]*selection, err error) {
	for _, selected := range group {
		if selected.replay, err = s.replayers.getReplayer(s.reader, selected.span); err != nil {
			return nil, err
		}
		index := slices.IndexFunc(tasks, func(task []*selection) bool { return task[0].replay == selected.replay })
		if index < 0 {
			index, tasks = len(tasks), append(tasks, nil)
		}
		tasks[index] = append(tasks[index], selected)
	}
	return tasks, nil
}

// decodeRange fills s.samples. It steps back over a bad checkpoint.
func (s *selection) decodeRange(start, end sampleKey) error {
	for stepCount := 0; ; stepCount++ {
		s.samples = make([][]Sample, len(s.columns))
		for index := range s.samples {
			s.samples[index] = make([]Sample, 0, s.span.rowCount)
		}
		decoder, err := s.replay.seekStart(s.span, stepCount)
		if err == nil {
			var rowCount uint64
			err = s.replay.decodeSpan(s.span, decoder, func(frame decodedFrame) bool {
				rowCount += uint64(max(len(frame.rows.Times), 1))
				return s.collectRows(frame, start, end) && rowCount != s.span.rowLimit
			})
		}
		if !errors.Is(err, errCorrupt) || stepCount == maxStepCount {
			return err
		}
	}
}

// collectRows adds the samples of frame from start, inclusive, to end, exclusive, and reports whether
// later rows can be in that range.
func (s *selection) collectRows(frame decodedFrame, start, end sampleKey) bool {
	rows, tags := frame.rows, frame.tags
	channels := s.span.GetChannels()
	for row, timeMs := range rows.Times {
		if timeMs > end.timeMs && !s.span.isUnordered {
			return false
		}
		sample := Sample{TimeMs: timeMs, origin: s.span.TimestampScope, IsTimeEstimated: frame.isTimeEstimated}
		if s.span.IsBackfill {
			sample.source = sourceBackfill
		}
		if len(tags) > 0 && tags[0].Row == uint64(row) {
			tag := tags[0]
			if tags = tags[1:]; tag.IsRepeat {
				continue
			}
			if tag.IsCorrection {
				sample.source, sample.correctionIndex = sample.source|sourceCorrection, packIndex(tag.Index)
			} else {
				sample.source, sample.origin = sample.source|sourceTagged, sample.origin+uint32(tag.Index)
			}
			sample.IsTimeEstimated = sample.IsTimeEstimated || tag.IsTimeEstimated
		}
		if !s.isInRange(&sample, start, end) {
			continue
		}
		for index, column := range s.columns {
			if cell := row*rows.Width + column; rows.Qualities[cell] != schema.Absent {
				sample.Value, sample.Bound = rows.Values[cell], rows.Bounds[cell]
				sample.Quality = rows.Qualities[cell]
				sample.Kind, sample.schemaIndex = channels[column].Kind, s.schemaIndexes[index]
				s.samples[index] = append(s.samples[index], sample)
			}
		}
	}
	return true
}

func (s *selection) isInRange(sample *Sample, start, end sampleKey) bool {
	at := sample.getKey()
	return !at.isBefore(start) && at.isBefore(end) && sample.TimeMs >= s.span.rows.minMs
}

func (s *scan) emitBefore(end sampleKey) error {
	for index, samples := range s.pending {
		count := countBefore(samples, end)
		for ready := samples[countBefore(samples[:count], s.emittedEnds[index]):count]; len(ready) > 0; {
			s.emittedEnds[index] = ready[min(len(ready), pageSize)-1].getKey().getNext()
			size := countBefore(ready, s.emittedEnds[index])
			if err := s.emit(s.streams[index], finishSamples(ready[:size])); err != nil {
				return err
			}
			ready = ready[size:]
		}
		if count > 0 {
			s.pending[index] = samples[:copy(samples, samples[count:])]
		}
	}
	if s.start.isBefore(end) {
		s.start = end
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
		if len(samples) <= keepCount {
			continue
		}
		if last := samples[keepCount-1].getKey(); last.isBefore(s.end) {
			s.end = last.getNext()
		}
	}
	for index, samples := range s.pending {
		s.pending[index] = samples[:countBefore(samples, s.end)]
	}
}

package history

import (
	"context"
	"slices"
	"sync"
)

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
	if err != nil || e.rows == emptyRange {
		return Steps{IncompleteChannels: e.listIncompleteStreams(&query, nil)}, err
	}
	if query.Statistic == StatisticCost {
		spans, err := e.listSpans(fromMs, toMs)
		isUnused := func(span *Span) bool { return !query.overlaps(span.rows.limit().minMs, span.rows.limit().maxMs) }
		r.deferDecoding(slices.DeleteFunc(spans, isUnused), r.listStreams(), fromMs, toMs)
		return Steps{DeferredReadingCount: r.deferredReadingCount}, err
	}
	read := stepRead{
		extent: e, query: &query, builders: make([]stepBuilder, len(r.state.Streams)),
		getRecent: sync.OnceValue(listRecent), lacksReadings: make([]bool, len(r.state.Streams)),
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
	summaries := summaryRead{
		extent: e, canUse: query.canUse, getNeededRange: read.getNeededRange, findRecent: read.findRecentSamples,
		getEndMs: func(firstMs int64) int64 { return query.findCut(firstMs) + 1 }, visit: read.addSummary,
		// A run has no sum of bounds, so each sample forms its own.
		isPerSample: query.IsOfBounds,
	}
	if err := summaries.readRange(ctx, fromMs, toMs); err != nil {
		return Steps{}, err
	}
	if r.deferredReadingCount > 0 {
		return Steps{DeferredReadingCount: r.deferredReadingCount}, nil
	}
	if query.Statistic.IsInstant() {
		read.addNeighbours(e.after)
	}
	result := Steps{IncompleteChannels: e.listIncompleteStreams(&query, read.lacksReadings)}
	for stream := range read.builders {
		result.Series = read.builders[stream].finish(result.Series, stream, e.getEndMs())
	}
	return result, nil
}

// deferDecoding counts the readings that a scan of streams would decode from those of spans that overlap a range. It
// reports whether there are any.
func (r *Reader) deferDecoding(spans []*Span, streams []int, fromMs, toMs int64) bool {
	previousCount := r.deferredReadingCount
	for _, span := range spans {
		if span.rows.overlaps(fromMs, toMs) && slices.ContainsFunc(streams, func(stream int) bool {
			_, found := FindColumn(span.Schema, span.Priority, r.state.Streams[stream].Channel.Name)
			return found
		}) {
			r.deferredReadingCount += span.rowCount * uint64(len(span.GetChannels()))
		}
	}
	return r.deferredReadingCount > previousCount
}

// listIncompleteStreams returns the streams that lack readings which query would use. lacksReadings marks more of
// them. It and e may be nil.
func (e *extent) listIncompleteStreams(query *StepQuery, lacksReadings []bool) (streams []int) {
	for stream := 0; e != nil && stream < len(e.holes); stream++ {
		if lacksReadings != nil && lacksReadings[stream] ||
			slices.ContainsFunc(e.holes[stream], func(missing hole) bool {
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
	// builders and lacksReadings have one element per stream.
	builders      []stepBuilder
	lacksReadings []bool
	getRecent     func() RecentSamples
}

// addNeighbours adds the samples outside the extent. No step lies among them.
func (s *stepRead) addNeighbours(summaries []*Summary) {
	for stream, summary := range summaries {
		s.builders[stream].addSummary(summary)
	}
}

// addSummary includes the stream's next samples.
func (s *stepRead) addSummary(stream int, summary *Summary) {
	s.builders[stream].addSummary(summary)
	// The holes of expired samples are deleted, and a Summary without samples stands for some that have expired.
	if summary.interruptionMs > 0 {
		gap := timeRange{summary.firstMs, summary.lastMs}
		if summary.getCount() > 0 {
			gap.minMs = summary.lastMs + int64(summary.interruptionMs) - 1
			gap.maxMs = gap.minMs
		}
		s.lacksReadings[stream] = s.lacksReadings[stream] || s.query.overlaps(gap.minMs, gap.maxMs)
	}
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

package history

import (
	"context"
	"maps"
	"math"
	"slices"
)

// sampleMatcher finds the rollup windows whose Summaries describe samples that are still retained. A count cannot tell
// those from other readings that arrived later with the same times.
type sampleMatcher struct {
	reader *Reader
	// windows holds the windows to match, by stream and start. times covers them.
	windows map[int]map[int64]*matchedWindow
	times   timeRange
}

// matchedWindow holds, for each of expected, the Summary of the retained samples within its times.
type matchedWindow struct {
	window           *rollup
	expected, actual []Summary
}

func (m *sampleMatcher) addWindow(stream int, startMs int64, window *rollup, expected []Summary) {
	if m.windows == nil {
		m.windows, m.times = map[int]map[int64]*matchedWindow{}, emptyRange
	}
	if m.windows[stream] == nil {
		m.windows[stream] = map[int64]*matchedWindow{}
	}
	m.windows[stream][startMs] = &matchedWindow{window, expected, make([]Summary, len(expected))}
	m.times.includeRange(timeRange{startMs, startMs + rollupMs - 1})
}

// matchSamples states in isRetained, for each window, whether spans have all of its samples.
func (m *sampleMatcher) matchSamples(ctx context.Context, spans []*Span, isRetained map[*rollup]bool) error {
	if m.windows == nil {
		return nil
	}
	fromMs, toMs := m.times.minMs, m.times.maxMs+1
	spans = slices.DeleteFunc(spans, func(span *Span) bool { return !span.rows.overlaps(fromMs, toMs) })
	err := m.reader.scanRange(ctx, spans, slices.Sorted(maps.Keys(m.windows)), fromMs, toMs,
		func(stream int, samples []Sample) error {
			for _, sample := range samples {
				if matched := m.windows[stream][GetRollupStart(sample.TimeMs)]; matched != nil {
					matched.addSample(sample, &m.reader.definitions[stream][sample.schemaIndex])
				}
			}
			return nil
		})
	for _, windows := range m.windows {
		for _, matched := range windows {
			isRetained[matched.window] = slices.EqualFunc(matched.actual, matched.expected, canHaveSameReadings)
		}
	}
	return err
}

func (w *matchedWindow) addSample(sample Sample, definition *definedChannel) {
	for index := range w.expected {
		if expected := &w.expected[index]; expected.firstMs <= sample.TimeMs && sample.TimeMs <= expected.lastMs &&
			(expected.schemaIndex == definition.schemaIndex || expected.flags&summaryLacksNumbering != 0) {
			w.actual[index].Add(sample, &definition.Definition)
			return
		}
	}
}

// canHaveSameReadings reports whether a and b have the same counts and times, and values that agree within their
// bounds.
func canHaveSameReadings(a, b Summary) bool {
	if a.goodCount != b.goodCount || a.badCount != b.badCount || a.firstMs != b.firstMs || a.lastMs != b.lastMs {
		return false
	} else if a.goodCount == 0 {
		return true
	}
	x, y := a.getGoodRun(), b.getGoodRun()
	tolerance := a.maxBound + b.maxBound + 2*getRelativeError(x.count)*max(-x.minimum, x.maximum)
	return max(math.Abs(x.minimum-y.minimum), math.Abs(x.maximum-y.maximum), math.Abs(x.first.Value-y.first.Value),
		math.Abs(x.last.Value-y.last.Value), math.Abs(x.sum-y.sum)/float64(x.count)/sumScale) <= tolerance
}

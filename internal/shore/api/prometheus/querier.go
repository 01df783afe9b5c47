package prometheus

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// maxSampleTime is the longest range, summed over its streams, that a selector reads sample by
// sample. It decodes in about a second. A longer one is read from the rollups.
const maxSampleTime = 12 * time.Hour

// staleMarker ends a series until its next sample.
var staleMarker = math.Float64frombits(value.StaleNaN)

// point is a value and its bound from timeMs on. Both are staleMarker where no value holds.
type point struct {
	timeMs       int64
	value, bound float64
}

func newMarker(timeMs int64) point { return point{timeMs, staleMarker, staleMarker} }

type seriesKey struct{ stream, unit string }

// pointTable holds each series's points in the order of their times.
type pointTable map[seriesKey][]point

// add appends p. It replaces the series's last point unless it is later.
func (t pointTable) add(key seriesKey, p point) {
	points := t[key]
	for len(points) > 0 && points[len(points)-1].timeMs >= p.timeMs {
		points = points[:len(points)-1]
	}
	t[key] = append(points, p)
}

// read is one selector's request, from fromMs to toMs, both inclusive.
type read struct {
	*selection
	source       Source
	hints        *storage.SelectHints
	fromMs, toMs int64
	points       pointTable
}

// queryable implements storage.Queryable and storage.Querier.
type queryable struct{ source Source }

func (q queryable) Querier(int64, int64) (storage.Querier, error) { return q, nil }

func (queryable) Close() error { return nil }

// The engine never lists labels.
func (queryable) LabelValues(
	context.Context, string, *storage.LabelHints, ...*labels.Matcher,
) ([]string, annotations.Annotations, error) {
	return nil, nil, errors.ErrUnsupported
}

func (queryable) LabelNames(
	context.Context, *storage.LabelHints, ...*labels.Matcher,
) ([]string, annotations.Annotations, error) {
	return nil, nil, errors.ErrUnsupported
}

func (q queryable) Select(
	ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher,
) storage.SeriesSet {
	s, err := selectStreams(ctx, q.source, matchers)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	r := &read{selection: s, source: q.source, hints: hints, fromMs: hints.Start, toMs: hints.End, points: pointTable{}}
	if hints.Range == 0 {
		// The engine starts an instant selector just after the time that lies lookbackDelta earlier.
		r.fromMs += lookbackDelta.Milliseconds() - 1
	}
	if err := ignoreNotFound(r.readPoints(ctx)); err != nil {
		return storage.ErrSeriesSet(err)
	}
	return r.buildSeriesSet()
}

func (r *read) readPoints(ctx context.Context) error {
	switch {
	case len(r.patterns) == 0:
		return nil
	case r.toMs-r.fromMs > maxSampleTime.Milliseconds()/int64(max(1, len(r.values))):
		return r.readWindows(ctx)
	default:
		return r.readSamples(ctx)
	}
}

// getFreshEndMs returns the time at which a live value turns stale, or false if it is stale or has no number.
func getFreshEndMs(live *apiv1.Value) (int64, bool) {
	endMs := live.GetAsOf().AsTime().Add(live.GetStaleAfter().AsDuration()).UnixMilli()
	return endMs, !live.GetStale() && live.GetQuality() == apiv1.Quality_QUALITY_GOOD
}

func (r *read) buildSeriesSet() storage.SeriesSet {
	set := &seriesSet{warnings: r.warnings, index: -1}
	for key := range r.points {
		for _, metric := range r.metrics {
			series := promql.Series{Metric: newLabels(metric, key.stream, key.unit)}
			if !matchesAll(r.matchers, series.Metric) {
				continue
			}
			series.Floats = make([]promql.FPoint, len(r.points[key]))
			for index, p := range r.points[key] {
				series.Floats[index] = promql.FPoint{T: p.timeMs, F: p.value}
				if metric == boundMetric {
					series.Floats[index].F = p.bound
				}
			}
			set.series = append(set.series, series)
		}
	}
	slices.SortFunc(set.series, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	return set
}

// seriesSet implements storage.SeriesSet.
type seriesSet struct {
	series   []promql.Series
	index    int
	warnings annotations.Annotations
}

func (s *seriesSet) Next() bool {
	s.index++
	return s.index < len(s.series)
}

func (s *seriesSet) At() storage.Series { return promql.NewStorageSeries(s.series[s.index]) }

func (s *seriesSet) Err() error { return nil }

func (s *seriesSet) Warnings() annotations.Annotations { return s.warnings }

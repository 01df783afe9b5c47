package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// staleMarker ends a series until its next sample.
var staleMarker = math.Float64frombits(value.StaleNaN)

// stepSeries collects the points that the engine reads at a selector's steps.
type stepSeries struct {
	points []promql.FPoint
	// lastStepMs is the time of the last step with a value.
	lastStepMs int64
	counter    counterFilter
}

// readStepSeries returns the series of metric for a selector whose statistic the twin evaluates.
func (r *selectorRead) readStepSeries(ctx context.Context, metric string) ([]storage.Series, error) {
	calls, err := r.readSteps(ctx, metric)
	if err != nil {
		return nil, err
	}
	if r.isAggregated {
		r.addStepPresence().addCalls(calls)
	}
	table := map[seriesKey]*stepSeries{}
	for index, call := range calls {
		for _, part := range call.response.Series {
			key := newSeriesKey(metric, call.request.Site, part.Device, part.Channel)
			if !key.matches(r.matchers, r.getPlannedLabels(&key)) {
				continue
			}
			if table[key] == nil {
				table[key] = &stepSeries{}
			}
			r.addSteps(table[key], call.request, part, metric)
		}
		// The collector can free the response.
		calls[index] = stepCall{}
	}
	if r.rangeMs == 0 {
		for _, series := range table {
			series.endHold()
		}
	}
	r.repeatCircularReads(metric, table)
	all := make([]storage.Series, 0, len(table))
	for key, series := range table {
		metric := key.buildLabels(r.getPlannedLabels(&key))
		all = append(all, promql.NewStorageSeries(promql.Series{Metric: metric, Floats: series.points}))
	}
	slices.SortFunc(all, func(a, b storage.Series) int { return labels.Compare(a.Labels(), b.Labels()) })
	return all, nil
}

func (r *selectorRead) addSteps(
	series *stepSeries, request *apiv1.GetStepsRequest, part *apiv1.StepSeries, metric string,
) {
	series.points = slices.Grow(series.points, len(part.Values)+1)
	for column, index := range part.StepIndexes {
		stepMs := request.StartMs + int64(index)*request.StepMs
		point := history.Point{TimeMs: stepMs, Value: part.Values[column], Bound: part.Bounds[column]}
		if part.Channel.Counter && r.isInValueDomain() && !request.OfBounds {
			point = series.counter.apply(point)
		}
		if r.statistic == apiv1.Statistic_STATISTIC_SAMPLE {
			point.TimeMs -= part.AgesMs[column]
			if metric == boundMetric {
				point.Value = point.Bound
			}
		} else if r.function == "rate" {
			point.Value /= float64(r.rangeMs) / 1000
		}
		if r.rangeMs == 0 && stepMs != series.lastStepMs+request.StepMs {
			series.endHold()
		}
		// One sample can hold at many steps.
		if count := len(series.points); count == 0 || point.TimeMs > series.points[count-1].T {
			series.points = append(series.points, promql.FPoint{T: point.TimeMs, F: point.Value})
		}
		series.lastStepMs = stepMs
	}
}

// endHold keeps the engine from using the last sample at a later step.
func (s *stepSeries) endHold() {
	if len(s.points) > 0 {
		s.points = append(s.points, promql.FPoint{T: s.lastStepMs + 1, F: staleMarker})
	}
}

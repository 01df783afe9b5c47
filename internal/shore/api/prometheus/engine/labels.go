package engine

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

var metricHelp = map[string]string{
	valueMetric: "A stream's value.",
	boundMetric: "The most by which the reading differs from the value.",
}

// visitSeries calls visit with each series that a match[] parameter selects, or with all if there is none.
func (r *request) visitSeries(ctx context.Context, visit func(key *seriesKey, planned map[string]string)) (err error) {
	selectors, err := r.parser.ParseMetricSelectors(r.Form["match[]"])
	if err != nil {
		return newParameterError("match[]", err)
	}
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	ends := [2]int64{minTimeMs, maxTimeMs}
	for index, name := range [...]string{"start", "end"} {
		if r.Form.Get(name) == "" {
			continue
		}
		if ends[index], err = parseTime(r.Form, name); err != nil {
			return err
		}
	}
	for _, matchers := range selectors {
		s, err := r.selectStreams(ctx, matchers, ends[0], ends[1])
		if err != nil {
			return err
		}
		for _, device := range s.devices {
			for _, channel := range device.Channels {
				for _, metric := range s.metrics {
					visit(new(newSeriesKey(metric, device.Site, device.Device, channel)), device.Labels)
				}
			}
		}
	}
	return nil
}

func (r *request) serveSeries(ctx context.Context) (any, error) {
	if len(r.Form["match[]"]) == 0 {
		return nil, newParameterError("match[]", errors.New("expected at least one selector"))
	}
	var all []labels.Labels
	err := r.visitSeries(ctx, func(key *seriesKey, planned map[string]string) {
		all = append(all, key.buildLabels(planned))
	})
	slices.SortFunc(all, labels.Compare)
	return applyLimit(r, slices.CompactFunc(all, labels.Equal)), err
}

func (r *request) serveLabelNames(ctx context.Context) (any, error) {
	names := map[string]bool{}
	err := r.visitSeries(ctx, func(key *seriesKey, planned map[string]string) {
		for name := range planned {
			names[name] = true
		}
		for _, name := range labelNames {
			if key.getLabel(name) != "" {
				names[name] = true
			}
		}
	})
	return applyLimit(r, slices.Sorted(maps.Keys(names))), err
}

func (r *request) serveLabelValues(ctx context.Context) (any, error) {
	values, name := map[string]bool{}, r.PathValue("name")
	err := r.visitSeries(ctx, func(key *seriesKey, planned map[string]string) {
		values[cmp.Or(key.getLabel(name), planned[name])] = true
	})
	delete(values, "")
	return applyLimit(r, slices.Sorted(maps.Keys(values))), err
}

func (r *request) serveMetadata(context.Context) (any, error) {
	metadata := map[string][]map[string]string{}
	for _, metric := range []string{boundMetric, valueMetric} {
		if name := r.Form.Get("metric"); (name == "" || name == metric) && (r.limit == 0 || len(metadata) < r.limit) {
			metadata[metric] = []map[string]string{{"type": "gauge", "unit": "", "help": metricHelp[metric]}}
		}
	}
	return metadata, nil
}

package prometheus

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/util/annotations"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
)

// Every stream has these two metrics.
const valueMetric, boundMetric = "twinsync_value", "twinsync_bound"

// segmentLabels name the segments of a stream, in order.
var segmentLabels = []string{"site", "device", "channel"}

var labelNames = []string{model.MetricNameLabel, "channel", "device", "site", "unit"}

var metadata = map[string][]map[string]string{
	valueMetric: {{"type": "gauge", "unit": "", "help": "A stream's value."}},
	boundMetric: {{"type": "gauge", "unit": "", "help": "The most by which the reading differs from the value."}},
}

func newLabels(metric, stream, unit string) labels.Labels {
	builder := labels.NewBuilder(labels.EmptyLabels()).Set(model.MetricNameLabel, metric).Set("unit", unit)
	for index, segment := range strings.SplitN(stream, "/", len(segmentLabels)) {
		builder.Set(segmentLabels[index], segment)
	}
	return builder.Labels()
}

func matchesAll(matchers []*labels.Matcher, series labels.Labels) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(series.Get(m.Name)) })
}

// selection is what one selector matches.
type selection struct {
	matchers []*labels.Matcher
	metrics  []string
	// values holds the live values of the matching streams.
	values []*apiv1.Value
	// patterns select the history of those streams. Where the matchers allow it, they also select
	// streams that are no longer live.
	patterns []string
	warnings annotations.Annotations
}

// buildPattern returns a pattern that covers every stream that matchers can select.
func buildPattern(matchers []*labels.Matcher) string {
	segments := slices.Repeat([]string{"*"}, len(segmentLabels))
	for _, m := range matchers {
		index := slices.Index(segmentLabels, m.Name)
		candidates := []string{m.Value}
		if m.Type == labels.MatchRegexp {
			candidates = m.SetMatches()
		}
		isLiteral := (m.Type == labels.MatchEqual || m.Type == labels.MatchRegexp) && len(candidates) == 1
		if index >= 0 && isLiteral && candidates[0] != "" && !strings.Contains(candidates[0], "/") {
			segments[index] = candidates[0]
		}
	}
	return strings.Join(segments, "/")
}

func selectStreams(ctx context.Context, source Source, matchers []*labels.Matcher) (*selection, error) {
	s := &selection{matchers: matchers}
	for _, metric := range []string{boundMetric, valueMetric} {
		excludes := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) }
		if !slices.ContainsFunc(matchers, excludes) {
			s.metrics = append(s.metrics, metric)
		}
	}
	if len(s.metrics) == 0 {
		return s, nil
	}
	pattern := buildPattern(matchers)
	response, err := source.GetValues(ctx, &apiv1.GetValuesRequest{Streams: []string{pattern}})
	if err = ignoreNotFound(err); err != nil {
		return nil, err
	}
	s.addUnavailableSites(response.GetUnavailableSites())
	// A stream can have had another unit, so that label is matched only in the result.
	isUnit := func(m *labels.Matcher) bool { return m.Name == "unit" }
	streamMatchers := slices.DeleteFunc(slices.Clone(matchers), isUnit)
	for _, value := range response.GetValues() {
		if matchesAll(streamMatchers, newLabels(s.metrics[0], value.Stream, value.Unit)) {
			s.values, s.patterns = append(s.values, value), append(s.patterns, value.Stream)
		}
	}
	if len(s.values) == len(response.GetValues()) {
		s.patterns = []string{pattern}
	}
	return s, nil
}

// ignoreNotFound turns a pattern without a match into an empty result, as PromQL has it.
func ignoreNotFound(err error) error {
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return err
}

func (s *selection) addUnavailableSites(sites []*apiv1.SiteError) {
	for _, site := range sites {
		s.warnings.Add(fmt.Errorf("site %s is left out: %s", site.Site, site.Reason))
	}
}

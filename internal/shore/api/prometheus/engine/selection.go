package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"google.golang.org/protobuf/types/known/timestamppb"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/schema"
)

// Every stream has these two metrics.
const valueMetric, boundMetric = "twinsync_value", "twinsync_bound"

// labelNames holds the labels that the plan does not give.
var labelNames = []string{model.MetricNameLabel, "channel", "device", "site", "time_resolution", "unit"}

// seriesKey holds the labels of a series.
type seriesKey struct {
	metric, site, device, channel, unit string
	timeResolution                      time.Duration
}

func newSeriesKey(metric, site, device string, channel *apiv1.ChannelDefinition) seriesKey {
	return seriesKey{metric, site, device, channel.Name, channel.Unit, channel.TimeResolution.AsDuration()}
}

// getLabel returns "" for a label that the series does not have.
func (k *seriesKey) getLabel(name string) string {
	switch name {
	case model.MetricNameLabel:
		return k.metric
	case "site":
		return k.site
	case "device":
		return k.device
	case "channel":
		return k.channel
	case "unit":
		return k.unit
	case "time_resolution":
		if k.timeResolution > 0 {
			return duration.Format(k.timeResolution)
		}
	}
	return ""
}

// buildLabels takes the plan's labels of the device.
func (k *seriesKey) buildLabels(planned map[string]string) labels.Labels {
	builder := labels.NewScratchBuilder(len(labelNames) + len(planned))
	for name, value := range planned {
		builder.Add(name, value)
	}
	for _, name := range labelNames {
		if value := k.getLabel(name); value != "" {
			builder.Add(name, value)
		}
	}
	builder.Sort()
	return builder.Labels()
}

func (k *seriesKey) matches(matchers []*labels.Matcher, planned map[string]string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return !m.Matches(cmp.Or(k.getLabel(m.Name), planned[m.Name]))
	})
}

// selection is what one selector matches.
type selection struct {
	matchers []*labels.Matcher
	metrics  []string
	// devices is ordered by site, and has the matching channels only.
	devices []*apiv1.DeviceChannels
	// plannedLabels is keyed by the site and the name of each of devices.
	plannedLabels map[[2]string]map[string]string
}

func (s *selection) getPlannedLabels(key *seriesKey) map[string]string {
	return s.plannedLabels[[2]string{key.site, key.device}]
}

// listChannelNames returns the names of the channels of devices, once each.
func listChannelNames(devices ...*apiv1.DeviceChannels) (names []string) {
	isListed := map[string]bool{}
	for _, device := range devices {
		for _, channel := range device.Channels {
			if !isListed[channel.Name] {
				isListed[channel.Name], names = true, append(names, channel.Name)
			}
		}
	}
	return names
}

// buildPattern returns a pattern that covers every stream that matchers can select, or false if they can select none.
func buildPattern(matchers []*labels.Matcher) (string, bool) {
	segments := []string{"*", "*", "*"}
	for _, m := range matchers {
		var candidates []string
		switch m.Type {
		case labels.MatchEqual:
			candidates = []string{m.Value}
		case labels.MatchRegexp:
			candidates = m.SetMatches()
		}
		if index := slices.Index([]string{"site", "device", "channel"}, m.Name); index >= 0 && len(candidates) == 1 {
			if schema.ValidateName(candidates[0]) != nil {
				return "", false
			}
			segments[index] = candidates[0]
		}
	}
	return strings.Join(segments, "/"), true
}

// convertRange returns the timestamps of a range from fromMs to toMs, inclusive.
func convertRange(fromMs, toMs int64) (from, to *timestamppb.Timestamp) {
	fromMs = min(max(fromMs, minTimeMs), maxTimeMs-1)
	return timestamppb.New(time.UnixMilli(fromMs)), timestamppb.New(time.UnixMilli(min(max(toMs, fromMs)+1, maxTimeMs)))
}

// selectStreams finds the matching streams that are live, or have rows from fromMs to toMs, inclusive.
func (r *request) selectStreams(
	ctx context.Context, matchers []*labels.Matcher, fromMs, toMs int64,
) (*selection, error) {
	s := &selection{matchers: matchers, plannedLabels: map[[2]string]map[string]string{}}
	for _, metric := range []string{boundMetric, valueMetric} {
		excludes := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) }
		if !slices.ContainsFunc(matchers, excludes) {
			s.metrics = append(s.metrics, metric)
		}
	}
	pattern, canMatch := buildPattern(matchers)
	if len(s.metrics) == 0 || !canMatch {
		return s, nil
	}
	listRequest := &apiv1.ListStreamsRequest{Streams: []string{pattern}}
	listRequest.From, listRequest.To = convertRange(fromMs, toMs)
	response, err := r.api.ListStreams(ctx, listRequest)
	if connect.CodeOf(err) == connect.CodeNotFound {
		// In PromQL, a selector without a match is no error.
		return s, nil
	} else if err != nil {
		return nil, err
	}
	for _, site := range response.UnavailableSites {
		r.annotations.Add(fmt.Errorf("site %s is left out: %s", site.Site, site.Reason))
	}
	for _, device := range response.Devices {
		device.Channels = slices.DeleteFunc(device.Channels, func(channel *apiv1.ChannelDefinition) bool {
			return !new(newSeriesKey(s.metrics[0], device.Site, device.Device, channel)).matches(matchers,
				device.Labels)
		})
		if len(device.Channels) > 0 {
			s.devices = append(s.devices, device)
			s.plannedLabels[[2]string{device.Site, device.Device}] = device.Labels
		}
	}
	return s, nil
}

// Package prometheus serves the Prometheus query API over live values and history, so that Grafana
// needs no plugin. It reads only through the public API's methods, with the request's own token.
package prometheus

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/shore/api/admission"
)

// PathPrefix is the start of every path that the handler serves.
const PathPrefix = "/api/v1/"

const (
	// maxStepCount is Prometheus's own limit on the points of a series.
	maxStepCount = 11_000
	// maxEngineSampleCount limits a query's memory in the engine to about 50 MB.
	maxEngineSampleCount = 3_000_000
	// lookbackDelta exceeds any channel's interval. It never prolongs a value, because every series
	// has a stale marker wherever its last sample stops holding.
	lookbackDelta = 48 * time.Hour
	queueTimeout  = 20 * time.Second
	// queueName is the site under which queries queue, because one can span sites.
	queueName = "*"
)

// Source is the part of TwinService that queries read.
type Source interface {
	GetValues(context.Context, *apiv1.GetValuesRequest) (*apiv1.GetValuesResponse, error)
	GetHistory(context.Context, *apiv1.GetHistoryRequest) (*apiv1.GetHistoryResponse, error)
	GetWindows(context.Context, *apiv1.GetWindowsRequest) (*apiv1.GetWindowsResponse, error)
}

type handler struct {
	source Source
	parser parser.Parser
	engine *promql.Engine
	slots  *admission.Limiter
}

// endpoint returns the "data" of a reply, and its warnings.
type endpoint func(*http.Request) (data any, warnings []string, err error)

// NewHandler returns the handler of PathPrefix. Its requests must have passed authentication.
func NewHandler(source Source) http.Handler {
	h := &handler{
		source: source,
		parser: parser.NewParser(parser.Options{}),
		slots:  admission.NewLimiter("Prometheus queries", admission.SlotCounts{Token: 2, Site: 3}),
	}
	h.engine = promql.NewEngine(promql.EngineOpts{
		MaxSamples:               maxEngineSampleCount,
		Timeout:                  admission.RequestTimeout,
		LookbackDelta:            lookbackDelta,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Second.Milliseconds() },
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
		Parser:                   h.parser,
	})
	mux := http.NewServeMux()
	for path, serve := range map[string]endpoint{
		"query":               h.serveInstantQuery,
		"query_range":         h.serveRangeQuery,
		"series":              h.serveSeries,
		"labels":              serveConstant(labelNames),
		"label/{name}/values": h.serveLabelValues,
		"metadata":            serveConstant(metadata),
		"query_exemplars":     serveConstant([]string{}),
	} {
		mux.Handle(PathPrefix+path, h.adaptEndpoint(serve))
	}
	return mux
}

func (h *handler) adaptEndpoint(serve endpoint) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		release, err := h.slots.Acquire(r.Context(), queueName, 1, queueTimeout)
		if err != nil {
			writeError(w, err)
			return
		}
		defer release()
		if err := r.ParseForm(); err != nil {
			writeError(w, newArgumentError(err))
			return
		}
		data, warnings, err := serve(r)
		if err != nil {
			writeError(w, err)
			return
		}
		writeReply(w, http.StatusOK, reply{Status: "success", Data: data, Warnings: warnings})
	}
}

func newArgumentError(err error) error { return connect.NewError(connect.CodeInvalidArgument, err) }

func serveConstant(data any) endpoint {
	return func(*http.Request) (any, []string, error) { return data, nil, nil }
}

func (h *handler) serveInstantQuery(r *http.Request) (any, []string, error) {
	at := time.Now()
	if r.Form.Get("time") != "" {
		var err error
		if at, err = parseTime(r, "time"); err != nil {
			return nil, nil, newArgumentError(err)
		}
	}
	query, err := h.engine.NewInstantQuery(r.Context(), queryable{h.source}, nil, r.Form.Get("query"), at)
	if err != nil {
		return nil, nil, newArgumentError(err)
	}
	return executeQuery(r.Context(), query)
}

func (h *handler) serveRangeQuery(r *http.Request) (any, []string, error) {
	start, startErr := parseTime(r, "start")
	end, endErr := parseTime(r, "end")
	step, stepErr := parseStep(r.Form.Get("step"))
	if err := errors.Join(startErr, endErr, stepErr); err != nil {
		return nil, nil, newArgumentError(err)
	}
	if end.Before(start) || end.Sub(start)/step > maxStepCount {
		return nil, nil, newArgumentError(fmt.Errorf("end must be from 0 to %d steps after start", maxStepCount))
	}
	query, err := h.engine.NewRangeQuery(r.Context(), queryable{h.source}, nil, r.Form.Get("query"), start, end, step)
	if err != nil {
		return nil, nil, newArgumentError(err)
	}
	return executeQuery(r.Context(), query)
}

func executeQuery(ctx context.Context, query promql.Query) (any, []string, error) {
	// Close returns the result's points to a pool, so they are encoded first.
	defer query.Close()
	result := query.Exec(ctx)
	if result.Err != nil {
		return nil, nil, result.Err
	}
	warnings, _ := result.Warnings.AsStrings(query.String(), 0, 0)
	data, err := encodeResult(result.Value)
	return data, warnings, err
}

// parseTime reads Unix seconds or an RFC 3339 time.
func parseTime(r *http.Request, name string) (time.Time, error) {
	text := r.Form.Get(name)
	if seconds, err := time.ParseDuration(text + "s"); err == nil {
		return time.Unix(0, 0).Add(seconds).Round(time.Millisecond), nil
	}
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return parsed, fmt.Errorf("%s is %q; expected Unix seconds or an RFC 3339 time", name, text)
	}
	return parsed, nil
}

func parseStep(text string) (time.Duration, error) {
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	step, err := duration.Parse(text)
	if err != nil || step < time.Millisecond {
		return 0, fmt.Errorf("step is %q; expected seconds or a duration, of at least 1 ms", text)
	}
	return step, nil
}

// listSeries returns the labels of the live series that any match[] parameter selects, or of all.
func (h *handler) listSeries(r *http.Request) (all []labels.Labels, warnings []string, err error) {
	selectors, err := h.parser.ParseMetricSelectors(r.Form["match[]"])
	if err != nil {
		return nil, nil, newArgumentError(err)
	}
	if len(selectors) == 0 {
		selectors = [][]*labels.Matcher{nil}
	}
	for _, matchers := range selectors {
		s, err := selectStreams(r.Context(), h.source, matchers)
		if err != nil {
			return nil, nil, err
		}
		for _, value := range s.values {
			for _, metric := range s.metrics {
				if series := newLabels(metric, value.Stream, value.Unit); matchesAll(matchers, series) {
					all = append(all, series)
				}
			}
		}
		selectionWarnings, _ := s.warnings.AsStrings("", 0, 0)
		warnings = append(warnings, selectionWarnings...)
	}
	return all, warnings, nil
}

func (h *handler) serveSeries(r *http.Request) (any, []string, error) {
	all, warnings, err := h.listSeries(r)
	slices.SortFunc(all, labels.Compare)
	return append([]labels.Labels{}, slices.CompactFunc(all, labels.Equal)...), warnings, err
}

func (h *handler) serveLabelValues(r *http.Request) (any, []string, error) {
	all, warnings, err := h.listSeries(r)
	values := []string{}
	for _, series := range all {
		if value := series.Get(r.PathValue("name")); value != "" {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return slices.Compact(values), warnings, err
}

// Package engine answers the endpoints of the Prometheus HTTP API that read streams. It is a client of
// TwinService, and runs in a worker process, because a short expression can need any amount of memory.
package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
)

const (
	// PathPrefix is the start of every path of the API.
	PathPrefix = "/api/v1/"
	// CoreCountHeader tells a worker how many cores its twin has.
	CoreCountHeader = "Twinsync-Core-Count"

	// maxStepCount is Prometheus's own limit on the points of a series.
	maxStepCount = 11_000
	// maxSampleCount limits the samples that the engine holds at one time, and those of one selector. It
	// refuses most oversized queries before they reach the worker's memory limit.
	maxSampleCount = 5_000_000
	// defaultLookback exceeds any channel's interval. It never prolongs a value, because every series
	// has a stale marker wherever its last sample stops holding.
	defaultLookback = 400 * 24 * time.Hour
	// maxCallCount limits a query's concurrent calls on a large node, and thereby their memory.
	maxCallCount = 12
)

// endpoints maps each path to the function that returns the "data" of its reply.
var endpoints = map[string]func(*request, context.Context) (any, error){
	"query":               (*request).serveInstantQuery,
	"query_range":         (*request).serveRangeQuery,
	"format_query":        (*request).serveFormatQuery,
	"series":              (*request).serveSeries,
	"labels":              (*request).serveLabelNames,
	"label/{name}/values": (*request).serveLabelValues,
	"metadata":            (*request).serveMetadata,
}

// ListPaths returns the patterns that NewHandler serves, without PathPrefix.
func ListPaths() []string { return slices.Sorted(maps.Keys(endpoints)) }

// request is the state of one call of an endpoint.
type request struct {
	*http.Request
	parser parser.Parser
	engine *promql.Engine
	api    twinsyncv1connect.TwinServiceClient
	// callCount limits the concurrent large calls of api, to the cores that the twin gives large requests.
	callCount int
	// limit is the most series or strings of the reply, or 0.
	limit         int
	annotations   annotations.Annotations
	circularReads circularReads
}

// NewHandler returns a handler that calls the TwinService at baseURL through transport, with each request's token.
func NewHandler(transport http.RoundTripper, baseURL string) http.Handler {
	expressionParser := parser.NewParser(parser.Options{})
	engine := promql.NewEngine(promql.EngineOpts{
		MaxSamples: maxSampleCount,
		// The twin enforces a shorter timeout, by ending the process.
		Timeout:                  time.Hour,
		LookbackDelta:            defaultLookback,
		NoStepSubqueryIntervalFn: func(int64) int64 { return time.Second.Milliseconds() },
		EnableAtModifier:         true,
		EnableNegativeOffset:     true,
		Parser:                   expressionParser,
	})
	mux := http.NewServeMux()
	for path, serve := range endpoints {
		mux.HandleFunc(PathPrefix+path, func(w http.ResponseWriter, r *http.Request) {
			coreCount, _ := strconv.Atoi(r.Header.Get(CoreCountHeader)) // 0 gives one call at a time.
			state := &request{
				Request: r, parser: expressionParser, engine: engine, callCount: min(max(coreCount/2, 1), maxCallCount),
				circularReads: circularReads{},
				api: twinsyncv1connect.NewTwinServiceClient(tokenClient{transport, r.Header}, baseURL,
					connect.WithAcceptCompression("gzip", nil, nil)),
			}
			var data any
			err := r.ParseForm()
			if err == nil {
				state.limit, err = parseLimit(r.Form)
			}
			if err == nil {
				data, err = serve(state, r.Context())
			}
			if err != nil {
				WriteError(w, err)
				return
			}
			warnings, infos := state.annotations.AsStrings(r.Form.Get("query"), maxAnnotationCount, maxAnnotationCount)
			writeReply(w, http.StatusOK, reply{Status: "success", Data: data, Warnings: warnings, Infos: infos})
		})
	}
	return mux
}

// tokenClient is a connect.HTTPClient that adds the token and the site of a query's header.
type tokenClient struct {
	transport http.RoundTripper
	header    http.Header
}

func (c tokenClient) Do(r *http.Request) (*http.Response, error) {
	for _, name := range []string{"Authorization", publicapi.SiteHeader} {
		r.Header[name] = c.header[name]
	}
	return c.transport.RoundTrip(r)
}

// applyLimit returns the elements that the request's limit allows, and warns if there are more.
func applyLimit[List ~[]Element, Element any](r *request, elements List) List {
	if r.limit > 0 && len(elements) > r.limit {
		r.annotations.Add(errors.New("results truncated due to limit"))
		return elements[:r.limit]
	}
	// An empty list must not be encoded as null.
	return append(List{}, elements...)
}

func (r *request) serveInstantQuery(ctx context.Context) (any, error) {
	at, err := parseQueryTime(r.Form, "time")
	if err != nil {
		return nil, err
	}
	return r.executeQuery(ctx, func(q *querier, options promql.QueryOpts, text string) (promql.Query, error) {
		return r.engine.NewInstantQuery(ctx, q, options, text, at)
	})
}

func (r *request) serveRangeQuery(ctx context.Context) (any, error) {
	start, startErr := parseQueryTime(r.Form, "start")
	end, endErr := parseQueryTime(r.Form, "end")
	step, stepErr := ParseDuration(r.Form, "step", 0)
	switch err := errors.Join(startErr, endErr, stepErr); {
	case err != nil:
		return nil, err
	case step < time.Millisecond:
		return nil, newParameterError("step", errors.New("expected at least 1 ms"))
	case end.Before(start) || end.Sub(start)/step > maxStepCount:
		return nil, newParameterError("end", fmt.Errorf("expected a time from 0 to %d steps after start", maxStepCount))
	}
	return r.executeQuery(ctx, func(q *querier, options promql.QueryOpts, text string) (promql.Query, error) {
		return r.engine.NewRangeQuery(ctx, q, options, text, start, end, step)
	})
}

// queryFactory prepares the query text for the times of a request.
type queryFactory func(q *querier, options promql.QueryOpts, text string) (promql.Query, error)

func (r *request) executeQuery(ctx context.Context, newQuery queryFactory) (data any, err error) {
	q, err := r.evaluate(ctx, newQuery, r.Form.Get("query"), func(result *promql.Result) (err error) {
		r.annotations.Merge(result.Warnings)
		switch value := result.Value.(type) {
		case promql.Matrix:
			data, err = encodeSeries(value.Type(), applyLimit(r, value), appendMatrixSeries)
		case promql.Vector:
			data, err = encodeSeries(value.Type(), applyLimit(r, value), appendVectorSample)
		default:
			data = map[string]any{"resultType": value.Type(), "result": value}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	q.addWarnings()
	return data, q.checkCircularStatistics(ctx, newQuery)
}

// evaluate calls read with the result of text, which is valid only during the call. It returns the querier that has
// read the series.
func (r *request) evaluate(
	ctx context.Context, newQuery queryFactory, text string, read func(*promql.Result) error,
) (*querier, error) {
	lookback, err := ParseDuration(r.Form, "lookback_delta", defaultLookback)
	if err != nil {
		return nil, err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	q := &querier{
		request: r, fail: fail, warnedStreams: map[error]map[string]bool{}, circular: map[float64]circularChannels{},
	}
	query, err := newQuery(q, promql.NewPrometheusQueryOpts(false, lookback, nil), text)
	if err != nil {
		return nil, newParameterError("query", err)
	}
	// Close returns the result's points to a pool.
	defer query.Close()
	q.plans = planSelectors(query.Statement().(*parser.EvalStmt))
	result := query.Exec(ctx)
	if err := cmp.Or(context.Cause(ctx), result.Err); err != nil {
		return nil, err
	}
	return q, read(result)
}

func (r *request) serveFormatQuery(context.Context) (any, error) {
	expression, err := r.parser.ParseExpr(r.Form.Get("query"))
	if err != nil {
		return nil, newParameterError("query", err)
	}
	return expression.Pretty(0), nil
}

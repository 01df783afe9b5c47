// Package prometheus serves the Prometheus query API over live values and history, so that Grafana
// needs no plugin. Queries run in worker processes, which read only through the public API's methods,
// with the request's own token.
package prometheus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/prometheus/promql"

	publicapi "twinsync.example/twinsync/api"
	"twinsync.example/twinsync/internal/base/build"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/prometheus/engine"
	"twinsync.example/twinsync/internal/shore/api/prometheus/worker"
)

// PathPrefix is the start of every path that the handler serves.
const PathPrefix = engine.PathPrefix

const (
	// maxTimeout leaves time to write the error before the server's own timeout.
	maxTimeout   = admission.RequestTimeout - 5*time.Second
	queueTimeout = 20 * time.Second
	maxFormSize  = 1 << 20
	// queueName is the site under which queries queue and reserve memory, because one can span sites.
	queueName = "*"
	// prometheusVersion is the release whose engine go.mod requires. Clients choose features by it.
	prometheusVersion = "3.16.0"
)

func init() {
	worker.ServeIfWorker(func(parent http.RoundTripper) http.Handler {
		return engine.NewHandler(parent, worker.BaseURL)
	})
}

// Handler is the handler of PathPrefix. Its requests must have passed authentication.
type Handler struct {
	http.Handler
	getNow  func() time.Time
	slots   *admission.Limiter
	workers *worker.Pool
}

// NewHandler returns a Handler that reads from the TwinService in api. getNow gives the time of a query without one.
func NewHandler(api http.Handler, getNow func() time.Time) *Handler {
	mux := http.NewServeMux()
	h := &Handler{
		Handler: mux, getNow: getNow, workers: worker.NewPool(api),
		slots: admission.NewLimiter("Prometheus queries", admission.SlotCounts{Token: 2, Site: 3}),
	}
	addRoute := func(path string, serve http.HandlerFunc) {
		mux.Handle("GET "+PathPrefix+path, serve)
		mux.Handle("POST "+PathPrefix+path, serve)
	}
	for _, path := range engine.ListPaths() {
		addRoute(path, h.serveFromWorker)
	}
	for path, data := range map[string]any{
		"query_exemplars": []string{},
		"rules":           map[string][]string{"groups": {}},
		"alerts":          map[string][]string{"alerts": {}},
		"status/buildinfo": map[string]string{
			"version": prometheusVersion, "revision": build.GetVersion(), "branch": "twinsync",
			"buildUser": "", "buildDate": "", "goVersion": runtime.Version(),
		},
	} {
		addRoute(path, func(w http.ResponseWriter, _ *http.Request) { engine.WriteData(w, data) })
	}
	return h
}

// Close stops the worker processes.
func (h *Handler) Close() { h.workers.Close() }

// serveFromWorker holds a worker neither while the client sends nor while it receives.
func (h *Handler) serveFromWorker(w http.ResponseWriter, r *http.Request) {
	status, body, err := h.runQuery(w, r)
	if exit, isExit := errors.AsType[*worker.ExitError](err); isExit && exit.IsOutOfMemory() {
		err = fmt.Errorf("the query needs more than %d MiB of memory; select fewer streams, a shorter range or a "+
			"longer step", worker.MemoryLimit>>20)
	} else if err != nil && connect.CodeOf(err) == connect.CodeUnknown {
		err = connect.NewError(connect.CodeInternal, err)
	}
	if err != nil {
		engine.WriteError(w, err)
		return
	}
	engine.WriteBody(w, status, body)
}

func (h *Handler) runQuery(w http.ResponseWriter, r *http.Request) (status int, body []byte, err error) {
	r.Body = http.MaxBytesReader(w, r.Body, maxFormSize)
	if err := r.ParseForm(); err != nil {
		return 0, nil, apierror.New(connect.CodeInvalidArgument, "read the parameters: %w", err)
	}
	timeout, err := engine.ParseDuration(r.Form, "timeout", maxTimeout)
	if err != nil {
		return 0, nil, err
	}
	timeout = min(timeout, maxTimeout)
	ctx, cancel := context.WithTimeoutCause(r.Context(), timeout,
		promql.ErrQueryTimeout(fmt.Sprint("evaluation, after ", timeout)))
	defer cancel()
	release, err := h.slots.Acquire(ctx, queueName, 1, queueTimeout)
	if err != nil {
		return 0, nil, errors.Join(context.Cause(ctx), err)
	}
	defer release()
	if r.Form.Get("time") == "" {
		r.Form.Set("time", h.getNow().UTC().Format(time.RFC3339Nano))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, worker.BaseURL+r.URL.EscapedPath(),
		strings.NewReader(r.Form.Encode()))
	if err != nil {
		return 0, nil, err
	}
	request.Header = http.Header{
		"Authorization": r.Header["Authorization"], "Content-Type": {"application/x-www-form-urlencoded"},
		engine.CoreCountHeader: {strconv.Itoa(runtime.GOMAXPROCS(0))},
		publicapi.SiteHeader:   r.Header[publicapi.SiteHeader],
	}
	err = h.workers.Do(request, func(response *http.Response) error {
		if err := admission.GetRequest(ctx).ReserveReply(ctx, queueName, response.ContentLength); err != nil {
			return err
		}
		status, body = response.StatusCode, make([]byte, response.ContentLength)
		_, err := io.ReadFull(response.Body, body)
		return err
	})
	return status, body, err
}

// Package api serves the twinsync.v1 API, health endpoints and metrics from one shore node. It authenticates and
// routes each request: its subpackages answer from the node's own replicas, and other sites are forwarded.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"twinsync.example/twinsync/api/twinsync/v1/twinsyncv1connect"
	"twinsync.example/twinsync/internal/base/anonymous"
	"twinsync.example/twinsync/internal/base/throttle"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/failover"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/account"
	"twinsync.example/twinsync/internal/shore/api/admission"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/api/jsoncodec"
	"twinsync.example/twinsync/internal/shore/api/prometheus"
	"twinsync.example/twinsync/internal/shore/audit"
)

// Limits on requests. docs/format/api.md lists them with those of the single methods.
const (
	maxRequestSize          = 1 << 20
	maxAnonymousRequestSize = 4 << 10
	maxSignInRequestSize    = 16 << 10
	maxHeaderSize           = 64 << 10
	readTimeout             = 30 * time.Second
	// shutdownTimeout is the time that requests in progress get to finish.
	shutdownTimeout = time.Second
	// sendTimeout disconnects a client that accepts no data. A history stream gets less, because
	// it pins a view of the store.
	sendTimeout        = 2 * time.Minute
	historySendTimeout = 15 * time.Second

	// These limit the open streams of one token for one site; see newStreamLimits.
	maxSubscriptionCount  = 4096
	maxHistoryStreamCount = 64
)

// Options configures a Server.
type Options struct {
	Backend Backend
	Tokens  []config.Token
	// OIDC is optional, and needs Credential.
	OIDC *config.OIDC
	// SessionMonitor is needed by MonitorSessions. Without it, the provider is asked only at a sign-in.
	SessionMonitor *account.Monitor
	// Audit defaults to a log in memory. CopyAuditLogs, if set, completes it, and says why events can still be missing.
	Audit         *audit.Log
	CopyAuditLogs func(context.Context) []string
	Labels        label.Index
	// AwaitsTokens, if set, reports that the node is about to get newer tokens, and cannot judge the one with hash.
	AwaitsTokens func(hash string) bool
	// MayBeOutdated, if set, reports that a revision which the node lacks can have added a site, or the token with
	// tokenHash, which can be empty.
	MayBeOutdated func(tokenHash string) bool
	// Rollouts, if set, is served too.
	Rollouts twinsyncv1connect.RolloutServiceHandler
	// Credential, if set, signs sessions, and makes what its authority has signed a token with the admin role.
	Credential *pki.Credential
	// HistoryThrottle, if set, limits the decoding of history.
	HistoryThrottle *throttle.Throttle
	// MemoryBytes is the budget of all requests. It defaults to config.DefaultAPIMemoryMiB.
	MemoryBytes int64
	// AnonymousConnectionLimit defaults to maxAnonymousConnectionCount.
	AnonymousConnectionLimit int
	// Fallback serves every other path, without authentication; see Server.RequireRole.
	Fallback http.Handler
	// ToleratesStop, if set, must also be true for the node to be ready.
	ToleratesStop func() bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server is the API of one node. It implements http.Handler.
type Server struct {
	backend        Backend
	toleratesStop  func() bool
	awaitsTokens   func(hash string) bool
	mayBeOutdated  func(tokenHash string) bool
	credential     *pki.Credential
	audit          *audit.Log
	copyAuditLogs  func(context.Context) []string
	logger         *slog.Logger
	accounts       atomic.Pointer[accounts]
	sessionMonitor *account.Monitor
	// revision is that of the last SetRevision.
	revision atomic.Uint64
	// recordedSettings are those of the last RecordEndedSessions.
	recordedSettings atomic.Pointer[account.Settings]
	labels           atomic.Pointer[label.Index]
	mux              *http.ServeMux
	http             *http.Server
	metrics          *metrics
	prometheus       *prometheus.Handler
	// lifetime ends at Shutdown, and with it every stream.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// handlers is read-locked by every request, so that Shutdown can wait for the last one.
	handlers sync.RWMutex

	// transport carries forwarded requests.
	transport atomic.Pointer[forwardTransport]
	// sites maps a site's name to its *site, and forwarders to its *forwarder.
	sites, forwarders sync.Map

	anonymous                     anonymous.Connections
	subscriptions, historyStreams streamLimits
	admission                     *admission.Controller
}

// New returns a server that is ready to serve.
func New(options Options) *Server {
	s := &Server{
		backend:        options.Backend,
		toleratesStop:  options.ToleratesStop,
		awaitsTokens:   options.AwaitsTokens,
		mayBeOutdated:  options.MayBeOutdated,
		credential:     options.Credential,
		audit:          cmp.Or(options.Audit, audit.NewMemoryLog()),
		sessionMonitor: options.SessionMonitor,
		copyAuditLogs:  options.CopyAuditLogs,
		logger:         cmp.Or(options.Logger, slog.Default()),
		mux:            http.NewServeMux(),
		subscriptions:  newStreamLimits("subscriptions", maxSubscriptionCount, sendTimeout),
		historyStreams: newStreamLimits("history streams", maxHistoryStreamCount, historySendTimeout),
		admission: admission.New(max(runtime.GOMAXPROCS(0)/2, 1),
			cmp.Or(options.MemoryBytes, config.DefaultAPIMemoryMiB<<20)),
	}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.anonymous.Limit = cmp.Or(options.AnonymousConnectionLimit, maxAnonymousConnectionCount)
	s.metrics = newMetrics(s)
	s.SetAccounts(options.Tokens, options.OIDC)
	s.SetLabels(options.Labels)
	s.transport.Store(&forwardTransport{Transport: failover.NewTransport(nil)})
	s.addRoutes(options.Fallback, options.Rollouts)

	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	s.http = &http.Server{
		Handler:   s,
		Protocols: protocols,
		BaseContext: func(net.Listener) context.Context {
			return throttle.WithThrottle(context.Background(), options.HistoryThrottle)
		},
		ConnContext:    admission.WithConnection,
		ConnState:      s.trackConnectionState,
		ReadTimeout:    readTimeout,
		WriteTimeout:   admission.RequestTimeout,
		IdleTimeout:    2 * time.Minute,
		MaxHeaderBytes: maxHeaderSize,
		ErrorLog:       slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug),
		// A stream's write deadline has no effect while its whole HTTP/2 connection is blocked.
		HTTP2: &http.HTTP2Config{WriteByteTimeout: sendTimeout},
	}
	return s
}

func (s *Server) addRoutes(fallback http.Handler, rollouts twinsyncv1connect.RolloutServiceHandler) {
	// Replies are not compressed: gzip would take longer than building them.
	options := connect.WithHandlerOptions(connect.WithReadMaxBytes(maxRequestSize),
		connect.WithCompressMinBytes(math.MaxInt),
		connect.WithCodec(jsoncodec.Codec("json")), connect.WithCodec(jsoncodec.Codec("json; charset=utf-8")))
	path, handler := twinsyncv1connect.NewTwinServiceHandler(s, options,
		connect.WithInterceptors(s.metrics.newInterceptor(), newRateLimiter(), unverifiedMarker{},
			connect.UnaryInterceptorFunc(admitReplies)))
	s.mux.Handle(path, allowAnyOrigin(s.RequireRole(config.RoleRead, acceptPlainJSON(handler))))
	if rollouts != nil {
		s.addRolloutRoutes(rollouts, options)
	}

	s.prometheus = prometheus.NewHandler(markWithoutFailover(s), s.getClusterTime)
	s.mux.Handle(prometheus.PathPrefix, s.RequireRole(config.RoleRead, s.prometheus))

	// These services take no token, so no budget covers their requests.
	options = connect.WithHandlerOptions(options, connect.WithReadMaxBytes(maxAnonymousRequestSize))
	reflector := grpcreflect.NewStaticReflector(twinsyncv1connect.TwinServiceName, grpchealth.HealthV1ServiceName)
	s.mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	s.mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))
	s.mux.Handle(grpchealth.NewHandler(healthChecker{s}, options))
	path, handler = twinsyncv1connect.NewSignInServiceHandler(signInService{s, make(chan struct{}, maxSignInCount)},
		options, connect.WithReadMaxBytes(maxSignInRequestSize))
	s.mux.Handle(path, allowAnyOrigin(handler))
	s.mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	s.mux.HandleFunc("GET /readyz", newCheckHandler(s.isReady, "stop no twin now: a replica is down, has no quorum "+
		"or is catching up, a path between twins is broken, or a gateway reaches only one twin or is stalled"))
	s.mux.HandleFunc("GET /servingz", newCheckHandler(s.isServing,
		"a replica on this node has no quorum or is catching up"))
	s.mux.Handle("GET /metrics",
		s.requireUnscopedRole(config.RoleRead, promhttp.HandlerFor(s.metrics.registry, promhttp.HandlerOpts{})))
	for name, handler := range map[string]http.HandlerFunc{
		"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace,
	} {
		s.mux.Handle("GET /debug/pprof/"+name, s.requireUnscopedRole(config.RoleAdmin, handler))
	}
	if fallback != nil {
		s.mux.Handle("/", fallback)
	}
}

// allowAnyOrigin lets a page from one node call another. That is safe because the API takes no cookies.
func allowAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Origin") != "" {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Expose-Headers", "*")
		}
		if r.Method == http.MethodOptions {
			w.Header().Set("Access-Control-Allow-Headers", "Authorization, *")
			w.Header().Set("Access-Control-Max-Age", "7200")
			w.WriteHeader(http.StatusNoContent)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.handlers.RLock()
	defer s.handlers.RUnlock()
	if s.lifetime.Err() != nil {
		_ = errorWriter.Write(w, r, newShutdownError()) // It fails only if the client is gone.
		return
	}
	s.mux.ServeHTTP(w, r)
}

// Serve accepts connections until Shutdown. tlsConfig may be nil only for a loopback listener.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	listener = limitUnsentBytes(listener)
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"h2", "http/1.1"}
		listener = admitHandshakes(listener, tlsConfig, max(runtime.GOMAXPROCS(0)/4, 1))
	} else if address, isTCP := listener.Addr().(*net.TCPAddr); !isTCP || !address.IP.IsLoopback() {
		return errors.Join(fmt.Errorf("the API address %v is not on loopback, so it requires TLS", listener.Addr()),
			listener.Close())
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown ends every stream, so that clients resume on other nodes, and gives other requests a
// short time to finish. When it returns, no request uses the Backend.
func (s *Server) Shutdown(ctx context.Context) (err error) {
	s.endLifetime()
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		err = s.http.Close()
	}
	s.handlers.Lock()
	defer s.handlers.Unlock()
	s.prometheus.Close()
	s.transport.Load().CloseIdleConnections()
	return err
}

func newShutdownError() error {
	return apierror.New(connect.CodeUnavailable, "this node is shutting down")
}

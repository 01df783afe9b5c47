package api

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"twinsync.example/twinsync/internal/shore/api/live"
	"twinsync.example/twinsync/internal/shore/api/sitemetrics"
)

// metrics holds the API's own instruments. No metric has a label per stream.
type metrics struct {
	registry                      *prometheus.Registry
	requestDuration               *prometheus.HistogramVec
	openStreams, tokenExpiry      *prometheus.GaugeVec
	certificateExpiry             prometheus.Gauge
	refusedRequests, missedRanges prometheus.Counter
}

func newMetrics(s *Server) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		sitemetrics.Collector{ListSites: s.listLocalSites, GetHealth: (*live.Site).GetFleetHealth})
	factory := promauto.With(prometheus.WrapRegistererWithPrefix(sitemetrics.Prefix+"api_", registry))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "memory_reserved_bytes", Help: "Memory that requests hold."},
		func() float64 { return float64(s.admission.GetReservedBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "memory_refusals_total", Help: "Requests refused for memory."},
		func() float64 { return float64(s.admission.GetRefusalCount()) })
	return &metrics{
		registry: registry,
		requestDuration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "request_duration_seconds", Help: "Time in the handler of unary requests.",
			Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}, []string{"method", "code"}),
		openStreams: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "open_streams", Help: "Open streaming calls."},
			[]string{"method"}),
		tokenExpiry: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "token_expiry_timestamp_seconds", Help: "When a token expires, or +Inf.",
		}, []string{"token"}),
		certificateExpiry: factory.NewGauge(prometheus.GaugeOpts{
			Name: "certificate_expiry_timestamp_seconds", Help: "When the API's certificate expires.",
		}),
		refusedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "refused_requests_total", Help: "Requests without a sufficient token.",
		}),
		missedRanges: factory.NewCounter(prometheus.CounterOpts{
			Name: "missed_ranges_total", Help: "Snapshots sent to subscribers that fell behind.",
		}),
	}
}

// GetMetricsRegisterer returns where the node's other parts add their metrics.
func (s *Server) GetMetricsRegisterer() prometheus.Registerer { return s.metrics.registry }

// SetCertificateExpiry sets the time that the metrics report for the API's certificate.
func (s *Server) SetCertificateExpiry(expiry time.Time) {
	s.metrics.certificateExpiry.Set(float64(expiry.Unix()))
}

func (m *metrics) newInterceptor() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			start, code := time.Now(), "ok"
			response, err := next(ctx, request)
			if err != nil {
				code = connect.CodeOf(err).String()
			}
			method := path.Base(request.Spec().Procedure)
			m.requestDuration.WithLabelValues(method, code).Observe(time.Since(start).Seconds())
			return response, err
		}
	}
}

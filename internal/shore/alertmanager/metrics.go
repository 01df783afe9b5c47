package alertmanager

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics holds the instruments of a node's Notifiers, by site and Alertmanager.
type Metrics struct {
	requests, failedRequests *prometheus.CounterVec
	failing, pendingAlerts   *prometheus.GaugeVec
}

// NewMetrics registers the instruments.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("twinsync_alertmanager_", registerer))
	names := []string{"site", "alertmanager"}
	return &Metrics{
		requests: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "requests_total", Help: "Requests to Alertmanager."}, names),
		failedRequests: factory.NewCounterVec(
			prometheus.CounterOpts{Name: "failed_requests_total", Help: "Requests that failed."}, names),
		failing: factory.NewGaugeVec(
			prometheus.GaugeOpts{Name: "failing", Help: "Whether the last post or the last listing failed."}, names),
		pendingAlerts: factory.NewGaugeVec(
			prometheus.GaugeOpts{Name: "pending_alerts", Help: "Changed alerts that wait for a post."}, names),
	}
}

func (m *Metrics) remove(labels prometheus.Labels) {
	m.requests.Delete(labels)
	m.failedRequests.Delete(labels)
	m.failing.Delete(labels)
	m.pendingAlerts.Delete(labels)
}

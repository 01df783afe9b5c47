// Package alertmanager posts a site's alarms to Prometheus Alertmanager.
//
// An alert is a function of an alarm's present status, and fires until the alarm is both clear and acknowledged.
// So a short or late excursion is not lost while Alertmanager is down, and a new leader needs no position: it posts
// what fires, and resolves whatever else Alertmanager lists for the site. The journal adds the raises that a
// later one has replaced.
package alertmanager

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	pollInterval   = 100 * time.Millisecond
	retryDelay     = time.Second
	barrierTimeout = time.Second
	// refreshInterval separates the rounds that post every alert, which a restarted Alertmanager needs. It also
	// separates the empty posts that test the connection and read Alertmanager's clock.
	refreshInterval = time.Minute
	// listInterval separates the listings that find an alert which a late post has revived.
	listInterval = refreshInterval
	// maxFirstListingDelay is the most by which a new leader's first listing delays its first refresh.
	maxFirstListingDelay = 500 * time.Millisecond
	maxBatchSize         = 1000
	// Beside one post of a refresh, changes get maxPostCount concurrent posts. Those up to maxCriticalPostCount are
	// only for critical raises, which therefore wait for no other alert.
	maxPostCount         = 4
	maxCriticalPostCount = 12
)

// Source is one replica of a site.
type Source interface {
	// IsLeader reports whether the replica is the one that posts.
	IsLeader() bool
	// GetConfirmedAlarms returns a view with all that was committed before the call, once a peer has verified it.
	GetConfirmedAlarms(ctx context.Context) (*alarm.View, error)
	GetAlarms() *alarm.View
	// GetLabels returns the same address until the labels change.
	GetLabels() *label.Site
	// ReadAlarmEvents calls visit with the events after afterSequence, until it returns false. A positive maxAge
	// leaves out those that were saved earlier.
	ReadAlarmEvents(afterSequence uint64, maxAge time.Duration, visit func(*alarm.Event) bool) error
}

// Notifier posts one site's alarms to one Alertmanager. Only the goroutine of Run uses its fields.
type Notifier struct {
	site    string
	source  Source
	client  *client
	logger  *slog.Logger
	metrics *Metrics
	labels  prometheus.Labels

	requests sync.WaitGroup
	// completions takes what remains to be done after a request.
	completions chan func()
	// table is nil unless the replica is the leader.
	table *table
	// listed holds the result of a listing until the table has a newer view.
	listed                              []alert
	batchSize, postCount                int
	isRefreshing, isListing             bool
	postErr, listErr, journalErr        error
	retryAt, probeAt, refreshAt, listAt time.Time
	outages                             outageTracker
}

// NewNotifier returns a Notifier for settings, which must be valid.
func NewNotifier(
	site string, source Source, settings config.Alertmanager, metrics *Metrics, logger *slog.Logger,
) *Notifier {
	baseURL, _ := url.Parse(settings.URL)
	name := (&url.URL{Scheme: baseURL.Scheme, Host: baseURL.Host, Path: baseURL.Path}).String()
	return &Notifier{
		site: site, source: source, client: &client{settings: settings, endpoint: baseURL.JoinPath(alertsPath)},
		logger: logger.With("site", site, "alertmanager", name), metrics: metrics,
		labels: prometheus.Labels{"site": site, "alertmanager": name}, completions: make(chan func()),
		batchSize: maxBatchSize,
	}
}

// Run posts until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	defer n.metrics.remove(n.labels)
	defer n.requests.Wait()
	n.metrics.failedRequests.With(n.labels).Add(0)
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; {
		n.startRequests(ctx)
		n.updateGauges()
		select {
		case complete := <-n.completions:
			complete()
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

func (n *Notifier) updateGauges() {
	failing, pendingCount := 0.0, 0
	if n.postErr != nil || n.listErr != nil {
		failing = 1
	}
	if n.table != nil {
		pendingCount = len(n.table.changed)
	}
	n.metrics.failing.With(n.labels).Set(failing)
	n.metrics.pendingAlerts.With(n.labels).Set(float64(pendingCount))
}

func (n *Notifier) startRequests(ctx context.Context) {
	now := time.Now()
	if !n.source.IsLeader() {
		n.table, n.listed, n.listErr = nil, nil, nil
	} else if siteLabels := n.source.GetLabels(); n.table == nil || n.table.labels != siteLabels {
		// Labels identify an alert, so the listing ends the alerts that have the former ones.
		n.table, n.listAt = newTable(n.site, siteLabels), now
	}
	if now.Before(n.retryAt) {
		return
	}
	if n.table != nil && n.client.getClock().isKnown() && n.updateTable(ctx) {
		if !n.isListing && !now.Before(n.listAt) {
			n.startListing(ctx)
		}
		n.startPosts(ctx)
	}
	if n.postCount == 0 && !n.isRefreshing && !now.Before(n.probeAt) {
		n.startPost(ctx, nil, false)
	}
}

// updateTable reports whether the table is current, and can have work.
func (n *Notifier) updateTable(ctx context.Context) bool {
	t, now := n.table, time.Now()
	if t.view == n.source.GetAlarms() && len(t.changed)+len(t.refresh)+len(t.superseded)+len(n.listed) == 0 &&
		now.Before(n.refreshAt) && now.Before(n.listAt) && t.journal.sequence >= t.view.Sequence && t.replay == nil {
		return false
	}
	// A leader that was paused or cut off would revive and resolve alerts from an old state.
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	view, err := n.source.GetConfirmedAlarms(ctx)
	if err != nil {
		return false
	}
	t.update(view)
	err = t.readJournal(n.source, n.outages.getMaxRaiseAge())
	n.logTransition("reading the alarm journal", n.journalErr, err)
	n.journalErr = err
	t.reconcile(n.listed)
	t.resolveSuperseded()
	n.listed = nil
	if len(t.refresh) > 0 || n.isRefreshing {
		n.refreshAt = now.Add(refreshInterval)
	} else if !now.Before(n.refreshAt) {
		t.startRefresh()
		n.refreshAt = now.Add(refreshInterval)
	}
	return true
}

func (n *Notifier) startPosts(ctx context.Context) {
	if n.postCount < maxCriticalPostCount {
		if batch := n.table.takeChanges(n.batchSize, n.postCount >= maxPostCount); len(batch) > 0 {
			n.startPost(ctx, batch, false)
		}
	}
	// The first listing must show what former leaders have posted.
	awaitsListing := n.table.isFirstListing && time.Since(n.table.firstListingAt) < maxFirstListingDelay
	if !n.isRefreshing && !awaitsListing {
		if batch := n.table.takeRefresh(n.batchSize); len(batch) > 0 {
			n.startPost(ctx, batch, true)
		}
	}
}

// startRequest calls send on a goroutine of its own, and then complete on that of Run.
func (n *Notifier) startRequest(ctx context.Context, send func() error, complete func(error)) {
	n.requests.Go(func() {
		err := send()
		if ctx.Err() != nil {
			return
		}
		n.metrics.requests.With(n.labels).Inc()
		if err != nil {
			n.metrics.failedRequests.With(n.labels).Inc()
		}
		select {
		case n.completions <- func() { complete(err) }:
		case <-ctx.Done():
		}
	})
}

func (n *Notifier) startPost(ctx context.Context, batch []*entry, isRefresh bool) {
	t, alerts := n.table, []alert{}
	if len(batch) > 0 {
		alerts = t.startPost(batch, n.client.getClock())
	}
	if isRefresh {
		n.isRefreshing = true
	} else {
		n.postCount++
	}
	n.startRequest(ctx, func() error { return n.client.postAlerts(ctx, alerts) }, func(err error) {
		if isRefresh {
			n.isRefreshing = false
		} else {
			n.postCount--
		}
		if len(batch) > 0 {
			t.finishPost(batch, isRefresh, err == nil)
		}
		n.finishPost(len(batch), err)
	})
}

func (n *Notifier) finishPost(alertCount int, err error) {
	switch now := time.Now(); {
	case errors.Is(err, errTooLarge) && alertCount > 1:
		n.batchSize = min(n.batchSize, alertCount/2)
		return
	case err != nil:
		n.retryAt, n.probeAt = now.Add(retryDelay), now
		if n.table != nil {
			n.table.renewSuperseded()
		}
	case n.postErr != nil:
		// An Alertmanager that has restarted needs every alert.
		if n.table != nil {
			n.table.startRefresh()
		}
		n.listAt = now
		fallthrough
	default:
		n.probeAt = now.Add(refreshInterval)
	}
	n.logTransition("posting alarms", n.postErr, err)
	n.postErr = err
	n.outages.recordPost(err)
}

func (n *Notifier) startListing(ctx context.Context) {
	var alerts []alert
	n.isListing, n.listAt = true, time.Now().Add(listInterval)
	t := n.table
	if t.firstListingAt.IsZero() {
		t.firstListingAt, t.isFirstListing = time.Now(), true
	}
	n.startRequest(ctx, func() (err error) {
		alerts, err = n.client.listAlerts(ctx, n.site)
		return err
	}, func(err error) {
		n.logTransition("listing alerts", n.listErr, err)
		n.isListing, n.listed, n.listErr = false, alerts, err
		if err != nil {
			n.listAt = time.Now().Add(refreshInterval)
		} else if t.isFirstListing {
			t.startReplay(alerts)
		}
		t.isFirstListing = false
	})
}

func (n *Notifier) logTransition(activity string, previous, err error) {
	if err != nil && previous == nil {
		n.logger.Error(activity+" failed; retrying", "error", err)
	} else if err == nil && previous != nil {
		n.logger.Info(activity + " works again")
	}
}

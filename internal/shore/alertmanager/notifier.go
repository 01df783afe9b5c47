// Package alertmanager posts a site's alarms to Prometheus Alertmanager.
//
// An alert is a function of an alarm's present status, and fires until the alarm is both clear and acknowledged.
// So a short or late excursion is not lost while Alertmanager is down, and a new leader needs no position.
package alertmanager

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
)

const (
	pollInterval = 250 * time.Millisecond
	retryDelay   = 2 * time.Second
	// A firing alert is posted again every resendInterval, and expires after alertLifetime without that.
	resendInterval = time.Minute
	alertLifetime  = 4 * resendInterval
	requestTimeout = 10 * time.Second
	batchSize      = 1000
)

// Source is one replica of a site.
type Source interface {
	// IsLeader reports whether the replica is the one that posts.
	IsLeader() bool
	// GetSequence returns the sequence of the alarm journal's newest event.
	GetSequence() uint64
	// ListAlarms returns the alarms that are not normal.
	ListAlarms() []alarm.Alarm
}

// alert is an element of a request to /api/v2/alerts.
type alert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	StartsAt    time.Time         `json:"startsAt,omitzero"`
	EndsAt      time.Time         `json:"endsAt"`
}

// Notifier posts one site's alarms to one Alertmanager.
type Notifier struct {
	site   string
	source Source
	// endpoint can hold a user name and password.
	endpoint *url.URL
	logger   *slog.Logger

	// firing holds, by their labels, the alerts that Alertmanager has. sequence is the journal's as of then.
	firing   map[string]alert
	sequence uint64
	resendAt time.Time
}

// NewNotifier returns a Notifier for the Alertmanager at baseURL.
func NewNotifier(site string, source Source, baseURL *url.URL, logger *slog.Logger) *Notifier {
	return &Notifier{
		site: site, source: source, endpoint: baseURL.JoinPath("api/v2/alerts"),
		logger: logger.With("site", site, "alertmanager", baseURL.Redacted()),
	}
}

// Run posts until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var lastErr error
	for delay := pollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		err := n.postChanges(ctx, time.Now())
		switch {
		case ctx.Err() != nil:
		case err != nil && lastErr == nil:
			n.logger.Error("posting alarms failed; retrying", "error", err)
		case err == nil && lastErr != nil:
			n.logger.Info("posting alarms works again")
		}
		lastErr, delay = err, pollInterval
		if err != nil {
			delay = retryDelay
		}
	}
}

// postChanges posts the alerts that have changed or ended, or all of them if they are due.
func (n *Notifier) postChanges(ctx context.Context, now time.Time) error {
	sequence, isLeader := n.source.GetSequence(), n.source.IsLeader()
	isResendDue := !now.Before(n.resendAt)
	if sequence == n.sequence && (!isLeader || !isResendDue) {
		return nil
	}
	firing := map[string]alert{}
	for _, source := range n.source.ListAlarms() {
		if !source.IsSilenced() {
			a := convertAlarm(n.site, &source)
			firing[fmt.Sprintf("%q", a.Labels)] = a
		}
	}
	if !isLeader {
		// A follower assumes that the leader has posted, so that it can resolve those alerts after a failover.
		n.firing, n.sequence = firing, sequence
		n.resendAt = time.Time{}
		return nil
	}
	var alerts []alert
	for key, a := range firing {
		if isResendDue || !maps.Equal(n.firing[key].Annotations, a.Annotations) {
			a.EndsAt = now.Add(alertLifetime)
			alerts = append(alerts, a)
		}
	}
	for key, a := range n.firing {
		if _, isFiring := firing[key]; !isFiring {
			a.EndsAt = now
			alerts = append(alerts, a)
		}
	}
	for batch := range slices.Chunk(alerts, batchSize) {
		if err := n.postAlerts(ctx, batch); err != nil {
			// An Alertmanager that has restarted needs every alert.
			n.resendAt = time.Time{}
			return err
		}
	}
	n.firing, n.sequence = firing, sequence
	if isResendDue {
		n.resendAt = now.Add(resendInterval)
	}
	return nil
}

func (n *Notifier) postAlerts(ctx context.Context, alerts []alert) error {
	for index := range alerts {
		// Alertmanager refuses an alert that ends before it starts, and a reading's time can be ahead.
		if a := &alerts[index]; !a.StartsAt.Before(a.EndsAt) {
			a.StartsAt = time.Time{}
		}
	}
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.endpoint.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	// The body only explains a failure, so an error in reading it adds nothing.
	text, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %s: %q", response.Status, text)
	}
	return nil
}

// convertAlarm returns the alert of an alarm that is neither normal nor silenced.
func convertAlarm(site string, source *alarm.Alarm) alert {
	a := alert{
		Labels: map[string]string{
			"alertname": "TwinsyncAlarm", "site": site, "device": source.Device, "channel": source.Channel,
			"rule": source.Rule, "severity": source.Severity.String(),
		},
		Annotations: map[string]string{
			"summary": cmp.Or(source.Message, source.Condition), "condition": source.Condition,
			"state": source.GetState().String(), "cause": source.Cause.String(),
		},
	}
	maps.DeleteFunc(a.Labels, func(_, value string) bool { return value == "" })
	if !source.IsActive && !source.IsUnacknowledged {
		a.Labels["alertname"] = "TwinsyncAlarmUndetermined"
		return a
	}
	a.StartsAt = time.UnixMilli(source.Raise.TimeMs).UTC()
	a.Annotations["raised"] = a.StartsAt.Format(time.RFC3339Nano)
	a.Annotations["late"] = strconv.FormatBool(source.Raise.IsLate)
	if source.Channel != "" {
		a.Annotations["value"] = fmt.Sprintf("%.12g ± %.3g %s", source.Raise.Value, source.Raise.Bound, source.Unit)
	}
	return a
}

//go:build interop

package alertmanager

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const alertmanagerConfig = `
route: {receiver: test, group_by: [%q], group_wait: 1s, group_interval: 1s}
receivers: [{name: test, webhook_configs: [{url: %q}]}]
`

// notifiedAlert is an alert as a webhook gets it.
type notifiedAlert struct {
	alert
	Status string
}

// realServer is Debian's prometheus-alertmanager, which must be on the PATH, with a webhook.
type realServer struct {
	config.Alertmanager
	t        testing.TB
	notified chan notifiedAlert
}

func startAlertmanager(t testing.TB, groupBy string) *realServer {
	s := &realServer{t: t, notified: make(chan notifiedAlert, 10_000)}
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var notification struct{ Alerts []notifiedAlert }
		_ = json.NewDecoder(r.Body).Decode(&notification) // The test's end can interrupt a request.
		for _, a := range notification.Alerts {
			select {
			case s.notified <- a:
			default:
			}
		}
	}))
	t.Cleanup(webhook.Close)
	port := peertest.ReservePort(t)
	peertest.StartServer(t, port, expect.Must(exec.LookPath("prometheus-alertmanager")),
		"--config.file="+peertest.WriteFile(t, fmt.Sprintf(alertmanagerConfig, groupBy, webhook.URL)),
		"--storage.path="+t.TempDir(), "--web.listen-address=127.0.0.1:"+port, "--cluster.listen-address=",
		"--log.level=warn")
	s.URL = "http://127.0.0.1:" + port
	return s
}

// waitForNotifications waits for each "STATUS DEVICE SEQUENCE" of expected, in any order, and returns the last alert.
func (s *realServer) waitForNotifications(expected ...string) (last alert) {
	s.t.Helper()
	for len(expected) > 0 {
		received := expect.Receive(s.t, s.notified)
		line := strings.TrimSpace(fmt.Sprintln(received.Status, received.Labels.Device, received.Labels.Sequence))
		expected, last = slices.DeleteFunc(expected, func(other string) bool { return other == line }), received.alert
	}
	return last
}

func TestAlertmanagerNotifiesOfEachRaiseAndResolvesIt(t *testing.T) {
	for _, groupBy := range []string{"alertname", "..."} {
		// The offset of a raise is that of the twin's or the device's clock, or that of a late alarm.
		for _, offset := range []time.Duration{20 * time.Millisecond, 900 * time.Millisecond, time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(groupBy, offset), func(t *testing.T) {
				t.Parallel()
				server := startAlertmanager(t, groupBy)
				n := startNotifier(t, server.Alertmanager, nil, newRaise(1, offset))
				first := server.waitForNotifications("firing wtg0 1")
				expect.Equal(t, "site", first.Labels.Site, testSite)
				expect.Equal(t, "value", first.Annotations.Value, "97 ± 0.1 °C")
				expect.Equal(t, "the start has passed", first.StartsAt.After(time.Now().Add(time.Second)), false)
				expect.Equal(t, "a late start is kept", first.StartsAt.Before(time.Now().Add(-time.Hour)), offset < 0)
				n.setStatuses(newRaise(3, offset))
				server.waitForNotifications("firing wtg0 3")
				n.setStatuses()
				server.waitForNotifications("resolved wtg0 1", "resolved wtg0 3")
				n.setStatuses(newRaise(6, offset))
				server.waitForNotifications("firing wtg0 6")
			})
		}
	}
}

func TestAlertmanagerNotifiesOfRaisesThatFollowWithinItsGroupWait(t *testing.T) {
	t.Parallel()
	server := startAlertmanager(t, "...")
	n := startNotifier(t, server.Alertmanager, nil)
	for sequence := uint64(1); len(server.notified) == 0; sequence++ {
		expect.Equal(t, "a notification in time", sequence < 100, true)
		n.setStatuses(newRaise(sequence, 0))
		time.Sleep(300 * time.Millisecond)
	}
	expect.Equal(t, "status", (<-server.notified).Status, "firing")
}

func TestNewLeaderResolvesTheFormerOnesAlertsBehindARedirect(t *testing.T) {
	t.Parallel()
	server := startAlertmanager(t, "...")
	redirect := httptest.NewServer(http.RedirectHandler(server.URL+alertsPath, http.StatusMovedPermanently))
	t.Cleanup(redirect.Close)
	settings, standing := config.Alertmanager{URL: redirect.URL}, newRaise(1, 0)
	former := startNotifier(t, settings, nil, standing, newRaise(2, 0), alarm.Status{Cause: alarm.CauseStale})
	server.waitForNotifications("firing wtg0 1", "firing wtg1 2", "firing wtg2")
	former.stop()
	startNotifier(t, settings, nil, standing)
	server.waitForNotifications("resolved wtg1 2", "resolved wtg2")
	c := &client{endpoint: expect.Must(url.Parse(server.URL + alertsPath))}
	firing := expect.Must(c.listAlerts(t.Context(), testSite))
	expect.Equal(t, "firing alerts", len(firing), 1)
	expect.Equal(t, "it outlasts a day without a quorum", time.Until(firing[0].EndsAt) > 24*time.Hour, true)
}

// BenchmarkCriticalRaise times a critical raise until Alertmanager has accepted it, while 48,000 standing alarms are
// being posted and each request takes 1 s longer.
func BenchmarkCriticalRaise(b *testing.B) {
	server, accepted := startAlertmanager(b, "device"), make(chan bool, 1000)
	forwarder := httputil.NewSingleHostReverseProxy(expect.Must(url.Parse(server.URL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The benchmark's end can interrupt a request.
		r.Body = io.NopCloser(bytes.NewReader(body))
		time.Sleep(time.Second)
		forwarder.ServeHTTP(w, r)
		if bytes.Contains(body, []byte(`"critical"`)) {
			accepted <- true
		}
	}))
	b.Cleanup(proxy.Close)
	n := startNotifier(b, config.Alertmanager{URL: proxy.URL}, nil, newRaises(48_000)...)
	time.Sleep(2 * time.Second)
	for b.Loop() {
		n.addCriticalRaise(1)
		expect.Receive(b, accepted)
	}
}

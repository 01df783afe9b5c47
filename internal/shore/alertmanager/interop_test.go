//go:build interop

package alertmanager

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const alertmanagerConfig = `
route: {receiver: test, group_by: [alertname], group_wait: 1s, group_interval: 1s}
receivers: [{name: test, webhook_configs: [{url: %q}]}]
`

// It needs Debian's prometheus-alertmanager on the PATH.
func TestAlertmanagerNotifiesOfLateAlarmsAndResolvesThem(t *testing.T) {
	type notification struct {
		Status string
		Alerts []alert
	}
	notifications := make(chan notification, 100)
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var received notification
		if err := json.NewDecoder(r.Body).Decode(&received); err != nil {
			t.Error(err)
		}
		notifications <- received
	}))
	defer webhook.Close()
	port := peertest.ReservePort(t)
	peertest.StartServer(t, port, expect.Must(exec.LookPath("prometheus-alertmanager")),
		"--config.file="+peertest.WriteFile(t, fmt.Sprintf(alertmanagerConfig, webhook.URL)),
		"--storage.path="+t.TempDir(), "--web.listen-address=127.0.0.1:"+port, "--cluster.listen-address=")
	source := &fakeSource{isLeader: true}
	notifier := NewNotifier("fenmark", source, expect.Must(url.Parse("http://127.0.0.1:"+port)), slog.Default())
	waitForNotification := func(status string, alertCount int) notification {
		expect.NoError(t, notifier.postChanges(t.Context(), time.Now()))
		for timeout := time.After(time.Minute); ; {
			select {
			case received := <-notifications:
				if received.Status == status && len(received.Alerts) == alertCount {
					return received
				}
			case <-timeout:
				t.Fatalf("no %s notification with %d alerts", status, alertCount)
			}
		}
	}

	raise := alarm.Raise{TimeMs: time.Now().Add(-time.Hour).UnixMilli(), IsLate: true, Value: 97, Bound: 0.1}
	statuses := make([]alarm.Status, batchSize+1)
	for index := range statuses {
		statuses[index] = alarm.Status{IsUnacknowledged: true, Raise: raise}
	}
	source.setStatuses(statuses...)
	first := waitForNotification("firing", len(statuses)).Alerts[0]
	expect.Equal(t, "start", first.StartsAt.UnixMilli(), raise.TimeMs)
	expect.Equal(t, "rule", first.Labels["rule"], "hot oil")
	expect.Equal(t, "value", first.Annotations["value"], "97 ± 0.1 °C")
	source.setStatuses()
	waitForNotification("resolved", len(statuses))
}

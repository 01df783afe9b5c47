package alertmanager

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// fakeServer stands in for Alertmanager in virtual time. interop_test.go has the real one.
type fakeServer struct {
	t *testing.T
	// clockOffset is how far the server's clock is ahead, delay the time of a request, and maxCount the most alerts in
	// one, or 0.
	clockOffset, delay time.Duration
	maxCount           int

	mutex  sync.Mutex
	isDown bool
	alerts map[labels]alert
}

func newFakeServer(t *testing.T) *fakeServer {
	// With the race detector, the Go runtime can crash when it runs the timers of a synctest bubble on several threads.
	previousCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
	return &fakeServer{t: t, alerts: map[labels]alert{}}
}

func (s *fakeServer) startNotifier(statuses ...alarm.Status) *runningNotifier {
	return startNotifier(s.t, config.Alertmanager{URL: "http://127.0.0.1"}, s, statuses...)
}

func (s *fakeServer) RoundTrip(request *http.Request) (*http.Response, error) {
	select {
	case <-time.After(s.delay):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	recorder, now := httptest.NewRecorder(), time.Now().Add(s.clockOffset)
	recorder.Header().Set("Date", now.UTC().Format(http.TimeFormat))
	var posted []alert
	switch {
	case s.isDown:
		recorder.WriteHeader(http.StatusServiceUnavailable)
	case request.Method == http.MethodGet:
		if err := json.NewEncoder(recorder).Encode(append([]alert{}, s.listFiring()...)); err != nil {
			return nil, err
		}
	case json.NewDecoder(request.Body).Decode(&posted) != nil:
		s.t.Error("the request is no list of alerts")
	case s.maxCount > 0 && len(posted) > s.maxCount:
		recorder.WriteHeader(http.StatusRequestEntityTooLarge)
	default:
		for _, a := range posted {
			if a.EndsAt.Before(a.StartsAt) || a.StartsAt.After(now.Add(time.Second+s.delay)) {
				s.t.Errorf("at %v, an alert lasts from %v to %v", now, a.StartsAt, a.EndsAt)
			}
			s.alerts[a.Labels] = a
		}
	}
	return recorder.Result(), nil
}

func (s *fakeServer) listFiring() []alert {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.alerts)), func(a alert) bool {
		return !a.EndsAt.After(time.Now().Add(s.clockOffset))
	})
}

// setDown also drops the alerts, as a restart does.
func (s *fakeServer) setDown(isDown bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDown = isDown
	clear(s.alerts)
}

// listFiringAfter waits for delay, and returns "DEVICE SEQUENCE" for each firing alert. An undetermined one has no
// sequence.
func (s *fakeServer) listFiringAfter(delay time.Duration) (names []string) {
	time.Sleep(delay)
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, a := range s.listFiring() {
		names = append(names, strings.TrimSpace(a.Labels.Device+" "+a.Labels.Sequence))
	}
	slices.Sort(names)
	return names
}

func (s *fakeServer) expectFiring(delay time.Duration, expected ...string) {
	s.t.Helper()
	expect.Equal(s.t, "firing alerts", s.listFiringAfter(delay), expected)
}

func TestAlertsFollowAlarmsWhateverTheClocks(t *testing.T) {
	for _, offset := range []time.Duration{0, -20 * time.Millisecond, -time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			server := newFakeServer(t)
			server.clockOffset = offset
			returned, suppressed := newRaise(1, 0), newRaise(2, 0)
			returned.IsActive, suppressed.IsSuppressed = false, true
			n := server.startNotifier(returned, suppressed, alarm.Status{Cause: alarm.CauseBadQuality})
			server.expectFiring(time.Second, "wtg0 1", "wtg2")
			n.setStatuses(alarm.Status{}, suppressed, newRaise(3, 0))
			server.expectFiring(2*pollInterval, "wtg2 3")
			n.setStatuses()
			server.expectFiring(time.Second)
		})
	}
}

func TestEarlierRaiseFiresUntilItExpiresOrIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		n := server.startNotifier(newRaise(1, 0))
		server.expectFiring(time.Second, "wtg0 1")
		n.setStatuses(newRaise(3, 0))
		server.expectFiring(supersededLifetime-time.Second, "wtg0 1", "wtg0 3")
		server.expectFiring(2*time.Second, "wtg0 3")
		status := newRaise(5, 0)
		n.setStatuses(status)
		server.expectFiring(time.Second, "wtg0 3", "wtg0 5")
		status.IsUnacknowledged = false
		n.setStatuses(status)
		server.expectFiring(time.Second, "wtg0 5")
	})
}

func TestOnlyALeaderWithAQuorumEndsAnAlert(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, standing := newFakeServer(t), newRaise(1, 0)
		former := server.startNotifier(standing, newRaise(2, 0))
		server.expectFiring(time.Second, "wtg0 1", "wtg1 2")
		former.lacksQuorum.Store(true)
		server.expectFiring(time.Hour, "wtg0 1", "wtg1 2")

		server.startNotifier(standing, alarm.Status{}, newRaise(3, 0))
		server.expectFiring(time.Second, "wtg0 1", "wtg2 3")
		// The former leader has not noticed that it is replaced.
		for range 20 * time.Minute / (refreshInterval / 2) {
			server.expectFiring(refreshInterval/2, "wtg0 1", "wtg2 3")
		}
		former.isFollower.Store(true)
		former.lacksQuorum.Store(false)
		server.expectFiring(2*refreshInterval, "wtg0 1", "wtg2 3")
	})
}

func (n *runningNotifier) getMetric(t *testing.T, name string) float64 {
	t.Helper()
	for _, family := range expect.Must(n.registry.Gather()) {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue() + family.Metric[0].GetCounter().GetValue()
		}
	}
	t.Fatalf("there is no metric %s", name)
	return 0
}

func TestOutageIsCountedAndLosesNoRaise(t *testing.T) {
	rules := string(expect.Must(os.ReadFile("../../../deploy/prometheus/alerts.yml")))
	alertMetric := regexp.MustCompile(`twinsync_alertmanager_\w+`).FindString(rules)
	synctest.Test(t, func(t *testing.T) {
		server, standing := newFakeServer(t), newRaise(1, 0)
		n := server.startNotifier()
		server.setDown(true)
		server.expectFiring(refreshInterval + time.Second)
		expect.Equal(t, "failure without an alarm", n.getMetric(t, alertMetric), 1)
		server.setDown(false)
		n.setStatuses(standing)
		server.expectFiring(2*retryDelay, "wtg0 1")
		expect.Equal(t, "failure after the recovery", n.getMetric(t, alertMetric), 0)

		server.setDown(true)
		n.setStatuses(standing, newRaise(2, 0))
		server.expectFiring(10 * retryDelay)
		expect.Equal(t, "10 failures", n.getMetric(t, "twinsync_alertmanager_failed_requests_total") >= 10, true)
		expect.Equal(t, "pending alerts", n.getMetric(t, "twinsync_alertmanager_pending_alerts"), 1)
		server.setDown(false)
		server.expectFiring(2*retryDelay, "wtg0 1", "wtg1 2")
		// No request notices this restart.
		server.setDown(false)
		server.expectFiring(refreshInterval+time.Second, "wtg0 1", "wtg1 2")
	})
}

func newRaises(count int) (statuses []alarm.Status) {
	for index := range count {
		statuses = append(statuses, newRaise(uint64(1+index), 0))
	}
	return statuses
}

// addCriticalRaise adds a device, and returns its name and sequence.
func (s *fakeSource) addCriticalRaise(sequence uint64) string {
	devices := s.GetAlarms().Devices
	device := newDeviceView(len(devices), alarmrule.Critical, newRaise(sequence, 0))
	s.view.Store(&alarm.View{Devices: append(slices.Clip(devices), device)})
	return device.Name + " " + convertAlarm("", device.Alarms[0]).Labels.Sequence
}

func TestCriticalRaiseWaitsForNoOtherAlert(t *testing.T) {
	for name, isFlood := range map[string]bool{"standing alarms": false, "a flood": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				server, statuses := newFakeServer(t), newRaises(1000)
				server.delay, server.maxCount = time.Second, 40
				var n *runningNotifier
				if isFlood {
					n = server.startNotifier()
					time.Sleep(5 * time.Second)
					n.setStatuses(statuses...)
				} else {
					n = server.startNotifier(statuses...)
				}
				time.Sleep(7 * time.Second)
				expected := n.addCriticalRaise(1)
				firing := server.listFiringAfter(server.delay + pollInterval)
				expect.Equal(t, "the critical alert fires", slices.Contains(firing, expected), true)
				expect.Equal(t, "others still wait", len(firing) < len(statuses), true)
				expect.Equal(t, "alerts in the end", len(server.listFiringAfter(time.Minute)), 1+len(statuses))
			})
		})
	}
}

func TestSummaryIsTheMessageOrElseTheCondition(t *testing.T) {
	for message, expected := range map[string]string{"Check the pump": "Check the pump", "": "oil_temp > 90"} {
		converted := convertAlarm("fenmark", &alarm.Alarm{Condition: "oil_temp > 90", Message: message})
		expect.Equal(t, "summary", converted.Annotations.Summary, expected)
	}
}

func TestAlertThatALatePostRevivesEndsWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newFakeServer(t)
		server.startNotifier()
		server.expectFiring(time.Second)
		former := server.startNotifier(newRaise(1, 0))
		server.expectFiring(time.Second, "wtg0 1")
		former.stop()
		server.expectFiring(time.Minute)
	})
}

package alertmanager

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

type fakeSource struct {
	isLeader bool
	sequence uint64
	alarms   []alarm.Alarm
}

func (s *fakeSource) IsLeader() bool            { return s.isLeader }
func (s *fakeSource) GetSequence() uint64       { return s.sequence }
func (s *fakeSource) ListAlarms() []alarm.Alarm { return s.alarms }

// setStatuses gives device wtgN the status at index N.
func (s *fakeSource) setStatuses(statuses ...alarm.Status) {
	s.sequence++
	s.alarms = nil
	for index, status := range statuses {
		s.alarms = append(s.alarms, alarm.Alarm{
			Rule: "hot oil", Device: fmt.Sprint("wtg", index), Channel: "oil_temp", Unit: "°C",
			Severity: alarmrule.High, Status: status,
		})
	}
}

func TestAlertsFollowAlarmsThroughFailoverAndErrors(t *testing.T) {
	var mutex sync.Mutex
	var posted []alert
	status := http.StatusOK
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		if user, password, _ := r.BasicAuth(); r.URL.Path != "/prefix/api/v2/alerts" || user+password != "ab" ||
			json.NewDecoder(r.Body).Decode(&posted) != nil {
			t.Errorf("unexpected request to %v", r.URL)
		}
		w.WriteHeader(status)
	}))
	defer server.Close()
	baseURL := expect.Must(url.Parse(server.URL + "/prefix"))
	baseURL.User = url.UserPassword("a", "b")
	source, now := &fakeSource{}, time.Now()
	notifier := NewNotifier("fenmark", source, baseURL, slog.Default())
	post := func(reply int, expected ...string) {
		t.Helper()
		mutex.Lock()
		posted, status = nil, reply
		mutex.Unlock()
		expect.Equal(t, "success", notifier.postChanges(t.Context(), now) == nil, reply == http.StatusOK)
		mutex.Lock()
		defer mutex.Unlock()
		var lines []string
		for _, a := range posted {
			lines = append(lines, fmt.Sprintln(a.Labels["device"], a.Labels["alertname"], a.EndsAt.After(now)))
		}
		slices.Sort(lines)
		expect.Equal(t, "alerts", lines, expected)
	}
	active := alarm.Status{IsActive: true}
	source.setStatuses(active, active, active)
	post(http.StatusOK)

	source.isLeader = true
	source.setStatuses(alarm.Status{IsUnacknowledged: true}, alarm.Status{IsActive: true, IsSuppressed: true},
		alarm.Status{Cause: alarm.CauseBadQuality})
	firing := []string{"wtg0 TwinsyncAlarm true\n", "wtg2 TwinsyncAlarmUndetermined true\n"}
	changes := []string{firing[0], "wtg1 TwinsyncAlarm false\n", "wtg2 TwinsyncAlarm false\n", firing[1]}
	post(http.StatusServiceUnavailable, changes...)
	post(http.StatusOK, changes...)
	post(http.StatusOK)
	now = now.Add(resendInterval)
	post(http.StatusOK, firing...)
}

func TestSummaryIsTheMessageOrElseTheCondition(t *testing.T) {
	for message, expected := range map[string]string{"Check the pump": "Check the pump", "": "oil_temp > 90"} {
		converted := convertAlarm("fenmark", &alarm.Alarm{Condition: "oil_temp > 90", Message: message})
		expect.Equal(t, "summary", converted.Annotations["summary"], expected)
	}
}

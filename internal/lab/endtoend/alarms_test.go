//go:build faults

package endtoend_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPlannedRuleReportsAnExcursionDuringAnOutageOnce(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var posted strings.Builder
	alertmanager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		_, _ = io.Copy(&posted, r.Body) // A twin can be killed within a request.
	}))
	defer alertmanager.Close()
	planned := planShore(t)
	planned.plan.Alertmanagers = []config.Alertmanager{{URL: alertmanager.URL}}
	s := startSite(planned, deploy.DeviceGroup{})
	waitForOutput := func(expected string, arguments ...string) {
		t.Helper()
		waitUntil(t, func() error { return findText(s.runCommand(arguments...), expected) })
	}
	s.plan.Sites[0].Alarms = []alarmrule.Rule{
		{Name: "overspeed", Condition: "speed > 900", Severity: alarmrule.High, OffDelay: 100 * time.Millisecond},
	}
	s.applyPlan()
	p := s.startProducer(deviceNode, "speed")
	p.startStream(0)
	waitForOutput("applied  overspeed", "guard", "list")
	waitForOutput("belongs to the plan", "alarm", "rule", "remove", "overspeed")

	s.stopNode(gatewayNode, syscall.SIGKILL)
	waitForOutput("unacknowledged  link", "alarm", "list")
	p.stopStream()
	time.Sleep(10 * time.Millisecond)
	excursionTime := time.Now()
	p.writeRow(excursionTime, 970)
	time.Sleep(10 * time.Millisecond)
	p.startStream(0)
	time.Sleep(2 * time.Second)
	s.startNode("gateway", gatewayNode, nil)
	waitForOutput("returned (late)", "alarm", "list")
	waitUntil(t, func() error {
		mutex.Lock()
		defer mutex.Unlock()
		raised := excursionTime.UTC().Truncate(time.Millisecond).Format(time.RFC3339Nano)
		return findText(posted.String(), `"raised":"`+raised)
	})
	waitForOutput("Changed 1 alarm", "alarm", "ack", speedStream, "--comment", "inspected")

	for _, twin := range s.plan.Twins {
		s.stopNode(twin.Name, syscall.SIGKILL)
		s.startTwin(twin.Name)
		s.waitUntilReady(twin)
	}
	waitForOutput("by admin: inspected", "alarm", "journal")
	journal := s.runCommand("alarm", "journal", "--json")
	expect.Equal(t, "raises in\n"+journal,
		strings.Count(journal, `"kind":"ALARM_EVENT_KIND_RAISED","alarm":{"rule":"overspeed"`), 1)
	waitForOutput("overspeed  speed > 900  high", "alarm", "rule", "list")

	s.plan.Sites[0].Alarms = nil
	s.applyPlan()
	waitForOutput("rule_removed", "alarm", "journal")
	p.finish()
}

func TestFirstPlanCoversReadingsFromBeforeTheTwinsStart(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.defersTwins = true
	s := startSite(planned, deploy.DeviceGroup{})
	p := s.startProducer(deviceNode, "speed")
	p.writeRow(time.Now().Add(-time.Minute), 970)
	p.startStream(0)
	s.plan.Sites[0].Alarms = []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 900"}}
	s.applyPlan()
	waitUntil(t, func() error { return findText(s.runCommand("alarm", "list"), "returned (late)") })
}

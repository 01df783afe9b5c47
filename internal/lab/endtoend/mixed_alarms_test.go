//go:build faults

package endtoend_test

import (
	"fmt"
	"regexp"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/deploy"
)

// waitForAlarms waits until `alarm list` matches the regular expression expected.
func (s *site) waitForAlarms(expected string) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		if output := s.runCommand("alarm", "list"); !regexp.MustCompile(expected).MatchString(output) {
			return fmt.Errorf("the alarms are %q, expected a match of %q", output, expected)
		}
		return nil
	})
}

// editRaisedRule raises a low alarm of the rule called name, and edits that to a critical one which does not hold.
func (s *site) editRaisedRule(name, expectedSeverity string) {
	s.t.Helper()
	setRule := func(condition, severity string) {
		waitUntil(s.t, func() error {
			return findText(s.runCommand("alarm", "rule", "set", name, condition, "--severity", severity), "Saved")
		})
	}
	setRule("speed > -1e9", "low")
	s.waitForAlarms(`low +unacknowledged +` + name)
	setRule("speed < -1e9", "critical")
	s.waitForAlarms(expectedSeverity + ` +returned +` + name)
}

// Replicas compare the alarms' state, so a twin that evaluated otherwise than the other two would be outvoted.
func TestAlarmsChangeOnlyOnceNoTwinRunsTheFormerRelease(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	planned.executables["twin-3"] = buildRelease(t, "a4617861")
	s := startSite(planned, deploy.DeviceGroup{})
	f := &farm{operator: s.newOperator()}
	s.startProducer(deviceNode, "speed").startStream(0)
	s.waitUntilFresh(speedStream, "the start") // Rows that arrive as backfill would raise the alarm as late.
	s.editRaisedRule("first", "critical")
	s.stopNode(gatewayNode, syscall.SIGKILL)
	s.waitForAlarms(`unacknowledged +link`)
	s.startNode("gateway", gatewayNode, nil)
	s.waitForAlarms(`returned +link`)
	f.expectAgreement()

	f.switchRelease("twin-3", executable)
	for _, twin := range s.plan.Twins {
		s.waitForLog(twin.Name, `capabilities are active","site":"`+siteName)
	}
	s.editRaisedRule("second", "low")
	f.switchTwins(executable)
	s.waitForAlarms(`low +returned +second`)
	f.expectAgreement()
}

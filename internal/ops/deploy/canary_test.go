package deploy

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRolloutToSomeDevicesDisarmsNoRuleOnTheOthers(t *testing.T) {
	const rule = "{name: fast, condition: speed > 13}"
	for edited, expected := range map[string]string{
		"{name: fast, condition: speed > 14}":                       "<nil>",
		rule + ", {name: both, condition: speed > 13 and wind > 3}": "<nil>",
		"{name: fast, condition: speed > 13 and wind > 3}":          `rule "fast" would no longer watch fenmark/wtg2`,
		"{name: both, condition: speed > 13 and wind > 3}":          `rule "both" would no longer watch fenmark/wtg2`,
	} {
		directory := expect.Must(createDeployment(t,
			"channel,bound,max_bound,priority\nspeed,1,1,high\nwind,1,1,low\n"))
		path := filepath.Join(directory, PlanName)
		editFile(t, path, "  link_kbps:", "  alarms: ["+rule+"]\n  link_kbps:")
		expect.Must(Apply(directory, nil))
		inForce := expect.Must(LoadApplied(directory)).Revision
		editFile(t, path, rule, edited)
		expect.Must(Apply(directory, nil))
		_, err := expect.Must(LoadApplied(directory)).Renew(inForce, "wtg1",
			func(_, device string) bool { return device == "wtg1" })
		if !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%s gives the error %v, expected %q", edited, err, expected)
		}
	}
}

func TestRolloutToSomeDevicesKeepsTheExpressionOfTheOthers(t *testing.T) {
	directory := expect.Must(createDeployment(t, "channel,bound,max_bound,priority\nspeed,1,1,high\nwind,1,1,low\n"))
	path := filepath.Join(directory, PlanName)
	editFile(t, path, "  link_kbps:", "  alarms: [{name: both, condition: speed > 13 and wind > 3}]\n  link_kbps:")
	expect.Must(Apply(directory, nil))
	inForce := expect.Must(LoadApplied(directory)).Revision
	var settings config.Twin
	expect.NoError(t, config.DecodePart(inForce, inForce.Settings, &settings))
	expect.Equal(t, "watched channels", settings.Planned["fenmark"].WatchedChannels,
		[]alarmrule.WatchedChannels{{Devices: []string{"wtg1", "wtg2"}, Channels: []string{"both"}}})
	editFile(t, path, "wind > 3", "wind > 4")
	expect.Must(Apply(directory, nil))
	_, err := expect.Must(LoadApplied(directory)).Renew(inForce, "wtg1",
		func(_, device string) bool { return device == "wtg1" })
	expect.Equal(t, "is refused", strings.Contains(fmt.Sprint(err), "would no longer watch fenmark/wtg2"), true)
}

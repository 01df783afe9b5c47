package shore

import (
	"log/slog"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin/alarm"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newAlarmPlan(rules ...alarmrule.Rule) *alarmPlan {
	var node Node
	node.setAlarmPlan(config.Twin{
		Topology:   config.Topology{Generation: 5, Sites: []config.Site{{Name: "known"}}},
		AlarmRules: map[string][]alarmrule.Rule{"known": rules},
	})
	return node.alarmPlan.Load()
}

func TestOutdatedConfigurationReplacesNoNewerPlan(t *testing.T) {
	plan := newAlarmPlan(alarmrule.Rule{Name: "hot", Condition: "x > 1"})
	for name, test := range map[string]struct {
		site                   string
		view                   alarm.View
		adoptedGeneration      uint64
		isProposed, blocksData bool
	}{
		"new site":                 {"known", alarm.View{}, 6, true, true},
		"site of a later plan":     {"added", alarm.View{}, 6, false, true},
		"rollback":                 {"known", alarm.View{Sequence: 9}, 5, true, true},
		"rollback, outdated files": {"known", alarm.View{Sequence: 9}, 6, false, false},
	} {
		expect.Equal(t, name, []bool{
			plan.canReplace(test.site, &test.view, test.adoptedGeneration),
			plan.blocksLinkData(test.site, &test.view, test.adoptedGeneration),
		}, []bool{test.isProposed, test.blocksData})
	}
}

func TestIgnoredRulesAreReported(t *testing.T) {
	var output strings.Builder
	logger, view := slog.New(slog.NewTextHandler(&output, nil)), &alarm.View{PlanGeneration: 5}
	newAlarmPlan().reportIgnoredRules("known", view, logger)
	expect.Equal(t, "log with the same rules", output.String(), "")
	newAlarmPlan(alarmrule.Rule{Name: "hot", Condition: "x > 1"}).reportIgnoredRules("known", view, logger)
	expect.Equal(t, "reported", strings.Contains(output.String(), "not applied"), true)
}

func TestRemovedSiteHasNoAlerts(t *testing.T) {
	source := alarmSource{isRemoved: func() bool { return true }}
	expect.NoError(t, source.Barrier(t.Context()))
	expect.Equal(t, "devices", source.GetAlarms().Devices, nil)
}

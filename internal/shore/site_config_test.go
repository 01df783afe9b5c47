package shore

import (
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newPlannedConfig(rules ...alarmrule.Rule) *plannedConfig {
	var node Node
	node.setPlannedConfigs(&config.Twin{
		Topology:   config.Topology{Generation: 5, Sites: []config.Site{{Name: "known"}}},
		AlarmRules: map[string][]alarmrule.Rule{"known": rules},
	})
	return (*node.plannedConfigs.Load())["known"]
}

func TestOutdatedConfigurationReplacesNoNewerOne(t *testing.T) {
	planned, empty := newPlannedConfig(), &twin.SiteConfig{}
	for name, test := range map[string]struct {
		status                 configStatus
		isProposed, blocksData bool
	}{
		"new site":                 {configStatus{empty, planned, true, 6}, true, true},
		"site of a later plan":     {configStatus{empty, nil, true, 6}, false, true},
		"rollback":                 {configStatus{empty, planned, false, 5}, true, true},
		"rollback, outdated files": {configStatus{empty, planned, false, 6}, false, false},
		"upgrade":                  {configStatus{&twin.SiteConfig{Revision: 5}, planned, false, 5}, true, true},
		"upgrade, outdated files":  {configStatus{&twin.SiteConfig{Revision: 6}, planned, true, 6}, false, false},
	} {
		expect.Equal(t, name, []bool{test.status.needsProposal(), test.status.blocksLinkData()},
			[]bool{test.isProposed, test.blocksData})
	}
}

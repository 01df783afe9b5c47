package shore

import (
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func buildPlannedConfig(rules ...alarmrule.Rule) *PlannedConfig {
	var node Node
	node.setPlannedConfigs(&config.Twin{
		Topology:   config.Topology{Generation: 5, Sites: []config.Site{{Name: "known"}}},
		AlarmRules: map[string][]alarmrule.Rule{"known": rules},
	})
	return (*node.plannedConfigs.Load())["known"]
}

func TestOutdatedConfigurationReplacesNoNewerOne(t *testing.T) {
	planned, empty := buildPlannedConfig(), &twin.SiteConfig{}
	for name, test := range map[string]struct {
		status                 ConfigStatus
		isProposed, blocksData bool
	}{
		"new site":                 {ConfigStatus{nil, empty, planned, true, 6}, true, true},
		"site of a later plan":     {ConfigStatus{nil, empty, nil, true, 6}, false, true},
		"rollback":                 {ConfigStatus{nil, empty, planned, false, 5}, true, true},
		"rollback, outdated files": {ConfigStatus{nil, empty, planned, false, 6}, false, false},
		"upgrade":                  {ConfigStatus{nil, &twin.SiteConfig{Revision: 5}, planned, false, 5}, true, true},
		"upgrade, outdated files":  {ConfigStatus{nil, &twin.SiteConfig{Revision: 6}, planned, true, 6}, false, false},
	} {
		expect.Equal(t, name, []bool{test.status.needsProposal(), test.status.BlocksLinkData()},
			[]bool{test.isProposed, test.blocksData})
	}
}

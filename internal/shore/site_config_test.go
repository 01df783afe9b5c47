package shore

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/store"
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

func TestProposalAfterARestoreHasTheRetentionOfTheBackup(t *testing.T) {
	settings := &config.Twin{
		Topology: config.Topology{Generation: 10, Sites: []config.Site{{Name: "known"}}}, Retention: time.Hour,
	}
	db := expect.Must(pebble.Open("store", &pebble.Options{FS: vfs.NewMem()}))
	t.Cleanup(func() { expect.NoError(t, db.Close()) })
	machine := NewMachine("known", store.Store{DB: db, Prefix: []byte("site/")}, twin.Options{
		Retention: time.Hour, RetentionSource: NewRetentionSource(settings, "known"),
	}, slog.New(slog.DiscardHandler))
	backupMs, restore := (5 * time.Hour).Milliseconds(), core.Epoch{ID: 7, IsRollback: true}
	expect.NoError(t, machine.Apply(core.Entry{
		Index: 1, Commands: [][]byte{WrapConfigCommand(&twin.SiteConfig{Revision: 20, RetentionMs: backupMs})},
	}), machine.Apply(core.Entry{Index: 2, Epoch: restore}))
	status := NewConfigStatus(machine.Twin, expect.Must(NewPlannedConfig(settings, "known")), 10)
	command := new(ConfigProposer).TakeCommand(0, status)
	expect.NoError(t, machine.Apply(core.Entry{Index: 3, Epoch: restore, Commands: [][]byte{command}}))
	committed := machine.Twin.GetConfig()
	expect.Equal(t, "the revision", committed.Revision, 10)
	expect.Equal(t, "the retention", committed.RetentionMs, backupMs)
}

package catalog

import (
	"bytes"
	"testing"

	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestPlacementReplacesOnlyTheOneThatItsLeaderSaw(t *testing.T) {
	machine := NewMachine()
	for _, step := range []struct {
		site                         string
		baseVersion, expectedVersion uint64
		expectedSite                 string
	}{
		{"first", 0, 1000, "first"},
		{"of a paused leader", 0, 1000, "first"},
		{"second", 1000, 1001, "second"},
		{"after a restore of the catalog", 5000, 5001, "after a restore of the catalog"},
	} {
		command := NewPlacementCommand(step.baseVersion, []topology.Site{{Name: step.site}})
		var snapshot bytes.Buffer
		expect.NoError(t, machine.Apply(core.Entry{TimeMs: 1000, Commands: [][]byte{command}}))
		expect.NoError(t, expect.Must(machine.Snapshot())(&snapshot))
		machine = NewMachine()
		expect.NoError(t, machine.Restore(&snapshot))
		expect.Equal(t, "placement after "+step.site, machine.GetState().Placement,
			topology.Placement{Version: step.expectedVersion, Sites: []topology.Site{{Name: step.expectedSite}}})
	}
}

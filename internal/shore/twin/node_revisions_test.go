package twin

import (
	"testing"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func addState(revisions NodeRevisions, gateway string, state protocol.RevisionState) NodeRevisions {
	report := protocol.RevisionReport{State: state, Names: []string{"pump", "pump2"}}
	report = protocol.ReadRevisionReport(wire.NewReader(report.Append(nil)))
	revisions = revisions.withReports(gateway, []protocol.RevisionReport{report}, func(string) uint64 { return 0 })
	return readNodeRevisions(wire.NewReader(revisions.appendState(nil)))
}

func TestLateReportOfAFormerGatewayIsIgnored(t *testing.T) {
	revisions := addState(nil, "new", protocol.RevisionState{Number: 5})
	revisions = addState(revisions, "former", protocol.RevisionState{Number: 4})
	expect.Equal(t, "after the late report", revisions["pump2"].Number, 5)
	revisions = addState(revisions, "new", protocol.RevisionState{Number: 1})
	expect.Equal(t, "after a replaced disk", revisions["pump2"].Number, 1)
}

func TestSecondKeyOfARotationIsADuplicateUntilThatEnds(t *testing.T) {
	var revisions NodeRevisions
	for _, step := range []struct {
		state       protocol.RevisionState
		isDuplicate bool
	}{
		{protocol.RevisionState{Number: 5, Rotation: 5, NextKey: "a"}, false},
		{protocol.RevisionState{Number: 6, Rotation: 5, NextKey: "a"}, false},
		{protocol.RevisionState{Number: 7, Rotation: 5}, false},
		{protocol.RevisionState{Number: 1}, false},
		{protocol.RevisionState{Number: 7, Rotation: 5, NextKey: "b"}, true},
		{protocol.RevisionState{Number: 7, Rotation: 5}, true},
		{protocol.RevisionState{Number: 8}, false},
		{protocol.RevisionState{Number: 9, Rotation: 9, NextKey: "c"}, false},
	} {
		revisions = addState(revisions, "gateway", step.state)
		expect.Equal(t, "duplicate", revisions["pump"].HasDuplicateKey, step.isDuplicate)
	}
}

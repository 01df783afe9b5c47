package deploy

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// prepareEdit prepares a new deployment's plan with each of pairs' old texts replaced by the next element.
func prepareEdit(t *testing.T, replaced []string, pairs ...string) (*Change, error) {
	directory := expect.Must(createDeployment(t, channelList))
	for pair := range slices.Chunk(pairs, 2) {
		editFile(t, filepath.Join(directory, PlanName), pair[0], pair[1])
	}
	statePath := filepath.Join(directory, stateName)
	before := expect.Must(os.ReadFile(statePath))
	change, err := Prepare(directory, replaced)
	expect.Equal(t, "state after Prepare", expect.Must(os.ReadFile(statePath)), before)
	return change, err
}

const groupLine = "channels: channels.csv"

// addToGroup returns the pair that adds setting to the group of devices.
func addToGroup(setting string) []string { return []string{groupLine, groupLine + "\n    " + setting} }

func TestPrepareListsIrreversibleEffects(t *testing.T) {
	for _, test := range []struct {
		pairs, replaced []string
		expected        string
	}{
		{[]string{"tokens:", "retention: 90d\ntokens:"}, nil, ""},
		{[]string{"wtg2", "wtg2, wtg3"}, nil, ""},
		{nil, []string{"read.token", "fenmark/wtg1"}, ""},
		{[]string{"tokens:", "retention: 1m\ntokens:"}, nil, "retention falls from 30d to 1m (m is minutes"},
		{[]string{"tokens:", "alarm_retention: 90d\ntokens:"}, nil, "alarm_retention falls from 400d to 90d"},
		{[]string{"tokens:", "audit_retention: 90d\ntokens:"}, nil, "audit_retention falls from 400d to 90d"},
		{[]string{"tokens:", "audit_retention: 800d\ntokens:"}, nil, ""},
		{[]string{"tokens:", "rollup_retention: 1825d\ntokens:"}, nil, "rollup_retention falls from 9132d to 1825d"},
		{[]string{"tokens:", "rollup_retention: 10000d\ntokens:"}, nil, ""},
		{[]string{"  gateways:", "  retention: 7d\n  gateways:"}, nil,
			"retention of site fenmark falls from 30d to 7d"},
		{[]string{"  gateways:", "  retention: 365d\n  gateways:"}, nil, ""},
		{[]string{"fenmark", "Fenmark"}, nil, "Fenmark differs in letter case, so it is a new, empty site"},
		{[]string{"wtg2", "wgt2"}, []string{"fenmark/wtg1"}, "the secrets of fenmark/wtg2 are revoked"},
		{[]string{"name: read", "name: reader"}, nil, "the secrets of read.token are revoked"},
		{[]string{"twin-1", "shore-1", "twin-2", "shore-2"}, nil, "site fenmark loses its quorum"},
		{addToGroup("spool_retention: 3m"), nil, "spool_retention falls from 3d to 3m"},
		{addToGroup("spool_max_bytes: 100000"), nil, "to 100000 on fenmark/wtg1, fenmark/wtg2"},
	} {
		change, err := prepareEdit(t, test.replaced, test.pairs...)
		expect.NoError(t, err)
		actual := strings.Join(change.Irreversible, "\n")
		if !strings.Contains(actual, test.expected) || (actual == "") != (test.expected == "") {
			t.Errorf("%q has the irreversible effects %q; expected %q", test.pairs, actual, test.expected)
		}
	}
}

func TestUndoAndADeletedKeyAskBeforeTheyShortenTheAuditRetention(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	editFile(t, filepath.Join(directory, PlanName), "tokens:", "audit_retention: 800d\ntokens:")
	expect.Must(Apply(directory, nil))
	undo := expect.Must(PrepareEarlier(directory, 1, expect.Must(LoadApplied(directory)).Revision, true))
	editFile(t, filepath.Join(directory, PlanName), "audit_retention: 800d", "")
	for _, twin := range []string{"twin-1", "twin-2", "twin-3"} {
		expect.NoError(t, os.RemoveAll(filepath.Join(directory, twin)))
	}
	for _, change := range []*Change{undo, expect.Must(Prepare(directory, nil))} {
		expectText(t, strings.Join(change.Irreversible, "\n"), "audit_retention falls from 800d to 400d")
	}
}

func TestPrepareRefusesWhatANodeWouldRefuse(t *testing.T) {
	for expected, pairs := range map[string][]string{
		"size limit 20000 (spool_max_bytes)":           addToGroup("spool_max_bytes: 20000"),
		"-1h0m0s (spool_retention)":                    addToGroup("spool_retention: -1h"),
		`sites[0].devices[0].spool_max_bytes is "4GB"`: addToGroup("spool_max_bytes: 4GB"),
		"both listen on a:7403":                        {"port: 7411", "port: 7403"},
		"both gateways listen on g1:7400":              {"host: g2", "host: g1"},
		`sites lists "Fenmark"`:                        {"role: read", "role: read\n  sites: [Fenmark]"},
		"tokens[0].sites is empty":                     {"role: read", "role: read\n  sites: []"},
		"tokens[1].sites is empty":                     {"role: control", "role: control\n  sites:"},
		"tokens[2].sites is empty":                     {"role: admin", "role: admin\n  sites:\n  - # north"},
		"partition_length is 1ms":                      {"tokens:", "partition_length: 1ms\ntokens:"},
		`of site "fenmark" is not positive`:            {"  gateways:", "  retention: -1h\n  gateways:"},
		"api_memory_mib is 2":                          {"tokens:", "api_memory_mib: 2\ntokens:"},
	} {
		if _, err := prepareEdit(t, nil, pairs...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives the error %v; expected %q", pairs, err, expected)
		}
	}
}

func TestRemovalOfTwoUndrainedTwinsNeedsConfirmationWithAController(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		r := newRenderer(nil, newState(), nil)
		r.previous.Topology.Controller = Placement{}.getControllerOptions()
		r.previous.Topology.Nodes = listNodes(listNames("twin", 5))
		r.previous.Topology.Nodes[4].IsDraining, r.next.Topology.Nodes = isDrained, r.previous.Topology.Nodes[:3]
		expect.Equal(t, "has no effect to confirm", len(r.listSiteLosses()) == 0, isDrained)
	}
}

func TestUndoAsksBeforeItEndsTheHoldOfCapabilities(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	editFile(t, filepath.Join(directory, PlanName), "tokens:", "hold_capabilities: true\ntokens:")
	undo := expect.Must(PrepareEarlier(directory, 1, applyRevision(directory), true))
	expectText(t, strings.Join(undo.Irreversible, "\n"), "hold_capabilities ends")
	editFile(t, filepath.Join(directory, PlanName), "hold_capabilities: true\n", "")
	expect.Equal(t, "the count of an edit's questions", len(expect.Must(Prepare(directory, nil)).Irreversible), 0)
}

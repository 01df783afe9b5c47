package deploy

import (
	"path/filepath"
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRemovedSiteStaysPlacedOnThreeTwins(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	applyEdit := func(old, next string) config.Topology {
		editFile(t, filepath.Join(directory, PlanName), old, next)
		err := expect.Must(Prepare(directory, nil)).Write()
		var settings config.Twin
		expect.NoError(t, err, config.Load(filepath.Join(directory, "twin-2", configName), &settings))
		return settings.Topology
	}
	applyEdit("fenmark", "other")
	topology := applyEdit("twin-1", "twin-4")
	if len(topology.RemovedSites) != 1 || topology.RemovedSites[0].Name != "fenmark" {
		t.Fatalf("the removed sites are %v, expected fenmark", topology.RemovedSites)
	}
	expect.Equal(t, "replicas", slices.Sorted(slices.Values(topology.RemovedSites[0].Replicas)),
		[]string{"twin-2", "twin-3", "twin-4"})
	expect.Equal(t, "topology after an unchanged plan", applyEdit("other", "other"), topology)
}

package deploy

import (
	"fmt"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/schema/label"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestTwinGetsLabelsAndDescriptions(t *testing.T) {
	directory := expect.Must(createDeployment(t,
		"channel,bound,max_bound,priority,Description\npower,1,2,high,\"Active\n power\"\n"))
	path := filepath.Join(directory, PlanName)
	editFile(t, path, groupLine, groupLine+"\n    labels: {model: V90, feeder: 1}")
	editFile(t, path, "  gateways:",
		"  labels: {region: north, model: V80}\n  device_labels: {wtg2: {feeder: 02}}\n  gateways:")
	var plan Plan
	expect.NoError(t, config.Load(path, &plan))
	settings := config.Twin{Planned: expect.Must(listPlannedNodes(&plan))}
	expect.NoError(t, addLabels(&plan, &settings))
	descriptions := map[string]string{"power": "Active power"}
	index := settings.BuildLabelIndex(nil)
	expect.Equal(t, "devices", index["fenmark"].Devices, []label.Device{
		{Name: "wtg1", Labels: label.Set{"region": "north", "model": "V90", "feeder": "1"}, Descriptions: descriptions},
		{Name: "wtg2", Labels: label.Set{"region": "north", "model": "V90", "feeder": "02"},
			Descriptions: descriptions},
	})
	expect.Equal(t, "whether an unchanged site is kept", settings.BuildLabelIndex(index)["fenmark"] == index["fenmark"],
		true)
	change, err := Prepare(directory, nil)
	expect.NoError(t, err)
	expect.Equal(t, "warnings", len(change.Warnings), 0)
}

func TestPrepareRefusesWrongLabels(t *testing.T) {
	for expected, pairs := range map[string][]string{
		`device "wtg1": label name "site" is reserved`: addToGroup("labels: {site: x}"),
		`"cable string" must be a letter`:              addToGroup("labels: {cable string: x}"),
		`label feeder: value ""`:                       addToGroup("labels: {feeder: }"),
		`device_labels lists "wtg9"`: {"  gateways:",
			"  device_labels: {wtg9: {feeder: A}}\n  gateways:"},
	} {
		_, err := prepareEdit(t, nil, pairs...)
		expect.Contains(t, fmt.Sprint(err), expected)
	}
}

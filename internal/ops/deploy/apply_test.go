package deploy

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestChangesOfAnInterruptedRunAreListedAgain(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	editFile(t, filepath.Join(directory, "channels.csv"), "0.02", "0.03")
	interrupted := expect.Must(Prepare(directory, nil))
	expect.NoError(t, interrupted.Write())
	expect.Equal(t, "changed paths", expect.Must(Apply(directory, nil)).Changed,
		[]string{"fenmark/wtg1", "fenmark/wtg2", "twin-1", "twin-2", "twin-3"})
	expect.Equal(t, "count after a complete run", len(expect.Must(Apply(directory, nil)).Changed), 0)
}

func TestSiteThatReturnsKeepsItsRemovedDevices(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	for _, edit := range [][2]string{{"wtg2", "wtg3"}, {"fenmark", "north"}, {"wtg3", "wtg4"}, {"north", "fenmark"}} {
		editFile(t, filepath.Join(directory, PlanName), edit[0], edit[1])
		expect.Must(Apply(directory, nil))
	}
	var twin config.Twin
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-1", configName), &twin))
	expect.Equal(t, "removed devices", twin.RemovedDevices["fenmark"], []string{"wtg2", "wtg3"})
}

// An earlier release replaced a token's hash, and changed nothing else.
func TestTwinFileWithAnotherTokenHashRevivesNoToken(t *testing.T) {
	otherHash := config.HashSecret("leaked")
	for node, isAmbiguous := range map[string]bool{"twin-3.old": false, "twin-1": true, "twin-3": true} {
		directory := expect.Must(createDeployment(t, channelList))
		hash := config.HashSecret(strings.TrimSpace(readText(directory, "read.token")))
		text := strings.Replace(readSettings[config.Twin](directory, "twin-3"), hash, otherHash, 1)
		text = regexp.MustCompile("(?m)^revision:.*$").ReplaceAllString(text, "")
		text = strings.Replace(text, "generation: 0", "generation: 1", 1)
		expect.NoError(t, atomicfile.Write(filepath.Join(directory, node, configName), []byte(text)))
		change := expect.Must(Prepare(directory, nil))
		nextHash := change.state.TokenHashes["read.token"]
		expect.Equal(t, node+": the other token is valid", nextHash == otherHash, false)
		expect.Equal(t, node+": the token is replaced", nextHash != hash, isAmbiguous)
		expect.Equal(t, node+": needs consent", len(change.Irreversible) > 0, isAmbiguous)
	}
}

func TestCreateRefusesAChannelListThatIsTooLargeToUpload(t *testing.T) {
	lines := []string{channelList}
	for index := range 4000 {
		lines = append(lines, fmt.Sprintf("c%0127d,%s,1,4,low\n", index, strings.Repeat("u", 128)))
	}
	_, err := createDeployment(t, strings.Join(lines, ""))
	expect.Equal(t, fmt.Sprint(err), strings.Contains(fmt.Sprint(err), "shorten its names or units"), true)
}

func TestEachChangeOfASiteConfigRaisesTheGeneration(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	var previous, twin config.Twin
	for _, edit := range [][2]string{
		{"", ""}, {"wtg2]", "wtg2, wtg3]"},
		{"- names:", "- commissioned: false\n    names:"},
		{"twins:", "lag_limits: {low: 20s}\ntwins:"},
	} {
		editFile(t, filepath.Join(directory, PlanName), edit[0], edit[1])
		expect.Must(Apply(directory, nil))
		previous, twin = twin, config.Twin{}
		expect.NoError(t, config.Load(filepath.Join(directory, "twin-1", configName), &twin))
		expect.Equal(t, "higher after "+edit[1], twin.Topology.Generation > previous.Topology.Generation, true)
	}
	expect.Equal(t, "uncommissioned", twin.Planned["fenmark"].Uncommissioned, []string{"wtg1", "wtg2", "wtg3"})
}

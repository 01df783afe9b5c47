package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func readText(directory, name string) string {
	return string(expect.Must(os.ReadFile(filepath.Join(directory, name))))
}

// readSettings returns the YAML of all settings of node, without the number of their revision.
func readSettings[Settings any](directory, node string) string {
	settings := any(new(Settings)).(config.File)
	if err := config.Load(filepath.Join(directory, node, configName), settings); err != nil {
		panic(err)
	}
	if twin, isTwin := settings.(*config.Twin); isTwin {
		twin.Topology.Generation = 0
	}
	return string(expect.Must(config.Encode(settings)))
}

func readSerial(directory, node string) string {
	return expect.Must(pki.Load(filepath.Join(directory, node, credentialName))).Serial
}

func TestOlderStateUndoesNothing(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	olderState, planPath := readText(directory, stateName), filepath.Join(directory, PlanName)
	editFile(t, planPath, "wtg2", "wtg3")
	expect.Must(Apply(directory, []string{"fenmark/wtg1", "twin-1", "read.token"}))
	twinText, serial := readSettings[config.Twin](directory, "twin-2"), readSerial(directory, "fenmark/wtg1")
	_, applied, err := Load(directory)
	expect.NoError(t, err)
	restoreState := func() {
		expect.NoError(t, os.WriteFile(filepath.Join(directory, stateName), []byte(olderState), 0o600))
	}

	restoreState()
	expect.Must(Apply(directory, nil))
	expect.Equal(t, "twin's configuration", readSettings[config.Twin](directory, "twin-2"), twinText)
	expect.Equal(t, "credential in use", readSerial(directory, "fenmark/wtg1"), serial)

	restoreState()
	editFile(t, planPath, "  link_kbps:", "  alarms: [{name: fast, condition: rotor_speed > 1}]\n  link_kbps:")
	expect.Must(Apply(directory, []string{"fenmark/wtg1"}))
	var twin config.Twin
	expect.NoError(t, config.Load(filepath.Join(directory, "twin-2/config.yaml"), &twin))
	expect.Equal(t, "generation has risen", twin.Topology.Generation > applied.Generation, true)
	expect.Equal(t, "the credential in use is revoked", slices.Contains(twin.Revoked, serial), true)
}

func TestReductionsNeedConsentWithoutTheNodeDirectories(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		directory := expect.Must(createDeployment(t, channelList))
		planPath := filepath.Join(directory, PlanName)
		editFile(t, planPath, "tokens:", "retention: 365d\nalarm_retention: 900d\ntokens:")
		expect.Must(Apply(directory, nil))
		expected := []string{"from 365d to 36d", "from 900d to 500d", "from 3d to 1m", "from 4294967296 to 100000"}
		if isEarlierRelease {
			newKeys := regexp.MustCompile(`(?m)^((alarm_)?retention|spools):.*\n( .*\n)*`)
			text := newKeys.ReplaceAllString(readText(directory, stateName), "")
			expect.NoError(t, os.WriteFile(filepath.Join(directory, stateName), []byte(text), 0o600))
			expect.Equal(t, "effects with the directories", expect.Must(Prepare(directory, nil)).Result, Result{})
			expected = []string{"value to 36d", "value to 500d", "value to 1m", "unknown value to 100000"}
		}
		for _, name := range []string{"twin-1", "twin-2", "twin-3", "fenmark"} {
			expect.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
		}
		expect.Equal(t, "an unchanged plan needs consent", len(expect.Must(Prepare(directory, nil)).Irreversible) > 0,
			isEarlierRelease)
		editFile(t, planPath, "365d\nalarm_retention: 900d", "36d\nalarm_retention: 500d")
		editFile(t, planPath, groupLine, groupLine+"\n    spool_retention: 1m\n    spool_max_bytes: 100000")
		actual := strings.Join(expect.Must(Prepare(directory, nil)).Irreversible, "\n")
		for _, effect := range expected {
			expect.Equal(t, actual+" has "+effect, strings.Contains(actual, effect), true)
		}
	}
}

func TestRevocationReachesThoseWhoTrustTheRole(t *testing.T) {
	for node, expected := range map[string][2]bool{
		"fenmark/gateway-1": {true, false}, "twin-1": {false, true}, "fenmark/wtg2": {false, false},
	} {
		directory := expect.Must(createDeployment(t, channelList))
		serial := readSerial(directory, node)
		expect.Must(Apply(directory, []string{node}))
		expect.Equal(t, node+" in a device's and a client's file", [2]bool{
			strings.Contains(readSettings[config.Device](directory, "fenmark/wtg1"), serial),
			strings.Contains(readText(directory, "ca.pem"), serial),
		}, expected)
	}
}

package deploy

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// installedDevice is the follower of wtg1, on a machine of its own.
type installedDevice struct {
	*config.Follower[config.Device, *config.Device]
	t                     *testing.T
	deployment, directory string
	settings              config.Device
	revoked               []string
}

// installDevice calls editDirectory, if it is not nil, before the start.
func installDevice(t *testing.T, editDirectory func(directory string)) *installedDevice {
	d := &installedDevice{t: t, deployment: expect.Must(createDeployment(t, channelList)), directory: t.TempDir()}
	expect.NoError(t, os.CopyFS(d.directory, os.DirFS(filepath.Join(d.deployment, "fenmark/wtg1"))))
	if editDirectory != nil {
		editDirectory(d.directory)
	}
	d.start()
	return d
}

func (d *installedDevice) start() {
	d.settings = config.Device{}
	expect.NoError(d.t, config.Load(filepath.Join(d.directory, configName), &d.settings))
	d.Follower = config.NewFollower(d.settings, config.FollowerOptions[config.Device]{
		Apply: func(next config.Device) ([]string, error) {
			d.settings = next
			return nil, nil
		},
		Revoke: func(serials []string) { d.revoked = serials }, Logger: slog.New(slog.DiscardHandler),
	})
}

// deliverBound applies the plan with a new bound, and returns how the device then differs from it.
func (d *installedDevice) deliverBound(replaced ...string) string {
	editFile(d.t, filepath.Join(d.deployment, "channels.csv"), "0.02", "0.04")
	expect.Must(Apply(d.deployment, replaced))
	_ = d.Deliver([]byte(readText(d.deployment, "fenmark/wtg1/"+revisionName))) // The state has the error.
	return d.GetState().DescribeDifference(expect.Must(LoadApplied(d.deployment)).Revision.Number)
}

func (d *installedDevice) getBound() float64 {
	return expect.Must(d.settings.ReadChannelRows())[0].Bound
}

func expectText(t *testing.T, actual, expected string) {
	t.Helper()
	if !strings.Contains(actual, expected) {
		t.Errorf("%q lacks %q", actual, expected)
	}
}

func TestDeliveredRevisionOutlastsARestartAndAnOlderDirectory(t *testing.T) {
	d := installDevice(t, nil)
	expect.Equal(t, "the difference", d.deliverBound(), "")
	expect.NoError(t, d.ReloadFile())
	expect.Equal(t, "the bound after a reload", d.getBound(), 0.04)
	d.start()
	expect.Equal(t, "the bound after a restart", d.getBound(), 0.04)
	expect.NoError(t, os.WriteFile(filepath.Join(d.directory, credentialName+".revision"), []byte("damaged"), 0o600))
	d.start()
	expect.Equal(t, "the revision after damage", d.GetState().Number, 1)
}

func TestRevisionHoldsNoSecretOrSourceURL(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	editFile(t, filepath.Join(directory, PlanName), ":4840",
		":4840\n      username: hidden\n      password_file: hidden")
	editFile(t, filepath.Join(directory, PlanName), "tokens:", "alertmanagers: [http://user:hidden@host]\ntokens:")
	expect.Must(Apply(directory, nil))
	signed := expect.Must(LoadApplied(directory)).Revision
	for hash := range signed.Objects {
		text, _ := signed.Read(hash) // A site's manifest is not compressed as a whole.
		for _, secret := range []string{"hidden", "opc.tcp", strings.TrimSpace(readText(directory, "admin.token"))} {
			expect.Equal(t, fmt.Sprintf("%q in %s", secret, text), strings.Contains(string(text), secret), false)
		}
	}
}

func TestDeviceRefusesTheListOfAnotherSourceAndKeepsTheRevocations(t *testing.T) {
	d := installDevice(t, nil)
	serial := readSerial(d.deployment, "fenmark/gateway-1")
	editFile(t, filepath.Join(d.deployment, PlanName), ":4840", ":4841")
	expectText(t, d.deliverBound("fenmark/gateway-1"), "another source URL")
	expect.Equal(t, "the bound", d.getBound(), 0.02)
	expect.Equal(t, "revoked", d.revoked, []string{serial})
}

func TestEditedFilesOverrideARevisionAndAreReported(t *testing.T) {
	d := installDevice(t, func(directory string) {
		editFile(t, filepath.Join(directory, channelsName), "0.02", "0.01")
		editFile(t, filepath.Join(directory, configName), "data_dir:", "spool_max_bytes: 99999999\ndata_dir:")
	})
	expectText(t, d.deliverBound(), "override the plan's spool_max_bytes, channels.csv")
	expect.Equal(t, "the bound", d.getBound(), 0.01)
}

func TestCompleteFileOfAnEarlierReleaseTakesARevision(t *testing.T) {
	d := installDevice(t, func(directory string) {
		newKeys := regexp.MustCompile(`(?m)^(revision|source_id):.*\n`)
		text := newKeys.ReplaceAllString(readText(directory, configName), "") + "gateways: [former:7400]\n"
		expect.NoError(t, os.WriteFile(filepath.Join(directory, configName), []byte(text), 0o600),
			os.Remove(filepath.Join(directory, revisionName)))
	})
	expect.Equal(t, "the gateways before", d.settings.Gateways, []string{"former:7400"})
	expect.Equal(t, "the difference", d.deliverBound(), "")
	d.start()
	expect.Equal(t, "the settings after", fmt.Sprint(d.settings.Gateways, d.settings.Source.URL, d.getBound()),
		"[g1:7400 g2:7400]opc.tcp://wtg1:48400.04")
}

func TestRevisionOfAnotherAuthorityChangesNothing(t *testing.T) {
	d, other := installDevice(t, nil), installDevice(t, nil)
	other.deliverBound()
	data := readText(other.deployment, "fenmark/wtg1/"+revisionName)
	expectText(t, fmt.Sprint(d.Deliver([]byte(data))), "not signed by")
	expect.NoError(t, os.WriteFile(filepath.Join(d.directory, revisionName), []byte(data), 0o600), d.ReloadFile())
	expectText(t, d.GetState().DescribeDifference(1), "not signed by")
	expect.Equal(t, "the bound", d.getBound(), 0.02)
}

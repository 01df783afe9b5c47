//go:build faults

package endtoend_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// operator has a copy of a site's deployment directory, so that nothing but a rollout reaches the nodes.
type operator struct {
	*site
	directory string
}

func (s *site) newOperator() *operator {
	o := &operator{site: s, directory: s.t.TempDir()}
	s.requireSuccess(filepath.WalkDir(s.directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || entry.Name() == "data" {
			return cmp.Or(err, filepath.SkipDir)
		} else if entry.IsDir() || strings.HasPrefix(entry.Name(), ".") {
			return nil
		}
		content, err := os.ReadFile(path)
		return errors.Join(err, atomicfile.Write(o.directory+strings.TrimPrefix(path, s.directory), content))
	}))
	return o
}

func (o *operator) tryCommand(arguments ...string) (string, error) {
	output, err := newCommand(o.t, append(arguments, "--dir", o.directory)...).CombinedOutput()
	return string(output), err
}

// run requires that the command succeeds, and that its output has expected.
func (o *operator) run(expected string, arguments ...string) string {
	o.t.Helper()
	output, err := o.tryCommand(arguments...)
	o.requireSuccess(errors.Join(err, findText(output, expected)))
	return output
}

func (o *operator) expectRefusal(expected string, arguments ...string) string {
	o.t.Helper()
	output, err := o.tryCommand(arguments...)
	if err == nil {
		o.t.Fatalf("%q has succeeded: %s", arguments, output)
	}
	o.requireSuccess(findText(output, expected))
	return output
}

func (o *operator) applyBound(bound float64) {
	list := strings.Replace(channelList, "0.5", fmt.Sprint(bound), 1)
	o.requireSuccess(os.WriteFile(filepath.Join(o.directory, "channels.csv"), []byte(list), 0o600))
	o.run("twinsync rollout", "apply")
}

func (o *operator) applyPlan() {
	o.requireSuccess(config.Save(filepath.Join(o.directory, deploy.PlanName), &o.plan))
	o.run("", "apply", "--yes")
}

// install copies a node's directory to its machine.
func (o *operator) install(node string) {
	for _, name := range []string{"config.yaml", "credential.pem", "revision.signed", "channels.csv"} {
		if content, err := os.ReadFile(filepath.Join(o.directory, node, name)); err == nil {
			o.requireSuccess(atomicfile.Write(o.getPath(node, name), content))
		}
	}
}

func (s *site) waitForBound(stream string, expected float64) {
	s.t.Helper()
	waitUntil(s.t, func() error {
		values, err := s.client.GetValues(s.t.Context(), stream)
		if err == nil && (values[0].IsStale() || values[0].GetProto().NominalBound != expected) {
			err = fmt.Errorf("%s is {%v}, expected it fresh with the bound %v", stream, values[0].GetProto(), expected)
		}
		return err
	})
}

func startRolloutSite(t *testing.T) (*operator, *producer) {
	t.Parallel()
	s := newSite(t, deploy.DeviceGroup{})
	o, p := s.newOperator(), s.startProducer(deviceNode, "speed")
	p.startStream(0)
	s.waitForBound(speedStream, 0.5)
	return o, p
}

func TestRolloutChangesAndAddsDevicesWithoutALogin(t *testing.T) {
	o, pump := startRolloutSite(t)
	const fanNode = siteName + "/fan"
	o.plan.Sites[0].Devices[0].Channels = "channels.csv"
	o.plan.Sites[0].Devices[0].Names = []string{"pump", "fan"}
	o.plan.Sites[0].Alarms = []alarmrule.Rule{{Name: "fast", Condition: "speed > 1000"}}
	o.applyPlan()
	o.run("3 of 3 twins, 1 of 1 gateways, 1 of 2 devices", "rollout")
	o.requireSuccess(findText(o.runCommand("alarm", "rule", "list"), "speed > 1000"))
	o.install(fanNode)
	fan := o.startProducer(fanNode, "speed")
	fan.startStream(0)
	o.waitForBound(fanNode+"/speed", 0.5)

	o.applyBound(1)
	o.run("2 of 2 devices", "rollout", "--devices", "f*")
	o.waitForBound(fanNode+"/speed", 1)
	o.waitForBound(speedStream, 0.5)
	o.run("only for the devices f*", "rollout", "status")

	fan.finish()
	o.stopNode("twin-1", syscall.SIGKILL)
	o.applyBound(0.25)
	o.run("north/fan: offline", "rollout")
	o.waitForBound(speedStream, 0.25)
	o.waitForStatus("runs revision")
	o.startTwin("twin-1")
	o.startProducer(fanNode, "speed").startStream(0)
	o.waitForBound(fanNode+"/speed", 0.25)

	o.run("3 of 3 twins, 1 of 1 gateways, 2 of 2 devices", "rollout", "undo")
	o.waitForBound(speedStream, 0.5)
	o.expectHistory(speedStream, pump.finish())
}

func TestRolloutCompletesACanaryThatReachedEveryChangedDevice(t *testing.T) {
	o, pump := startRolloutSite(t)
	o.applyBound(1)
	o.run("1 of 1 devices", "rollout", "--devices", "pump")
	o.run("1 of 1 devices", "rollout")
	o.applyBound(2)
	o.run("1 of 1 devices", "rollout")
	o.waitForBound(speedStream, 2)

	o.run("1 of 1 devices", "rollout", "undo")
	o.waitForBound(speedStream, 1)
	o.expectHistory(speedStream, pump.finish())
}

func TestRolloutNeverOverwritesUnknowinglyOrDropsARevocation(t *testing.T) {
	first, pump := startRolloutSite(t)
	second := first.newOperator()
	first.run("Revoked: admin.token", "apply", "--revoke", "admin.token")
	first.run("3 of 3 twins", "rollout")
	first.run("3 of 3 twins", "rollout", "undo")
	first.waitForStatus("the bearer token is not valid")

	second.applyBound(1)
	refusal := second.expectRefusal("is not from", "rollout")
	second.install("twin-2")
	second.requireSuccess(second.processes["twin-2"].Process.Signal(syscall.SIGHUP))
	second.waitForLog("twin-2", "was made without knowledge of")
	number := regexp.MustCompile(`--overwrite (\d+)`).FindStringSubmatch(refusal)[1]
	second.run("1 of 1 devices", "rollout", "--overwrite", number, "--yes")
	first.expectRefusal("is not from", "rollout")
	first.waitForStatus("the bearer token is not valid")

	// An admin token delivers what is signed, and makes nothing.
	second.requireSuccess(atomicfile.Write(filepath.Join(second.directory, "admin.token"),
		expect.Must(os.ReadFile(filepath.Join(first.directory, "admin.token")))))
	second.applyBound(2)
	second.requireSuccess(os.Remove(filepath.Join(second.directory, "authority.pem")))
	second.expectRefusal("the authority's key", "rollout", "--devices", "pump")
	second.run("1 of 1 devices", "rollout")
	second.run("token admin", "rollout", "status")
	pump.finish()
}

func TestNodesKeepThePreviousRevisionIfTheNextWouldCutThemOff(t *testing.T) {
	o, pump := startRolloutSite(t)
	o.plan.Sites[0].Devices[0].Channels = "channels.csv"
	o.plan.Sites[0].Gateways[0].Port = peertest.ReservePortNumber(t)
	for index := range o.plan.Twins {
		o.plan.Twins[index].LinkAddress = fmt.Sprint("127.0.0.1:", peertest.ReservePortNumber(t))
	}
	o.applyPlan()
	output := o.expectRefusal("it would reach no gateway", "rollout")
	o.requireSuccess(findText(output, "it would reach no twin"))
	o.waitForStatus("it would reach no twin")
	o.waitUntilFresh(speedStream, "the refusals")
	o.run("1 of 1 gateways, 1 of 1 devices", "rollout", "undo")

	port := o.plan.Twins[1].Port
	o.plan.Twins[1].Port = peertest.ReservePortNumber(t)
	o.applyPlan()
	o.expectRefusal(fmt.Sprint("twin-2 answers at 127.0.0.1:", port+2), "rollout")
	o.plan.Twins[1].Port = port
	o.expectHistory(speedStream, pump.finish())
}

func TestGatewayReturnsToThePreviousRevisionAfterALinkThatCarriesNothing(t *testing.T) {
	o, pump := startRolloutSite(t)
	planned := &o.plan.Sites[0]
	planned.Devices[0].Channels, planned.LinkKbps = "channels.csv", 0
	planned.Links = []config.Link{{Name: "primary", RateKbps: 4000, DailyBudgetMB: 1e-6}}
	o.applyPlan()
	_, _ = o.tryCommand("rollout") // The gateway can count as offline before it returns.
	o.waitForStatus("it has lost its connection to shore")
	o.run("1 of 1 gateways, 1 of 1 devices", "rollout", "undo")
	o.expectHistory(speedStream, pump.finish())
}

// openPump opens the device in the test's process, with the Config of its directory after edit.
func (s *site) openPump(edit func(*device.Config)) {
	settings := expect.Must(device.LoadConfig(s.getPath(deviceNode, "config.yaml")))
	edit(&settings)
	opened := expect.Must(device.Open(settings))
	s.t.Cleanup(func() { expect.NoError(s.t, opened.Close()) })
	s.requireSuccess(opened.Write(device.Float("speed", 1)))
	s.waitForStatus("1 connected, 0 disconnected, 0 never connected; 0 with problems")
}

func TestProgramFollowsBoundsAndRefusesOtherChannels(t *testing.T) {
	t.Parallel()
	o := newSite(t, deploy.DeviceGroup{}).newOperator()
	o.openPump(func(*device.Config) {})
	o.applyBound(1)
	o.run("1 of 1 devices", "rollout")
	waitUntil(t, func() error { return findText(o.runCommand("get", speedStream, "--json"), `"nominalBound":1,`) })
	o.requireSuccess(os.WriteFile(filepath.Join(o.directory, "channels.csv"), []byte(channelList+"load,kN,1,1,low\n"),
		0o600))
	o.run("", "apply")
	o.expectRefusal("its program cannot change its channels", "rollout")
}

func TestProgramWithItsOwnConfigRotatesAndReportsOtherBounds(t *testing.T) {
	t.Parallel()
	o := newSite(t, deploy.DeviceGroup{}).newOperator()
	o.openPump(func(loaded *device.Config) {
		*loaded = device.Config{
			CredentialFile: loaded.CredentialFile, DataDirectory: loaded.DataDirectory, Gateways: loaded.Gateways,
			Channels: loaded.Channels,
		}
	})
	o.run("Every credential is replaced", "rollout", "rotate")
	o.applyBound(1)
	o.expectRefusal("its program has other channels than the plan", "rollout")
}

// The second site's replicas are on other twins than the catalog's quorum.
func TestSiteServesAndTakesARevisionWhileTheCatalogHasNoQuorum(t *testing.T) {
	t.Parallel()
	planned := planShore(t)
	for index := range 3 {
		planned.planTwin(fmt.Sprint("twin-", index+4))
	}
	s := startSite(planned, deploy.DeviceGroup{})
	s.plan.Sites[0].Devices[0].Channels = "channels.csv"
	s.planSite("first")
	slices.Reverse(s.plan.Sites)
	o, pump := s.newOperator(), s.startProducer(deviceNode, "speed")
	pump.startStream(0)
	o.applyPlan()
	o.run("6 of 6 twins", "rollout")
	for _, twin := range s.plan.Twins {
		s.waitUntilReady(twin)
	}
	_, topology, err := deploy.Load(o.directory)
	expect.NoError(t, err)
	waitUntil(t, func() error {
		output, _ := o.tryCommand("rollout", "status", "--api", s.plan.Twins[0].GetNode().GetAPIURL())
		return findText(output, "twin-1 has no replica of the catalog")
	})
	for _, name := range topology.Sites[0].Replicas[:2] {
		s.stopNode(name, syscall.SIGKILL)
	}
	o.run("The journal is unavailable", "rollout", "status")
	s.waitUntilFresh(speedStream, "the loss of the catalog's quorum")

	o.applyBound(1)
	o.install("twin-1")
	s.requireSuccess(s.processes["twin-1"].Process.Signal(syscall.SIGHUP))
	s.waitForBound(speedStream, 1)
	for _, name := range topology.Sites[0].Replicas[:2] {
		s.startTwin(name)
	}
	waitUntil(t, func() error {
		output, _ := o.tryCommand("rollout", "status")
		if strings.Count(output, "a twin's directory") != 2 {
			return fmt.Errorf("the journal lacks the revision of twin-1's directory:\n%s", output)
		}
		return findText(output, "6 of 6 twins")
	})
}

func TestRestoreKeepsTheRevisionAndTheRevocationsOfTheBackup(t *testing.T) {
	o, pump := startRolloutSite(t)
	o.run("Revoked: admin.token", "apply", "--revoke", "admin.token")
	o.run("3 of 3 twins", "rollout")
	backup := filepath.Join(t.TempDir(), "backup")
	o.runOperatorCommand("backup", "twin-1", backup)
	// The new machines get the directories that `init` wrote.
	for _, twin := range o.plan.Twins {
		o.stopNode(twin.Name, syscall.SIGKILL)
		for _, name := range []string{"data", "credential.pem.revision", "credential.pem.revoked"} {
			o.requireSuccess(os.RemoveAll(o.getPath(twin.Name, name)))
		}
	}
	o.runOperatorCommand("restore", "twin-1", backup)
	for _, twin := range o.plan.Twins {
		o.startTwin(twin.Name)
	}
	for _, twin := range o.plan.Twins {
		o.waitUntilReady(twin)
		_, err := o.newClient(twin).ListSites(t.Context())
		o.requireSuccess(findText(fmt.Sprint(err), "the bearer token is not valid"))
	}
	o.run("token authority.pem", "rollout", "status")
	pump.finish()
}

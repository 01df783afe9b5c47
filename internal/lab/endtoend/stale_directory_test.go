//go:build faults

package endtoend_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/schema/alarmrule"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

const staleRefusal = "was made without knowledge of"

// newStaleOperator returns a copy of the directory, after which o lengthens the retention and replaces admin.token.
func (o *operator) newStaleOperator(beforeRollout func()) *operator {
	stale := o.newOperator()
	beforeRollout()
	o.plan.Sites[0].Devices[0].Channels, o.plan.Retention = "channels.csv", 365*24*time.Hour
	o.applyPlan()
	o.run("Revoked: admin.token", "apply", "--revoke", "admin.token")
	o.run("is published", "rollout")
	o.plan.Retention = 0
	return stale
}

// eraseTwin stops the twin, and leaves what a new machine has after `install`.
func (o *operator) eraseTwin(name string) {
	o.stopNode(name, syscall.SIGKILL)
	for _, file := range []string{"data", "credential.pem.revision", "credential.pem.revoked"} {
		o.requireSuccess(os.RemoveAll(o.getPath(name, file)))
	}
}

// expectOverwrite requires that the stale revision comes into force only with --overwrite and consent, and that the
// token stays revoked.
func (o *operator) expectOverwrite() {
	o.waitForStatus("the bearer token is not valid")
	number := regexp.MustCompile(`--overwrite (\d+)`).FindStringSubmatch(o.expectRefusal("is not from", "rollout"))[1]
	o.expectRefusal("retention falls from 365d to 30d", "rollout", "--overwrite", number)
	o.run("3 of 3 twins, 1 of 1 gateways, 1 of 1 devices", "rollout", "--overwrite", number, "--yes")
	expect.Equal(o.t, "the journal has an unknowing revision",
		strings.Contains(o.run("", "rollout", "status"), "made without knowledge"), false)
	o.waitForStatus("the bearer token is not valid")
}

func TestReplacementTwinFromAStaleDirectoryChangesNothing(t *testing.T) {
	o, _ := startRolloutSite(t)
	stale := o.newStaleOperator(func() {})
	o.eraseTwin("twin-3")
	o.plan.Twins[2].Port = peertest.ReservePortNumber(t)
	stale.applyPlan()
	stale.install("twin-3")
	// It hears of the revision in force only after its start.
	others := []string{"twin-1", "twin-2"}
	for _, name := range others {
		o.requireSuccess(o.processes[name].Process.Signal(syscall.SIGSTOP))
	}
	o.startTwin("twin-3")
	o.waitForLog("twin-3", "twin started")
	for _, name := range others {
		o.requireSuccess(o.processes[name].Process.Signal(syscall.SIGCONT))
	}
	o.waitForLog("twin-3", staleRefusal)
	stale.expectOverwrite()
}

func TestTwinThatMissedARolloutTakesNoStaleDirectory(t *testing.T) {
	o, _ := startRolloutSite(t)
	stale := o.newStaleOperator(func() { o.stopNode("twin-3", syscall.SIGTERM) })
	stale.applyBound(1)
	stale.install("twin-3")
	o.startTwin("twin-3")
	o.waitForLog("twin-3", staleRefusal)
	stale.expectOverwrite()
}

func TestRestoreOnNewMachinesFromAStaleDirectoryKeepsTheBackupsRevision(t *testing.T) {
	o, _ := startRolloutSite(t)
	stale, backup := o.newStaleOperator(func() {}), filepath.Join(t.TempDir(), "backup")
	o.runOperatorCommand("backup", "twin-1", backup)
	o.plan.Twins[2].Port = peertest.ReservePortNumber(t)
	stale.applyPlan()
	for _, twin := range o.plan.Twins {
		o.eraseTwin(twin.Name)
		stale.install(twin.Name)
	}
	o.runOperatorCommand("restore", "twin-1", backup)
	for _, twin := range o.plan.Twins {
		o.startTwin(twin.Name)
	}
	for _, twin := range o.plan.Twins {
		o.waitUntilReady(twin)
		_, err := o.newClient(twin).ListSites(t.Context())
		expect.Equal(t, "the revoked token is accepted by "+twin.Name, err == nil, false)
	}
	stale.expectOverwrite()
}

func TestRestoreAndRecoveryOnNewMachinesTakeACurrentDirectory(t *testing.T) {
	for _, isRestore := range []bool{true, false} {
		t.Run(fmt.Sprint("restore=", isRestore), func(t *testing.T) {
			o, _ := startRolloutSite(t)
			o.applyBound(1)
			o.run("3 of 3 twins", "rollout")
			backup, lost := filepath.Join(t.TempDir(), "backup"), o.plan.Twins[1:]
			if o.runOperatorCommand("backup", "twin-1", backup); isRestore {
				lost = o.plan.Twins
			}
			for index := range lost {
				o.eraseTwin(lost[index].Name)
				lost[index].Port = peertest.ReservePortNumber(t)
			}
			o.plan.Sites[0].Devices[0].Channels = "channels.csv"
			o.applyPlan()
			for _, twin := range lost {
				o.install(twin.Name)
			}
			if isRestore {
				o.runOperatorCommand("restore", "twin-1", backup)
			} else {
				o.stopNode("twin-1", syscall.SIGTERM)
				o.runOperatorCommand("recover", "twin-1", siteName)
			}
			// The third machine is late.
			o.startTwin("twin-1")
			o.startTwin("twin-2")
			revisionText := fmt.Sprint(expect.Must(deploy.LoadApplied(o.directory)).Revision.Number)
			waitUntil(t, func() error {
				output, _ := o.tryCommand("rollout", "status")
				return findText(output, "Revision "+revisionText+": 2 of 3 twins")
			})
			o.startTwin("twin-3")
			o.waitUntilReady(o.plan.Twins[2])
		})
	}
}

func TestCachedRevisionOfDiscardedDataYieldsToTheInstalledOne(t *testing.T) {
	o, _ := startRolloutSite(t)
	stale := o.newStaleOperator(func() {})
	// The directory of a release without revisions, to which an abandoned upgrade returns, knows of none.
	statePath := filepath.Join(stale.directory, "state.yaml")
	state := regexp.MustCompile(`(?m)^revisions:.*\n`).ReplaceAll(expect.Must(os.ReadFile(statePath)), nil)
	o.requireSuccess(os.WriteFile(statePath, state, 0o600))
	for _, pattern := range []string{"revision.signed", "twin-*/*revision*"} {
		for _, path := range expect.Must(filepath.Glob(filepath.Join(stale.directory, pattern))) {
			o.requireSuccess(os.Remove(path))
		}
	}
	stale.applyBound(1)
	for _, twin := range o.plan.Twins {
		o.stopNode(twin.Name, syscall.SIGKILL)
		o.requireSuccess(os.RemoveAll(o.getPath(twin.Name, "data")))
		stale.install(twin.Name)
	}
	for _, twin := range o.plan.Twins {
		o.startTwin(twin.Name)
	}
	expected := fmt.Sprint("Revision ", expect.Must(deploy.LoadApplied(stale.directory)).Revision.Number, ": 3 of 3")
	waitUntil(t, func() error {
		output, err := stale.tryCommand("rollout", "status")
		return errors.Join(err, findText(output, expected))
	})
	o.waitForStatus("the bearer token is not valid")
}

// restoreWithoutTheCatalog backs up a rule, calls afterBackup, and restores. The catalog's twin does not start.
func restoreWithoutTheCatalog(t *testing.T, afterBackup func(*operator)) (o *operator, listRules func() string) {
	planned := planShore(t)
	planned.plan.Placement.IsManual = true
	planned.planSite("first")
	planned.planSite("second")
	listPath := filepath.Join(t.TempDir(), "channels.csv")
	expect.NoError(t, os.WriteFile(listPath, []byte(channelList), 0o600))
	planned.plan.Sites[1].Devices = []deploy.DeviceGroup{{Names: []string{"pump"}, Channels: "channels.csv"}}
	planned.create(map[string]string{"channels.csv": listPath})
	planned.plan.Sites[1].Devices[0].Channels = "channels.csv"
	o = (&site{shore: planned}).newOperator()
	o.plan.Sites[1].Alarms = []alarmrule.Rule{{Name: "overspeed", Condition: "speed > 900"}}
	o.applyPlan()
	o.run("3 of 3 twins", "rollout")
	_, topology, err := deploy.Load(o.directory)
	expect.NoError(t, err)
	late, early, backup := topology.Sites[0].Replicas[0], topology.Sites[1].Replicas[0], t.TempDir()
	listRules = func() string {
		// Twins with an outdated directory accept no token of it.
		path := filepath.Join(t.TempDir(), "authority.token")
		bearer := expect.Must(expect.Must(deploy.LoadApplied(o.directory)).Authority.SignBearer(time.Now()))
		o.requireSuccess(os.WriteFile(path, []byte(bearer), 0o600))
		return o.runCommand("alarm", "rule", "list", "second", "--token-file", path)
	}
	waitUntil(t, func() error { return findText(listRules(), "speed > 900") })
	o.runOperatorCommand("backup", late, backup)
	afterBackup(o)
	for _, twin := range o.plan.Twins {
		o.eraseTwin(twin.Name)
	}
	o.runOperatorCommand("restore", late, backup)
	o.runOperatorCommand("restore", early, backup)
	for _, twin := range o.plan.Twins {
		if twin.Name != late {
			o.startTwin(twin.Name)
		}
	}
	return o, listRules
}

func TestRestoredSiteKeepsItsRulesUntilTheCatalogsTwinStarts(t *testing.T) {
	t.Parallel()
	_, listRules := restoreWithoutTheCatalog(t, func(*operator) {})
	waitUntil(t, func() error { return findText(listRules(), "speed > 900") })
	// The revision of `init` would have removed the rule within a few rounds of proposals.
	time.Sleep(time.Second)
	waitUntil(t, func() error { return findText(listRules(), "speed > 900") })
}

func TestRestoredSiteTakesTheRulesOfACurrentDirectoryWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	o, listRules := restoreWithoutTheCatalog(t, func(o *operator) {
		o.plan.Sites[1].Alarms[0].Condition = "speed > 800"
		o.applyPlan()
		for _, twin := range o.plan.Twins {
			o.install(twin.Name)
		}
	})
	waitUntil(t, func() error { return findText(listRules(), "speed > 800") })
	waitUntil(t, func() error { return findText(o.runCommand("alarm", "rule", "list", "second"), "speed > 800") })
	o.waitForStatus("no rollout or move is possible")
}

func TestRestoredSiteAcceptsNoTokenOfAnOutdatedDirectoryWithoutTheCatalog(t *testing.T) {
	t.Parallel()
	o, listRules := restoreWithoutTheCatalog(t, func(*operator) {})
	waitUntil(t, func() error { return findText(listRules(), "speed > 900") })
	// This exceeds the time for which any twin that starts awaits a revision.
	time.Sleep(12 * time.Second)
	o.requireSuccess(findText(o.runCommand("alarm", "rule", "list", "second"), "after a restore, start all twins"))
	_, topology, err := deploy.Load(o.directory)
	o.requireSuccess(err)
	o.startTwin(topology.Sites[0].Replicas[0])
	waitUntil(t, func() error { return findText(o.runCommand("alarm", "rule", "list", "second"), "speed > 900") })
}

func TestTwoTwinsConfirmARevisionThatReplacesTheThird(t *testing.T) {
	o, _ := startRolloutSite(t)
	o.plan.Sites[0].Devices[0].Channels = "channels.csv"
	o.applyBound(1)
	o.run("3 of 3 twins", "rollout")
	survivors := []string{"twin-1", "twin-2"}
	for _, twin := range o.plan.Twins {
		o.stopNode(twin.Name, syscall.SIGKILL)
	}
	for _, name := range survivors {
		o.startTwin(name)
	}
	o.waitForStatus("replace it in the topology")
	o.plan.Twins[2].Name, o.plan.Twins[2].Port = "twin-4", peertest.ReservePortNumber(t)
	o.applyPlan()
	for _, name := range survivors {
		o.install(name)
		o.requireSuccess(o.processes[name].Process.Signal(syscall.SIGHUP))
	}
	// Only the new revision has twin-4, which an old disk cannot tell from a twin that has the site.
	o.waitForStatus("until twin-4 answers")
	o.install("twin-4")
	o.startTwin("twin-4")
	waitUntil(t, func() error {
		_, err := o.newClient(o.plan.Twins[0]).GetValues(t.Context(), siteName+"/*/*")
		return err
	})
}

package deploy

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// deliverApplied gives the device its part of the applied revision. Its state has any refusal.
func (d *installedDevice) deliverApplied() {
	applied := expect.Must(LoadApplied(d.deployment))
	_ = d.Deliver(expect.Must(applied.Revision.GetSite("fenmark", applied.Verifier)).Encode())
}

// replaceAuthority delivers the first and the last revision of a change of the authority. The device runs the first,
// and gets the last after a call of beforeRetirement.
func (d *installedDevice) replaceAuthority(beforeRetirement func()) {
	expect.NoError(d.t, expect.Must(PrepareNextAuthority(d.deployment, applyRevision(d.deployment))).Write())
	d.deliverApplied()
	beforeRetirement()
	// A rotation would also renew the certificates, which verify no revision.
	expect.NoError(d.t,
		os.Rename(filepath.Join(d.deployment, nextAuthorityName), filepath.Join(d.deployment, authorityName)))
	applyRevision(d.deployment)
	d.deliverApplied()
	expect.Equal(d.t, "the trusted authorities", d.listAuthorities(),
		expect.Must(loadAuthority(d.deployment)).ListCertificates())
}

func (d *installedDevice) listAuthorities() [][]byte {
	return expect.Must(pki.Load(filepath.Join(d.directory, credentialName))).ListCertificates()
}

func (d *installedDevice) installRevision(deployment string) {
	data := readText(deployment, wtg1+"/"+revisionName)
	expect.NoError(d.t, os.WriteFile(filepath.Join(d.directory, revisionName), []byte(data), 0o600))
}

func TestDeviceThatRefusesTheRevisionOfANewAuthorityKeepsItsCachedOne(t *testing.T) {
	for earlierChangeCount := range 2 {
		d := installDevice(t, nil)
		for range earlierChangeCount {
			d.replaceAuthority(func() {})
		}
		d.deliverBound()
		d.replaceAuthority(func() { editFile(t, filepath.Join(d.deployment, PlanName), ":4840", ":4841") })
		expectText(t, d.GetState().Problem, "another source URL")
		d.start()
		expect.Equal(t, "the bound after a restart", d.getBound(), 0.04)
	}
}

func TestRetiredAuthorityVerifiesOnlyAnInstalledRevisionThatPrecedesItsSuccessor(t *testing.T) {
	d, stale := installDevice(t, nil), t.TempDir()
	d.replaceAuthority(func() {})
	d.installRevision(d.deployment)
	expect.NoError(t, os.CopyFS(stale, os.DirFS(d.deployment)))
	d.replaceAuthority(func() {})
	d.start()
	expect.Equal(t, "the problem", d.GetState().Problem, "")

	authorities := d.listAuthorities()
	expect.WaitUntil(t, func() bool { return uint64(time.Now().UnixMilli()) > d.GetState().Number },
		func() string { return "the clock has not passed the number of the revision in force" })
	editFile(t, filepath.Join(stale, "channels.csv"), "0.02", "0.04")
	applyRevision(stale)
	d.installRevision(stale)
	expectText(t, d.Deliver([]byte(readText(stale, wtg1+"/"+revisionName))).Error(), "not signed by")
	d.start()
	expectText(t, d.GetState().Problem, "not signed by")
	expect.Equal(t, "the trusted authorities", d.listAuthorities(), authorities)
}

func TestRotationKeepsAChangeOfTheLocalKeysAlone(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	planPath := filepath.Join(directory, PlanName)
	editFile(t, planPath, "tokens:", "alertmanagers: [http://user:former@host]\ntokens:")
	number := applyRevision(directory).Number
	editFile(t, planPath, "former", "present")
	inForce := applyRevision(directory)
	expect.Equal(t, "the revision", inForce.Number, number)
	change := expect.Must(AdvanceRotation(directory, inForce, nil, true)).Change
	expect.NoError(t, change.Write())
	expectText(t, readText(directory, "twin-1/"+configName), "user:present@")
	expect.Equal(t, "the count of directories to install", len(change.Local), 0)
}

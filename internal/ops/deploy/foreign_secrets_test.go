package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/revision"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const wtg1 = "fenmark/wtg1"

// createCopies returns a new deployment's directory and a copy of it.
func createCopies(t *testing.T) (current, stale string) {
	current, stale = expect.Must(createDeployment(t, channelList)), t.TempDir()
	expect.NoError(t, os.CopyFS(stale, os.DirFS(current)))
	return current, stale
}

func applyRevision(directory string, replaced ...string) *revision.Revision {
	expect.Must(Apply(directory, replaced))
	return expect.Must(LoadApplied(directory)).Revision
}

// prepareOverwrite is `apply --revoke`, and the first step of `rollout --overwrite`.
func prepareOverwrite(directory string, inForce *revision.Revision, replaced ...string) (*Change, error) {
	return PrepareEarlier(directory, applyRevision(directory, replaced...).Plan, inForce, false)
}

// renumber returns source under a number that no `apply` chooses, without its holders unless keepsHolders.
func renumber(directory string, source *revision.Revision, keepsHolders bool) *revision.Revision {
	authority := expect.Must(loadAuthority(directory))
	draft, header := expect.Must(source.NewDraft(authority)), source.Header
	if header.Number = 2; !keepsHolders {
		draft.Holders = ""
	}
	return expect.Must(draft.Sign(header, authority))
}

func TestOverwriteRevokesTheSecretsThatAnotherCopyHasIssued(t *testing.T) {
	current, stale := createCopies(t)
	inForce := renumber(current, applyRevision(current, wtg1, "fenmark/wtg2", "read.token"), true)
	_, foreign, err := loadState(current)
	expect.NoError(t, err)
	change := expect.Must(prepareOverwrite(stale, inForce, wtg1, "read.token"))
	expect.Equal(t, "the revoked secrets", change.Revoked, []string{wtg1, "read.token"})
	expect.Equal(t, "the device is revoked", change.state.isRevoked(readSerial(current, wtg1)), true)
	expect.Equal(t, "the token is revoked", change.state.isRevoked(foreign.TokenHashes["read.token"]), true)
	expect.Equal(t, "the replacement", change.state.Credentials[wtg1].Serial, readSerial(stale, wtg1))

	// The other device keeps working, and a later command can revoke it.
	serial := readSerial(current, "fenmark/wtg2")
	expect.Equal(t, "the other device is revoked", change.state.isRevoked(serial), false)
	expect.NoError(t, change.Write())
	later := expect.Must(Prepare(stale, []string{"fenmark/wtg2"}))
	expect.Equal(t, "the other device is revoked later", later.state.isRevoked(serial), true)
}

func TestOverwriteRevokesAnotherCopysNewNodeAndAsksAboutItsSpools(t *testing.T) {
	current, stale := createCopies(t)
	editFile(t, filepath.Join(current, PlanName), "wtg2", "wtg2, wtg3")
	editFile(t, filepath.Join(current, PlanName), groupLine, groupLine+"\n    spool_retention: 9d")
	change := expect.Must(prepareOverwrite(stale, renumber(current, applyRevision(current), true)))
	expect.Equal(t, "is revoked", change.state.isRevoked(readSerial(current, "fenmark/wtg3")), true)
	effects := strings.Join(change.Irreversible, "\n")
	expectText(t, effects, "the secrets of fenmark/wtg3 are revoked")
	expectText(t, effects, "spool_retention falls from 9d to 3d")
}

func TestRevocationFailsIfTheRevisionInForceNamesNoCredentials(t *testing.T) {
	current, stale := createCopies(t)
	inForce := renumber(current, applyRevision(current, wtg1), false)
	expectText(t, fmt.Sprint(expect.Must(prepareOverwrite(stale, inForce)).Warnings), "stay valid")
	_, err := prepareOverwrite(stale, inForce, wtg1)
	expectText(t, fmt.Sprint(err), "the credential of fenmark/wtg1 cannot be revoked here")
}

// Release 0.5.0 signs revisions without holders.
func TestOverwriteRevokesACredentialThatTheRevisionInForceDoesNotName(t *testing.T) {
	current, stale := createCopies(t)
	change, err := prepareOverwrite(stale, renumber(current, applyRevision(current, wtg1), false), wtg1)
	if err == nil {
		expect.Equal(t, "is revoked", change.state.isRevoked(readSerial(current, wtg1)), true)
	}
	expect.Failure(t, strings.Contains(fmt.Sprint(err), "cannot be revoked here"), "%v", err)
}

func TestCredentialThatIsIssuedDuringARotationRequestsNoKey(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	start := expect.Must(AdvanceRotation(directory, applyRevision(directory), nil, true)).Change
	expect.NoError(t, start.Write())
	next := applyRevision(directory, wtg1)
	order := pki.Renewal{Rotation: next.Rotation, FindCertificate: next.FindCertificate}
	hasRequest := func(node string) bool {
		return expect.Must(pki.Renew(filepath.Join(directory, node, credentialName), order)).Key != ""
	}
	expect.Equal(t, "the requests", []bool{hasRequest(wtg1), hasRequest("fenmark/wtg2")}, []bool{false, true})
	order.Rotation++
	expect.Equal(t, "a request in the next rotation", hasRequest(wtg1), true)
}

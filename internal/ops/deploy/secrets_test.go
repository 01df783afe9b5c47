package deploy

import (
	"path/filepath"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestNextRunCompletesAnInterruptedRevocation(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	change := expect.Must(Prepare(directory, []string{"read.token"}))
	// The new secret is written, and then the only configuration fails, because its directory is a file.
	change.files = map[string][]byte{"read.token": change.files["read.token"], PlanName + "/" + configName: nil}
	expect.Equal(t, "Write has failed", change.Write() != nil, true)

	expect.Must(Apply(directory, nil))
	hash := config.HashSecret(strings.TrimSpace(readText(directory, "read.token")))
	twinText := readSettings[config.Twin](directory, "twin-1")
	expect.Equal(t, "the twin has the new token", strings.Contains(twinText, hash), true)
}

func TestNodeGetsANewCredentialWithItsNewRole(t *testing.T) {
	directory := expect.Must(createDeployment(t, channelList))
	for _, edit := range [][2]string{{"wtg2", "temporary"}, {"gateway-1", "wtg2"}, {"temporary", "gateway-1"}} {
		editFile(t, filepath.Join(directory, PlanName), edit[0], edit[1])
	}
	result := expect.Must(Apply(directory, nil))
	expect.Equal(t, "revoked", result.Revoked, []string{"fenmark/gateway-1", "fenmark/wtg2"})
	for node, role := range map[string]pki.Role{"wtg2": pki.RoleGateway, "gateway-1": pki.RoleDevice} {
		credential := expect.Must(pki.Load(filepath.Join(directory, "fenmark", node, credentialName)))
		expect.Equal(t, "the role of "+node, credential.Role, role)
	}
}

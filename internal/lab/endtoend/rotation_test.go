//go:build faults

package endtoend_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func (s *site) loadCredential(node string) *pki.Credential {
	return expect.Must(pki.Load(s.getPath(node, "credential.pem")))
}

// copyNode gives another machine the files of node, and returns its directory.
func (s *site) copyNode(node, copyName string) string {
	expect.NoError(s.t, os.Mkdir(s.getPath(copyName), 0o700))
	for _, name := range []string{"config.yaml", "credential.pem", "revision.signed"} {
		content := expect.Must(os.ReadFile(s.getPath(node, name)))
		expect.NoError(s.t, os.WriteFile(s.getPath(copyName, name), content, 0o600))
	}
	return copyName
}

func TestRotationReplacesEveryCredentialAndTheAuthorityWithoutALogin(t *testing.T) {
	o, pump := startRolloutSite(t)
	nodes := []string{"twin-1", "twin-2", "twin-3", gatewayNode, deviceNode}
	former, stolen := o.loadCredential(deviceNode), o.copyNode(deviceNode, "stolen")
	o.run("Give every client the new ca.pem", "rollout", "rotate", "--authority")
	output := o.run("Every credential is replaced", "rollout", "rotate")
	o.requireSuccess(findText(output, "Issuing 5 certificates"))
	o.requireSuccess(findText(output, "The former authority is retired"))
	trust := expect.Must(pki.LoadTrust(filepath.Join(o.directory, "ca.pem")))
	for _, node := range nodes {
		credential := o.loadCredential(node)
		expect.Equal(t, "the authorities of "+node, credential.ListCertificates(), trust.ListCertificates())
		_, err := former.Verify(credential.Certificate.Certificate, credential.Name)
		expect.Equal(t, node+" is of the former authority", err == nil, false)
	}

	// The directories that `init` wrote start the nodes with what they have become.
	pump.finish()
	o.stopNode(gatewayNode, syscall.SIGKILL)
	o.startNode("gateway", gatewayNode, nil)
	o.restartTwin(o.plan.Twins[0])
	o.startProducer(stolen, "speed")
	o.waitForLog(stolen, "no connection to the gateway")
	o.startProducer(deviceNode, "speed").startStream(0)
	o.applyBound(1)
	o.run("3 of 3 twins", "rollout")
	o.waitForBound(speedStream, 1)
}

// A crash can leave a twin with the new authority alone, and a cached revision of the former one.
func TestTwinStartsWithACachedRevisionOfARetiredAuthority(t *testing.T) {
	o, _ := startRolloutSite(t)
	o.run("Give every client the new ca.pem", "rollout", "rotate", "--authority")
	cachePath := o.getPath("twin-1", "credential.pem.revision")
	cached := expect.Must(os.ReadFile(cachePath))
	o.run("The former authority is retired", "rollout", "rotate")
	o.stopNode("twin-1", syscall.SIGKILL)
	expect.NoError(t, os.WriteFile(cachePath, cached, 0o600))
	o.startTwin("twin-1")
	o.applyBound(1)
	o.run("3 of 3 twins", "rollout")
}

func TestRotationWaitsForAnOfflineDeviceAndRefusesACopiedCredential(t *testing.T) {
	o, pump := startRolloutSite(t)
	stolen := o.copyNode(deviceNode, "stolen")
	readings := pump.finish()
	o.expectRefusal("north/pump: has not asked for a certificate", "rollout", "rotate", "--timeout", "4s")
	o.expectHistory(speedStream, readings)

	// The device's former credential still works, and so does its copy.
	for _, node := range []string{deviceNode, stolen} {
		o.startProducer(node, "speed")
		waitUntil(t, func() error {
			output, _ := o.tryCommand("rollout", "status")
			if node == stolen {
				return findText(output, "has asked for two different keys")
			}
			return findText(output, "1 of 1 devices")
		})
		o.stopNode(node, syscall.SIGKILL)
	}
	output := o.expectRefusal("may have been copied", "rollout", "rotate")
	expect.Equal(t, "a certificate was issued", strings.Contains(output, "Issuing"), false)

	o.run("Revoked: north/pump", "apply", "--revoke", deviceNode)
	o.install(deviceNode)
	o.startProducer(deviceNode, "speed")
	_, _ = o.tryCommand("rollout") // It names the duplicate until the rotation has ended.
	o.run("Every credential is replaced", "rollout", "rotate")
	o.run("1 of 1 devices", "rollout")
}

func TestRotationRefusesACopiedCredentialWhileItsNodeIsOffline(t *testing.T) {
	o, pump := startRolloutSite(t)
	stolenDevice, stolenGateway := o.copyNode(deviceNode, "stolen"), o.copyNode(gatewayNode, "stolen-gateway")
	o.run("1 of 1 gateways", "rollout")
	pump.finish()
	o.stopNode(gatewayNode, syscall.SIGKILL)
	o.startNode("gateway", stolenGateway, nil)
	o.startProducer(stolenDevice, "speed").startStream(0)
	waitUntil(t, func() error {
		output, _ := o.tryCommand("rollout", "rotate")
		return findText(output, gatewayNode+", "+deviceNode+": asks from another disk")
	})
	for _, node := range []string{stolenDevice, stolenGateway} {
		expect.Equal(t, "serial of "+node, o.loadCredential(node).Serial,
			o.loadCredential(map[string]string{stolenDevice: deviceNode, stolenGateway: gatewayNode}[node]).Serial)
	}

	// The operator has in fact replaced both machines. The next rotation expects the new disks.
	o.run("Every credential is replaced", "rollout", "rotate", "--accept", deviceNode+","+gatewayNode)
	o.run("Every credential is replaced", "rollout", "rotate")
	o.startProducer(deviceNode, "speed")
	o.waitForStatus("another machine presents its revoked credential")
}

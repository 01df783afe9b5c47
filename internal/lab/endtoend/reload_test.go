//go:build faults

package endtoend_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestReloadReplacesTheAPICertificateAndNamesWhatNeedsARestart(t *testing.T) {
	s := newSite(t, deploy.DeviceGroup{})
	authority, _, err := deploy.Load(s.directory)
	expect.NoError(t, err)
	issue := func(path string, name pki.Name) string {
		text := expect.Must(authority.Issue(name, "127.0.0.1"))
		expect.NoError(t, os.WriteFile(path, text, 0o600))
		return expect.Must(pki.Parse(text)).Serial
	}
	var settings config.Twin
	configPath, certificatePath := s.getPath("twin-1", "config.yaml"), s.getPath("api.pem")
	expect.NoError(t, config.Load(configPath, &settings))
	// In capitals the name still resolves to loopback, but the node serves TLS on it.
	settings.Listen.API = strings.Replace(settings.Listen.API, "127.0.0.1", "LOCALHOST", 1)
	s.waitUntilReady(s.plan.Twins[0])
	s.stopNode("twin-1", syscall.SIGTERM)
	expect.NoError(t, os.Remove(s.getPath("twin-1", "log")), config.Save(configPath, &settings))
	s.startTwin("twin-1")
	credential := expect.Must(pki.Load(settings.Credential))
	waitForSerial := func(expected string) {
		waitUntil(t, func() error {
			connection, err := tls.Dial("tcp", settings.Listen.API,
				&tls.Config{RootCAs: credential.Roots, ServerName: "127.0.0.1"})
			if err != nil {
				return err
			}
			if actual := pki.GetPeer(connection.ConnectionState().PeerCertificates[0]).Serial; actual != expected {
				err = fmt.Errorf("the API's certificate is %s, expected %s", actual, expected)
			}
			return errors.Join(err, connection.Close())
		})
	}
	reload := func(node, path string, file any) {
		expect.NoError(t, config.Save(path, file), s.processes[node].Process.Signal(syscall.SIGHUP))
	}
	waitForSerial(credential.Serial)
	s.waitForLog("twin-1", "twin started")

	settings.APICertificate = certificatePath
	var serial string
	for range 2 {
		serial = issue(certificatePath, credential.Name)
		reload("twin-1", configPath, &settings)
		waitForSerial(serial)
	}
	expect.NoError(t, os.WriteFile(certificatePath, []byte("truncated"), 0o600))
	reload("twin-1", configPath, &settings)
	s.waitForLog("twin-1", `"configuration was not reloaded","error":"load api_certificate`)
	waitForSerial(serial)

	settings.APICertificate, settings.APIMemoryMiB = "", 512
	serial = issue(settings.Credential, credential.Name)
	reload("twin-1", configPath, &settings)
	s.waitForLog("twin-1", `after a restart","settings":["api_memory_mib"]`)
	waitForSerial(serial)

	var gateway config.Gateway
	expect.NoError(t, config.Load(s.getPath(gatewayNode, "config.yaml"), &gateway))
	gateway.Listen, gateway.LinkKbps, gateway.Revoked = "127.0.0.1:1", 100, []string{"1"}
	reload(gatewayNode, s.getPath(gatewayNode, "config.yaml"), &gateway)
	s.waitForLog(gatewayNode, `after a restart","settings":["listen"]`)
}

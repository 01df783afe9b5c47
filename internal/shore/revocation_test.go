package shore_test

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/deploy"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore"
	"twinsync.example/twinsync/internal/testutil/expect"
	"twinsync.example/twinsync/internal/testutil/peertest"
)

// createDeployment returns a directory whose twin-4 has no replica, and serves plain HTTP.
func createDeployment(t *testing.T) (directory string, twins []deploy.Twin) {
	// In capitals the name still resolves to loopback, but the API uses TLS on it.
	for index, host := range []string{"LOCALHOST", "LOCALHOST", "LOCALHOST", "127.0.0.1"} {
		twins = append(twins, deploy.Twin{Drain: index == 3, Machine: deploy.Machine{
			Name: fmt.Sprint("twin-", index+1), Host: host, Port: peertest.ReservePortNumber(t),
		}})
	}
	directory = t.TempDir()
	expect.Must(deploy.Create(directory, &deploy.Plan{
		Twins: twins, Tokens: []deploy.Token{{Name: "admin", Role: config.RoleAdmin}},
		Sites: []deploy.Site{{Name: "fenmark", LinkKbps: 100, Gateways: []deploy.Machine{{Name: "g", Host: "::1"}}}},
	}, nil))
	return directory, twins
}

func loadForwarder(t *testing.T, directory string) (settings config.Twin) {
	expect.NoError(t, config.Load(directory+"/twin-4/config.yaml", &settings))
	return settings
}

func getStatusError(t *testing.T, directory, tokenFile string, twin deploy.Twin) error {
	connection := expect.Must(client.New(expect.Must(client.Discovery{
		URLs: []string{twin.GetNode().GetAPIURL()}, TokenFile: tokenFile, CAFile: directory + "/ca.pem",
	}.FindOptions())))
	defer connection.Close()
	_, err := connection.GetStatus(t.Context(), "fenmark")
	return err
}

// receiveRequest returns the error with which the next connection of listener fails to deliver a first byte.
func receiveRequest(listener net.Listener) error {
	connection, err := listener.Accept()
	if err == nil {
		_, err = connection.Read(make([]byte, 1))
		_ = connection.Close() // The peer can have reset it.
	}
	return err
}

func TestRevokedTwinGetsNoRequestFromATwinOrAClient(t *testing.T) {
	directory, twins := createDeployment(t)
	revoked := expect.Must(pki.Load(directory + "/twin-1/credential.pem"))
	node := expect.Must(shore.Start(loadForwarder(t, directory), slog.New(slog.DiscardHandler)))
	defer func() { expect.NoError(t, node.Close()) }()
	expect.Must(deploy.Apply(directory, []string{"twin-1"}))
	expect.NoError(t, node.Reload(loadForwarder(t, directory)))
	for _, asked := range []deploy.Twin{twins[3], twins[0]} {
		listener := expect.Must(tls.Listen("tcp", twins[0].GetNode().APIAddress,
			&tls.Config{Certificates: []tls.Certificate{revoked.Certificate}}))
		received := make(chan error, 1)
		go func() {
			err := receiveRequest(listener)
			_ = listener.Close() // The next Listen reports a failure.
			received <- err
		}()
		t.Log(getStatusError(t, directory, directory+"/admin.token", asked))
		if text := fmt.Sprint(expect.Receive(t, received)); !strings.Contains(text, "bad certificate") {
			t.Errorf("a request to %s gives the revoked twin the error %s; expected a refusal", asked.Name, text)
		}
	}
}

func TestRestartWithAnOlderConfigurationKeepsATokenRevoked(t *testing.T) {
	directory, twins := createDeployment(t)
	older := loadForwarder(t, directory)
	leaked := peertest.WriteFile(t, string(expect.Must(os.ReadFile(directory+"/admin.token"))))
	expect.Must(deploy.Apply(directory, []string{"admin.token"}))
	for _, settings := range []config.Twin{loadForwarder(t, directory), older} {
		node := expect.Must(shore.Start(settings, slog.New(slog.DiscardHandler)))
		err := getStatusError(t, directory, leaked, twins[3])
		expect.NoError(t, node.Close())
		expect.Equal(t, "code", connect.CodeOf(err), connect.CodeUnauthenticated)
	}
}

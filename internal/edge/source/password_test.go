package source

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func checkRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}

func TestUnverifiedTransportTakesNoPasswordOrCertificate(t *testing.T) {
	for _, settings := range []config.Source{
		{URL: "mqtt://127.0.0.1/plant"}, {URL: "opc.tcp://127.0.0.1", Security: "None"},
	} {
		settings.Username, settings.PasswordFile = "scada", "password"
		checkRefusal(t, settings.Complete(""), "source.insecure_password")
		settings.InsecurePassword = true
		expect.NoError(t, settings.Complete(""))
		settings.ServerCertificate = "server.pem"
		checkRefusal(t, settings.Complete(""), "source.server_certificate has no effect")
	}
}

func TestPasswordGoesOnlyToAKnownOPCUAServer(t *testing.T) {
	a := &opcuaAdapter{settings: config.Source{Username: "scada"}, password: "secret", directory: t.TempDir()}
	path := filepath.Join(a.directory, clientCertificateFile)
	expect.NoError(t, createClientCertificate(path, filepath.Join(a.directory, clientKeyFile)))
	endpoint := &ua.EndpointDescription{
		SecurityMode: ua.MessageSecurityModeSignAndEncrypt, ServerCertificate: expect.Must(os.ReadFile(path)),
		UserIdentityTokens: []*ua.UserTokenPolicy{
			{TokenType: ua.UserTokenTypeUserName, SecurityPolicyURI: ua.SecurityPolicyURINone},
		},
	}
	authenticateServer := func(isInsecure bool) error {
		a.settings.InsecurePassword = isInsecure
		_, err := a.listSecurityOptions(endpoint, slog.New(slog.DiscardHandler))
		return err
	}
	for range 2 { // A refused attempt pins nothing.
		checkRefusal(t, authenticateServer(false), "unverified server")
	}
	expect.NoError(t, authenticateServer(true))
	expect.NoError(t, authenticateServer(false))
	endpoint.SecurityMode = ua.MessageSecurityModeSign
	checkRefusal(t, authenticateServer(false), "without encryption")
}

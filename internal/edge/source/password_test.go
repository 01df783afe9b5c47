package source

import (
	"strings"
	"testing"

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

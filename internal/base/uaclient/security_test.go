package uaclient

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/testutil/expect"
)

func checkRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}

func TestPasswordGoesOnlyToAKnownOPCUAServer(t *testing.T) {
	a := &Options{Username: "scada", Password: "secret", Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	path := filepath.Join(a.Directory, clientCertificateFile)
	expect.NoError(t, createClientCertificate(path, filepath.Join(a.Directory, clientKeyFile)))
	endpoint := &ua.EndpointDescription{
		SecurityMode: ua.MessageSecurityModeSignAndEncrypt, ServerCertificate: expect.Must(os.ReadFile(path)),
		SecurityPolicyURI: ua.SecurityPolicyURIBasic256Sha256,
		UserIdentityTokens: []*ua.UserTokenPolicy{
			{TokenType: ua.UserTokenTypeUserName, SecurityPolicyURI: ua.SecurityPolicyURINone},
		},
	}
	authenticateServer := func(isInsecure bool) error {
		a.InsecurePassword, a.SecurityMode = isInsecure, endpoint.SecurityMode
		_, err := a.prepareIdentity([]*ua.EndpointDescription{endpoint})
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

func TestWeakerEndpointIsNeverSelected(t *testing.T) {
	endpoints := []*ua.EndpointDescription{
		{SecurityMode: ua.MessageSecurityModeNone, SecurityPolicyURI: ua.SecurityPolicyURINone},
		{SecurityMode: ua.MessageSecurityModeSign, SecurityPolicyURI: ua.SecurityPolicyURIBasic256Sha256},
		{SecurityMode: ua.MessageSecurityModeSignAndEncrypt, SecurityPolicyURI: ua.SecurityPolicyURIBasic128Rsa15},
	}
	if endpoint, err := selectEndpoint(endpoints, ua.MessageSecurityModeSignAndEncrypt); err == nil {
		t.Errorf("selected %v with %s", endpoint.SecurityMode, endpoint.SecurityPolicyURI)
	}
}

func TestEndpointOfAnotherTransportIsNeverSelected(t *testing.T) {
	var endpoints []*ua.EndpointDescription
	for _, url := range []string{"https://plc", "opc.wss://plc", "opc.tcp://plc"} {
		endpoints = append(endpoints, &ua.EndpointDescription{
			EndpointURL: url, SecurityMode: ua.MessageSecurityModeNone, SecurityPolicyURI: ua.SecurityPolicyURINone,
		})
	}
	selected := expect.Must(selectEndpoint(endpoints, ua.MessageSecurityModeNone))
	expect.Equal(t, "the URL", selected.EndpointURL, "opc.tcp://plc")
}

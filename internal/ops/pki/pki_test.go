package pki_test

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
)

// runHandshake returns the gateway's verdict on client.
func runHandshake(t *testing.T, gateway, client *pki.Credential) error {
	listener, err := tls.Listen("tcp", "127.0.0.1:0",
		gateway.NewTLSConfig(pki.Name{Role: pki.RoleDevice, Site: gateway.Site}))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	// The client trusts the gateway's authority, so that only the gateway can refuse.
	client.Roots = gateway.Roots
	go func() { _ = tls.Client(connection, client.NewTLSConfig(gateway.Name)).Handshake() }()
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = accepted.Close() }()
	return accepted.(*tls.Conn).Handshake()
}

func TestGatewayAcceptsOnlyItsSitesUnrevokedDevices(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	gateway := issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1")
	revoked := issuer.Issue(pki.RoleDevice, "fenmark", "wtg1")
	gateway.SetRevoked([]string{revoked.Serial})
	if err := runHandshake(t, gateway, issuer.Issue(pki.RoleDevice, "fenmark", "wtg1")); err != nil {
		t.Errorf("reissued credential: %v", err)
	}
	for expected, client := range map[string]*pki.Credential{
		"is revoked":                revoked,
		"peer is device other/wtg1": issuer.Issue(pki.RoleDevice, "other", "wtg1"),
		"peer is gateway":           issuer.Issue(pki.RoleGateway, "fenmark", "wtg1"),
		"unknown authority":         pkitest.NewIssuer(t).Issue(pki.RoleDevice, "fenmark", "wtg1"),
	} {
		if err := runHandshake(t, gateway, client); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("err = %v; expected %q", err, expected)
		}
	}
}

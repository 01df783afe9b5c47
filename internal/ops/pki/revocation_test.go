package pki_test

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// This is the limit in docs/security.md: X.509 verification does not read the list in ca.pem.
func TestOnlyTheOwnClientReadsTheRevocationsBesideTheAuthority(t *testing.T) {
	issuer := pkitest.NewIssuer(t)
	credentialPath := issuer.IssueFile(pki.RoleTwin, "", "twin-1")
	leaf := expect.Must(tls.LoadX509KeyPair(credentialPath, credentialPath)).Leaf
	path := filepath.Join(t.TempDir(), "ca.pem")
	text := append(pki.EncodeRevoked([]string{pki.GetPeer(leaf).Serial}), issuer.Authority.EncodeCertificate()...)
	expect.NoError(t, os.WriteFile(path, text, 0o600))
	settings := expect.Must(pki.LoadClientTLSConfig(path))
	err := settings.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}})
	expect.Equal(t, "the own client refuses the twin", err != nil, true)
	for host, isAccepted := range map[string]bool{"localhost": true, "replacement.example": false} {
		_, err := leaf.Verify(x509.VerifyOptions{Roots: settings.RootCAs, DNSName: host})
		expect.Equal(t, "another client accepts the twin as "+host, err == nil, isAccepted)
	}
}

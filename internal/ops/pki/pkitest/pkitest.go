// Package pkitest issues credentials for tests.
package pkitest

import (
	"os"
	"path/filepath"
	"testing"

	"twinsync.example/twinsync/internal/ops/pki"
)

// Issuer is a test's own authority.
type Issuer struct {
	test      testing.TB
	Authority *pki.Authority
}

// NewIssuer generates an authority.
func NewIssuer(test testing.TB) *Issuer {
	authority, _, err := pki.NewAuthority()
	if err != nil {
		test.Fatal(err)
	}
	return &Issuer{test: test, Authority: authority}
}

// IssueFile writes a credential, valid for loopback hosts, and returns its path.
func (i *Issuer) IssueFile(role pki.Role, site, node string) string {
	text, err := i.Authority.Issue(pki.Name{Role: role, Site: site, Node: node}, "127.0.0.1", "localhost")
	if err != nil {
		i.test.Fatal(err)
	}
	path := filepath.Join(i.test.TempDir(), "credential.pem")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		i.test.Fatal(err)
	}
	return path
}

// Issue returns a new credential.
func (i *Issuer) Issue(role pki.Role, site, node string) *pki.Credential {
	credential, err := pki.Load(i.IssueFile(role, site, node))
	if err != nil {
		i.test.Fatal(err)
	}
	return credential
}

package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
)

// Role is what a credential permits its holder to be.
type Role string

// The roles of nodes.
const (
	RoleDevice  Role = "device"
	RoleGateway Role = "gateway"
	RoleTwin    Role = "twin"
)

// Name identifies a node. Site is empty for a twin, which can serve many sites.
type Name struct {
	Role Role
	Site string
	Node string
}

func (n Name) String() string {
	return string(n.Role) + " " + strings.TrimPrefix(n.Site+"/"+n.Node, "/")
}

// matches treats an empty Site or Node in expected as a wildcard.
func (n Name) matches(expected Name) bool {
	return n.Role == expected.Role && (expected.Site == "" || n.Site == expected.Site) &&
		(expected.Node == "" || n.Node == expected.Node)
}

// Peer is the identity in a certificate.
type Peer struct {
	Name
	// Serial is the certificate's hexadecimal serial number, the unit of revocation.
	Serial string
}

// GetPeer returns the identity in a certificate. It does not verify the certificate.
func GetPeer(certificate *x509.Certificate) Peer {
	subject := certificate.Subject
	name := Name{
		Role: Role(strings.Join(subject.OrganizationalUnit, "")), Site: strings.Join(subject.Organization, ""),
		Node: subject.CommonName,
	}
	return Peer{Name: name, Serial: certificate.SerialNumber.Text(16)}
}

// Credential is a node's own identity and its trust in others. Its fields are as of Load, and its
// methods as of the last Refresh. It is safe for concurrent use.
type Credential struct {
	Peer
	Trust
	// Certificate holds the node's certificate alone: every peer already has the authority's.
	Certificate tls.Certificate
	// Roots holds the authority's certificate.
	Roots   *x509.CertPool
	revoked atomic.Pointer[[]string]
	// path is empty unless the credential is from a file.
	path string
	// InstalledTrust and DeploymentID are those of that file, whatever has renewed it.
	InstalledTrust Trust
	DeploymentID   []byte
	// FollowsRenewal means that the file has replaced one which its authority had renewed, so that both belong to one
	// deployment even if their DeploymentID differs.
	FollowsRenewal bool
	renewal        renewal
	// exemptRotation is the argument of ExemptFromRotation, or 0.
	exemptRotation uint64
	refreshed      atomic.Pointer[Credential]
}

// Load reads a credential file that Authority.Issue wrote, as Renew has renewed it.
func Load(path string) (*Credential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	credential, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credential.path = path
	credential.loadRenewal()
	return credential, nil
}

// LoadRole is Load for a node that needs a credential with role.
func LoadRole(path string, role Role) (*Credential, error) {
	credential, err := Load(path)
	if err == nil && credential.Role != role {
		return nil, fmt.Errorf("%s is the credential of %v; expected that of a %s", path, credential.Name, role)
	}
	return credential, err
}

// Parse reads the PEM text of a credential file.
func Parse(text []byte) (*Credential, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("parse credential: %w", err)
	}
	if len(pair.Certificate) < 2 {
		return nil, fmt.Errorf("credential has %d certificates; expected the node's and the authority's",
			len(pair.Certificate))
	}
	trust, err := ParseTrust(pair.Certificate[1:]...)
	if err != nil {
		return nil, err
	}
	pair.Certificate = pair.Certificate[:1]
	return &Credential{
		Peer: GetPeer(pair.Leaf), Certificate: pair, Roots: trust.newPool(), Trust: trust, InstalledTrust: trust,
		DeploymentID: pair.Leaf.AuthorityKeyId, exemptRotation: parseExemptRotation(text),
	}, nil
}

// SetRevoked replaces the serial numbers that Verify refuses.
func (c *Credential) SetRevoked(serials []string) {
	c.revoked.Store(new(slices.Sorted(slices.Values(serials))))
}

// IsRevoked reports whether peer's certificate is revoked. Servers poll it for open connections.
func (c *Credential) IsRevoked(peer Peer) bool {
	_, isRevoked := slices.BinarySearch(c.ListRevoked(), peer.Serial)
	return isRevoked
}

// Verify checks a peer's DER certificates: issued by the authority, not revoked, and for the
// expected name. An empty Site or Node in expected matches any.
func (c *Credential) Verify(rawCertificates [][]byte, expected Name) (Peer, error) {
	if len(rawCertificates) == 0 {
		return Peer{}, errors.New("peer sent no certificate")
	}
	leaf, err := x509.ParseCertificate(rawCertificates[0])
	if err != nil {
		return Peer{}, fmt.Errorf("parse peer certificate: %w", err)
	}
	peer := GetPeer(leaf)
	if _, err := leaf.Verify(x509.VerifyOptions{Roots: c.getCurrent().Roots, CurrentTime: notBefore}); err != nil {
		return Peer{}, fmt.Errorf("certificate of %v: %w", peer.Name, err)
	}
	if c.IsRevoked(peer) {
		return Peer{}, peer.NewRevokedError()
	}
	if !peer.matches(expected) {
		return Peer{}, fmt.Errorf("peer is %v; expected %v", peer.Name, expected)
	}
	return peer, nil
}

// NewTLSConfig returns a mutual TLS 1.3 configuration, for a client or a server, that accepts
// only a peer that passes Verify. After the handshake, GetPeer(PeerCertificates[0]) names it.
func (c *Credential) NewTLSConfig(expected Name) *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.GetCertificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.GetCertificate(), nil
		},
		ClientAuth: tls.RequireAnyClientCert,
		// Verify replaces the host name check with a check of role, site and node.
		InsecureSkipVerify: true,
		VerifyPeerCertificate: func(rawCertificates [][]byte, _ [][]*x509.Certificate) error {
			_, err := c.Verify(rawCertificates, expected)
			return err
		},
		// A resumed session would skip VerifyPeerCertificate, and so the revocation check.
		SessionTicketsDisabled: true,
	}
}

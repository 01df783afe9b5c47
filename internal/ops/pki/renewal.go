package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// renewalExtension follows a credential's path in that of what the node has made of it since.
const renewalExtension = ".renewed"

// ErrOtherKey means that somebody else has asked for a certificate in the node's name.
var ErrOtherKey = errors.New("its certificate was issued for another key, so its credential may have been copied")

// renewal is what a node has learned and generated since its credential was installed. The installed file stays as it
// is, so that installing the same directory again undoes nothing.
type renewal struct {
	// InstalledSerial names the credential that it belongs to. Another one makes it void.
	InstalledSerial string `json:"installed_serial"`
	// Authorities is from the revision with AuthoritiesRevision. It replaces the installed ones unless it is empty.
	Authorities         [][]byte `json:"authorities,omitempty"`
	AuthoritiesRevision uint64   `json:"authorities_revision,omitempty"`
	// RetiredAuthorities holds those that have left Authorities.
	RetiredAuthorities [][]byte `json:"retired_authorities,omitempty"`
	// Certificate and Key replace the installed ones since the end of the rotation with CompletedRotation.
	Certificate       []byte `json:"certificate,omitempty"`
	Key               []byte `json:"key,omitempty"`
	CompletedRotation uint64 `json:"completed_rotation,omitempty"`
	// NextKey awaits its certificate in the rotation with NextRotation.
	NextKey      []byte `json:"next_key,omitempty"`
	NextRotation uint64 `json:"next_rotation,omitempty"`
}

// loadRenewal applies the file beside c's. If that is damaged, the node runs with the installed credential: a device
// then keeps sampling, and its gateway's refusal shows.
func (c *Credential) loadRenewal() {
	c.renewal = renewal{InstalledSerial: c.Serial}
	var found renewal
	text, _ := os.ReadFile(c.path + renewalExtension)
	if json.Unmarshal(text, &found) != nil {
		return
	}
	leaf, leafErr := x509.ParseCertificate(found.Certificate)
	if found.InstalledSerial != c.Serial {
		c.FollowsRenewal = leafErr == nil && slices.Equal(leaf.AuthorityKeyId, c.DeploymentID)
		return
	}
	c.renewal = found
	if trust, err := ParseTrust(found.Authorities...); err == nil && len(found.Authorities) > 0 {
		c.Trust, c.Roots = trust, trust.newPool()
	}
	if key, err := x509.ParsePKCS8PrivateKey(found.Key); err == nil && leafErr == nil {
		c.Peer = GetPeer(leaf)
		c.Certificate = tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}
	}
}

// exemptionPrefix starts a line of a credential's file. Readers of PEM skip such a line.
const exemptionPrefix = "# issued during rotation: "

// ExemptFromRotation returns the text of a credential that was issued during rotation, which can be 0. Its node asks
// for no other key in that rotation: a second key in its name would pass for that of a copied credential.
func ExemptFromRotation(text []byte, rotation uint64) []byte {
	if rotation == 0 {
		return text
	}
	return append(fmt.Appendf(nil, "%s%d\n", exemptionPrefix, rotation), text...)
}

func parseExemptRotation(text []byte) (rotation uint64) {
	_, _ = fmt.Sscanf(string(text), exemptionPrefix+"%d", &rotation) // Most files lack the line.
	return rotation
}

// Renewal is what a revision asks of a node's credential.
type Renewal struct {
	Revision uint64
	// Authorities holds the certificates of those to trust. If it is empty, they stay.
	Authorities [][]byte
	// Rotation identifies the one in progress, or is 0.
	Rotation uint64
	// NeedsCertificate means that the authority does not know the node's present key.
	NeedsCertificate bool
	// FindCertificate returns that of the node called name in that rotation, or nil until it has been issued.
	FindCertificate func(name string) []byte
}

// Renew records the next step of the credential in the file at path; Load and Refresh then find it. It returns the
// node's request for a certificate, which is empty if it needs none.
func Renew(path string, order Renewal) (request KeyRequest, _ error) {
	c, err := Load(path)
	if err != nil {
		return request, err
	}
	next := c.renewal
	if len(order.Authorities) > 0 && order.Revision > next.AuthoritiesRevision {
		if _, err := ParseTrust(order.Authorities...); err != nil {
			return request, err
		}
		for _, former := range next.Authorities {
			if !slices.ContainsFunc(order.Authorities, func(kept []byte) bool { return slices.Equal(kept, former) }) {
				next.RetiredAuthorities = append(next.RetiredAuthorities, former)
			}
		}
		next.Authorities, next.AuthoritiesRevision = order.Authorities, order.Revision
	}
	if order.Rotation != 0 && order.Rotation == c.exemptRotation {
		request.IsExempt = true
	} else if order.Rotation > next.CompletedRotation && order.Rotation >= next.NextRotation {
		request, err = c.rotate(&next, order)
	}
	before, _ := json.Marshal(c.renewal) // Neither value can fail to encode.
	if after, _ := json.Marshal(next); !slices.Equal(before, after) {
		if err := atomicfile.Write(path+renewalExtension, after); err != nil {
			return KeyRequest{}, fmt.Errorf("renew the credential: %w", err)
		}
	}
	return request, err
}

// rotate generates one key per rotation, and makes it next's once order has its certificate.
func (c *Credential) rotate(next *renewal, order Renewal) (KeyRequest, error) {
	if next.NextRotation != order.Rotation {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		if err == nil {
			next.NextKey, err = x509.MarshalPKCS8PrivateKey(key)
		}
		if err != nil {
			return KeyRequest{}, fmt.Errorf("generate key: %w", err)
		}
		next.NextRotation = order.Rotation
	}
	key, err := x509.ParsePKCS8PrivateKey(next.NextKey)
	if err != nil {
		return KeyRequest{}, fmt.Errorf("parse the next key: %w", err)
	}
	request, err := c.newKeyRequest(key.(crypto.Signer).Public(), order)
	certificate := order.FindCertificate(c.Node)
	if err != nil || certificate == nil {
		return request, err
	}
	if _, err := c.Verify([][]byte{certificate}, c.Name); err != nil {
		return request, err
	}
	if leaf, _ := x509.ParseCertificate(certificate); EncodePublicKey(leaf.PublicKey) != request.Key {
		return request, ErrOtherKey
	}
	next.Certificate, next.Key, next.CompletedRotation = certificate, next.NextKey, order.Rotation
	next.NextKey = nil
	return KeyRequest{}, nil
}

// Refresh makes new connections use the present content of the credential's files. It reports whether the certificate
// has changed.
func (c *Credential) Refresh() (hasChanged bool, _ error) {
	if c.path == "" {
		return false, nil
	}
	next, err := Load(c.path)
	if err != nil {
		return false, err
	} else if next.Name != c.Name {
		return false, fmt.Errorf("%s is the credential of %v, which needs a restart", c.path, next.Name)
	}
	hasChanged = next.Serial != c.getCurrent().Serial
	c.refreshed.Store(next)
	return hasChanged, nil
}

func (c *Credential) getCurrent() *Credential {
	if refreshed := c.refreshed.Load(); refreshed != nil {
		return refreshed
	}
	return c
}

// GetCertificate returns Certificate as of the last Refresh.
func (c *Credential) GetCertificate() *tls.Certificate { return &c.getCurrent().Certificate }

// VerifySignature checks that an authority that is trusted as of the last Refresh has signed message.
func (c *Credential) VerifySignature(message, signature []byte) error {
	return c.getCurrent().Trust.VerifySignature(message, signature)
}

// GetTrustWithRetired returns every authority that the node has trusted since its credential was installed, as of the
// last Refresh. It verifies only the revisions on the node's own disk, which can be older than its trust.
func (c *Credential) GetTrustWithRetired() Trust {
	current := c.getCurrent()
	retired, _ := ParseTrust(current.renewal.RetiredAuthorities...) // Renew has parsed them.
	return current.Join(current.InstalledTrust).Join(retired)
}

// GetAuthoritiesRevision returns the number of the revision that Trust is from, or 0 if that is the installed one.
func (c *Credential) GetAuthoritiesRevision() uint64 { return c.renewal.AuthoritiesRevision }

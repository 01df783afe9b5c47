package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"slices"
)

// Sign returns the authority's signature of message, which must start with a text that names its purpose.
func (a *Authority) Sign(message []byte) ([]byte, error) {
	return crypto.SignMessage(a.key.(crypto.Signer), rand.Reader, message, crypto.SHA256)
}

// Verifier checks the results of Authority.Sign.
type Verifier interface {
	VerifySignature(message, signature []byte) error
}

// Trust is the authorities of a deployment, without their keys. There are two while one replaces the other.
type Trust struct{ authorities []*x509.Certificate }

// ParseTrust reads the authorities' DER certificates.
func ParseTrust(certificates ...[]byte) (trust Trust, _ error) {
	for _, der := range certificates {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return Trust{}, fmt.Errorf("parse authority certificate: %w", err)
		}
		trust.authorities = append(trust.authorities, certificate)
	}
	return trust, nil
}

// LoadTrust reads the file that API clients get.
func LoadTrust(path string) (Trust, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Trust{}, fmt.Errorf("read the certificate authority: %w", err)
	}
	var certificates [][]byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificates = append(certificates, block.Bytes)
	}
	if len(certificates) == 0 {
		return Trust{}, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return ParseTrust(certificates...)
}

// Join returns the authorities of t, and then those of other.
func (t Trust) Join(other Trust) Trust {
	joined := slices.Clone(t.authorities)
	for _, authority := range other.authorities {
		if !slices.ContainsFunc(joined, authority.Equal) {
			joined = append(joined, authority)
		}
	}
	return Trust{joined}
}

// ListCertificates returns what ParseTrust reads.
func (t Trust) ListCertificates() (certificates [][]byte) {
	for _, authority := range t.authorities {
		certificates = append(certificates, authority.Raw)
	}
	return certificates
}

// EncodeCertificate returns the authorities' certificates as PEM text, for API clients.
func (t Trust) EncodeCertificate() (text []byte) {
	for _, der := range t.ListCertificates() {
		text = append(text, encodeCertificate(der)...)
	}
	return text
}

func (t Trust) newPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range t.authorities {
		pool.AddCert(authority)
	}
	return pool
}

func (t Trust) hasSigned(leaf *x509.Certificate) bool {
	return slices.ContainsFunc(t.authorities, func(authority *x509.Certificate) bool {
		return leaf.CheckSignatureFrom(authority) == nil
	})
}

// VerifySignature checks that one of the authorities has signed message.
func (t Trust) VerifySignature(message, signature []byte) error {
	err := errors.New("no authority is trusted")
	for _, authority := range t.authorities {
		if err = authority.CheckSignature(x509.ECDSAWithSHA256, message, signature); err == nil {
			break
		}
	}
	return err
}

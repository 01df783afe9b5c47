package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
)

// Sign returns the authority's signature of message, which must start with a text that names its purpose.
func (a *Authority) Sign(message []byte) ([]byte, error) {
	return crypto.SignMessage(a.key.(crypto.Signer), rand.Reader, message, crypto.SHA256)
}

// Trust is an authority without its key.
type Trust struct{ certificate *x509.Certificate }

// LoadTrust reads the file that API clients get.
func LoadTrust(path string) (*Trust, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	certificate, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Trust{certificate}, nil
}

// VerifySignature checks that the authority has signed message.
func (t *Trust) VerifySignature(message, signature []byte) error {
	return t.certificate.CheckSignature(x509.ECDSAWithSHA256, message, signature)
}

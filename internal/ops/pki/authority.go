// Package pki issues and verifies the certificates that authenticate every hop between nodes.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"
)

// Certificates never expire, because a wrong wall clock must not disconnect a node.
// Revocation ends a credential instead.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Authority signs the credentials of one deployment.
type Authority struct {
	// Trust starts with certificate. New credentials get all of it.
	Trust
	certificate *x509.Certificate
	key         any
}

// NewAuthority generates an authority and returns it with the PEM text that ParseAuthority reads.
func NewAuthority() (*Authority, []byte, error) {
	text, err := createCertificate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "twinsync"}, KeyUsage: x509.KeyUsageCertSign,
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, nil)
	if err != nil {
		return nil, nil, err
	}
	authority, err := ParseAuthority(text)
	return authority, text, err
}

// ParseAuthority reads an authority's certificate and private key from PEM text.
func ParseAuthority(text []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, fmt.Errorf("parse authority: %w", err)
	}
	return &Authority{Trust: Trust{[]*x509.Certificate{pair.Leaf}}, certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// HasIssued reports whether one of the trusted authorities has signed credential.
func (a *Authority) HasIssued(credential *Credential) bool {
	return a.hasSigned(credential.Certificate.Leaf)
}

// Issue returns a credential file's PEM text: the node's certificate, its private key and the
// authority's certificate. API clients verify the certificate against hosts.
func (a *Authority) Issue(name Name, hosts ...string) ([]byte, error) {
	text, err := createCertificate(newNodeTemplate(name, hosts), a)
	if err != nil {
		return nil, err
	}
	return append(text, a.EncodeCertificate()...), nil
}

func newNodeTemplate(name Name, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name.Node, OrganizationalUnit: []string{string(name.Role)}},
		NotBefore:   notBefore,
		NotAfter:    notAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	if name.Site != "" {
		template.Subject.Organization = []string{name.Site}
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// createCertificate returns a certificate and its new key as PEM text. A nil issuer self-signs.
func createCertificate(template *x509.Certificate, issuer *Authority) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &Authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = notBefore, notAfter
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, key.Public(), issuer.key)
	if err != nil {
		return nil, fmt.Errorf("create certificate for %q: %w", template.Subject.CommonName, err)
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key: %w", err)
	}
	return slices.Concat(encodeCertificate(certificate),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyBytes})), nil
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

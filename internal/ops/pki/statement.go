package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// SignStatement returns message with the node's certificate and its signature for purpose.
func (c *Credential) SignStatement(purpose string, message []byte) ([]byte, error) {
	certificate := c.GetCertificate()
	signature, err := crypto.SignMessage(certificate.PrivateKey.(crypto.Signer), rand.Reader,
		append([]byte(purpose+"\x00"), message...), crypto.SHA256)
	return wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(nil, message), certificate.Certificate[0]), signature),
		err
}

// VerifyStatement returns the message and the signer of a result of SignStatement, if Verify accepts the signer.
func (c *Credential) VerifyStatement(purpose string, statement []byte, expected Name) ([]byte, Peer, error) {
	reader := wire.NewReader(statement)
	message, certificate, signature := reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return nil, Peer{}, fmt.Errorf("parse statement: %w", err)
	}
	signer, err := c.Verify([][]byte{certificate}, expected)
	if err != nil {
		return nil, Peer{}, err
	}
	leaf, _ := x509.ParseCertificate(certificate) // Verify has parsed it.
	if err := leaf.CheckSignature(x509.ECDSAWithSHA256, append([]byte(purpose+"\x00"), message...),
		signature); err != nil {
		return nil, Peer{}, fmt.Errorf("signature of %v: %w", signer.Name, err)
	}
	return message, signer, nil
}

package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// KeyRequest asks for a certificate. The node signs it with its present key, so no gateway or twin can forge one.
type KeyRequest struct {
	// Key is the result of EncodePublicKey.
	Key string
	// Proof holds the signature, and the present certificate if the authority needs it.
	Proof string
	// IsExempt means that the node takes no part in the rotation.
	IsExempt bool
}

// EncodePublicKey returns the uncompressed point of a P-256 key, or "" for any other.
func EncodePublicKey(key crypto.PublicKey) string {
	var point []byte
	if ecdsaKey, isECDSA := key.(*ecdsa.PublicKey); isECDSA {
		point, _ = ecdsaKey.Bytes()
	}
	return string(point)
}

func parsePublicKey(point string) (*ecdsa.PublicKey, error) {
	return ecdsa.ParseUncompressedPublicKey(elliptic.P256(), []byte(point))
}

func hashKeyRequest(name Name, rotation uint64, key string) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "twinsync key request\x00%v\x00%d\x00%s", name, rotation, key))
	return digest[:]
}

func (c *Credential) newKeyRequest(key crypto.PublicKey, order Renewal) (KeyRequest, error) {
	point := EncodePublicKey(key)
	// Without a source of randomness the signature is deterministic, so a repeated request is no change to report.
	signature, err := c.Certificate.PrivateKey.(crypto.Signer).Sign(nil, hashKeyRequest(c.Name, order.Rotation, point),
		crypto.SHA256)
	proof := wire.AppendBytes(nil, signature)
	if order.NeedsCertificate {
		proof = append(proof, c.Certificate.Leaf.Raw...)
	}
	return KeyRequest{Key: point, Proof: string(proof)}, err
}

// Holder describes the credential that a node has at present.
type Holder struct {
	Peer
	// Key is the result of EncodePublicKey, or empty if it is unknown.
	Key string
}

// Certify returns the DER certificate that request asks for in rotation, if holder has made it.
func (a *Authority) Certify(request KeyRequest, rotation uint64, holder Holder, hosts ...string) ([]byte, error) {
	proof := wire.NewReader([]byte(request.Proof))
	signature := proof.ReadBytes()
	if leaf, err := x509.ParseCertificate(proof.ReadRest()); err == nil && holder.Key == "" &&
		GetPeer(leaf) == holder.Peer && a.hasSigned(leaf) {
		holder.Key = EncodePublicKey(leaf.PublicKey)
	}
	presentKey, err := parsePublicKey(holder.Key)
	if err != nil || !ecdsa.VerifyASN1(presentKey, hashKeyRequest(holder.Name, rotation, request.Key), signature) {
		return nil, errors.New("its request is not signed with its present credential")
	}
	key, err := parsePublicKey(request.Key)
	if err != nil {
		return nil, fmt.Errorf("parse the requested key: %w", err)
	}
	return x509.CreateCertificate(rand.Reader, newNodeTemplate(holder.Name, hosts), a.certificate, key, a.key)
}

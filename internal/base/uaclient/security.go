package uaclient

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"
	"github.com/gopcua/opcua/uasc"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// The files in Options.Directory.
const (
	clientCertificateFile = "client.pem"
	clientKeyFile         = "client-key.pem"
	serverCertificateFile = "server.der"
)

// securityPolicies is ordered by preference. The deprecated SHA-1 policies are left out.
var securityPolicies = []string{
	ua.SecurityPolicyURIAes256Sha256RsaPss, ua.SecurityPolicyURIBasic256Sha256, ua.SecurityPolicyURIAes128Sha256RsaOaep,
}

// identity holds what a connection needs to authenticate both sides.
type identity struct {
	channel        *uasc.Config
	policy         *ua.UserTokenPolicy
	applicationURI string
}

// selectEndpoint never accepts less than mode, whatever the server offers.
func selectEndpoint(endpoints []*ua.EndpointDescription, mode ua.MessageSecurityMode) (*ua.EndpointDescription, error) {
	policies := securityPolicies
	if mode == ua.MessageSecurityModeNone {
		policies = []string{ua.SecurityPolicyURINone}
	}
	for _, policy := range policies {
		index := slices.IndexFunc(endpoints, func(e *ua.EndpointDescription) bool {
			return e != nil && e.SecurityMode == mode && e.SecurityPolicyURI == policy && !isOtherTransport(e)
		})
		if index >= 0 {
			return endpoints[index], nil
		}
	}
	return nil, fmt.Errorf("the server has no endpoint for source.security (%v) with one of the policies %v", mode,
		policies)
}

// isOtherTransport reports whether endpoint is for HTTPS or WebSockets, which can have another certificate.
func isOtherTransport(endpoint *ua.EndpointDescription) bool {
	scheme, _, hasScheme := strings.Cut(endpoint.EndpointURL, "://")
	return hasScheme && !strings.EqualFold(scheme, "opc.tcp")
}

// selectTokenPolicy prefers the policy of a secure channel, which fits the server's key, and otherwise the first.
func selectTokenPolicy(endpoint *ua.EndpointDescription, tokenType ua.UserTokenType) (first *ua.UserTokenPolicy) {
	for _, policy := range endpoint.UserIdentityTokens {
		if policy == nil || policy.TokenType != tokenType {
			continue
		}
		if endpoint.SecurityMode != ua.MessageSecurityModeNone &&
			cmp.Or(policy.SecurityPolicyURI, endpoint.SecurityPolicyURI) == endpoint.SecurityPolicyURI {
			return policy
		}
		first = cmp.Or(first, policy)
	}
	return first
}

// prepareIdentity selects one of endpoints, and authenticates the server.
func (o *Options) prepareIdentity(endpoints []*ua.EndpointDescription) (*identity, error) {
	endpoint, err := selectEndpoint(endpoints, o.SecurityMode)
	if err != nil {
		return nil, err
	}
	tokenType := ua.UserTokenTypeAnonymous
	if o.Username != "" {
		tokenType = ua.UserTokenTypeUserName
	}
	channel := opcua.DefaultClientConfig()
	channel.SecurityPolicyURI, channel.SecurityMode = endpoint.SecurityPolicyURI, endpoint.SecurityMode
	channel.RemoteCertificate, channel.Thumbprint =
		endpoint.ServerCertificate, uapolicy.Thumbprint(endpoint.ServerCertificate)
	channel.RequestTimeout = o.Timeout
	result := &identity{channel, selectTokenPolicy(endpoint, tokenType), "urn:twinsync:device"}
	switch {
	case result.policy == nil:
		return nil, fmt.Errorf("the server does not accept %v; check source.username", tokenType)
	case o.protectsPassword() && mayExposePassword(endpoint):
		return nil, errors.New("the server asks for the password without encryption; " +
			"set source.security to sign-and-encrypt, or set source.insecure_password")
	case o.SecurityMode == ua.MessageSecurityModeNone:
		return result, nil
	}
	if err := o.verifyServer(endpoint.ServerCertificate); err != nil {
		return nil, err
	}
	certificatePath, keyPath := filepath.Join(o.Directory, clientCertificateFile), filepath.Join(o.Directory,
		clientKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if err := createClientCertificate(certificatePath, keyPath); err != nil {
			return nil, fmt.Errorf("create the OPC UA client certificate: %w", err)
		}
		o.Logger.Info("created the OPC UA client certificate; the server must trust it", "path", certificatePath)
	}
	pair, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("read %s and its key: %w", certificatePath, err)
	}
	channel.Certificate = pair.Certificate[0]
	channel.LocalKey, _ = pair.PrivateKey.(*rsa.PrivateKey) // The secure channel reports another kind of key.
	if len(pair.Leaf.URIs) > 0 {
		result.applicationURI = pair.Leaf.URIs[0].String()
	}
	return result, nil
}

func (o *Options) protectsPassword() bool {
	return o.Password != "" && !o.InsecurePassword
}

// mayExposePassword reports whether neither the channel nor the user token would be encrypted. The list of endpoints
// is not authenticated, so anybody on the path can ask for that.
func mayExposePassword(endpoint *ua.EndpointDescription) bool {
	return endpoint.SecurityMode != ua.MessageSecurityModeSignAndEncrypt &&
		slices.ContainsFunc(endpoint.UserIdentityTokens, func(p *ua.UserTokenPolicy) bool {
			return p != nil && p.TokenType == ua.UserTokenTypeUserName &&
				p.SecurityPolicyURI == ua.SecurityPolicyURINone
		})
}

// verifyServer compares the leaf of chain with the configured certificate, or else with the
// first one that this device saw. The secure channel then proves that the server holds its key.
func (o *Options) verifyServer(chain []byte) error {
	offered, err := parseLeafCertificate(chain)
	if err != nil {
		return fmt.Errorf("the server's certificate: %w", err)
	}
	path := cmp.Or(o.ServerCertificate, filepath.Join(o.Directory, serverCertificateFile))
	fingerprint := fmt.Sprintf("%x", sha256.Sum256(offered))
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && o.ServerCertificate == "" {
		if o.protectsPassword() {
			return fmt.Errorf("the password is not sent to an unverified server (certificate SHA-256 %s); "+
				"set source.server_certificate, or source.insecure_password", fingerprint)
		}
		o.Logger.Warn("trusting the OPC UA server's certificate on first use", "sha256", fingerprint, "path", path)
		return atomicfile.Write(path, offered)
	} else if err != nil {
		return err
	}
	trusted, err := parseLeafCertificate(content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if !bytes.Equal(trusted, offered) {
		return fmt.Errorf(
			"the server's certificate (SHA-256 %s) is not the one in %s; if it was renewed, replace that file",
			fingerprint, path)
	}
	return nil
}

// parseLeafCertificate returns the DER form of the first certificate in PEM or DER content.
func parseLeafCertificate(content []byte) ([]byte, error) {
	if block, _ := pem.Decode(content); block != nil && !bytes.HasPrefix(content, []byte{0x30, 0x82}) {
		content = block.Bytes
	}
	leaf, err := uapolicy.ParseCertificate(content)
	if err != nil {
		return nil, err
	}
	return leaf.Raw, nil
}

// createClientCertificate writes a self-signed application instance certificate. OPC UA's
// policies need RSA, so the device's own credential cannot serve.
func createClientCertificate(certificatePath, keyPath string) error {
	key, keyErr := rsa.GenerateKey(rand.Reader, 2048)
	host, hostErr := os.Hostname()
	if err := cmp.Or(keyErr, hostErr); err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "twinsync", Organization: []string{"twinsync"}},
		URIs:     []*url.URL{{Scheme: "urn", Opaque: "twinsync:device:" + rand.Text()}},
		DNSNames: []string{host},
		// The period covers a wrong clock on either side at creation. Trust comes from the server's list.
		NotBefore: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), NotAfter: time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageContentCommitment | x509.KeyUsageKeyEncipherment |
			x509.KeyUsageDataEncipherment | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	// The certificate is written last, because its presence means that both files are complete.
	if err := atomicfile.Write(keyPath,
		pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})); err != nil {
		return err
	}
	return atomicfile.Write(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

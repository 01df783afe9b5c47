package source

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"

	"twinsync.example/twinsync/internal/base/atomicfile"
	"twinsync.example/twinsync/internal/ops/config"
)

// The files in the adapter's certificate directory.
const (
	clientCertificateFile = "client.pem"
	clientKeyFile         = "client-key.pem"
	serverCertificateFile = "server.der"
)

// securityPolicies is ordered by preference. The deprecated SHA-1 policies are left out.
var securityPolicies = []string{
	ua.SecurityPolicyURIAes256Sha256RsaPss, ua.SecurityPolicyURIBasic256Sha256, ua.SecurityPolicyURIAes128Sha256RsaOaep,
}

// selectEndpoint never accepts less than security asks for, whatever the server offers.
func selectEndpoint(endpoints []*ua.EndpointDescription, security string) (*ua.EndpointDescription, error) {
	mode, policies := ua.MessageSecurityModeSignAndEncrypt, securityPolicies
	switch security {
	case config.SecuritySign:
		mode = ua.MessageSecurityModeSign
	case config.SecurityNone:
		mode, policies = ua.MessageSecurityModeNone, []string{ua.SecurityPolicyURINone}
	}
	for _, policy := range policies {
		index := slices.IndexFunc(endpoints, func(e *ua.EndpointDescription) bool {
			return e != nil && e.SecurityMode == mode && e.SecurityPolicyURI == policy
		})
		if index >= 0 {
			return endpoints[index], nil
		}
	}
	return nil, fmt.Errorf("the server has no endpoint for source.security %s with one of the policies %v", security,
		policies)
}

// listSecurityOptions authenticates the server and returns the options for a session with endpoint.
func (a *opcuaAdapter) listSecurityOptions(
	endpoint *ua.EndpointDescription, logger *slog.Logger,
) ([]opcua.Option, error) {
	tokenType, options := ua.UserTokenTypeAnonymous, []opcua.Option{opcua.AuthAnonymous()}
	if a.settings.Username != "" {
		tokenType = ua.UserTokenTypeUserName
		options = []opcua.Option{opcua.AuthUsername(a.settings.Username, a.password)}
	}
	if !slices.ContainsFunc(endpoint.UserIdentityTokens, func(p *ua.UserTokenPolicy) bool {
		return p != nil && p.TokenType == tokenType
	}) {
		return nil, fmt.Errorf("the server does not accept %v; check source.username", tokenType)
	}
	if a.protectsPassword() && mayExposePassword(endpoint) {
		return nil, errors.New("the server asks for the password without encryption; " +
			"set source.security to sign-and-encrypt, or set source.insecure_password")
	}
	options = append(options, opcua.SecurityFromEndpoint(endpoint, tokenType))
	if a.settings.Security == config.SecurityNone {
		return options, nil
	}
	if err := a.verifyServer(endpoint.ServerCertificate, logger); err != nil {
		return nil, err
	}
	certificatePath := filepath.Join(a.directory, clientCertificateFile)
	keyPath := filepath.Join(a.directory, clientKeyFile)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if err := createClientCertificate(certificatePath, keyPath); err != nil {
			return nil, fmt.Errorf("create the OPC UA client certificate: %w", err)
		}
		logger.Info("created the OPC UA client certificate; the server must trust it", "path", certificatePath)
	}
	return append(options, opcua.CertificateFile(certificatePath), opcua.PrivateKeyFile(keyPath)), nil
}

func (a *opcuaAdapter) protectsPassword() bool {
	return a.password != "" && !a.settings.InsecurePassword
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
func (a *opcuaAdapter) verifyServer(chain []byte, logger *slog.Logger) error {
	offered, err := parseLeafCertificate(chain)
	if err != nil {
		return fmt.Errorf("the server's certificate: %w", err)
	}
	path := cmp.Or(a.settings.ServerCertificate, filepath.Join(a.directory, serverCertificateFile))
	fingerprint := fmt.Sprintf("%x", sha256.Sum256(offered))
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && a.settings.ServerCertificate == "" {
		if a.protectsPassword() {
			return fmt.Errorf("the password is not sent to an unverified server (certificate SHA-256 %s); "+
				"set source.server_certificate, or source.insecure_password", fingerprint)
		}
		logger.Warn("trusting the OPC UA server's certificate on first use", "sha256", fingerprint, "path", path)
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

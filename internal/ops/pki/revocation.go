package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

const (
	// revokedPrefix starts a line that names a revoked secret. Readers of PEM skip such a line.
	revokedPrefix = "# revoked: "
	// revokedExtension follows a credential's path in that of the node's record of revocations.
	revokedExtension = ".revoked"
)

// EncodeRevoked returns one line for each of serials.
func EncodeRevoked(serials []string) (text []byte) {
	for _, serial := range serials {
		text = append(text, revokedPrefix+serial+"\n"...)
	}
	return text
}

func parseRevoked(text []byte) (serials []string) {
	for line := range strings.Lines(string(text)) {
		if serial, found := strings.CutPrefix(line, revokedPrefix); found {
			serials = append(serials, strings.TrimSpace(serial))
		}
	}
	return serials
}

// ListRevoked returns what SetRevoked has set. The result is read-only.
func (c *Credential) ListRevoked() []string {
	if serials := c.revoked.Load(); serials != nil {
		return *serials
	}
	return nil
}

// AddRevoked revokes serials in addition to all that the node has ever revoked, so that an older configuration undoes
// nothing. It does not wait for a write: the caller runs saveRevoked once it has applied the revocations, and before
// the next call. That records them beside the credential's file. A node that cannot do so must still run, so an error
// is only logged.
func (c *Credential) AddRevoked(serials []string, logger *slog.Logger) (saveRevoked func()) {
	isRecorded, err := c.mergeRevoked(serials)
	return func() {
		if err == nil && !isRecorded {
			err = atomicfile.Write(c.path+revokedExtension, EncodeRevoked(c.ListRevoked()))
		}
		if err != nil {
			logger.Warn("after a restart, only the configuration's revocations will apply", "error", err)
		}
	}
}

func (c *Credential) mergeRevoked(serials []string) (isRecorded bool, err error) {
	addSerials := func(added []string) {
		c.SetRevoked(slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.ListRevoked(), added)))))
	}
	if addSerials(serials); c.path == "" {
		return true, nil
	}
	text, err := os.ReadFile(c.path + revokedExtension)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, fmt.Errorf("read earlier revocations: %w", err)
	}
	recorded := parseRevoked(text)
	addSerials(recorded)
	return slices.Equal(recorded, c.ListRevoked()), nil
}

// LoadClientTLSConfig returns a configuration that trusts the authorities in the PEM file at path, other than for the
// certificates that the file lists as revoked.
func LoadClientTLSConfig(path string) (*tls.Config, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	roots, revoked := x509.NewCertPool(), parseRevoked(text)
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return &tls.Config{RootCAs: roots, VerifyConnection: func(state tls.ConnectionState) error {
		if peer := GetPeer(state.PeerCertificates[0]); slices.Contains(revoked, peer.Serial) {
			return peer.NewRevokedError()
		}
		return nil
	}}, nil
}

// LoadTwinTLSConfig is LoadClientTLSConfig for a client that asks for serverName, and accepts any twin's credential.
func LoadTwinTLSConfig(path, serverName string) (*tls.Config, error) {
	base, err := LoadClientTLSConfig(path)
	if err != nil {
		return nil, err
	}
	verifier := &Credential{Roots: base.RootCAs}
	return &tls.Config{
		ServerName: serverName,
		// Verify replaces the host name check with a check of the role.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := verifier.Verify([][]byte{state.PeerCertificates[0].Raw}, Name{Role: RoleTwin})
			return errors.Join(err, base.VerifyConnection(state))
		},
	}, nil
}

// RevokedError refuses the revoked certificate of Peer.
type RevokedError struct{ Peer Peer }

func (e RevokedError) Error() string {
	return fmt.Sprintf("certificate %s of %v is revoked", e.Peer.Serial, e.Peer.Name)
}

// NewRevokedError returns the RevokedError of p.
func (p Peer) NewRevokedError() error { return RevokedError{p} }

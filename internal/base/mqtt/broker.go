// Package mqtt is a client for MQTT 5 and 3.1.1. It runs the session itself on top of
// Paho's packet codecs, because Paho's clients do not tell when a message arrived or how long it waited.
package mqtt

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
)

// Broker is the address of a broker and the credentials for it.
type Broker struct {
	// Address is HOST:PORT.
	Address string
	// TLS is nil for plain TCP.
	TLS                *tls.Config
	Username, Password string
	// MaxPacketSize is the broker's limit, or 0. An MQTT 5 broker states its own.
	MaxPacketSize int
}

// LoadTLSConfig trusts the authorities in the PEM file at authorityPath, or the system's if it is empty. It presents
// the certificate at certificatePath, if any, whose key is at keyPath or else in the same file.
func LoadTLSConfig(authorityPath, certificatePath, keyPath string) (*tls.Config, error) {
	config := &tls.Config{}
	if authorityPath != "" {
		text, err := os.ReadFile(authorityPath)
		if err != nil {
			return nil, fmt.Errorf("read the broker's authority: %w", err)
		}
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("read the broker's authority: %s holds no PEM certificate", authorityPath)
		}
	}
	if certificatePath+keyPath != "" {
		certificate, err := tls.LoadX509KeyPair(certificatePath, cmp.Or(keyPath, certificatePath))
		if err != nil {
			return nil, fmt.Errorf("read the client certificate and its key: %w", err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	return config, nil
}

// RemoveShareGroup returns filter without the prefix of a shared subscription, whose members divide its messages.
func RemoveShareGroup(filter string) string {
	if levels := strings.SplitN(filter, "/", 3); levels[0] == "$share" && len(levels) == 3 {
		return levels[2]
	}
	return filter
}

// NewClientID returns a random one. A broker need not accept over 23 characters.
func NewClientID() string { return "twinsync" + rand.Text()[:15] }

// HasBoundSession reports whether the broker replaces any client ID with one of the user or the certificate, and has a
// session for that. It has then ended that session's connection (MQTT 5 and 3.1.1, section 3.1.4), but has kept the
// session, which a clean one would discard. Of options, it uses the times and the size.
func (b *Broker) HasBoundSession(ctx context.Context, options Options) (bool, error) {
	if !b.hasIdentity() {
		return false, nil
	}
	options.ClientID, options.Filters = NewClientID(), nil
	for _, options.IsPersistent = range []bool{true, false} { // The second connection deletes the first one's session.
		c, err := b.Connect(ctx, options)
		if errors.Is(err, errRefused) { // The broker may accept only certain IDs.
			return false, nil
		} else if err != nil {
			return false, err
		}
		if c.Close(); c.IsResumed {
			return true, nil
		}
	}
	return false, nil
}

// BindsClientID is HasBoundSession for a user that has no session. It creates one, and deletes it again.
func (b *Broker) BindsClientID(ctx context.Context, options Options) (isBound bool, _ error) {
	if !b.hasIdentity() {
		return false, nil
	}
	options.ClientID, options.Filters = NewClientID(), nil
	for _, options.IsPersistent = range []bool{true, false} {
		c, err := b.Connect(ctx, options)
		if errors.Is(err, errRefused) {
			return isBound, nil
		} else if err != nil {
			return false, err
		}
		if c.Close(); options.IsPersistent {
			if isBound, err = b.HasBoundSession(ctx, options); err != nil {
				return false, err
			}
		}
	}
	return isBound, nil
}

func (b *Broker) hasIdentity() bool {
	return b.Username != "" || b.TLS != nil && b.TLS.Certificates != nil
}

// MatchesFilter reports whether a subscription to filter receives topic.
func MatchesFilter(filter, topic string) bool {
	levels, names := strings.Split(RemoveShareGroup(filter), "/"), strings.Split(topic, "/")
	for index, level := range levels {
		if level == "#" {
			return true
		} else if index >= len(names) || level != "+" && level != names[index] {
			return false
		}
	}
	return len(levels) == len(names)
}

// Dial opens the transport.
func (b *Broker) Dial(ctx context.Context) (net.Conn, error) {
	if b.TLS != nil {
		return (&tls.Dialer{Config: b.TLS}).DialContext(ctx, "tcp", b.Address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", b.Address)
}

// Package mqtt is a client for MQTT 5 and 3.1.1. It runs the session itself on top of
// Paho's packet codecs, because Paho's clients do not tell when a message arrived or how long it waited.
package mqtt

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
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

// MatchesFilter reports whether a subscription to filter receives topic.
func MatchesFilter(filter, topic string) bool {
	levels, names := strings.Split(filter, "/"), strings.Split(topic, "/")
	if levels[0] == "$share" && len(levels) > 2 {
		levels = levels[2:]
	}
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

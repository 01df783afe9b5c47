// Package mqtt is a client for MQTT 5 and 3.1.1 with clean sessions. It runs the session itself on top of
// Paho's packet codecs, because Paho's clients do not tell when a message arrived or how long it waited.
package mqtt

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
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

// LoadTLSConfig trusts the authorities in the PEM file at authorityPath, or the system's if it is empty.
func LoadTLSConfig(authorityPath string) (*tls.Config, error) {
	if authorityPath == "" {
		return &tls.Config{}, nil
	}
	text, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// Dial opens the transport.
func (b *Broker) Dial(ctx context.Context) (net.Conn, error) {
	if b.TLS != nil {
		return (&tls.Dialer{Config: b.TLS}).DialContext(ctx, "tcp", b.Address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", b.Address)
}

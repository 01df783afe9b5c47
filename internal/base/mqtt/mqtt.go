// Package mqtt opens MQTT 5 connections to a broker.
package mqtt

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

// Broker is the address of a broker and the credentials for it.
type Broker struct {
	// Address is HOST:PORT.
	Address string
	// TLS is nil for plain TCP.
	TLS                *tls.Config
	Username, Password string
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

// Dial returns a connection for paho.ClientConfig.Conn. It is also a sync.Locker, which the client
// holds while it writes a packet.
func (b *Broker) Dial(ctx context.Context) (net.Conn, error) {
	dial := new(net.Dialer).DialContext
	if b.TLS != nil {
		dial = (&tls.Dialer{Config: b.TLS}).DialContext
	}
	connection, err := dial(ctx, "tcp", b.Address)
	if err != nil {
		return nil, err
	}
	return packets.NewThreadSafeConn(connection), nil
}

// Connect sends packet with the broker's credentials on config.Conn, and starts a clean session.
// The client calls fail when the connection ends.
func (b *Broker) Connect(ctx context.Context, config paho.ClientConfig, packet paho.Connect, fail func(error)) (*paho.Client, error) {
	config.OnClientError = fail
	config.OnServerDisconnect = func(packet *paho.Disconnect) {
		fail(fmt.Errorf("the broker disconnected with reason code %#x", packet.ReasonCode))
	}
	packet.CleanStart = true
	packet.Username, packet.UsernameFlag = b.Username, b.Username != ""
	packet.Password, packet.PasswordFlag = []byte(b.Password), b.Password != ""
	client := paho.NewClient(config)
	acknowledgement, err := client.Connect(ctx, &packet)
	if err != nil && acknowledgement != nil {
		return nil, fmt.Errorf("the broker refused the connection: %s", (&packets.Connack{ReasonCode: acknowledgement.ReasonCode}).Reason())
	} else if err != nil {
		return nil, fmt.Errorf("connect with MQTT 5: %w", err)
	}
	return client, nil
}

// ForwardMessages returns a paho.ClientConfig.OnPublishReceived that sends to messages until ctx ends.
// Messages can arrive before a subscription is acknowledged, and the client's queue is as large as
// the broker's window, so an unbuffered channel cannot block the acknowledgement.
func ForwardMessages(ctx context.Context, messages chan<- *paho.Publish) []func(paho.PublishReceived) (bool, error) {
	return []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
		select {
		case messages <- received.Packet:
		case <-ctx.Done():
		}
		return true, nil
	}}
}

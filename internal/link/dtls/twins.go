package dtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v4"

	"twinsync.example/twinsync/internal/base/anonymous"
	"twinsync.example/twinsync/internal/ops/pki"
)

// Handshakes between twins have a shorter round trip than those over the link.
const twinFlightInterval, twinHandshakeTimeout = 200 * time.Millisecond, 5 * time.Second

// DialTwin completes a handshake with ServeTwins on the twin called name.
func DialTwin(ctx context.Context, credential *pki.Credential, name, address string) (*Connection, error) {
	remote, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("resolve twin %q: %w", name, err)
	}
	options := []dtls.ClientOption{dtls.WithCertificates(*credential.GetCertificate())}
	for _, option := range listTwinOptions(credential, name) {
		options = append(options, option)
	}
	socket, err := net.ListenPacket("udp", ":0")
	if err != nil {
		return nil, fmt.Errorf("dial twin %q: %w", name, err)
	}
	session, err := dtls.Client(socket, remote, options...)
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("dial twin %q: %w", name, err)
	}
	ctx, cancel := context.WithTimeout(ctx, twinHandshakeTimeout)
	defer cancel()
	return establish(ctx, session)
}

func listTwinOptions(credential *pki.Credential, name string) []dtls.Option {
	return append(listOptions(credential, pki.Name{Role: pki.RoleTwin, Node: name}),
		dtls.WithFlightInterval(twinFlightInterval))
}

// ServeTwins calls serve, concurrently, with each session that another twin opens on socket. Once ctx has ended, it
// closes the sessions and socket, and returns when no call is running.
func ServeTwins(ctx context.Context, socket *net.UDPConn, credential *pki.Credential, serve func(*Connection)) error {
	_ = socket.SetReadBuffer(socketBufferSize) // The system's default works too.
	options := []dtls.ServerOption{
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithGetCertificate(
			func(*dtls.ClientHelloInfo) (*tls.Certificate, error) { return credential.GetCertificate(), nil }),
	}
	for _, option := range listTwinOptions(credential, "") {
		options = append(options, option)
	}
	var listener net.Listener
	replier, err := newReplySocket(socket)
	if err == nil {
		listener, err = dtls.Listen(replier, options...)
	}
	defer func() { _ = socket.Close() }()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var workers sync.WaitGroup
	defer workers.Wait()
	handshakes := anonymous.Connections{Limit: maxHandshakeCount}
	for {
		session, err := listener.Accept()
		if err != nil {
			return err
		}
		handshakes.Add(session)
		workers.Go(func() {
			handshakeContext, cancel := context.WithTimeout(ctx, twinHandshakeTimeout)
			connection, err := establish(handshakeContext, session.(*dtls.Conn))
			cancel()
			handshakes.Remove(session)
			if err == nil {
				defer context.AfterFunc(ctx, connection.Close)()
				serve(connection)
			}
		})
	}
}

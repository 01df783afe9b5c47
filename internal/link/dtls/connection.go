// Package dtls runs the link protocol over mutually authenticated DTLS 1.3.
package dtls

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	dtlsprotocol "github.com/pion/dtls/v4/pkg/protocol"
	"github.com/pion/logging"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

const (
	// flightInterval retransmits a handshake flight after more than the link's round trip.
	flightInterval = 800 * time.Millisecond
	// backgroundFlightInterval replaces it in a DialOptions.IsBackground handshake. At flightInterval, two gateways
	// that dial a dead replica take 6 kbps.
	backgroundFlightInterval = 3 * flightInterval
	// ipUDPHeaderSize is that of IPv4. An IPv6 path carries 1,280 bytes, far above link.BaseMTU.
	ipUDPHeaderSize = 28
	// replayWindow, in records, exceeds any reordering at the link's packet rate.
	replayWindow = 1024
	// readBufferSize holds any record that the DTLS library accepts.
	readBufferSize = 8192
	// sendQueueLength is the most datagrams that wait for the socket.
	sendQueueLength = 1024
	// recordsPerKey keeps a session far below the AES-GCM limit of RFC 8446, section 5.5. The DTLS
	// library never updates a key by itself.
	recordsPerKey = 1 << 23
	// errorLogInterval limits the log entries about one peer's bad datagrams.
	errorLogInterval = 10 * time.Second
)

// listOptions returns the options of both ends, which accept only a peer named like expected.
func listOptions(credential *pki.Credential, expected pki.Name) []dtls.Option {
	return []dtls.Option{
		dtls.WithMinVersion(dtlsprotocol.Version1_3),
		// The post-quantum key share would triple the handshake's size.
		dtls.WithEllipticCurves(elliptic.X25519),
		dtls.WithMTU(link.BaseMTU - ipUDPHeaderSize),
		dtls.WithFlightInterval(flightInterval), dtls.WithDisableRetransmitBackoff(true),
		dtls.WithReplayProtectionWindow(replayWindow),
		dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}),
		// Nodes have no host names: Credential.Verify replaces the library's check of the chain.
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyPeerCertificate(func(certificates [][]byte, _ [][]*x509.Certificate) error {
			_, err := credential.Verify(certificates, expected)
			return err
		}),
	}
}

// Connection is an established session. Send and Close never block.
type Connection struct {
	Peer      pki.Peer
	session   *dtls.Conn
	sendQueue chan []byte
	closed    chan struct{}
	closeOnce sync.Once
	// recordCount is the number of datagrams written. It belongs to runWriter.
	recordCount uint64
}

// DialOptions fit a handshake into a link that carries other traffic.
type DialOptions struct {
	// IsBackground repeats an unanswered flight less often.
	IsBackground bool
	// DSCP marks the session's datagrams to the replica.
	DSCP int
	// Counters may be nil.
	Counters *ByteCounters
	// IsAnswered, unless it is nil, is set by the replica's first datagram.
	IsAnswered *atomic.Bool
}

// Dial completes a handshake with a replica. Each call uses a new source port, because a listener
// routes by address and may still hold an earlier session.
func Dial(
	ctx context.Context, replica config.Endpoint, credential *pki.Credential, dialOptions DialOptions,
) (*Connection, error) {
	address, err := net.ResolveUDPAddr("udp", replica.Address)
	if err != nil {
		return nil, fmt.Errorf("resolve replica %q: %w", replica.Name, err)
	}
	// A replica keeps its address, so datagrams to the gateway need no connection ID.
	options := []dtls.ClientOption{dtls.WithConnectionID(dtls.OnlySendCIDGenerator(), dtls.CIDPathMigrationRRC)}
	options = append(options, dtls.WithCertificates(*credential.GetCertificate()))
	for _, option := range listOptions(credential, pki.Name{Role: pki.RoleTwin, Node: replica.Name}) {
		options = append(options, option)
	}
	if dialOptions.IsBackground {
		options = append(options, dtls.WithFlightInterval(backgroundFlightInterval))
	}
	control := func(network, _ string, socket syscall.RawConn) error {
		return configureSocket(network, socket, dialOptions.DSCP)
	}
	socket, err := (&net.ListenConfig{Control: control}).ListenPacket(ctx, "udp", ":0")
	if err != nil {
		return nil, fmt.Errorf("dial replica %q: %w", replica.Name, err)
	}
	counting := newCountingSocket(socket, address, dialOptions)
	session, err := dtls.Client(counting, address, options...)
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("dial replica %q: %w", replica.Name, err)
	}
	connection, err := establish(ctx, session)
	counting.endHandshake(err == nil)
	return connection, err
}

// establish runs the handshake, and closes session if it fails.
func establish(ctx context.Context, session *dtls.Conn) (*Connection, error) {
	peer, err := authenticate(ctx, session)
	if err != nil {
		_ = session.Close()
		return nil, fmt.Errorf("DTLS handshake with %v: %w", session.RemoteAddr(), err)
	}
	c := &Connection{
		Peer: peer, session: session, sendQueue: make(chan []byte, sendQueueLength), closed: make(chan struct{}),
	}
	go c.runWriter()
	return c, nil
}

func authenticate(ctx context.Context, session *dtls.Conn) (pki.Peer, error) {
	if err := session.HandshakeContext(ctx); err != nil {
		return pki.Peer{}, err
	}
	state, _ := session.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return pki.Peer{}, errors.New("peer sent no certificate")
	}
	certificate, err := x509.ParseCertificate(state.PeerCertificates[0])
	if err != nil {
		return pki.Peer{}, err
	}
	return pki.GetPeer(certificate), nil
}

// Send queues datagram and keeps it. A datagram that cannot be sent is lost like any other.
func (c *Connection) Send(datagram []byte) {
	select {
	case c.sendQueue <- datagram:
	default:
	}
}

func (c *Connection) runWriter() {
	defer func() { _ = c.session.Close() }()
	for {
		select {
		case datagram := <-c.sendQueue:
			_, _ = c.session.Write(datagram)
			c.recordCount++
			if c.recordCount%recordsPerKey == 0 {
				go c.updateKey()
			}
		case <-c.closed:
			return
		}
	}
}

// updateKey returns when the peer has acknowledged a new sending key. A session whose key cannot
// be updated ends, and the gateway dials again.
func (c *Connection) updateKey() {
	if err := c.session.UpdateKeys(context.Background(), dtls.KeyUpdateOptions{}); err != nil {
		c.Close()
	}
}

// Serve passes each datagram, valid during the call, to handle and logs its errors. It returns
// when either end has closed the connection.
func (c *Connection) Serve(logger *slog.Logger, handle func(datagram []byte) error) {
	defer c.Close()
	buffer := make([]byte, readBufferSize)
	var logTime time.Time
	for {
		size, err := c.session.Read(buffer)
		if err != nil {
			return
		}
		if err := handle(buffer[:size]); err != nil && time.Since(logTime) > errorLogInterval {
			logTime = time.Now()
			logger.Error("refusing a link datagram", "peer", c.Peer.Name, "error", err)
		}
	}
}

// Close ends the session and tells the peer.
func (c *Connection) Close() { c.closeOnce.Do(func() { close(c.closed) }) }

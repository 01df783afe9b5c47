// Package transport carries messages between shore nodes over mutually authenticated TLS. It
// drops messages rather than wait for a peer.
//
// A node dials two connections to each peer, so that bulk data never delays a heartbeat. Messages
// flow from the dialer; the other direction carries only keepalives. A DTLS session to the same port repairs the
// ordinary messages that TCP is slow to deliver (package repair).
package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/anonymous"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/cluster/transport/repair"
)

// The first byte of a connection.
const (
	purposeBulk        = 1
	purposeStream      = 2
	purposeRequest     = 3
	purposeOrdered     = 4
	purposeNamedStream = 5
)

const (
	handshakeTimeout  = 5 * time.Second
	keepaliveInterval = time.Second
	// keepaliveTimeout replaces a connection across a partition, on which TCP would back off for minutes.
	keepaliveTimeout = 3 * time.Second
	// repairedKeepaliveTimeout applies instead while datagrams pass.
	repairedKeepaliveTimeout = 30 * time.Second
	maxHandshakeCount        = 1024
	bufferBytes              = 64 << 10
)

// Options configure a transport. The callbacks run concurrently on its goroutines.
type Options struct {
	Credential *pki.Credential
	Listener   net.Listener
	// Socket, unless it is nil, has the port of Listener. The transport closes it.
	Socket          *net.UDPConn
	Logger          *slog.Logger
	MaxMessageBytes int
	// Receive owns data. An error closes the connection.
	Receive func(from string, data []byte) error
	// Disconnect reports the loss of a connection to a peer.
	Disconnect func(name string)
	// ServeStream answers a connection from OpenStream.
	ServeStream func(context.Context, io.Writer) error
	// ServeNamedStream answers a connection from OpenNamedStream.
	ServeNamedStream func(ctx context.Context, streamName string, writer io.Writer) error
	// Answer returns the result of a peer's Ask.
	Answer func(request []byte) ([]byte, error)
}

// Transport is safe for concurrent use.
type Transport struct {
	options  Options
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	mutex    sync.Mutex
	peers    map[string]*peer
	inbounds map[string]*inbound
	// handshakes holds the accepted connections that have not authenticated.
	handshakes anonymous.Connections
}

// New returns a transport that closes options.Listener when it is closed.
func New(options Options) *Transport {
	t := &Transport{options: options, peers: map[string]*peer{}, inbounds: map[string]*inbound{}}
	t.handshakes.Limit = maxHandshakeCount
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Serve starts to accept connections.
func (t *Transport) Serve() {
	t.workers.Go(t.acceptConnections)
	if t.options.Socket != nil {
		t.workers.Go(t.acceptSessions)
	}
}

// Close returns once no callback is running. It may be called again.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.options.Listener.Close() // fails only if it is closed already
	t.workers.Wait()
}

func (t *Transport) acceptConnections() {
	for t.ctx.Err() == nil {
		raw, err := t.options.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.options.Logger.Warn("accept a peer connection", "error", err)
			time.Sleep(minRedialDelay)
			continue
		}
		t.handshakes.Add(raw)
		t.workers.Go(func() {
			err := t.serveConnection(raw)
			t.options.Logger.Debug("peer connection ended", "remote", raw.RemoteAddr(), "error", err)
		})
	}
}

func (t *Transport) serveConnection(raw net.Conn) error {
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	connection := tls.Server(raw, t.options.Credential.NewTLSConfig(pki.Name{Role: pki.RoleTwin}))
	reader := bufio.NewReaderSize(connection, bufferBytes)
	_ = raw.SetDeadline(time.Now().Add(handshakeTimeout)) // fails only if raw is closed
	purpose, err := reader.ReadByte()
	t.handshakes.Remove(raw)
	if err != nil {
		return err
	}
	_ = raw.SetDeadline(time.Time{})
	switch remote := getRemote(connection); purpose {
	case purposeBulk, purposeOrdered:
		t.wakePeer(remote.Node)
		t.workers.Go(func() {
			defer cancel()
			t.sendKeepalives(ctx, connection, remote)
		})
		return t.receiveMessages(reader, remote.Node, purpose)
	case purposeRequest:
		_ = raw.SetDeadline(time.Now().Add(streamIdleTimeout))
		return errors.Join(t.serveRequest(reader, connection), connection.Close())
	case purposeNamedStream:
		_ = raw.SetReadDeadline(time.Now().Add(streamIdleTimeout))
		streamName, err := ReadFrame(reader, maxRequestBytes)
		if err == nil {
			writer := streamWriter{connection, t.options.Credential, remote}
			err = t.options.ServeNamedStream(ctx, string(streamName), writer)
		}
		return errors.Join(err, connection.Close())
	case purposeStream:
		writer := streamWriter{connection, t.options.Credential, remote}
		return errors.Join(t.options.ServeStream(ctx, writer), connection.Close())
	default:
		return fmt.Errorf("connection purpose %d is unknown", purpose)
	}
}

func (t *Transport) sendKeepalives(ctx context.Context, connection net.Conn, remote pki.Peer) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for !t.options.Credential.IsRevoked(remote) {
		if _, err := connection.Write([]byte{0}); err != nil {
			return
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

func (t *Transport) receiveMessages(reader io.Reader, from string, purpose byte) error {
	for {
		data, err := ReadFrame(reader, t.options.MaxMessageBytes+repair.MaxHeaderBytes)
		if err != nil {
			return err
		}
		if purpose == purposeOrdered {
			_, err = t.receivePacket(from, data)
		} else {
			err = t.options.Receive(from, data)
		}
		if err != nil {
			t.options.Logger.Warn("invalid message", "node", from, "error", err)
			return err
		}
	}
}

// WriteFrame writes the concatenation of parts after its length as four little-endian bytes.
func WriteFrame(writer io.Writer, parts ...[]byte) error {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	_, err := writer.Write(binary.LittleEndian.AppendUint32(nil, uint32(size)))
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = writer.Write(parts[index])
	}
	return err
}

// ReadFrame reads what WriteFrame wrote, and refuses more than maxBytes.
func ReadFrame(reader io.Reader, maxBytes int) ([]byte, error) {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if int64(size) > int64(maxBytes) {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, maxBytes)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(reader, data)
	return data, err
}

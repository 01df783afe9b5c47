package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	maxConnectionCount = lan.MaxConnectionCount
	// maxConnectionsPerDevice keeps one credential from using up maxConnectionCount.
	maxConnectionsPerDevice = 64
	// handshakeTimeout allows for a whole site that connects at once.
	handshakeTimeout = 30 * time.Second
	// maxPendingBytes disconnects a device that has stopped reading.
	maxPendingBytes = 2 << 20
	// acceptRetryDelay waits out a shortage of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// connection is an authenticated device connection.
type connection struct {
	outbox
	peer pki.Peer
}

func (g *Gateway) acceptDevices() {
	tlsConfig := g.credential.NewTLSConfig(pki.Name{Role: pki.RoleDevice, Site: g.credential.Site})
	for g.ctx.Err() == nil {
		socket, err := g.listener.Accept()
		if err != nil {
			if g.ctx.Err() == nil {
				g.logger.Warn("cannot accept a device connection", "error", err)
				time.Sleep(acceptRetryDelay)
			}
			continue
		}
		buffered := lan.NewSocket(socket.(*net.TCPConn), maxPendingBytes)
		g.handshakes.Add(buffered)
		g.workers.Go(func() { g.serveDevice(buffered, tlsConfig) })
	}
}

func (g *Gateway) serveDevice(socket *lan.Socket, tlsConfig *tls.Config) {
	stream := tls.Server(socket, tlsConfig)
	item := &connection{outbox: outbox{socket: socket, stream: stream}}
	defer item.close()
	defer context.AfterFunc(g.ctx, func() { _ = socket.Close() })()
	ctx, cancel := context.WithTimeout(g.ctx, handshakeTimeout)
	err := stream.HandshakeContext(ctx)
	cancel()
	g.handshakes.Remove(socket)
	if err != nil {
		g.logger.Warn("device handshake failed", "address", stream.RemoteAddr(), "error", err)
		if revoked, isRevoked := errors.AsType[pki.RevokedError](err); isRevoked {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.core.NoteRevokedCredential(clock.Now(), revoked.Peer.Node)
		}
		return
	}
	item.peer = pki.GetPeer(stream.ConnectionState().PeerCertificates[0])
	id, err := g.addConnection(item)
	if err != nil {
		g.logger.Warn("refusing a device connection", "device", item.peer.Node, "address", stream.RemoteAddr(),
			"error", err)
		return
	}
	g.removeConnection(id, g.readMessages(id, item))
}

func (g *Gateway) addConnection(item *connection) (ConnectionID, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	ownCount := 0
	for _, other := range g.connections {
		if other.peer.Node == item.peer.Node {
			ownCount++
		}
	}
	if ownCount >= maxConnectionsPerDevice || len(g.connections) >= g.handshakes.Limit {
		return 0, fmt.Errorf("the device has %d of at most %d connections, and the gateway %d of at most %d",
			ownCount, maxConnectionsPerDevice, len(g.connections), g.handshakes.Limit)
	}
	g.lastID++
	g.connections[g.lastID] = item
	g.core.Connect(g.lastID, item.peer.Node)
	// Reload may have run since the handshake checked the certificate.
	if g.credential.IsRevoked(item.peer) {
		g.core.Refuse(g.lastID, fmt.Errorf("credential %s is revoked", item.peer.Serial))
	}
	return g.lastID, nil
}

func (g *Gateway) readMessages(id ConnectionID, item *connection) error {
	reader := lan.NewReader(item.stream)
	for {
		message, err := reader.Read()
		if err != nil {
			return err
		}
		g.mutex.Lock()
		g.core.HandleMessage(clock.Now(), id, message)
		// A frame and its report take the lock once, because every wait for it also delays the next tick.
		for err == nil && reader.IsNextBuffered() {
			message, err = reader.Read()
			if err == nil {
				g.core.HandleMessage(clock.Now(), id, message)
			}
		}
		g.scheduleBurst()
		g.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// removeConnection tells the device the cause unless the connection itself has failed.
func (g *Gateway) removeConnection(id ConnectionID, cause error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, isNetworkError := errors.AsType[net.Error](cause); isNetworkError || errors.Is(cause, io.EOF) ||
		errors.Is(cause, io.ErrUnexpectedEOF) {
		g.core.Disconnect(id)
	} else {
		g.core.Refuse(id, cause)
	}
	delete(g.connections, id)
}

package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/shore/cluster/transport/repair"
)

const (
	minRedialDelay = 20 * time.Millisecond
	maxRedialDelay = time.Second
	queueLength    = 4096
	maxQueuedBytes = 32 << 20
)

// peer holds the outgoing connections to one node: for ordinary messages, and for bulk data.
type peer struct {
	name, address string
	cancel        context.CancelFunc
	channels      [2]channel
	outbound      *outbound
}

type channel struct {
	queue       chan repair.Frame
	queuedBytes atomic.Int64
	connected   atomic.Bool
	// wake ends the wait before the next dial.
	wake chan struct{}
}

// SetPeer keeps connections to the node called name at address.
func (t *Transport) SetPeer(name, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.peers[name]
	if t.ctx.Err() != nil || previous != nil && previous.address == address {
		return
	}
	if previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(t.ctx)
	p := &peer{name: name, address: address, cancel: cancel, outbound: newOutbound()}
	t.peers[name] = p
	t.workers.Go(func() { t.maintainSession(ctx, p) })
	t.workers.Go(func() { p.outbound.sendProbes(ctx) })
	for index := range p.channels {
		c := &p.channels[index]
		c.queue, c.wake = make(chan repair.Frame, queueLength), make(chan struct{}, 1)
		t.workers.Go(func() { t.maintainChannel(ctx, p, c) })
	}
}

func (t *Transport) findPeer(name string) *peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peers[name]
}

func (t *Transport) wakePeer(name string) {
	p := t.findPeer(name)
	if p == nil {
		return
	}
	for _, wake := range []chan struct{}{p.channels[0].wake, p.channels[1].wake, p.outbound.wake} {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// Send queues data for the node called name. It drops data if there is no connection or its queue is full.
func (t *Transport) Send(name string, data []byte, bulk bool) {
	switch p := t.findPeer(name); {
	case p == nil:
	case bulk:
		p.channels[1].enqueue(repair.Frame{Message: data})
	default:
		p.outbound.send(data, &p.channels[0])
	}
}

func (c *channel) enqueue(frame repair.Frame) {
	if !c.connected.Load() || c.queuedBytes.Load() > maxQueuedBytes {
		return
	}
	select {
	case c.queue <- frame:
		c.queuedBytes.Add(int64(len(frame.Message)))
	default:
	}
}

func (t *Transport) maintainChannel(ctx context.Context, p *peer, c *channel) {
	isPrimary, lastError := c == &p.channels[0], ""
	purpose := byte(purposeBulk)
	if isPrimary {
		purpose = purposeOrdered
	}
	for delay := minRedialDelay; ctx.Err() == nil; delay = min(2*delay, maxRedialDelay) {
		connection, err := dial(ctx, t.options.Credential, p.name, p.address, purpose)
		if err == nil {
			startedAt := time.Now()
			err = c.sendMessages(ctx, connection, t.options.Credential, p.outbound)
			if time.Since(startedAt) > maxRedialDelay {
				delay, lastError = minRedialDelay, ""
			}
			isRepaired := errors.Is(err, os.ErrDeadlineExceeded) && p.outbound.isAnswered()
			if isPrimary && !isRepaired {
				p.outbound.reset()
				t.options.Disconnect(p.name)
			}
		}
		// One line per outage, and another if the peer is up but the handshake fails.
		var networkErr *net.OpError
		if isPrimary && ctx.Err() == nil &&
			(lastError == "" || !errors.As(err, &networkErr) && err.Error() != lastError) {
			lastError = err.Error()
			t.options.Logger.Info("no connection to peer", "node", p.name, "address", p.address, "error", err)
		}
		select {
		case <-time.After(delay):
		case <-c.wake:
		case <-ctx.Done():
		}
	}
}

// sendMessages writes the queue to connection until the connection fails, and returns why.
func (c *channel) sendMessages(
	ctx context.Context, connection *tls.Conn, credential *pki.Credential, out *outbound,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })
	go func() { cancel(receiveKeepalives(connection, credential, out)) }()
	for len(c.queue) > 0 { // what the previous connection left is out of date
		c.queuedBytes.Add(-int64(len((<-c.queue).Message)))
	}
	c.connected.Store(true)
	defer c.connected.Store(false)
	writer := bufio.NewWriterSize(connection, bufferBytes)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case frame := <-c.queue:
			c.queuedBytes.Add(-int64(len(frame.Message)))
			var err error
			if frame.Header == nil || !out.isDelivered(frame) {
				err = WriteFrame(writer, frame.Header, frame.Message)
			}
			if err == nil && len(c.queue) == 0 {
				err = writer.Flush()
			}
			if err != nil {
				return err
			}
		}
	}
}

func getRemote(connection *tls.Conn) pki.Peer {
	return pki.GetPeer(connection.ConnectionState().PeerCertificates[0])
}

func receiveKeepalives(connection *tls.Conn, credential *pki.Credential, out *outbound) error {
	heardAt := time.Now()
	for buffer, remote := make([]byte, 64), getRemote(connection); !credential.IsRevoked(remote); {
		_ = connection.SetReadDeadline(time.Now().Add(keepaliveTimeout)) // fails only if Read does
		if _, err := connection.Read(buffer); err == nil {
			heardAt = time.Now()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || !out.isAnswered() ||
			time.Since(heardAt) > repairedKeepaliveTimeout {
			return err
		}
	}
	return errors.New("the peer's credential is revoked")
}

func dial(ctx context.Context, credential *pki.Credential, name, address string, purpose byte) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: credential.NewTLSConfig(pki.Name{Role: pki.RoleTwin, Node: name})}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if _, err := connection.Write([]byte{purpose}); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection.(*tls.Conn), nil
}

// OpenStream returns a connection that carries what Options.ServeStream writes on the node called name.
func OpenStream(ctx context.Context, credential *pki.Credential, name, address string) (net.Conn, error) {
	connection, err := dial(ctx, credential, name, address, purposeStream)
	if err != nil {
		return nil, err
	}
	return streamReader{connection, streamIdleTimeout}, nil
}

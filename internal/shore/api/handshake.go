package api

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// handshakeWaitLimit refuses a handshake early, so that a backlog costs no signatures for clients that have left.
const handshakeWaitLimit = time.Second

// admitHandshakes returns a TLS listener that computes at most slotCount handshakes at a time. A handshake holds its
// slot from the client's hello until the server's answer is ready, so never while it waits for the client.
func admitHandshakes(listener net.Listener, config *tls.Config, slotCount int) net.Listener {
	slots, admitting := semaphore.NewWeighted(int64(slotCount)), config.Clone()
	admitting.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		ctx, cancel := context.WithTimeout(hello.Context(), handshakeWaitLimit)
		defer cancel()
		if err := slots.Acquire(ctx, 1); err != nil {
			return nil, fmt.Errorf("this node is busy with other TLS handshakes: %w", err)
		}
		hello.Conn.(*handshakeConnection).heldSlots.Store(slots)
		return nil, nil
	}
	return tls.NewListener(handshakeListener{listener}, admitting)
}

type handshakeListener struct{ net.Listener }

func (l handshakeListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &handshakeConnection{Conn: connection}, nil
}

// handshakeConnection releases its slot at its next write, or when it closes.
type handshakeConnection struct {
	net.Conn
	heldSlots atomic.Pointer[semaphore.Weighted]
}

func (c *handshakeConnection) releaseSlot() {
	if slots := c.heldSlots.Swap(nil); slots != nil {
		slots.Release(1)
	}
}

func (c *handshakeConnection) Write(data []byte) (int, error) {
	c.releaseSlot()
	return c.Conn.Write(data)
}

func (c *handshakeConnection) Close() error {
	c.releaseSlot()
	return c.Conn.Close()
}

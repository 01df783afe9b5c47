package device

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// dialTimeout allows for a gateway that runs the handshakes of a whole site at once.
	dialTimeout = 10 * time.Second
	// maxBacklogBytes exceeds what a sender keeps unsaved, all of which follows a Hello at once.
	maxBacklogBytes = 32 << 20
)

// connection is a mutual TLS connection to a gateway.
type connection struct {
	address string
	socket  *lan.Socket
	tls     *tls.Conn
}

func dialGateway(ctx context.Context, address string, config *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &connection{address: address, socket: lan.NewSocket(plain.(*net.TCPConn), maxBacklogBytes)}
	c.tls = tls.Client(c.socket, config)
	if err := c.tls.HandshakeContext(ctx); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// send never blocks. On an error it closes the connection, which its reader then reports.
func (c *connection) send(data []byte) {
	if _, err := c.tls.Write(data); err != nil {
		c.close()
	}
}

func (c *connection) close() { _ = c.socket.Close() }

// isPeerAlert reports whether the gateway ended the connection with a TLS alert, which is how it
// refuses a certificate. crypto/tls marks such errors with this operation name only.
func isPeerAlert(err error) bool {
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error"
}

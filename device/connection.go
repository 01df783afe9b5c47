package device

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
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

// connection is a mutual TLS connection to a gateway. It implements session.GatewayConnection.
type connection struct {
	logger  *slog.Logger
	address string
	socket  *lan.Socket
	tls     *tls.Conn
}

func (d *Device) dialGateway(ctx context.Context, address string, config *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &connection{logger: d.logger, address: address, socket: lan.NewSocket(plain.(*net.TCPConn), maxBacklogBytes)}
	c.tls = tls.Client(c.socket, config)
	if err := c.tls.HandshakeContext(ctx); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// Send never blocks. On an error it closes the connection, which its reader then reports.
func (c *connection) Send(data []byte) {
	if _, err := c.tls.Write(data); err != nil {
		c.close()
	}
}

// Abandon logs why the device switches to another gateway.
func (c *connection) Abandon(reason string) {
	c.logger.Info("switching to the standby gateway", "gateway", c.address, "reason", reason)
	c.close()
}

// HasInputAfter tells a silent gateway from a reader that has not been scheduled.
func (c *connection) HasInputAfter(time time.Duration) bool {
	return c.socket.HasUnreadBytes() || c.socket.GetReadTime() > time
}

func (c *connection) close() { _ = c.socket.Close() }

// isPeerAlert reports whether the gateway ended the connection with a TLS alert, which is how it
// refuses a certificate. crypto/tls marks such errors with this operation name only.
func isPeerAlert(err error) bool {
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error"
}

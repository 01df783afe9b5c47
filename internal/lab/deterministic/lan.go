package deterministic

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/gateway"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// connection is a LAN connection, from the device's side. It implements session.GatewayConnection.
type connection struct {
	gateway  *gatewayProcess
	id       gateway.ConnectionID
	received []byte
	isClosed bool
}

func (g *gatewayProcess) accept(deviceName string) *connection {
	g.lastConnectionID++
	c := &connection{gateway: g, id: g.lastConnectionID}
	g.connections[c.id] = c
	g.inbox.add(g.now, func() { g.core.Connect(c.id, deviceName) })
	return c
}

func (c *connection) Send(data []byte) {
	if c.isClosed {
		return
	}
	g, data := c.gateway, slices.Clone(data)
	g.inbox.add(g.now, func() {
		g.require(decodeMessages(&g.decoder, data, func(message lan.Message) {
			g.core.HandleMessage(g.getNow(), c.id, message)
		}))
	})
}

func (c *connection) Abandon(string) { c.close() }

func (c *connection) HasInputAfter(time.Duration) bool { return len(c.received) > 0 }

func (c *connection) close() {
	if g := c.gateway; !c.isClosed {
		g.CloseDevice(c.id)
		g.inbox.add(g.now, func() { g.core.Disconnect(c.id) })
	}
}

// dialer keeps a device's connection to one gateway.
type dialer struct {
	// connection is nil from failedAt until the next dial. That is 0 before the first.
	connection *connection
	failedAt   time.Duration
	// jitter is the random argument of session.GatewaySelector.GetDialDelay.
	jitter float64
}

func (d *deviceProcess) getActiveConnection() *connection {
	if !d.isRunning {
		return nil
	}
	c, _ := d.selector.GetActive().(*connection)
	return c
}

// serveConnections dials the gateways in order and reads their messages. It reports whether the
// device's selector was called.
func (d *deviceProcess) serveConnections() (hasRun bool) {
	for index := range d.dialers {
		switch item := &d.dialers[index]; {
		case item.connection == nil:
			hasRun = d.dialIfDue(item, d.gateways[index]) || hasRun
		case len(item.connection.received) > 0 || item.connection.isClosed:
			d.receive(item)
			hasRun = true
		}
	}
	return hasRun
}

// dialIfDue succeeds once the gateway runs, as a handshake does.
func (d *deviceProcess) dialIfDue(item *dialer, g *gatewayProcess) bool {
	if !g.isScheduled() || item.failedAt > 0 && d.now-item.failedAt < d.selector.GetDialDelay(d.getNow(), item.jitter) {
		return false
	}
	item.connection = g.accept(d.name)
	d.selector.AddConnection(d.getNow(), item.connection)
	return true
}

func (d *deviceProcess) receive(item *dialer) {
	c, hasFailed := item.connection, false
	received := c.received
	c.received = c.received[:0]
	d.require(decodeMessages(&d.decoder, received, func(message lan.Message) {
		hasFailed = hasFailed || d.selector.HandleMessage(d.getNow(), d.getWallMs(), c, message) != nil
		d.recordMappedRows()
	}))
	if hasFailed || c.isClosed {
		c.close()
		*item = dialer{failedAt: d.now, jitter: d.random.Float64()}
		d.selector.RemoveConnection(d.getNow(), c)
	}
}

func (d *deviceProcess) closeConnections() {
	for _, item := range d.dialers {
		if item.connection != nil {
			item.connection.close()
		}
	}
	clear(d.dialers[:])
}

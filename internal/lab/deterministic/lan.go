package deterministic

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/gateway"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// connection is a LAN connection, from the device's side. It implements session.GatewayConnection.
type connection struct {
	device   *deviceProcess
	gateway  *gatewayProcess
	id       gateway.ConnectionID
	received []byte
	isClosed bool
	// The last bytes that were sent in each direction arrive at these times, and later ones cannot overtake them.
	gatewayArrivalTime, deviceArrivalTime time.Duration
}

func (g *gatewayProcess) accept(d *deviceProcess) *connection {
	g.lastConnectionID++
	c := &connection{device: d, gateway: g, id: g.lastConnectionID}
	g.connections[c.id] = c
	g.inbox.add(g.now, func() { g.core.Connect(c.id, d.name) })
	return c
}

func (c *connection) Send(data []byte) {
	if c.isClosed {
		return
	}
	g, data, acceptedMs := c.gateway, slices.Clone(data), c.device.writer.lastAcceptedMs
	handle := func() {
		g.require(decodeMessages(&g.decoder, data, func(message lan.Message) {
			if frame, isFrame := message.(*lan.Frame); isFrame && frame.Class == lan.ClassBackfill {
				g.backfillByteCount += len(frame.Payload)
			} else if isFrame && frame.IsOneWay {
				c.device.oneWayMs = max(c.device.oneWayMs, acceptedMs)
			}
			g.core.HandleMessage(g.getNow(), c.id, message)
		}))
	}
	c.device.deferAction(func() {
		c.gatewayArrivalTime = max(c.gatewayArrivalTime, g.network.drawInboundArrival(g.now, len(data)))
		g.inbox.add(c.gatewayArrivalTime, handle)
	})
}

// deliver puts data into the device's socket.
func (c *connection) deliver(data []byte) {
	c.received = append(c.received, data...)
	c.device.wake()
}

func (c *connection) Abandon(string) {
	c.close()
	c.device.deferAction(func() { c.gateway.gatewaySwitchCount++ })
}

func (c *connection) HasInputAfter(time.Duration) bool { return len(c.received) > 0 }

func (c *connection) close() {
	if c.isClosed {
		return
	}
	c.isClosed = true
	c.device.deferAction(func() {
		g := c.gateway
		g.CloseDevice(c.id)
		g.inbox.add(g.now, func() { g.core.Disconnect(c.id) })
	})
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

func (item dialer) hasInput() bool {
	return item.connection != nil && (len(item.connection.received) > 0 || item.connection.isClosed)
}

func (d *deviceProcess) hasInput() bool { return slices.ContainsFunc(d.dialers[:], dialer.hasInput) }

func (d *deviceProcess) isDialing() bool {
	return slices.ContainsFunc(d.dialers[:], func(item dialer) bool { return item.connection == nil })
}

// dialGateways dials the gateways in order, and reports whether the device has a new connection.
func (d *deviceProcess) dialGateways() (hasConnected bool) {
	for index := range d.dialers {
		if item := &d.dialers[index]; item.connection == nil && d.dialIfDue(item, d.gateways[index]) {
			hasConnected = true
		}
	}
	return hasConnected
}

func (d *deviceProcess) receiveMessages() {
	for index := range d.dialers {
		if d.dialers[index].hasInput() {
			d.receive(&d.dialers[index])
		}
	}
}

// dialIfDue succeeds once the gateway runs, as a handshake does.
func (d *deviceProcess) dialIfDue(item *dialer, g *gatewayProcess) bool {
	if !g.isScheduled() || item.failedAt > 0 && d.now-item.failedAt < d.selector.GetDialDelay(d.getNow(), item.jitter) {
		return false
	}
	item.connection = g.accept(d)
	d.selector.AddConnection(d.getNow(), item.connection)
	return true
}

func (d *deviceProcess) receive(item *dialer) {
	c, hasFailed := item.connection, false
	received := c.received
	c.received = c.received[:0]
	d.recordFailure(decodeMessages(&d.decoder, received, func(message lan.Message) {
		hasFailed = hasFailed || d.selector.HandleMessage(d.getNow(), d.getWallMs(), c, message) != nil
		if heartbeat, isHeartbeat := message.(*lan.Heartbeat); isHeartbeat && !hasFailed {
			d.observeHeartbeat(heartbeat)
		} else if offer, isOffer := message.(*lan.Revision); isOffer {
			d.recordFailure(d.applyRevision(offer))
		}
		d.recordMappedRows()
	}))
	if hasFailed || c.isClosed {
		c.close()
		*item = dialer{failedAt: d.now}
		d.deferAction(func() { item.jitter = d.random.Float64() })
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

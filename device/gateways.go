package device

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// redialDelay precedes a dial while the device has no gateway. standbyDialDelay precedes the
	// dial of a standby, to keep its handshake away from a start or a switch. Both are randomized.
	redialDelay      = 150 * time.Millisecond
	standbyDialDelay = 3 * time.Second
	// preferenceTime is how long a start waits for an earlier gateway that neither answers nor fails.
	preferenceTime = time.Second
	// refusalDelay follows a refusal or a protocol error.
	refusalDelay = time.Second
	// The heartbeat timeout grows to twice the longest recent silence, up to maxHeartbeatTimeout,
	// and halves every timeoutHalfLife. A gateway that is short of CPU then keeps its devices,
	// whose switching would add handshakes and resent frames to the load. The timeout starts at
	// its maximum, because a site that starts is at its busiest.
	maxHeartbeatTimeout = 1200 * time.Millisecond
	timeoutHalfLife     = 10 * time.Second
	// lateTimerLimit is the delay of the timer from which this machine counts as short of CPU.
	lateTimerLimit = 30 * time.Millisecond
)

// gatewaySet holds a device's connections. Device.mutex guards it.
type gatewaySet struct {
	// standbys holds the connections that have sent no Hello, oldest first.
	standbys []*connection
	active   *connection
	// heardAt is the last sign of life on active. activateAt is the earliest next activation.
	heardAt, activateAt time.Duration
	// timeout was last changed at timeoutSetAt.
	timeout, timeoutSetAt time.Duration
	switchCount           uint64
	// refusal describes a gateway's refusal of the device's certificate.
	refusal string
}

// getDeadline returns when selectGateway has a decision to make.
func (g *gatewaySet) getDeadline() time.Duration {
	switch {
	case len(g.standbys) == 0:
		return session.Never
	case g.active == nil:
		return g.activateAt
	}
	return g.heardAt + g.timeout
}

// recordActivity records that the active gateway was heard at the time heardAt.
func (g *gatewaySet) recordActivity(heardAt time.Duration) {
	if timeout := min(2*(heardAt-g.heardAt), maxHeartbeatTimeout); timeout >= g.timeout {
		g.timeout, g.timeoutSetAt = timeout, heardAt
	} else if heardAt-g.timeoutSetAt >= timeoutHalfLife {
		g.timeout, g.timeoutSetAt = max(g.timeout/2, session.HeartbeatTimeout), heardAt
	}
	g.heardAt = max(g.heardAt, heardAt)
}

// selectGateway leaves a silent gateway if a standby is ready, and activates a standby if there is
// no active gateway. The mutex is held.
func (d *Device) selectGateway(now time.Duration) {
	g := &d.gateways
	deadline := g.getDeadline()
	if now < deadline {
		return
	}
	if active := g.active; active != nil {
		// The silence may be this process's own: it was paused or not scheduled.
		if active.socket.HasUnreadBytes() || active.socket.GetReadTime() > g.heardAt {
			g.recordActivity(now)
			return
		}
		if now-deadline > lateTimerLimit && g.timeout < maxHeartbeatTimeout {
			g.timeout, g.timeoutSetAt = min(2*(now-g.heardAt), maxHeartbeatTimeout), now
			return
		}
		d.logger.Info("gateway is silent: switching to the standby", "gateway", active.address,
			"silence", now-g.heardAt)
		g.recordActivity(now)
		g.switchCount++
		active.close()
	}
	g.active, g.heardAt = g.standbys[0], now
	g.standbys = slices.Delete(g.standbys, 0, 1)
	d.sender.Connect(now)
}

func (d *Device) startGateways(ctx context.Context, addresses []string, credential *pki.Credential) {
	config := credential.NewTLSConfig(pki.Name{Role: pki.RoleGateway, Site: credential.Site})
	d.gateways.timeout, d.gateways.timeoutSetAt = maxHeartbeatTimeout, clock.Now()
	// previousFailed ends when the dial of the next more preferred gateway has failed.
	previousFailed, fail := context.WithCancel(ctx)
	fail()
	for index, address := range addresses {
		wait := previousFailed
		failed, fail := context.WithCancel(ctx)
		d.workers.Go(func() {
			if clock.Sleep(wait, time.Duration(index)*preferenceTime) && d.hasGateway() {
				d.waitBeforeDial(ctx)
			}
			d.maintainConnection(ctx, address, config, fail)
		})
		previousFailed = failed
	}
}

func (d *Device) hasGateway() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.gateways.active != nil && clock.Now()-d.gateways.heardAt < d.gateways.timeout
}

// waitBeforeDial waits briefly, and longer for as long as another gateway serves the device.
func (d *Device) waitBeforeDial(ctx context.Context) {
	for end := clock.Now() + standbyDialDelay/3 + rand.N(standbyDialDelay); clock.Sleep(ctx,
		redialDelay/2+rand.N(redialDelay)); {
		if clock.Now() >= end || !d.hasGateway() {
			return
		}
	}
}

// maintainConnection keeps one connection to address until ctx ends. It logs the first of consecutive failures.
func (d *Device) maintainConnection(ctx context.Context, address string, config *tls.Config, reportFailure func()) {
	for hasLogged := false; ctx.Err() == nil; d.waitBeforeDial(ctx) {
		c, err := dialGateway(ctx, address, config)
		if err == nil {
			start := clock.Now()
			err = d.serveConnection(ctx, c)
			hasLogged = hasLogged && clock.Now()-start < dialTimeout
		}
		reportFailure()
		if !hasLogged && ctx.Err() == nil {
			d.logger.Warn("no connection to the gateway: retrying", "gateway", address, "error", err)
			hasLogged = true
		}
		if isPeerAlert(err) {
			clock.Sleep(ctx, refusalDelay)
		}
	}
}

// serveConnection offers c as a standby and handles its messages until it fails.
func (d *Device) serveConnection(ctx context.Context, c *connection) (err error) {
	defer context.AfterFunc(ctx, c.close)()
	d.update(func(now time.Duration) {
		d.gateways.standbys = append(d.gateways.standbys, c)
		d.selectGateway(now)
	})
	for reader := lan.NewReader(c.tls); err == nil; {
		var message lan.Message
		message, err = reader.Read()
		if err == nil {
			d.update(func(now time.Duration) { err = d.handleMessage(now, c, message) })
		}
	}
	c.close()
	d.update(func(now time.Duration) {
		g := &d.gateways
		g.standbys = slices.DeleteFunc(g.standbys, func(standby *connection) bool { return standby == c })
		if g.active == c {
			g.active = nil
			d.sender.Disconnect(now)
		}
		if isPeerAlert(err) && g.active == nil {
			g.refusal = "gateway " + c.address + ": " + err.Error()
		}
		d.selectGateway(now)
	})
	return err
}

func (d *Device) handleMessage(now time.Duration, c *connection, message lan.Message) error {
	g := &d.gateways
	if g.active != c {
		return nil
	}
	g.recordActivity(now)
	g.refusal = ""
	err := d.sender.Handle(now, d.wallClock(), message)
	if err != nil {
		g.activateAt = now + refusalDelay
	}
	return err
}

// update runs change under the mutex, unless the device is closed, and sends what it produced.
func (d *Device) update(change func(now time.Duration)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isClosed {
		now := clock.Now()
		change(now)
		d.flush(now)
	}
}

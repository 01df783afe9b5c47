package device

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/session"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// preferenceTime is how long a start waits for an earlier gateway that neither answers nor fails.
	preferenceTime = time.Second
	// dialCheckInterval is how often a wait for a dial asks whether the device has lost its gateway.
	dialCheckInterval = 100 * time.Millisecond
)

// startGateways sets stopGateways and dialed.
func (d *Device) startGateways(settings *Config, credential *pki.Credential) {
	d.dialed = newDialSettings(settings, credential)
	var workers sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	d.stopGateways = func() {
		stop()
		workers.Wait()
	}
	workers.Go(credential.AddRevoked(settings.Revoked, d.logger))
	config := credential.NewTLSConfig(pki.Name{Role: pki.RoleGateway, Site: credential.Site})
	// previousFailed ends when the dial of the next more preferred gateway has failed.
	previousFailed, fail := context.WithCancel(ctx)
	fail()
	for index, address := range settings.Gateways {
		wait := previousFailed
		failed, fail := context.WithCancel(ctx)
		workers.Go(func() {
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
	return d.gateways.IsServed(clock.Now())
}

// waitBeforeDial waits briefly, and longer for as long as another gateway serves the device.
func (d *Device) waitBeforeDial(ctx context.Context) {
	start, random := clock.Now(), rand.Float64()
	for {
		d.mutex.Lock()
		remaining := start + d.gateways.GetDialDelay(clock.Now(), random) - clock.Now()
		d.mutex.Unlock()
		if remaining <= 0 || !clock.Sleep(ctx, min(remaining, dialCheckInterval)) {
			return
		}
	}
}

// maintainConnection keeps one connection to address until ctx ends. It logs the first of consecutive failures.
func (d *Device) maintainConnection(ctx context.Context, address string, config *tls.Config, reportFailure func()) {
	for hasLogged := false; ctx.Err() == nil; d.waitBeforeDial(ctx) {
		c, err := d.dialGateway(ctx, address, config)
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
			clock.Sleep(ctx, session.RefusalDelay)
		}
	}
}

// serveConnection offers c as a standby and handles its messages until it fails.
func (d *Device) serveConnection(ctx context.Context, c *connection) (err error) {
	defer context.AfterFunc(ctx, c.close)()
	d.update(func(now time.Duration) { d.gateways.AddConnection(now, c) })
	for reader := lan.NewReader(c.tls); err == nil; {
		var message lan.Message
		message, err = reader.Read()
		if err == nil {
			d.update(func(now time.Duration) { err = d.handleMessage(now, c, message) })
		}
	}
	c.close()
	d.update(func(now time.Duration) {
		d.gateways.RemoveConnection(now, c)
		if isPeerAlert(err) && d.gateways.GetActive() == nil {
			d.gatewayRefusal = "gateway " + c.address + ": " + err.Error()
		}
	})
	return err
}

func (d *Device) handleMessage(now time.Duration, c *connection, message lan.Message) error {
	if d.gateways.GetActive() == c {
		d.gatewayRefusal = ""
	}
	if offer, isOffer := message.(*lan.Revision); isOffer {
		d.revisions.deliveries.Add(offer.Data)
	}
	return d.gateways.HandleMessage(now, d.wallClock(), c, message)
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

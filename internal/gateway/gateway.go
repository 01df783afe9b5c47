package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/base/anonymous"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
)

// Options configures a Gateway.
type Options struct {
	Config     config.Gateway
	Credential *pki.Credential
	Logger     *slog.Logger
	// connectionLimit defaults to maxConnectionCount.
	connectionLimit int
}

// Gateway runs a Core on sockets. Each connection's reader calls the Core under one lock, one timer
// drives everything else, and a few writers send the Core's messages outside the lock.
type Gateway struct {
	credential *pki.Credential
	logger     *slog.Logger
	listener   net.Listener
	ctx        context.Context
	cancel     context.CancelFunc
	workers    sync.WaitGroup
	// handshakes holds the connections that have not authenticated. Its Limit also applies to connections.
	handshakes anonymous.Connections
	// flushQueue holds each outbox with unsent messages once.
	flushQueue chan *outbox
	follower   *config.Follower[config.Gateway, *config.Gateway]
	deliveries config.Deliveries

	mutex       sync.Mutex
	core        *Core
	connections map[ConnectionID]*connection
	lastID      ConnectionID
	links       []config.Link
	// linkCounters holds, by link name, the sockets' bytes since the last tick.
	linkCounters map[string]*dtls.ByteCounters
	usageFile    usageFile
	// replicas is indexed like the Core's paths: one for each replica and link. A removed path leaves nil.
	replicas []*replicaSession
	// configured holds the replicas of the configuration, and placement shore's newest list, if any.
	configured []config.Endpoint
	placement  *dtls.Placement
	search     siteSearch
	isIsolated bool
	// burstTimer fires at the end of the Core's burst, while isBurstScheduled.
	burstTimer       *time.Timer
	isBurstScheduled bool
}

// Start listens for devices and connects to the replicas in the background.
func Start(options Options) (*Gateway, error) {
	listener, err := net.Listen("tcp", options.Config.Listen)
	if err != nil {
		return nil, fmt.Errorf("listen for devices: %w", err)
	}
	g := &Gateway{
		credential: options.Credential, logger: options.Logger, listener: listener,
		connections: map[ConnectionID]*connection{}, flushQueue: make(chan *outbox, maxConnectionCount),
	}
	g.deliveries, g.burstTimer = config.NewDeliveries(), time.NewTimer(0)
	g.handshakes.Limit = cmp.Or(options.connectionLimit, maxConnectionCount)
	g.ctx, g.cancel = context.WithCancel(context.Background())
	senderOptions := send.SenderOptions{LagLimits: options.Config.LagLimits.Resolve()}
	rand.Read(senderOptions.Seed[:])
	g.core = NewCore(CoreOptions{
		Name: options.Credential.Node, SenderOptions: senderOptions, Logger: options.Logger,
		BatchRows: options.Config.BatchRows, BackfillSpeed: options.Config.BackfillSpeed,
		GetWallMs: func() int64 { return time.Now().UnixMilli() },
		Revisions: RevisionOptions{Verifier: options.Credential, Deliver: g.deliveries.Add},
	}, (*socketOutput)(g))
	if err := g.usageFile.load(options.Config.Credential); err != nil {
		g.logger.Warn("the links' usage is unknown until shore answers", "error", err)
	}
	g.applySettings(options.Config)
	g.startFollower(options.Config)
	g.workers.Go(g.acceptDevices)
	g.workers.Go(g.runTimer)
	g.workers.Go(g.runUsageWriter)
	for range writerCount {
		g.workers.Go(g.runWriter)
	}
	return g, nil
}

// GetAddress returns the address at which devices connect.
func (g *Gateway) GetAddress() string { return g.listener.Addr().String() }

// applySettings applies the reloadableKeys of settings.
func (g *Gateway) applySettings(settings config.Gateway) {
	g.revoke(settings.Revoked)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.core.SetTuning(settings.LagLimits.Resolve(), settings.BatchRows, settings.BackfillSpeed)
	g.setLinks(config.ResolveLinks(settings.LinkKbps, settings.Links))
	g.assumeStoredUsage()
	// Each twin without the site costs the link a handshake, so an unchanged list is not dialed again.
	if !slices.Equal(g.configured, settings.Replicas) || !g.core.isLinkUp {
		g.configured = settings.Replicas
		g.startSessions(g.configured)
	}
	g.startSessions(g.listReplicas())
}

// revoke adds serials to the revocations, and ends the connections of revoked credentials.
func (g *Gateway) revoke(serials []string) {
	saveRevoked := g.credential.AddRevoked(serials, g.logger)
	defer saveRevoked()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, session := range g.replicas {
		if session != nil && session.connection != nil && g.credential.IsRevoked(session.connection.Peer) {
			session.setConnection(nil)
		}
	}
	for id, item := range g.connections {
		if g.credential.IsRevoked(item.peer) {
			g.core.Refuse(id, fmt.Errorf("credential %s is revoked", item.peer.Serial))
		}
	}
}

// SetIsolated drops all datagrams to and from shore, and prevents handshakes, for fault tests.
func (g *Gateway) SetIsolated(isIsolated bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isIsolated = isIsolated
}

// Close ends all connections and waits for the Gateway's goroutines.
func (g *Gateway) Close() error {
	g.cancel()
	err := g.listener.Close()
	g.workers.Wait()
	return err
}

func (g *Gateway) runTimer() {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-g.ctx.Done():
			return
		case <-ticker.C:
			g.mutex.Lock()
			g.chargeSockets()
			g.core.Tick(clock.Now())
			g.searchSite(clock.Now())
			g.mutex.Unlock()
		case <-g.burstTimer.C:
			g.mutex.Lock()
			g.isBurstScheduled = false
			g.core.SendBurst(clock.Now())
			g.scheduleBurst()
			g.mutex.Unlock()
		}
	}
}

// scheduleBurst starts burstTimer if the Core has a burst. It requires the mutex.
func (g *Gateway) scheduleBurst() {
	if endTime, hasBurst := g.core.GetBurstEnd(); hasBurst && !g.isBurstScheduled {
		g.isBurstScheduled = true
		g.burstTimer.Reset(endTime - clock.Now())
	}
}

// socketOutput is a Gateway as its Core's Output. Its methods run under the Gateway's lock.
type socketOutput Gateway

func (o *socketOutput) SendDevice(id ConnectionID, data []byte) {
	(*Gateway)(o).queueWrite(&o.connections[id].outbox, data, false)
}

func (o *socketOutput) CloseDevice(id ConnectionID) {
	(*Gateway)(o).queueWrite(&o.connections[id].outbox, nil, true)
}

func (o *socketOutput) SendReplica(index int, packet []byte) {
	if !o.isIsolated {
		o.replicas[index].connection.Send(packet)
	}
}

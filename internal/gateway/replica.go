package gateway

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
)

const (
	// redialCheckInterval is how often a session is checked, and the pause after a failed dial.
	redialCheckInterval = 250 * time.Millisecond
	// dialTimeout covers a handshake of three round trips with a few losses.
	dialTimeout = 8 * time.Second
	// firstAnswerTimeout exceeds the round trip of a satellite link.
	firstAnswerTimeout = 1500 * time.Millisecond
	// maxRefusalBackoff limits the pause between dials to a replica that ends each session at once.
	maxRefusalBackoff = 16 * time.Second
	// timeReportCount is how often a new session carries the gateway's time, since a datagram may be lost.
	timeReportCount = 3
	// laterTimeReportCount reports follow at timeReportInterval. They confirm the time that the replicas have begun.
	laterTimeReportCount = 5
	timeReportInterval   = 6 * time.Second
)

// replicaSession keeps a DTLS session to one replica over one link. A restarted replica sends no error, so
// silence starts a second handshake. The old session stays until that succeeds, because after an
// outage it works at once.
type replicaSession struct {
	gateway *Gateway
	index   int
	cancel  context.CancelFunc
	// route and connection are guarded by the Gateway's lock. connection is nil while there is no session.
	route      route
	connection *dtls.Connection
	// The same lock guards the rest. refusalBackoff is 0 once the replica has answered in a session.
	refusalBackoff, dialTime time.Duration
	unsentTimeReportCount    int
	nextTimeReport           time.Duration
	// isOutdated means that connection is from the gateway's former certificate.
	isOutdated bool
	// hasConnected means that a handshake has succeeded.
	hasConnected bool
}

// listReplicas returns the nodes that host the site. A configured address takes precedence over
// shore's, because the site may reach a node through a relay or NAT. The caller holds the lock.
func (g *Gateway) listReplicas() []config.Endpoint {
	if g.placement == nil {
		return g.configured
	}
	endpoints := slices.Clone(g.placement.Replicas)
	for index, endpoint := range endpoints {
		if position := slices.IndexFunc(g.configured, func(other config.Endpoint) bool {
			return other.Name == endpoint.Name
		}); position >= 0 {
			endpoints[index] = g.configured[position]
		}
	}
	return endpoints
}

// startSessions gives each replica a session on each link. A node that is no longer listed keeps its own until it
// falls silent, since its successor may not be ready yet. The caller holds the lock.
func (g *Gateway) startSessions(replicas []config.Endpoint) {
	for _, next := range listRoutes(g.links, replicas) {
		index := slices.IndexFunc(g.replicas, func(session *replicaSession) bool {
			return session != nil && session.route.linkName == next.linkName && session.route.Name == next.Name
		})
		if index >= 0 && g.replicas[index].route == next {
			continue
		}
		if index >= 0 {
			g.replicas[index].stop()
		}
		if !slices.Contains(g.replicas, nil) {
			g.replicas = append(g.replicas, nil)
		}
		ctx, cancel := context.WithCancel(g.ctx)
		session := &replicaSession{gateway: g, index: slices.Index(g.replicas, nil), route: next, cancel: cancel}
		g.replicas[session.index] = session
		g.core.AssignPath(session.index, next.linkName, next.Name)
		g.workers.Go(func() { session.maintain(ctx) })
	}
}

// stop frees the session's index. The caller holds the lock.
func (s *replicaSession) stop() {
	s.cancel()
	s.setConnection(nil)
	s.gateway.replicas[s.index] = nil
}

// isListed reports whether the node may host the site. While the link is down, no node can replace an outdated
// placement, so the configured ones count too. The caller holds the lock.
func (s *replicaSession) isListed() bool {
	g := s.gateway
	return slices.Contains(listRoutes(g.links, g.listReplicas()), s.route) ||
		!g.core.isLinkUp && slices.Contains(listRoutes(g.links, g.configured), s.route)
}

// stopIfUnlisted stops a session to a node that no longer hosts the site, and reports whether the
// session has stopped.
func (s *replicaSession) stopIfUnlisted(ctx context.Context) bool {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	if ctx.Err() == nil && !s.isListed() {
		s.stop()
	}
	return ctx.Err() != nil
}

// setConnection replaces the session's connection. The caller holds the lock.
func (s *replicaSession) setConnection(connection *dtls.Connection) {
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, s.isOutdated = connection, false
	s.gateway.core.SetReplicaConnected(s.index, connection != nil)
}

func (s *replicaSession) needsDial() bool {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	return !s.gateway.isIsolated &&
		(s.connection == nil || s.isOutdated || s.gateway.core.IsReplicaSilent(clock.Now(), s.index))
}

// isDialObsolete is stricter than the absence of needsDial. A link that becomes idle waits longer for its next
// handshake, but a replica would repeat its part of an abandoned one for 15 s.
func (s *replicaSession) isDialObsolete() bool {
	g := s.gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.isIsolated || !s.isOutdated && !g.core.sender.IsPathSilent(clock.Now(), s.index)
}

// takeDialPermit reports whether a handshake may start now.
func (s *replicaSession) takeDialPermit(ctx context.Context) bool {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	return ctx.Err() == nil && clock.Now() >= s.dialTime && s.gateway.core.TakeDialPermit(clock.Now(), s.index)
}

// reportTime tells a replica that may be starting how far cluster time has come, if the wall clock agrees.
func (s *replicaSession) reportTime() {
	g := s.gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.unsentTimeReportCount == 0 || clock.Now() < s.nextTimeReport || s.connection == nil || g.isIsolated {
		return
	}
	s.unsentTimeReportCount--
	if s.unsentTimeReportCount <= laterTimeReportCount {
		s.nextTimeReport = clock.Now() + timeReportInterval
	}
	interval, _ := g.core.sender.GetClusterTime(clock.Now())
	if timeMs := interval.GetMidpointMs(); time.Since(time.UnixMilli(timeMs)).Abs() <= clock.MaxSkew/2 {
		s.connection.SendGatewayTime(timeMs)
		g.core.sender.ChargeHandshakes(s.route.linkName, dtls.GatewayTimeSize)
		g.core.sender.ChargeBudget(s.route.linkName, dtls.GatewayTimeSize)
	}
}

func (g *Gateway) isLinkUp() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.core.isLinkUp
}

func (s *replicaSession) maintain(ctx context.Context) {
	ticker := time.NewTicker(redialCheckInterval)
	defer ticker.Stop()
	// The first attempt needs no listing: any configured node can say where the site is now.
	for isFirst := true; ; isFirst = false {
		if (isFirst || s.needsDial() && !s.stopIfUnlisted(ctx)) && s.takeDialPermit(ctx) {
			s.dial(ctx, ticker.C)
		}
		s.reportTime()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// dial runs one handshake, and gives it up at the first tick at which the old session works again, or at which
// it becomes urgent because the link is down.
func (s *replicaSession) dial(ctx context.Context, ticks <-chan time.Time) {
	g := s.gateway
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	g.mutex.Lock()
	dialed, options := s.route, g.getDialOptions(s.route)
	options.IsBackground, options.IsAnswered = g.core.isLinkUp, &atomic.Bool{}
	g.mutex.Unlock()
	defer time.AfterFunc(firstAnswerTimeout, func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if ctx.Err() == nil && !options.IsAnswered.Load() {
			g.core.sender.EndDialTurn(clock.Now(), s.index)
		}
	}).Stop()
	g.workers.Go(func() {
		for dialContext.Err() == nil {
			select {
			case <-dialContext.Done():
			case <-ticks:
				if s.isDialObsolete() || options.IsBackground && !g.isLinkUp() {
					cancel()
				}
			}
		}
	})
	connection, err := dtls.Dial(dialContext, dialed.Endpoint, g.credential, options)
	if err != nil {
		if ctx.Err() == nil && s.needsDial() {
			g.logger.Warn("cannot connect to a replica", "replica", dialed.Name, "link", dialed.linkName, "error", err)
		}
		// A network error or a timeout has cost little, and the link's return must be noticed at once.
		if _, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError && dialContext.Err() == nil {
			g.mutex.Lock()
			s.delayNextDial()
			g.mutex.Unlock()
		}
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if ctx.Err() != nil {
		connection.Close()
		return
	}
	g.logger.Info("connected to a replica", "replica", s.route.Name, "link", s.route.linkName)
	if s.hasConnected && !options.IsBackground {
		g.core.sender.ReserveForRedials(clock.Now(), s.index)
	}
	s.setConnection(connection)
	s.hasConnected = true
	s.unsentTimeReportCount, s.nextTimeReport = timeReportCount+laterTimeReportCount, 0
	g.workers.Go(func() { s.readAcks(ctx, connection) })
}

func (s *replicaSession) readAcks(ctx context.Context, connection *dtls.Connection) {
	g := s.gateway
	defer context.AfterFunc(ctx, connection.Close)()
	isAnswered := false
	connection.Serve(g.logger, func(datagram []byte) error {
		isAnswered = true
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if s.connection != connection || g.isIsolated {
			return nil
		}
		return s.handleDatagram(datagram)
	})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isAnswered {
		s.refusalBackoff = 0
	} else if s.connection == connection {
		s.delayNextDial()
	}
	if s.connection == connection {
		s.setConnection(nil)
	}
}

// delayNextDial follows a refusal, which costs the link a whole handshake. The caller holds the lock.
func (s *replicaSession) delayNextDial() {
	s.refusalBackoff = min(max(2*s.refusalBackoff, redialCheckInterval), maxRefusalBackoff)
	s.dialTime = clock.Now() + s.refusalBackoff
}

// handleDatagram takes an acknowledgement or a placement. The caller holds the lock.
func (s *replicaSession) handleDatagram(datagram []byte) error {
	g := s.gateway
	placement, err := dtls.ParsePlacement(datagram)
	if err != nil {
		return err
	}
	if placement == nil {
		return g.core.HandleDatagram(clock.Now(), s.index, datagram)
	}
	g.core.sender.ChargeBudget(s.route.linkName, len(datagram)+link.PacketOverhead)
	if s.route.Name == g.search.twinName {
		g.search.isAnswered = true
	}
	if g.placement == nil || placement.Generation >= g.placement.Generation {
		g.placement = placement
		g.startSessions(g.listReplicas())
	}
	g.core.SetActiveCapabilities(s.route.Name, placement.Capabilities)
	g.core.AnnounceRevision(clock.Now(), placement.Revision)
	return nil
}

package gateway

import (
	"context"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/clock"
	"twinsync.example/twinsync/internal/config"
	"twinsync.example/twinsync/internal/link/transport"
)

const (
	// redialCheckInterval is how often a session is checked, and the pause after a failed dial.
	redialCheckInterval = 250 * time.Millisecond
	// dialTimeout covers a handshake of three round trips with a few losses.
	dialTimeout = 8 * time.Second
)

// replicaSession keeps a DTLS session to one replica. A restarted replica sends no error, so
// silence starts a second handshake. The old session stays until that succeeds, because after an
// outage it works at once.
type replicaSession struct {
	gateway  *Gateway
	index    int
	endpoint config.Endpoint
	cancel   context.CancelFunc
	// connection is guarded by the Gateway's lock. It is nil while there is no session.
	connection *transport.Connection
}

// setReplicas starts and stops sessions to match endpoints. The caller holds the lock.
func (g *Gateway) setReplicas(endpoints []config.Endpoint) {
	for index, session := range g.replicas {
		if session == nil {
			continue
		}
		isRevoked := session.connection != nil && g.credential.IsRevoked(session.connection.Peer)
		if isRevoked || !slices.Contains(endpoints, session.endpoint) {
			session.cancel()
			session.setConnection(nil)
			g.replicas[index] = nil
		}
	}
	for _, endpoint := range endpoints {
		if slices.ContainsFunc(g.replicas, func(session *replicaSession) bool { return session != nil && session.endpoint == endpoint }) {
			continue
		}
		if !slices.Contains(g.replicas, nil) {
			g.replicas = append(g.replicas, nil)
		}
		ctx, cancel := context.WithCancel(g.ctx)
		session := &replicaSession{gateway: g, index: slices.Index(g.replicas, nil), endpoint: endpoint, cancel: cancel}
		g.replicas[session.index] = session
		g.workers.Go(func() { session.maintain(ctx) })
	}
}

// setConnection replaces the session's connection. The caller holds the lock.
func (s *replicaSession) setConnection(connection *transport.Connection) {
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection = connection
	s.gateway.core.SetReplicaConnected(s.index, connection != nil)
}

func (s *replicaSession) needsDial() bool {
	s.gateway.mutex.Lock()
	defer s.gateway.mutex.Unlock()
	return s.connection == nil || s.gateway.core.IsReplicaSilent(clock.Now(), s.index)
}

func (s *replicaSession) maintain(ctx context.Context) {
	ticker := time.NewTicker(redialCheckInterval)
	defer ticker.Stop()
	for {
		if s.needsDial() {
			s.dial(ctx, ticker.C)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// dial runs one handshake, and gives it up at the first tick at which the old session works again.
func (s *replicaSession) dial(ctx context.Context, ticks <-chan time.Time) {
	g := s.gateway
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	g.workers.Go(func() {
		for dialContext.Err() == nil {
			select {
			case <-dialContext.Done():
			case <-ticks:
				if !s.needsDial() {
					cancel()
				}
			}
		}
	})
	connection, err := transport.Dial(dialContext, s.endpoint, g.credential)
	if err != nil {
		if ctx.Err() == nil && s.needsDial() {
			g.logger.Warn("cannot connect to a replica", "replica", s.endpoint.Name, "error", err)
		}
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if ctx.Err() != nil {
		connection.Close()
		return
	}
	g.logger.Info("connected to a replica", "replica", s.endpoint.Name)
	s.setConnection(connection)
	g.workers.Go(func() { s.readAcks(ctx, connection) })
}

func (s *replicaSession) readAcks(ctx context.Context, connection *transport.Connection) {
	g := s.gateway
	defer context.AfterFunc(ctx, connection.Close)()
	connection.Serve(g.logger, func(datagram []byte) error {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if s.connection != connection {
			return nil
		}
		return g.core.HandleDatagram(clock.Now(), s.index, datagram)
	})
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.connection == connection {
		s.setConnection(nil)
	}
}

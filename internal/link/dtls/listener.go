package dtls

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v4"

	"twinsync.example/twinsync/internal/base/anonymous"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
)

const (
	handshakeTimeout  = 15 * time.Second
	maxHandshakeCount = 1024
	// maxSessionsPerGateway bounds the sessions that restarts leave behind. Sessions have no idle
	// timeout, so that they survive an outage of any length.
	maxSessionsPerGateway = 4 * protocol.MaxLinkCount
	// socketBufferSize absorbs the datagrams of many sites while the process is not scheduled.
	socketBufferSize = 4 << 20
	// incompatibleTimeout is how long a packet of another version keeps its gateway listed.
	incompatibleTimeout = 15 * time.Second
	// A session without new blocks for idleSessionDelay skips one poll per sessionsPerSkippedPoll sessions of the
	// node, and at most maxSkippedPollCount. Most are idle, since a site sends its data over one of six.
	idleSessionDelay                            = 2 * link.AckInterval
	sessionsPerSkippedPoll, maxSkippedPollCount = 200, 4
)

// Site is a replica of one site, as its gateways see it. Its methods must not block.
type Site interface {
	// Propose takes over a command for Demux.Apply. It may drop it.
	Propose(command []byte)
	GetDemux() *receive.Demux
	GetState() link.ReplicaState
}

// ListenerOptions configures a Listener.
type ListenerOptions struct {
	Address    string
	Credential *pki.Credential
	// FindSite returns the site that a gateway's certificate names, if this node hosts it.
	FindSite func(name string) (Site, bool)
	// GetTopology returns the current topology, of which each gateway is told its site's part.
	GetTopology func() config.Topology
	// GetRevision, which may be nil, returns Placement.Revision.
	GetRevision func() uint64
	// GetGatewayCapabilities, which may be nil, returns Placement.Capabilities.
	GetGatewayCapabilities func(site string) capability.Set
	// GetLoad, which may be nil, returns link.ReplicaState.Load for a gateway's session of the monotonic startTime.
	GetLoad func(site, gateway string, startTime time.Duration) link.Load
	// ObserveGatewayTime, which may be nil, receives what a gateway passes to SendGatewayTime.
	ObserveGatewayTime func(timeMs int64)
	Logger             *slog.Logger
}

// Listener is a shore node's end of the link, for all of its sites.
type Listener struct {
	options  ListenerOptions
	listener net.Listener
	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex sync.Mutex
	// sessions is ordered by age. It is replaced, never modified, and so is each site's part of it in sessionsBySite.
	sessions       []*shoreSession
	sessionsBySite map[string][]*shoreSession
}

type shoreSession struct {
	startTime  time.Duration
	connection *Connection
	mutex      sync.Mutex
	receiver   receive.Receiver
	// incompatibleUntil is incompatibleTimeout after the last packet of another version.
	incompatibleUntil time.Duration
	// idleAt is a monotonic time.
	idleAt atomic.Int64
}

// Listen accepts gateways until Close.
func Listen(options ListenerOptions) (*Listener, error) {
	socket, err := net.ListenPacket("udp", options.Address)
	if err != nil {
		return nil, fmt.Errorf("listen for gateways: %w", err)
	}
	_ = socket.(*net.UDPConn).SetReadBuffer(socketBufferSize) // The system's default works too.
	serverOptions := []dtls.ServerOption{
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithGetCertificate(func(*dtls.ClientHelloInfo) (*tls.Certificate, error) {
			return options.Credential.GetCertificate(), nil
		}),
		// A session survives a NAT rebinding. Answers move once the new address is validated (RFC 9853).
		dtls.WithConnectionID(dtls.RandomCIDGenerator(link.ConnectionIDSize), dtls.CIDPathMigrationRRC),
	}
	for _, option := range listOptions(options.Credential, pki.Name{Role: pki.RoleGateway}) {
		serverOptions = append(serverOptions, option)
	}
	var listener net.Listener
	replier, err := newReplySocket(socket.(*net.UDPConn))
	if err == nil {
		listener, err = dtls.Listen(replier, serverOptions...)
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("listen for gateways: %w", err)
	}
	if options.GetRevision == nil {
		options.GetRevision = func() uint64 { return 0 }
	}
	l := &Listener{options: options, listener: listener, sessionsBySite: map[string][]*shoreSession{}}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.workers.Go(l.acceptGateways)
	l.workers.Go(l.runTimer)
	return l, nil
}

// GetAddress returns the address at which gateways connect.
func (l *Listener) GetAddress() string { return l.listener.Addr().String() }

// ConnectedGateway is a gateway with which datagrams pass in both directions.
type ConnectedGateway struct {
	pki.Name
	HasDevices bool
	// IsVerified is receive.Receiver.IsVerified.
	IsVerified bool
}

// ListConnectedGateways returns the connected gateways of the sites that this node hosts.
func (l *Listener) ListConnectedGateways() (gateways []ConnectedGateway) {
	hasDevices, isVerified := map[pki.Name]bool{}, map[pki.Name]bool{}
	names := l.listGateways("", func(session *shoreSession) bool {
		name := session.connection.Peer.Name
		site, found := l.options.FindSite(name.Site)
		if !found || !session.receiver.IsConnected(clock.Now()) {
			return false
		}
		hasDevices[name] = hasDevices[name] || session.receiver.HasDevices(site.GetDemux())
		isVerified[name] = isVerified[name] || session.receiver.IsVerified()
		return true
	})
	for _, name := range names {
		gateways = append(gateways, ConnectedGateway{name, hasDevices[name], isVerified[name]})
	}
	return gateways
}

// ListStalledGateways returns the gateways of site, or of all sites for "", that reach this node and say that nothing
// is being saved.
func (l *Listener) ListStalledGateways(site string) []pki.Name {
	return l.listGateways(site, func(session *shoreSession) bool { return session.receiver.IsStalled(clock.Now()) })
}

// ListIncompatibleGateways is ListStalledGateways for those with another version of the protocol.
func (l *Listener) ListIncompatibleGateways(site string) []pki.Name {
	return l.listGateways(site, func(session *shoreSession) bool { return clock.Now() < session.incompatibleUntil })
}

// listGateways returns the gateways that have a selected session. isSelected runs under the session's mutex.
func (l *Listener) listGateways(site string, isSelected func(*shoreSession) bool) (names []pki.Name) {
	l.mutex.Lock()
	sessions := l.sessions
	if site != "" {
		sessions = l.sessionsBySite[site]
	}
	l.mutex.Unlock()
	isListed := map[pki.Name]bool{}
	for _, session := range sessions {
		session.mutex.Lock()
		if name := session.connection.Peer.Name; isSelected(session) && !isListed[name] {
			names, isListed[name] = append(names, name), true
		}
		session.mutex.Unlock()
	}
	return names
}

// Close ends all sessions. Afterwards no Site is called.
func (l *Listener) Close() error {
	l.cancel()
	err := l.listener.Close()
	l.workers.Wait()
	return err
}

func (l *Listener) acceptGateways() {
	handshakes := anonymous.Connections{Limit: maxHandshakeCount}
	for {
		session, err := l.listener.Accept()
		if err != nil {
			if l.ctx.Err() == nil {
				l.options.Logger.Error("no longer accepting gateways", "error", err)
			}
			return
		}
		handshakes.Add(session)
		l.workers.Go(func() {
			ctx, cancel := context.WithTimeout(l.ctx, handshakeTimeout)
			connection, err := establish(ctx, session.(*dtls.Conn))
			cancel()
			handshakes.Remove(session)
			if err == nil {
				l.serveGateway(connection)
			} else if l.ctx.Err() == nil {
				l.options.Logger.Warn("gateway handshake failed", "error", err)
			}
		})
	}
}

func (l *Listener) serveGateway(connection *Connection) {
	defer context.AfterFunc(l.ctx, connection.Close)()
	session := &shoreSession{connection: connection, startTime: clock.Now()}
	l.addSession(session)
	defer l.removeSession(session)
	announcer := placementAnnouncer{checkTime: clock.Now() - placementInterval}
	connection.Serve(l.options.Logger, func(packet []byte) error {
		if timeMs, isTime := parseGatewayTime(packet); isTime {
			if l.options.ObserveGatewayTime != nil {
				l.options.ObserveGatewayTime(timeMs)
			}
			return nil
		}
		if !link.IsSecondary(packet) {
			if datagram := announcer.takeDatagram(clock.Now(), &l.options, connection.Peer.Site); datagram != nil {
				connection.Send(datagram)
			}
		}
		site, found := l.options.FindSite(connection.Peer.Site)
		if !found {
			// The gateway has just been told where a planned site is.
			if _, isPlanned := new(l.options.GetTopology()).FindSite(connection.Peer.Site); isPlanned {
				return nil
			}
			return fmt.Errorf("the plan has no site %q", connection.Peer.Site)
		}
		session.mutex.Lock()
		if link.HasOtherVersion(packet) {
			session.incompatibleUntil = clock.Now() + incompatibleTimeout
		}
		command, err := session.receiver.HandleDatagram(clock.Now(), packet, site.GetDemux())
		session.mutex.Unlock()
		if command != nil {
			session.idleAt.Store(int64(clock.Now() + idleSessionDelay))
			site.Propose(command)
		}
		return err
	})
}

func (l *Listener) addSession(session *shoreSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	site, count := session.connection.Peer.Site, 1
	for _, other := range slices.Backward(l.sessionsBySite[site]) {
		if other.connection.Peer.Name == session.connection.Peer.Name {
			count++
			if count > maxSessionsPerGateway {
				other.connection.Close()
			}
		}
	}
	l.sessions = append(slices.Clip(l.sessions), session)
	l.sessionsBySite[site] = append(slices.Clip(l.sessionsBySite[site]), session)
}

func (l *Listener) removeSession(session *shoreSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	site, isRemoved := session.connection.Peer.Site, func(other *shoreSession) bool { return other == session }
	l.sessions = slices.DeleteFunc(slices.Clone(l.sessions), isRemoved)
	l.sessionsBySite[site] = slices.DeleteFunc(slices.Clone(l.sessionsBySite[site]), isRemoved)
	if len(l.sessionsBySite[site]) == 0 {
		delete(l.sessionsBySite, site)
	}
}

func (l *Listener) runTimer() {
	ticker := time.NewTicker(link.PollInterval)
	defer ticker.Stop()
	for tickCount := 0; ; tickCount++ {
		select {
		case <-l.ctx.Done():
			return
		case <-ticker.C:
		}
		l.mutex.Lock()
		sessions := l.sessions
		l.mutex.Unlock()
		now, stride := clock.Now(), 1+min(len(sessions)/sessionsPerSkippedPoll, maxSkippedPollCount)
		for index, session := range sessions {
			if (tickCount+index)%stride == 0 || int64(now) < session.idleAt.Load() {
				l.pollSession(session)
			}
		}
	}
}

func (l *Listener) pollSession(session *shoreSession) {
	if l.options.Credential.IsRevoked(session.connection.Peer) {
		session.connection.Close()
		return
	}
	site, found := l.options.FindSite(session.connection.Peer.Site)
	if !found {
		return
	}
	state := site.GetState()
	if peer := session.connection.Peer; l.options.GetLoad != nil {
		state.Load = l.options.GetLoad(peer.Site, peer.Node, session.startTime)
	}
	session.mutex.Lock()
	defer session.mutex.Unlock()
	session.receiver.Poll(clock.Now(), site.GetDemux(), state, session.connection.Send)
}

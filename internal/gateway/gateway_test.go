package gateway

import (
	"context"
	"crypto/tls"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/link/receive"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/ops/pki/pkitest"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

const socketTimeout = 30 * time.Second

// echoSite commits at once and answers each message with its device's name.
type echoSite struct {
	mutex sync.Mutex
	demux *receive.Demux
}

func (s *echoSite) GetDemux() *receive.Demux { return s.demux }

func (s *echoSite) GetState() link.ReplicaState {
	return link.ReplicaState{ClusterTimeMs: time.Now().UnixMilli(), Ready: true}
}

func (s *echoSite) Propose(command []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	messages, _ := s.demux.Apply(nil, time.Now().UnixMilli(), command)
	for _, message := range messages {
		id := message.Segment
		s.demux.Send(protocol.Reply{Device: id.Device, Incarnation: id.Incarnation, Payload: []byte(id.Device)})
	}
	s.demux.Publish(time.Now().UnixMilli())
}

type socketFixture struct {
	t        *testing.T
	issuer   *pkitest.Issuer
	site     *echoSite
	listener *dtls.Listener
	relay    *linkemu.Relay
	settings config.Gateway
	topology atomic.Pointer[config.Topology]
	gateway  *Gateway
}

func newSocketFixture(t *testing.T) *socketFixture {
	f := &socketFixture{t: t, issuer: pkitest.NewIssuer(t), site: &echoSite{demux: receive.NewDemux()}}
	f.topology.Store(&config.Topology{})
	f.listener = f.listen("twin-1", "127.0.0.1:0")
	var err error
	logger := slog.New(slog.DiscardHandler)
	f.relay, err = linkemu.StartRelay(linkemu.Config{
		Routes: []linkemu.Route{{Listen: "127.0.0.1:0", Target: f.listener.GetAddress()}},
		Link:   linkemu.Conditions{RateKbps: 4000, DelayMs: 5},
	}, logger)
	f.check(err)
	f.settings = config.Gateway{
		Listen: "127.0.0.1:0", LinkKbps: 4000,
		Replicas: []config.Endpoint{{Name: "twin-1", Address: f.relay.GetListenAddress(0)}},
	}
	f.gateway, err = Start(Options{
		Config: f.settings, Credential: f.issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1"), Logger: logger,
	})
	f.check(err)
	t.Cleanup(func() {
		f.check(f.gateway.Close())
		f.check(f.relay.Close())
		f.check(f.listener.Close())
	})
	return f
}

func (f *socketFixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *socketFixture) listen(name, address string) *dtls.Listener {
	listener, err := dtls.Listen(dtls.ListenerOptions{
		Address:     address,
		Credential:  f.issuer.Issue(pki.RoleTwin, "", name),
		Logger:      slog.New(slog.DiscardHandler),
		FindSite:    func(name string) (dtls.Site, bool) { return f.site, name == "fenmark" },
		GetTopology: func() config.Topology { return *f.topology.Load() },
	})
	f.check(err)
	return listener
}

func (f *socketFixture) connect(credential *pki.Credential, data []byte) (*tls.Conn, *lan.Reader) {
	stream, err := tls.Dial("tcp", f.gateway.GetAddress(), credential.NewTLSConfig(pki.Name{Role: pki.RoleGateway}))
	f.check(err)
	f.t.Cleanup(func() { _ = stream.Close() })
	f.check(stream.SetDeadline(time.Now().Add(socketTimeout)))
	_, err = stream.Write(data)
	f.check(err)
	return stream, lan.NewReader(stream)
}

// readUntil returns the first message of type M that passes accept.
func readUntil[M lan.Message](f *socketFixture, reader *lan.Reader, accept func(M) bool) M {
	f.t.Helper()
	for {
		message, err := reader.Read()
		f.check(err)
		if typed, matches := message.(M); matches && (accept == nil || accept(typed)) {
			return typed
		}
	}
}

func (f *socketFixture) expectSaved(stream *tls.Conn, reader *lan.Reader, sequence uint64) {
	f.t.Helper()
	_, err := stream.Write(lan.Append(nil,
		&lan.Frame{Class: lan.ClassControl, Sequence: sequence, Payload: make([]byte, 50_000)}))
	f.check(err)
	// The directive and the report that the frame is saved do not wait for each other.
	var hasDirective, isSaved bool
	readUntil(f, reader, func(message lan.Message) bool {
		switch message := message.(type) {
		case *lan.Directive:
			hasDirective = true
			if name := string(message.Payload); name != "wtg1" {
				f.t.Errorf("the frame was delivered as device %q, expected the certificate's name", name)
			}
		case *lan.Heartbeat:
			isSaved = isSaved || len(message.Saved) == 1 && message.Saved[0].NextSequence == sequence+1
		}
		return hasDirective && isSaved
	})
}

func TestFramesAreSavedAcrossASilentReplicaRestart(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
	// The outage hides the listener's close_notify, as a crash would.
	f.check(f.relay.ChangeConditions([]byte(`{"downlink_down": true}`)))
	f.check(f.listener.Close())
	readUntil(f, reader, func(message *lan.Heartbeat) bool { return !message.LinkUp })
	f.listener = f.listen("twin-1", f.listener.GetAddress())
	f.check(f.relay.ChangeConditions([]byte(`{"downlink_down": false}`)))
	f.expectSaved(stream, reader, 1)
}

func TestNamingTheOnlyLinkKeepsItsConnections(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
	getConnection := func() *dtls.Connection {
		f.gateway.mutex.Lock()
		defer f.gateway.mutex.Unlock()
		return f.gateway.replicas[0].connection
	}
	before := getConnection()
	f.settings.LinkKbps, f.settings.Links = 0, []config.Link{{Name: "microwave", RateKbps: 2000}}
	f.check(f.relay.ChangeConditions([]byte(`{"mtu_bytes": 100}`))) // No handshake passes.
	f.check(f.gateway.probeReplicas(f.settings))
	f.check(f.relay.ChangeConditions([]byte(`{"mtu_bytes": 0}`)))
	f.check(f.gateway.Reload(f.settings))
	f.expectSaved(stream, reader, 1)
	expect.Equal(t, "the connection is kept", getConnection() == before, true)
}

func TestGatewayFollowsItsSiteToAnotherNode(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
	successor := f.listen("twin-2", "127.0.0.1:0")
	f.topology.Store(&config.Topology{
		Generation: 2, Nodes: []config.Node{{Name: "twin-2", LinkAddress: successor.GetAddress()}},
		Sites: []config.Site{{Name: "fenmark", Replicas: []string{"twin-2"}}},
	})
	waitForSessions := func(expected ...string) {
		readUntil(f, reader, func(*lan.Heartbeat) bool {
			f.gateway.mutex.Lock()
			defer f.gateway.mutex.Unlock()
			var names []string
			for _, session := range f.gateway.replicas {
				if session != nil {
					names = append(names, session.route.Name)
				}
			}
			return slices.Equal(names, expected)
		})
	}
	waitForSessions("twin-1", "twin-2")
	f.check(f.listener.Close())
	f.listener = successor
	f.expectSaved(stream, reader, 1)
	waitForSessions("twin-2")
}

func TestDevicesAreRefusedWithTheCause(t *testing.T) {
	f := newSocketFixture(t)
	hello := lan.Append(nil, &testHello)
	_, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "other-site", "wtg1"), hello)
	if message, err := reader.Read(); err == nil {
		t.Errorf("a device of another site received %+v", message)
	}

	credential := f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1")
	_, reader = f.connect(credential, hello)
	readUntil[*lan.Heartbeat](f, reader, nil)
	f.settings.Revoked = []string{credential.Serial}
	expect.NoError(t, f.gateway.Reload(f.settings))
	if reason := readUntil[*lan.Refuse](f, reader, nil).Reason; !strings.Contains(reason, "revoked") {
		t.Errorf("a revoked device was refused with %q", reason)
	}

	const versionOffset = 5
	hello[versionOffset]++
	_, reader = f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg2"), hello)
	if reason := readUntil[*lan.Refuse](f, reader, nil).Reason; !strings.Contains(reason, "version") {
		t.Errorf("a device of another version was refused with %q", reason)
	}
}

func TestDialChecksTheReplicaName(t *testing.T) {
	f := newSocketFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), socketTimeout)
	defer cancel()
	_, err := dtls.Dial(ctx, config.Endpoint{Name: "twin-2", Address: f.listener.GetAddress()},
		f.issuer.Issue(pki.RoleGateway, "fenmark", "gateway-2"), dtls.DialOptions{})
	if err == nil || !strings.Contains(err.Error(), "twin-2") {
		t.Errorf("Dial() = %v, expected an error that names twin-2", err)
	}
}

func TestRefusedGatewayBacksOff(t *testing.T) {
	t.Parallel()
	issuer, logger := pkitest.NewIssuer(t), slog.New(slog.DiscardHandler)
	twin, credential := issuer.Issue(pki.RoleTwin, "", "twin-1"), issuer.Issue(pki.RoleGateway, "fenmark", "gateway-1")
	twin.SetRevoked([]string{credential.Serial})
	listener := expect.Must(dtls.Listen(dtls.ListenerOptions{Address: "127.0.0.1:0", Credential: twin, Logger: logger}))
	start := time.Now()
	gateway := expect.Must(Start(Options{Credential: credential, Logger: logger, Config: config.Gateway{
		Listen: "127.0.0.1:0", LinkKbps: 100,
		Replicas: []config.Endpoint{{Name: "twin-1", Address: listener.GetAddress()}},
	}}))
	defer func() { expect.NoError(t, gateway.Close(), listener.Close()) }()
	expect.WaitUntil(t, func() bool {
		gateway.mutex.Lock()
		defer gateway.mutex.Unlock()
		return gateway.replicas[0].refusalBackoff >= 8*redialCheckInterval
	}, func() string { return "the gateway has not counted four refusals" })
	expect.Equal(t, "has waited for three backoffs", time.Since(start) >= 7*redialCheckInterval, true)
}

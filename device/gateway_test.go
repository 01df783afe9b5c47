package device_test

import (
	"crypto/tls"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"twinsync.example/twinsync/device"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/edge/session/sessiontest"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// testSite runs two gateways on loopback in front of one sessiontest.Shore.
type testSite struct {
	directory string
	authority *pki.Authority
	gateways  [2]*testGateway

	mutex sync.Mutex
	shore *sessiontest.Shore
}

type testGateway struct {
	site       *testSite
	credential *pki.Credential
	listener   net.Listener
	// The site's mutex guards the rest. A paused gateway sends nothing and drops what it reads.
	isPaused    bool
	refusal     string
	connections []net.Conn
}

func startTestSite() *testSite {
	authority, _, err := pki.NewAuthority()
	expect.Must(0, err)
	site := &testSite{
		directory: expect.Must(os.MkdirTemp("", "device")), authority: authority,
		shore: sessiontest.NewShore("wtg0001"),
	}
	credential := expect.Must(authority.Issue(pki.Name{Role: pki.RoleDevice, Site: "fenmark", Node: "wtg0001"}))
	expect.Must(0, os.WriteFile(site.getPath("wtg0001.pem"), credential, 0o600))
	for index := range site.gateways {
		g := &testGateway{
			site: site,
			credential: expect.Must(pki.Parse(expect.Must(authority.Issue(pki.Name{
				Role: pki.RoleGateway, Site: "fenmark", Node: "gateway",
			})))),
		}
		g.listener = expect.Must(tls.Listen("tcp", "127.0.0.1:0",
			g.credential.NewTLSConfig(pki.Name{Role: pki.RoleDevice})))
		site.gateways[index] = g
		go g.acceptConnections()
	}
	return site
}

func (s *testSite) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *testSite) listAddresses() []string {
	return []string{s.gateways[0].listener.Addr().String(), s.gateways[1].listener.Addr().String()}
}

func (s *testSite) newConfig() device.Config {
	return device.Config{
		CredentialFile: s.getPath("wtg0001.pem"),
		DataDirectory:  s.getPath("data"),
		Gateways:       s.listAddresses(),
		Channels: []device.Channel{
			{Name: "speed", Bound: 0.02}, {Name: "energy", Kind: device.KindUint, Priority: device.Low},
		},
		Logger: slog.New(slog.DiscardHandler),
	}
}

func (s *testSite) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *testSite) close() {
	for _, g := range s.gateways {
		g.kill()
	}
	expect.Must(0, os.RemoveAll(s.directory))
}

func (g *testGateway) kill() {
	_ = g.listener.Close()
	g.site.runLocked(func() {
		for _, connection := range g.connections {
			_ = connection.Close()
		}
	})
}

func (g *testGateway) acceptConnections() {
	for connection, err := g.listener.Accept(); err == nil; connection, err = g.listener.Accept() {
		g.site.runLocked(func() { g.connections = append(g.connections, connection) })
		go g.serve(connection)
	}
}

func (g *testGateway) serve(stream net.Conn) {
	connection, done := g.site.shore.Accept(), make(chan struct{})
	defer close(done)
	send := func(message lan.Message) { _, _ = stream.Write(lan.Append(nil, message)) }
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(lan.HeartbeatInterval / 4):
			}
			g.site.runLocked(func() {
				if connection.IsActive && !g.isPaused {
					send(&lan.Heartbeat{
						LeasesAllowed:      true,
						ClusterTimeLowerMs: time.Now().UnixMilli(), LinkUp: true, BackfillCredit: 1 << 40,
						DeviceTimeMs: clock.Now().Milliseconds(), Saved: connection.TakeSaved(),
					})
				}
			})
		}
	}()
	reader := lan.NewReader(stream)
	for message, err := reader.Read(); err == nil; message, err = reader.Read() {
		g.site.runLocked(func() {
			_, isQuery := message.(*lan.LinkQuery)
			switch {
			case g.refusal != "":
				send(&lan.Refuse{Reason: g.refusal})
			case g.isPaused:
			case isQuery:
				send(&lan.LinkAnswer{LinkUp: true})
			default:
				if reply := expect.Must(connection.Handle(message)); reply != nil {
					send(reply)
				}
			}
		})
	}
}

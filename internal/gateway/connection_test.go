package gateway

import (
	"log/slog"
	"net"
	"testing"

	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// newLimitedFixture returns a fixture whose gateway has the given Options.connectionLimit.
func newLimitedFixture(t *testing.T, connectionLimit int) *socketFixture {
	f := newSocketFixture(t)
	f.check(f.gateway.Close())
	f.gateway = expect.Must(Start(Options{
		Config: f.settings, Credential: f.gateway.credential, Logger: slog.New(slog.DiscardHandler),
		connectionLimit: connectionLimit,
	}))
	return f
}

func TestUnfinishedHandshakesDoNotExcludeADevice(t *testing.T) {
	t.Parallel()
	const connectionLimit = 4
	f := newLimitedFixture(t, connectionLimit)
	openIdleConnections := func() {
		for range 2 * connectionLimit {
			idle := expect.Must(net.Dial("tcp", f.gateway.GetAddress()))
			t.Cleanup(func() { _ = idle.Close() })
		}
	}
	openIdleConnections()
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
	openIdleConnections()
	f.expectSaved(stream, reader, 1)
}

func TestOneCredentialDoesNotExcludeOtherDevices(t *testing.T) {
	t.Parallel()
	const connectionLimit = maxConnectionsPerDevice + 1
	f := newLimitedFixture(t, connectionLimit)
	stolen := f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg2")
	for range connectionLimit {
		f.connect(stolen, nil)
	}
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
}

func TestGatewayKeepsDialingAConfiguredTwinWhileTheLinkIsDown(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	g := f.gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.core.isLinkUp = false
	g.placement = &dtls.Placement{Generation: 1, Replicas: []config.Endpoint{{Name: "lost-twin"}}}
	expect.Equal(t, "isListed while the link is down", g.replicas[0].isListed(), true)
	g.core.isLinkUp = true
	expect.Equal(t, "isListed while the link is up", g.replicas[0].isListed(), false)
}

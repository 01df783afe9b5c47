package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestGatewayFindsASiteThatHasMovedDuringAnOutage(t *testing.T) {
	t.Parallel()
	f := newSocketFixture(t)
	// The gateway has stopped its session to twin-1, which did not hold the site then.
	g := f.gateway
	g.mutex.Lock()
	g.placement = &dtls.Placement{Replicas: []config.Endpoint{{Name: "lost-twin"}}}
	g.replicas[0].stop()
	f.topology.Store(&config.Topology{
		Nodes: []config.Node{{Name: "twin-1"}}, Sites: []config.Site{{Name: "fenmark", Replicas: []string{"twin-1"}}},
	})
	g.mutex.Unlock()
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
}

// stalePlacement has the generation 0 and no replicas. nonPlacement takes the path of an acknowledgement.
var stalePlacement, nonPlacement = []byte{0x81, 0, 0, 0}, []byte{0}

// A replica that is cut off from its peers answers too, with a former placement.
func TestSearchContinuesWithBackoffWhileTheLinkIsDown(t *testing.T) {
	t.Parallel()
	g := newSocketFixture(t).gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.placement = &dtls.Placement{Generation: 1, Replicas: g.configured}
	g.configured = []config.Endpoint{{Name: "twin-2"}}
	// Without links, no session starts.
	g.core.isLinkUp, g.links = false, nil
	for _, isAnswered := range []bool{true, false} {
		g.search = siteSearch{}
		for now := time.Second; now < time.Hour; now += time.Second {
			if isAnswered {
				expect.Equal(t, "error", g.replicas[0].handleDatagram(stalePlacement), nil)
			}
			g.searchSite(now)
		}
		if count := g.search.nextIndex; count < int(time.Hour/maxSearchInterval) || count > 40 {
			t.Errorf("%d twins were dialed in an hour with isAnswered %t, expected 12 to 40", count, isAnswered)
		}
	}
}

func TestSearchKeepsASessionUntilItsTwinSendsAPlacement(t *testing.T) {
	t.Parallel()
	g := newSocketFixture(t).gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	session := g.replicas[0]
	g.placement = &dtls.Placement{Generation: 1, Replicas: []config.Endpoint{{Name: "lost-twin"}}}
	g.search = siteSearch{upTime: time.Second, dueTime: time.Minute, twinName: session.route.Name}
	for _, isLinkUp := range []bool{false, true, false} {
		g.core.isLinkUp = isLinkUp
		_ = session.handleDatagram(nonPlacement)
		if g.searchSite(30 * time.Second); g.replicas[0] != session {
			t.Fatalf("the session has stopped before a placement, with isLinkUp %t", isLinkUp)
		}
	}
	expect.Equal(t, "error", session.handleDatagram(stalePlacement), nil)
	if g.searchSite(30 * time.Second); g.replicas[0] == session {
		t.Error("the session remains after a placement, although its twin is no replica")
	}
}

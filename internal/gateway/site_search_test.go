package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/ops/pki"
	"twinsync.example/twinsync/internal/protocol/lan"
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

func TestSearchPausesWhileATwinAnswersAndOtherwiseBacksOff(t *testing.T) {
	t.Parallel()
	g := newSocketFixture(t).gateway
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.placement = &dtls.Placement{Replicas: []config.Endpoint{{Name: "lost-twin"}}}
	// Without links, no session starts.
	g.core.isLinkUp, g.links = false, nil
	for _, isAnswered := range []bool{true, false} {
		g.search = siteSearch{}
		for now := time.Second; now < time.Hour; now += time.Second {
			g.search.isAnswered = isAnswered
			g.searchSite(now)
		}
		if count := g.search.nextIndex; (count == 0) != isAnswered || count > 40 {
			t.Errorf("%d twins were dialed in an hour with isAnswered %t", count, isAnswered)
		}
	}
}

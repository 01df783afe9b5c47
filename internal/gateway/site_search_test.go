package gateway

import (
	"testing"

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
	g.mutex.Unlock()
	stream, reader := f.connect(f.issuer.Issue(pki.RoleDevice, "fenmark", "wtg1"), lan.Append(nil, &testHello))
	f.expectSaved(stream, reader, 0)
}

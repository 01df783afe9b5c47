package gateway

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
)

// siteSearch finds a site that has moved while the link was down. Any twin can say where it is, and each costs the link
// a handshake, so the configured twins that the placement omits are dialed one at a time.
type siteSearch struct {
	// dueTime is when the next twin is dialed.
	dueTime time.Duration
	// nextIndex is an index of Gateway.configured. twinName is that of the twin being dialed, or empty.
	nextIndex int
	twinName  string
}

// searchSite dials the next twin after each dialTimeout of an outage. The caller holds the lock.
func (g *Gateway) searchSite(now time.Duration) {
	search := &g.search
	if g.core.isLinkUp {
		search.dueTime, search.twinName = now+dialTimeout, ""
	}
	if now < search.dueTime {
		return
	}
	search.dueTime = now + dialTimeout
	replicas := g.listReplicas()
	isReplica := func(name string) bool {
		return slices.ContainsFunc(replicas, func(replica config.Endpoint) bool { return replica.Name == name })
	}
	for _, session := range g.replicas {
		if session != nil && session.route.Name == search.twinName && !isReplica(search.twinName) {
			session.stop()
		}
	}
	for range g.configured {
		next := g.configured[search.nextIndex%len(g.configured)]
		if search.nextIndex++; !isReplica(next.Name) {
			search.twinName = next.Name
			g.startSessions([]config.Endpoint{next})
			return
		}
	}
}

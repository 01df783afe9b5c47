package gateway

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
)

// The time per twin is 1/searchBackoff of the outage so far, from dialTimeout to maxSearchInterval.
const searchBackoff, maxSearchInterval = 4, 5 * time.Minute

// siteSearch finds a site that has moved while the link was down. Any twin can say where it is, and each costs the link
// a handshake, so the configured twins that the placement omits are dialed one at a time.
type siteSearch struct {
	// upTime is when the link was last up, and dueTime when the next twin is dialed.
	upTime, dueTime time.Duration
	// isAnswered means that the twin being dialed has sent its placement since the last searchSite.
	isAnswered bool
	// nextIndex is an index of Gateway.configured. twinName is that of the twin being dialed, or empty.
	nextIndex int
	twinName  string
}

// searchSite dials the next twin while the link is down, even if a replica answers: one that is cut off from its peers
// has an outdated placement. The caller holds the lock.
func (g *Gateway) searchSite(now time.Duration) {
	search := &g.search
	if search.isAnswered {
		search.isAnswered = false
		g.stopSearchSessions()
	}
	if g.core.isLinkUp || search.upTime == 0 {
		// The link may be up through the twin being dialed, before its placement has arrived.
		search.upTime, search.dueTime = now, now+dialTimeout
	}
	if now < search.dueTime {
		return
	}
	search.dueTime = now + min(max((now-search.upTime)/searchBackoff, dialTimeout), maxSearchInterval)
	g.stopSearchSessions()
	for range g.configured {
		next := g.configured[search.nextIndex%len(g.configured)]
		if search.nextIndex++; !g.isReplica(next.Name) {
			search.twinName = next.Name
			g.startSessions([]config.Endpoint{next})
			return
		}
	}
}

// stopSearchSessions leaves the twin that was being dialed, unless it has the site. The caller holds the lock.
func (g *Gateway) stopSearchSessions() {
	for _, session := range g.replicas {
		if session != nil && session.route.Name == g.search.twinName && !g.isReplica(g.search.twinName) {
			session.stop()
		}
	}
	g.search.twinName = ""
}

func (g *Gateway) isReplica(name string) bool {
	return slices.ContainsFunc(g.listReplicas(), func(replica config.Endpoint) bool { return replica.Name == name })
}

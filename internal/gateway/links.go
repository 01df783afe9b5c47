package gateway

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/link/dtls"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/ops/config"
)

const bytesPerMegabyte = 1e6

// route says how one replica is reached over one link.
type route struct {
	linkName string
	dscp     int
	config.Endpoint
}

// setLinks replaces the list of links. The sessions of a removed link end. The caller holds the lock.
func (g *Gateway) setLinks(links []config.Link) {
	counters := map[string]*dtls.ByteCounters{}
	var options []send.LinkOptions
	for _, item := range links {
		previousName := g.findPreviousName(item, links)
		counters[item.Name] = cmp.Or(g.linkCounters[previousName], &dtls.ByteCounters{})
		for _, session := range g.replicas {
			if session != nil && session.route.linkName == previousName {
				session.route.linkName = item.Name
			}
		}
		options = append(options, send.LinkOptions{
			Name: item.Name, PreviousName: previousName, RateKbps: item.RateKbps, MinDelay: item.MinDelay,
			DailyBudget: convertBudget(item.DailyBudgetMB), MonthlyBudget: convertBudget(item.MonthlyBudgetMB),
		})
	}
	g.links, g.linkCounters = links, counters
	for _, session := range g.replicas {
		if session != nil && g.linkCounters[session.route.linkName] == nil {
			session.stop()
		}
	}
	g.core.SetLinks(options)
}

// findPreviousName returns the name of item in the present list. If that lacks it, item renames a link that is not
// in next and has its routes, as when link_kbps becomes the first of links. The caller holds the lock.
func (g *Gateway) findPreviousName(item config.Link, next []config.Link) string {
	for _, old := range g.links {
		isKept := slices.ContainsFunc(next, func(other config.Link) bool { return other.Name == old.Name })
		if !isKept && g.linkCounters[item.Name] == nil && old.DSCP == item.DSCP &&
			maps.Equal(old.TwinAddresses, item.TwinAddresses) {
			return old.Name
		}
	}
	return item.Name
}

// convertBudget rounds up, so that a tiny budget does not become none.
func convertBudget(megabytes float64) uint64 { return uint64(math.Ceil(megabytes * bytesPerMegabyte)) }

// listRoutes returns the routes to replicas over links. A link with addresses of its own cannot reach a replica
// that it does not list.
func listRoutes(links []config.Link, replicas []config.Endpoint) (routes []route) {
	for _, item := range links {
		for _, replica := range replicas {
			if len(item.TwinAddresses) > 0 {
				replica.Address = item.TwinAddresses[replica.Name]
			}
			if replica.Address != "" {
				routes = append(routes, route{item.Name, item.DSCP, replica})
			}
		}
	}
	return routes
}

// getDialOptions returns the options of an urgent handshake on a route. The caller holds the lock.
func (g *Gateway) getDialOptions(item route) dtls.DialOptions {
	return dtls.DialOptions{DSCP: item.dscp, Counters: g.linkCounters[item.linkName]}
}

// chargeSockets passes what the sockets have counted to the Core. The caller holds the lock.
func (g *Gateway) chargeSockets() {
	for name, counters := range g.linkCounters {
		g.core.sender.ChargeHandshakes(name, int(counters.HandshakeSent.Swap(0)))
		g.core.sender.ChargeBudget(name, int(counters.Overhead.Swap(0)))
	}
}

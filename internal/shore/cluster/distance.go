package cluster

import "twinsync.example/twinsync/internal/shore/cluster/core"

// HasDistantPeers reports whether the round trip to a peer takes core.TickInterval or more. It takes no lock.
func (g *Group) HasDistantPeers() bool { return g.node.hasDistantPeers.Load() }

// publishDistance requires the mutex.
func (n *Node) publishDistance() { n.hasDistantPeers.Store(n.core.GetRoundTrip() >= core.TickInterval) }

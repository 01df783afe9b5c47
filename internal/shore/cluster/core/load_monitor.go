package core

import (
	"log/slog"
	"time"
)

// loadWarningInterval is the period that one warning covers.
const loadWarningInterval = 2 * time.Second

// loadMonitor logs what has delayed the node, which a replica's status shows only while it lasts.
type loadMonitor struct {
	// periodEnd is a monotonic time. The other fields hold the period's maxima.
	periodEnd               time.Duration
	tickDelay, writeLatency time.Duration
	peerDelays              map[string]time.Duration
	applyCount              int
}

// update follows each tick. tickDelay is the time since the previous one.
func (m *loadMonitor) update(n *Node, tickDelay time.Duration) {
	m.tickDelay, m.writeLatency = max(m.tickDelay, tickDelay), max(m.writeLatency, n.getWriteLatency())
	m.applyCount = max(m.applyCount, n.applyCount)
	for _, p := range n.peers {
		if delay := n.getDelay(p).current; n.isHeard(p) && delay > slowDelay+n.roundTrip && delay != infiniteDelay {
			if m.peerDelays == nil {
				m.peerDelays = map[string]time.Duration{}
			}
			m.peerDelays[p.name] = max(m.peerDelays[p.name], delay)
		}
	}
	if n.now < m.periodEnd {
		return
	}
	laggingCount := 0
	for _, r := range n.replicas {
		if r.verifier.hasCaughtUp && r.raft.hasLeader() && r.verifier.getLagMs() > maxApplyLagMs {
			laggingCount++
		}
	}
	if m.tickDelay > leaderTimeout || m.writeLatency > slowDelay || len(m.peerDelays) > 0 || laggingCount > 0 {
		var peerDelaysMs []any
		for _, p := range n.peers {
			if delay, isSlow := m.peerDelays[p.name]; isSlow {
				peerDelaysMs = append(peerDelaysMs, p.name, delay.Milliseconds())
			}
		}
		n.options.Logger.Warn("the node or a peer is slow", "longest_stall_ms", m.tickDelay.Milliseconds(),
			"longest_write_ms", m.writeLatency.Milliseconds(), slog.Group("slow_peers_ms", peerDelaysMs...),
			"most_applying_sites", m.applyCount, "lagging_sites", laggingCount)
	}
	*m = loadMonitor{periodEnd: n.now + loadWarningInterval}
}

package core

import "time"

// A node that is short of CPU hears its peers late, and has no capacity to offer. Moving leaderships would only add
// load, so it waits longer before it takes a peer or itself for slow. A closed connection still counts at once.
const (
	overloadTolerance = 500 * time.Millisecond
	// overloadMemory spans the pauses between the bursts of one overload.
	overloadMemory = 10 * time.Second
	// overloadEntryInterval separates a site's entries. A busy site otherwise makes more of them than one apply job
	// takes in the time that it waits for its turn, and so falls behind without end.
	overloadEntryInterval = 50 * time.Millisecond
	// maxLateLagMs is the lag up to which a replica that is not ready still asks for data.
	maxLateLagMs = 5000
)

// ReportOverload tells the node that it is short of CPU.
func (n *Node) ReportOverload() { n.overloadEnd = n.uptime + overloadMemory }

func (n *Node) getTolerance() time.Duration {
	if n.uptime < n.overloadEnd {
		return overloadTolerance
	}
	return 0
}

// getSlowDelay returns the slowDelay by which the node judges a voter.
func (n *Node) getSlowDelay() time.Duration { return slowDelay + n.getTolerance() }

// isLate reports whether the replica of an overloaded node commits entries, and is not ready only because it lags.
func (r *replica) isLate() bool {
	lagMs := r.verifier.getLagMs()
	return r.node.getTolerance() > 0 && lagMs > maxApplyLagMs && lagMs <= maxLateLagMs && r.verifier.hasCaughtUp &&
		r.hasUsableState() && r.raft.hasLeader() && r.isUsableVoter()
}

// waitsForMoreCommands reports whether the leader of an overloaded node lets the commands of its next entry accumulate.
func (b *batcher) waitsForMoreCommands() bool {
	n := b.replica.node
	return n.getTolerance() > 0 && n.uptime-b.idle.lastEntryAt < overloadEntryInterval && b.queuedBytes < batchBytes
}

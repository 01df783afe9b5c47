package core

import (
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
)

// A replica that is ready, current and without work sleeps: the node neither ticks nor maintains it, and repeats its
// last report. Its own events wake it through markDirty, and those of the node through wakeIfChanged.

// nodeCondition holds all of the node's state on which a sleeping replica's decisions and report depend.
type nodeCondition struct {
	era                    clock.Era
	generation             uint64
	isDiskSlow, isStopping bool
}

// peerCondition is nodeCondition for one peer.
type peerCondition struct {
	isHeard, isResponsive, isDiskSlow bool
	generation                        uint64
	heardPeerCount                    int
}

// wakeIfChanged wakes every replica for sleepDelay if a condition has changed.
func (n *Node) wakeIfChanged() {
	own := nodeCondition{n.clock.GetEra(), n.topology.Generation, n.getWriteLatency() > slowDelay, n.stopping}
	isChanged := own != n.condition
	n.condition = own
	for _, p := range n.peers {
		current := peerCondition{
			n.isHeard(p), n.isResponsive(p), p.state.writeLatency > slowDelay, p.generation, len(p.state.heardPeers),
		}
		isChanged, p.condition = isChanged || current != p.condition, current
	}
	if isChanged {
		n.wakeAll()
	}
}

func (n *Node) wakeAll() {
	n.awakeUntil = n.uptime + sleepDelay
	for _, r := range n.replicas {
		r.wake()
	}
}

func (r *replica) isAsleep() bool { return r.sleepUntil != 0 }

// wake accounts for the time asleep, in which nothing has changed.
func (r *replica) wake() {
	if !r.isAsleep() {
		return
	}
	n := r.node
	r.sleepUntil, r.currentTimeMs = 0, n.clock.GetTimeMs(n.now)
	if p := n.findMemberPeer(r.raft.leader); p != nil {
		r.election.leaderHeardAt = max(r.election.leaderHeardAt, p.heardAt)
	} else {
		r.election.observeLeader()
	}
}

// sleepIfIdle follows the publication of the replica's report.
func (r *replica) sleepIfIdle() {
	n, sleepUntil := r.node, r.node.uptime+maxIdleInterval
	if r.raft.isLeader() {
		sleepUntil = min(sleepUntil, r.batcher.idle.nextEntryAt)
	}
	if sleepUntil > n.uptime+reportInterval && n.uptime >= n.awakeUntil && !n.stopping && !r.hasWork() &&
		r.isCurrent() && r.isReadyVoter() && r.hasSettledMembers() {
		r.sleepUntil = sleepUntil
	}
}

func (r *replica) hasWork() bool {
	return r.raft.mayHaveOutput || r.log.HasChanges() || r.log.IsWriting() || !r.isIdle() || r.sender.isActive() ||
		len(r.proposer.pending) > 0 || len(r.batcher.queue) > 0 || len(r.reads.waiting) > 0 ||
		len(r.snapshots.requested) > 0 || r.raft.isLeader() && r.handover.state != handoverIdle
}

// hasSettledMembers reports whether the members are the planned ones, and each that runs is ready.
func (r *replica) hasSettledMembers() bool {
	return r.hasStableMembership() && !slices.ContainsFunc(r.membership.listMembers(), func(member Member) bool {
		isRunning := r.node.isHeard(r.node.findMemberPeer(member.ID))
		return member.Learner || !slices.Contains(r.getReplicaNames(), member.Node) ||
			isRunning && !r.hasMemberFlag(member.ID, flagReady)
	})
}

// tickReplicas ticks those that are awake or due to wake.
func (n *Node) tickReplicas() {
	for _, r := range n.replicas {
		if n.uptime >= r.sleepUntil {
			r.wake()
			r.tick()
		}
	}
}

// maintainReplicas runs every reportInterval.
func (n *Node) maintainReplicas() {
	awake := slices.DeleteFunc(slices.Clone(n.replicas), (*replica).isAsleep)
	for _, r := range awake {
		r.maintain()
	}
	n.sendReports(n.peers...)
	for _, r := range awake {
		r.sleepIfIdle()
	}
}

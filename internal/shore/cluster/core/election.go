package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// election replaces Raft's election timer, which is slower and draws from crypto/rand: only a
// leader's Raft instance is ever ticked. All times are uptimes.
type election struct {
	leaderHeardAt time.Duration
	campaignAt    time.Duration
	// timeout is how long the current term's votes may take; it is 0 while there is a leader.
	timeout    time.Duration
	lastLeader uint64
}

func (r *replica) changeRole(role raft.StateType, leader uint64) {
	if r.isLeader() && role != raft.StateLeader {
		r.cancelTransfers()
	}
	r.role = role
	if leader == r.leader {
		return
	}
	r.leader, r.reads.inFlight = leader, false
	r.resetForwarding()
	if leader == raft.None {
		return
	}
	r.election.leaderHeardAt, r.election.timeout, r.preferredUnreadyAt = r.node.uptime, 0, r.node.uptime
	if leader != r.election.lastLeader {
		r.election.lastLeader = leader
		r.counters.LeaderChangeCount++
		r.logger.Info("leader changed", "leader", r.node.getNodeName(leader), "term", r.term)
	}
}

// awaitVotes gives a new term's election the time to finish.
func (r *replica) awaitVotes() {
	// A vote waits for the write in flight and then its own. The peers' disks are probably like this one.
	writeDuration := max(r.node.writer.lastDuration, r.node.getWriteDuration())
	r.election.timeout = min(max(2*r.election.timeout, voteTimeout+2*writeDuration), maxVoteTimeout)
	r.postponeCampaign(r.election.timeout)
}

func (r *replica) postponeCampaign(timeout time.Duration) {
	r.election.campaignAt = r.node.uptime + timeout + time.Duration(r.node.random.Int64N(int64(timeout)))
}

func (r *replica) tickElection() {
	switch {
	case r.leader != raft.None:
		if r.node.uptime-r.election.leaderHeardAt >= leaderTimeout {
			r.suspectLeader()
		}
	case r.node.uptime >= r.election.campaignAt && r.mayCampaign():
		_ = r.getRaftForInput().Campaign() // MsgHup never fails
		r.postponeCampaign(preVoteTimeout)
	}
}

func (r *replica) mayCampaign() bool {
	return r.recovery == nil && !r.node.stopping && r.node.clock.IsSynchronized() && r.dispatched.Membership.IsVoter(r.log.MemberID)
}

// suspectLeader lets this replica grant pre-votes, and schedules its own campaign. A wrong
// suspicion is harmless unless a majority shares it: the leader's next message ends it.
func (r *replica) suspectLeader() {
	site, _ := r.node.topology.FindSite(r.site)
	delay := campaignStagger / 2
	for _, name := range site.Replicas {
		if name == r.node.options.Name {
			break
		}
		if !isMemberOn(r.leader, name) {
			delay += campaignStagger
		}
	}
	r.election.campaignAt, r.election.timeout = r.node.uptime+delay, 0
	_ = r.getRaftForInput().ForgetLeader() // fails only with lease-based reads
}

// considerHandover transfers the leadership if this node should not lead.
func (r *replica) considerHandover() {
	n := r.node
	r.election.leaderHeardAt = n.uptime
	site, _ := n.topology.FindSite(r.site)
	if len(site.Replicas) == 0 || !r.canNodeLead(site.Replicas[0]) {
		r.preferredUnreadyAt = n.uptime
	}
	// With one site there is no load to balance, and a handover pauses commits for a moment.
	rebalance := len(n.topology.Sites) > 1 && n.uptime-r.preferredUnreadyAt > rebalanceDelay
	drain := len(site.Replicas) > 0 && !slices.Contains(site.Replicas, n.options.Name)
	// A handover would restart the transfers, so only an urgent one interrupts them.
	due := n.stopping || n.isDiskSlow() || (rebalance || drain) && len(r.senders) == 0
	if r.isHandingOver && n.uptime-r.handoverAt >= leaderTimeout {
		r.isHandingOver = false
		r.getRaftForInput().TransferLeader(r.log.MemberID) // aborts the handover, during which Raft refuses proposals
	}
	if !due || r.handoverAt != 0 && n.uptime-r.handoverAt < handoverInterval {
		return
	}
	if successor := r.findSuccessor(); successor != 0 {
		r.isHandingOver, r.handoverAt = true, n.uptime
		r.getRaftForInput().TransferLeader(successor)
	}
}

func (r *replica) canNodeLead(name string) bool {
	report, _ := r.getRecentReport(r.node.findPeer(name))
	return report.has(flagCanLead) && slices.Contains(r.dispatched.Membership.Voters, report.memberID)
}

// findSuccessor returns the first of the site's other replicas that can lead, or 0.
func (r *replica) findSuccessor() uint64 {
	site, _ := r.node.topology.FindSite(r.site)
	for _, name := range site.Replicas {
		if !r.canNodeLead(name) {
			continue
		}
		// Raft does not campaign before it has applied every committed membership change.
		report := r.node.findPeer(name).findReport(r.site)
		lastChangeIndex := r.log.LastChangeIndex
		if r.dispatched.Index >= lastChangeIndex {
			lastChangeIndex = r.dispatched.Membership.Index
		}
		if report.membership.Index >= lastChangeIndex && r.getProgress(report.memberID).State == tracker.StateReplicate {
			return report.memberID
		}
	}
	return 0
}

func (r *replica) getProgress(member uint64) (result tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == member {
			result = progress
		}
	})
	return result
}

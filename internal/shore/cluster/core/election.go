package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// election replaces Raft's election timer, which is slower and draws from crypto/rand. All times
// are uptimes.
type election struct {
	replica       *replica
	leaderHeardAt time.Duration
	campaignAt    time.Duration
	// voteTimeout is how long the current term's votes may take; it is 0 while there is a leader.
	voteTimeout time.Duration
	lastLeader  uint64
	// hasSuspicion means that this replica or another has lost the leader since the last campaign.
	hasSuspicion bool
	// hasBrokenTie holds from a refusal by admitPreVote until the next term. Perhaps only the rival can win.
	hasBrokenTie bool
}

func (e *election) observeLeader() { e.leaderHeardAt = e.replica.node.uptime }

func (e *election) getLeaderSilence() time.Duration { return e.replica.node.uptime - e.leaderHeardAt }

// finish records that leader has won.
func (e *election) finish(leader uint64) {
	r := e.replica
	e.observeLeader()
	e.voteTimeout = 0
	if leader != e.lastLeader {
		e.lastLeader = leader
		r.counters.LeaderChangeCount++
		r.logger.Info("leader changed", "leader", r.node.getNodeName(leader), "term", r.raft.term)
	}
}

// awaitVotes gives a new term's election the time to finish.
func (e *election) awaitVotes() {
	// A vote waits for the write in flight and then its own, here and on one other voter.
	n := e.replica.node
	minTimeout := minVoteTimeout + 2*max(n.getWriteLatency(), e.getPeerWriteLatency()) + 2*n.roundTrip
	e.voteTimeout = min(max(2*e.voteTimeout, minTimeout), maxVoteTimeout)
	e.hasBrokenTie = false
	e.postponeCampaign(e.voteTimeout)
}

// getPeerWriteLatency returns the least of the other voters that answer, or 0 if none does.
func (e *election) getPeerWriteLatency() time.Duration {
	n, least := e.replica.node, infiniteDelay
	for _, voter := range e.replica.getMembership().Voters {
		if p := n.findMemberPeer(voter); n.isResponsive(p) {
			least = min(least, p.state.writeLatency)
		}
	}
	if least == infiniteDelay {
		return 0
	}
	return least
}

// resetBackoff schedules a campaign as if no term had failed.
func (e *election) resetBackoff() {
	e.voteTimeout = 0
	e.postponeCampaign(preVoteTimeout + e.replica.node.roundTrip)
}

func (e *election) postponeCampaign(timeout time.Duration) {
	n := e.replica.node
	e.campaignAt = n.uptime + timeout + time.Duration(n.random.Int64N(int64(timeout)))
}

// tick runs on a replica that does not lead.
func (e *election) tick() {
	r := e.replica
	switch {
	case r.raft.hasLeader():
		if !e.isLeaderAlive(r.node.getLeaderTimeout()) {
			e.handleLeaderLoss()
		}
	case r.node.uptime >= e.campaignAt && e.mayCampaign() && e.canWin():
		_ = r.raft.getForInput().Campaign() // MsgHup never fails
		e.hasSuspicion = false
		e.postponeCampaign(preVoteTimeout + r.node.roundTrip)
	}
}

// isLeaderAlive reports whether the leader has sent a message within timeout, or its node has and still leads.
func (e *election) isLeaderAlive(timeout time.Duration) bool {
	r, n := e.replica, e.replica.node
	if e.getLeaderSilence() < timeout {
		return true
	}
	if p := n.findMemberPeer(r.raft.leader); e.isLeaderConfirmed(p) && !r.isPeerPathSlow(p) {
		e.leaderHeardAt = max(e.leaderHeardAt, p.heardAt)
	}
	return e.getLeaderSilence() < timeout
}

// isLeaderConfirmed reports whether the leader's node p, which may be nil, says that it leads this replica.
func (e *election) isLeaderConfirmed(p *peer) bool {
	r := e.replica
	report, _ := r.getRecentReport(p)
	return report.has(flagLeader) && report.memberID == r.raft.leader && report.lineage == r.log.Lineage &&
		report.term == r.raft.term && hasMember(report.membership, r.log.MemberID)
}

// canWin keeps the replicas of a node that is cut off, slow or just back from campaigning without end.
func (e *election) canWin() bool {
	r, n, voters := e.replica, e.replica.node, e.replica.getMembership().GetAllVoters()
	isHeard := func(voter uint64) bool { return n.isHeard(n.findMemberPeer(voter)) }
	hasLeader := func(voter uint64) bool {
		return n.isResponsive(n.findMemberPeer(voter)) && r.hasMemberFlag(voter, flagHasLeader)
	}
	return (len(voters) == 1 || slices.ContainsFunc(voters, isHeard)) && !r.isPathSlow() &&
		(e.hasSuspicion || !slices.ContainsFunc(voters, hasLeader))
}

// admitPreVote reports whether Raft may answer m. Two pre-candidates that grant each other's requests split the vote,
// so of two with equal logs, the one with the lower member ID repeats its own request instead.
func (e *election) admitPreVote(m *raftpb.Message) bool {
	r := e.replica
	r.raft.processOutput()
	// The leader's last envelopes to its two followers can be a keepaliveInterval apart.
	if r.raft.hasLeader() && !r.raft.isLeader() && !e.isLeaderAlive(r.node.getLeaderTimeout()-keepaliveInterval) {
		e.handleLeaderLoss()
		r.raft.processOutput()
	}
	if r.raft.isLeader() {
		r.batcher.requestEntry(minIdleInterval) // it tells the sender who leads
	}
	e.hasSuspicion = true
	order := storage.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(r.log.Last)
	if r.raft.hasLeader() || m.GetTerm() != r.raft.term+1 || order < 0 {
		return true // Raft refuses it
	}
	if r.raft.role == raft.StatePreCandidate && order == 0 && r.log.MemberID < m.GetFrom() &&
		!e.hasBrokenTie && e.mayCampaign() && e.canWin() {
		e.campaignAt, e.hasBrokenTie = r.node.uptime, true
		return false
	}
	e.postponeCampaign(preVoteTimeout + r.node.roundTrip)
	return true
}

func (e *election) mayCampaign() bool {
	r := e.replica
	return r.recovery.state == recovered && !r.node.stopping && r.node.clock.IsSynchronized() &&
		r.getMembership().IsVoter(r.log.MemberID)
}

// handleLeaderLoss lets this replica grant pre-votes, and schedules its own campaign. A false
// positive is harmless unless a majority shares it: the leader's next message cancels it.
func (e *election) handleLeaderLoss() {
	r := e.replica
	delay := campaignStagger / 2
	for _, name := range r.getReplicaNames() {
		if name == r.node.options.Name {
			break
		}
		if !isMemberOn(r.raft.leader, name) {
			delay += campaignStagger
		}
	}
	if r.isOutperformed(nil, measureWriteLatency, flagRecovered) {
		// This replica would hand the leadership over, which takes a second election.
		delay += leaderTimeout + r.node.roundTrip
	}
	e.campaignAt, e.voteTimeout, e.hasSuspicion = r.node.uptime+delay, 0, true
	_ = r.raft.getForInput().ForgetLeader() // fails only with lease-based reads
}

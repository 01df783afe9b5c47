package core

import "time"

// election replaces Raft's election timer, which is slower and draws from crypto/rand. All times
// are uptimes.
type election struct {
	replica       *replica
	leaderHeardAt time.Duration
	campaignAt    time.Duration
	// voteTimeout is how long the current term's votes may take; it is 0 while there is a leader.
	voteTimeout time.Duration
	lastLeader  uint64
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
	// A vote waits for the write in flight and then its own. The peers' disks are probably like this one.
	minTimeout := minVoteTimeout + 2*e.replica.node.getWriteLatency()
	e.voteTimeout = min(max(2*e.voteTimeout, minTimeout), maxVoteTimeout)
	e.postponeCampaign(e.voteTimeout)
}

// resetBackoff schedules a campaign as if no term had failed.
func (e *election) resetBackoff() {
	e.voteTimeout = 0
	e.postponeCampaign(preVoteTimeout)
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
		if e.getLeaderSilence() >= leaderTimeout {
			e.handleLeaderLoss()
		}
	case r.node.uptime >= e.campaignAt && e.mayCampaign():
		_ = r.raft.getForInput().Campaign() // MsgHup never fails
		e.postponeCampaign(preVoteTimeout)
	}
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
	e.campaignAt, e.voteTimeout = r.node.uptime+delay, 0
	_ = r.raft.getForInput().ForgetLeader() // fails only with lease-based reads
}

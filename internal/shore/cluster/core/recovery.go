package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// recovery is the state of a restarted replica, which cannot tell whether its disk is old. Any
// vote or acknowledgement that it has forgotten is known to another voter. So it ignores Raft
// until every other voter has answered, then adopts the highest term and votes as if it held
// the most up-to-date log among the answers. It campaigns and serves once it holds such a log.
type recovery struct {
	// answers holds each peer's latest report, with the lowest last position since the restart:
	// any report is a valid answer, and a peer can lose an unsynced tail that no one can supply.
	answers map[string]report
	// answered means that every other voter has answered; floor is valid from then on.
	answered bool
	floor    storage.Position
}

func (r *replica) receiveReport(p *peer, answer report) {
	r.compareLineage(answer)
	// A newer topology may list voters that this node would otherwise take for removed.
	if r.recovery == nil || answer.has(flagUnsettled) || p.generation > r.node.topology.Generation {
		return
	}
	if r.hasData() && answer.lineage != r.log.Lineage {
		if r.isForeign(answer) || r.isSuperseded(answer) {
			return
		}
		answer = report{} // the peer has nothing of this lineage yet
	}
	if previous, found := r.recovery.answers[p.name]; found && previous.memberID == answer.memberID && previous.last.Compare(answer.last) < 0 {
		answer.last = previous.last
	}
	r.recovery.answers[p.name] = answer
	r.evaluateAnswers()
	// A member that the leader does not count need not wait for a voter that may be down.
	if r.recovery != nil && !r.recovery.answered && answer.has(flagLeader) &&
		answer.membership.Index >= r.dispatched.Membership.Index && !answer.membership.IsVoter(r.log.MemberID) {
		r.rejoin("it is not a voter")
	}
}

// getNewestMembership returns the newest membership among the answers and the replica's own.
func (r *replica) getNewestMembership() storage.Membership {
	newest := r.dispatched.Membership
	for _, p := range r.node.peers {
		if membership := r.recovery.answers[p.name].membership; membership.Index > newest.Index {
			newest = membership
		}
	}
	return newest
}

// listMissingAnswers returns the nodes that must still answer: those of the voters, or all if no
// membership is known. By removing a node from the topology, the operator declares it lost.
func (r *replica) listMissingAnswers() []string {
	voters := r.getNewestMembership().GetAllVoters()
	var missing []string
	for _, node := range r.node.topology.Nodes {
		_, answered := r.recovery.answers[node.Name]
		required := len(voters) == 0 || slices.ContainsFunc(voters, func(voter uint64) bool { return isMemberOn(voter, node.Name) })
		if required && !answered && node.Name != r.node.options.Name {
			missing = append(missing, node.Name)
		}
	}
	return missing
}

func (r *replica) evaluateAnswers() {
	if !r.recovery.answered && len(r.listMissingAnswers()) > 0 {
		return
	}
	membership, term := r.getNewestMembership(), r.term
	r.recovery.floor = storage.Position{}
	for _, answer := range r.recovery.answers {
		term = max(term, answer.term)
		// Only a log whose holder can campaign may set the floor, or no one might ever reach it.
		isVoter := membership.IsVoter(answer.memberID) && answer.membership.IsVoter(answer.memberID)
		if isVoter && answer.last.Compare(r.recovery.floor) > 0 {
			r.recovery.floor = answer.last
		}
	}
	if !r.recovery.answered {
		r.recovery.answered, r.abstainTerm = true, term
		r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)}) // any message raises the term
		r.processOutput()
		r.election.timeout = 0
		r.postponeCampaign(preVoteTimeout)
	}
	r.checkRecovered()
}

func (r *replica) checkRecovered() {
	if r.recovery != nil && r.recovery.answered && r.log.Last.Compare(r.recovery.floor) >= 0 {
		r.recovery = nil
		r.logger.Info("recovered after restart", "term", r.term, "last_index", r.log.Last.Index)
	}
}

func (r *replica) isAwaitingAnswers() bool { return r.recovery != nil && !r.recovery.answered }

// mayStep reports whether m cannot make the replica break a promise that it has forgotten.
func (r *replica) mayStep(m *raftpb.Message) bool {
	if r.isAwaitingAnswers() {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return r.mayVote(m)
	case raftpb.MsgTimeoutNow:
		return r.mayCampaign()
	case raftpb.MsgReadIndex:
		return r.isLeader() // a follower would forward it under its origin's member ID
	case raftpb.MsgHeartbeat:
		return r.checkHeartbeat(m)
	default:
		return true
	}
}

func (r *replica) mayVote(m *raftpb.Message) bool {
	candidate := storage.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	// Raft rejects a stale pre-vote with the current term, which the candidate needs to learn.
	isNewTerm := m.GetTerm() > r.abstainTerm || m.GetType() == raftpb.MsgPreVote
	return isNewTerm && (r.recovery == nil || candidate.Compare(r.recovery.floor) >= 0)
}

// addCommitTerm lets the receiver of a heartbeat verify that it holds the entry at the commit
// index, which Raft assumes because the receiver once acknowledged it.
func (r *replica) addCommitTerm(m *raftpb.Message) {
	term, err := r.log.Term(m.GetCommit())
	if err != nil {
		m.Commit = nil // the receiver is behind the truncation point and gets a snapshot
	}
	m.LogTerm = new(term)
}

// checkHeartbeat detects a disk that has lost acknowledged entries. The leader never sends those
// again to the same member in the same term.
func (r *replica) checkHeartbeat(m *raftpb.Message) bool {
	if m.GetTerm() < r.term || m.GetCommit() <= r.log.Commit {
		return true
	}
	if term, err := r.log.Term(m.GetCommit()); err == nil && term == m.GetLogTerm() {
		return true
	}
	// Without the other voters no quorum could admit a new member. Silence then ends the term.
	report, _ := r.getRecentReport(r.node.findMemberPeer(m.GetFrom()))
	if report.has(flagLeader) && !slices.ContainsFunc(report.membership.GetAllVoters(), func(voter uint64) bool {
		return voter != r.log.MemberID && !r.hasMemberFlag(voter, flagRecovered)
	}) {
		r.rejoin("its disk has lost acknowledged entries")
	}
	return false
}

// rejoin abandons the member ID. The log is kept, so the leader sends only what is missing.
func (r *replica) rejoin(reason string) {
	if r.processOutput(); r.heldAppends != nil {
		return // the next report or heartbeat tries again
	}
	r.logger.Warn("rejoining as a new member, because "+reason, "last_index", r.log.Last.Index)
	r.counters.RejoinCount++
	r.takeNewMemberID()
}

// takeNewMemberID makes the replica a member that has promised nothing and needs no recovery.
func (r *replica) takeNewMemberID() {
	member := newMemberID(r.node.options.Name, r.node.random.Uint32())
	r.log.MemberID, r.isMemberIDDurable, r.recovery, r.abstainTerm = member, false, nil, 0
	r.log.MarkChanged()
	r.afterWrite(func() { r.isMemberIDDurable = r.log.MemberID == member })
	r.startRaft()
}

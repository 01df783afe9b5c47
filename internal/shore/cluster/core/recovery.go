package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

type recoveryState uint8

const (
	// recovered: the replica holds everything that it may have promised under its member ID.
	recovered recoveryState = iota
	// awaitingAnswers: it ignores Raft until every other voter has sent a report, or one proves a clean
	// stop or covers an exclusion.
	awaitingAnswers
	// catchingUp: it votes as if its log ended at floor, and neither campaigns nor serves.
	catchingUp
)

// recovery protects the promises of a restarted replica, which cannot tell whether its disk is
// old. Any vote or acknowledgement that it has lost is known to another voter.
type recovery struct {
	replica *replica
	state   recoveryState
	// answers holds each peer's latest report, with the lowest last position since the restart:
	// any report is a valid answer, and a peer can lose an unsynced tail that no one can supply.
	answers map[string]report
	// floor is the end of the most up-to-date log among the answers. It is valid in catchingUp.
	floor storage.Position
	// abstainTerm is the highest term in which the replica may have voted before its restart.
	abstainTerm       uint64
	isMemberIDDurable bool
}

func (c *recovery) becomeAwaitingAnswers() {
	c.state, c.answers = awaitingAnswers, map[string]report{}
}

// becomeCatchingUp adopts the highest reported term, as if the replica had voted in it.
func (c *recovery) becomeCatchingUp() {
	r := c.replica
	c.state, c.abstainTerm = catchingUp, r.raft.term
	for _, answer := range c.answers {
		c.abstainTerm = max(c.abstainTerm, answer.term)
	}
	// Any message raises the term.
	r.raft.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(c.abstainTerm)})
	r.raft.processOutput()
	r.election.resetBackoff()
}

func (c *recovery) becomeRecovered() { c.state, c.answers = recovered, nil }

func (c *recovery) finishIfCaughtUp() {
	r := c.replica
	if c.state == catchingUp && r.log.Last.Compare(c.floor) >= 0 {
		c.becomeRecovered()
		r.logger.Info("recovered after restart", "term", r.raft.term, "last_index", r.log.Last.Index)
	}
}

func (c *recovery) receiveAnswer(p *peer, answer report) {
	r := c.replica
	// A newer topology may list voters that this node would otherwise take for removed, or not know of.
	if c.state == recovered || answer.has(flagUnsettled) || r.node.hasNewerTopology(p) {
		return
	}
	if r.hasData() && answer.lineage != r.log.Lineage {
		if r.lineage.isForeign(answer) || r.lineage.isSupersededBy(answer) {
			return
		}
		answer = report{} // the peer has nothing of this lineage yet
	}
	previous, found := c.answers[p.name]
	if found && previous.memberID == answer.memberID && previous.last.Compare(answer.last) < 0 {
		answer.last = previous.last
	}
	c.answers[p.name] = answer
	isSufficient := c.provesCleanStop(p, answer) || r.exclusion.isVouchedBy(p, answer)
	if c.state == awaitingAnswers && len(c.listMissingAnswers()) > 0 && !isSufficient {
		// A member that the leader does not count need not wait for a voter that may be down.
		isCurrent := answer.has(flagLeader) && answer.membership.Index >= r.getMembership().Index
		if isCurrent && !answer.membership.IsVoter(r.log.MemberID) {
			c.rejoin("it is not a voter")
		}
		return
	}
	c.floor = c.findFloor()
	if c.state == awaitingAnswers {
		c.becomeCatchingUp()
	}
	c.finishIfCaughtUp()
}

// getNewestMembership returns the newest membership among the answers and the replica's own.
func (c *recovery) getNewestMembership() storage.Membership {
	newest := c.replica.getMembership()
	for _, p := range c.replica.node.peers {
		if membership := c.answers[p.name].membership; membership.Index > newest.Index {
			newest = membership
		}
	}
	return newest
}

// listMissingAnswers returns the nodes that must still answer. Those of the other voters suffice if each is a witness.
// Otherwise the site can have moved to any node since the newest known membership, so all must answer. By removing a
// node from the topology, the operator declares it lost.
func (c *recovery) listMissingAnswers() (missing []string) {
	r, n, voters := c.replica, c.replica.node, c.getNewestMembership().GetAllVoters()
	needsAll := len(voters) == 0 || slices.ContainsFunc(voters, c.isFormerVoter)
	isOnlyVoter := slices.Equal(voters, []uint64{r.log.MemberID})
	for _, node := range n.topology.Nodes {
		hasVoter := slices.ContainsFunc(voters, func(voter uint64) bool { return isMemberOn(voter, node.Name) })
		isNeeded := needsAll || hasVoter || isOnlyVoter && r.mayBeSecondVoter(node.Name)
		if isNeeded && !c.hasAnswered(node.Name) && node.Name != n.options.Name {
			missing = append(missing, node.Name)
		}
	}
	return missing
}

func (c *recovery) hasAnswered(name string) bool {
	_, found := c.answers[name]
	return found
}

// isFormerVoter reports whether the site can have moved away from voter unnoticed: its node has left the topology, or
// has answered without that member ID, as after the deletion of a moved replica. If the node's new ID is a learner
// beside voter, the node has lost its disk instead, and every later change has needed both other voters.
func (c *recovery) isFormerVoter(voter uint64) bool {
	n := c.replica.node
	name := n.getNodeName(voter)
	if _, isListed := n.topology.FindNode(name); !isListed {
		return name != n.options.Name
	}
	return c.hasAnswered(name) && !hasMember(c.getNewestMembership(), c.answers[name].memberID)
}

// findFloor counts only the logs whose holders can campaign, or no one might ever reach it. Under a promise that is
// only the partner's.
func (c *recovery) findFloor() (floor storage.Position) {
	for _, p := range c.replica.node.peers {
		if answer := c.answers[p.name]; c.replica.exclusion.isVouchedBy(p, answer) {
			return answer.last
		}
	}
	membership := c.getNewestMembership()
	for _, answer := range c.answers {
		isVoter := membership.IsVoter(answer.memberID) && answer.membership.IsVoter(answer.memberID)
		if isVoter && answer.last.Compare(floor) > 0 {
			floor = answer.last
		}
	}
	return floor
}

// mayStep reports whether m cannot make the replica break a promise that its disk has lost.
func (c *recovery) mayStep(m *raftpb.Message) bool {
	if c.state == awaitingAnswers {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return c.mayVote(m)
	case raftpb.MsgTimeoutNow:
		return c.replica.election.mayCampaign()
	case raftpb.MsgReadIndex:
		return c.replica.raft.isLeader() // a follower would forward it under its origin's member ID
	case raftpb.MsgHeartbeat:
		return c.checkHeartbeat(m)
	case raftpb.MsgAppResp:
		return !c.rejectsAcknowledgedEntry(m)
	default:
		return true
	}
}

func (c *recovery) mayVote(m *raftpb.Message) bool {
	candidate := storage.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	// Raft rejects a stale pre-vote with the current term, which the candidate needs to learn.
	isNewTerm := m.GetTerm() > c.abstainTerm || m.GetType() == raftpb.MsgPreVote
	return isNewTerm && (c.state == recovered || candidate.Compare(c.floor) >= 0)
}

// rejectsAcknowledgedEntry reports whether m is a rejection that is stale, or from a disk that has lost entries. Raft
// would answer the latter with the same probe at once, and count the sender toward its quorum, without end.
func (c *recovery) rejectsAcknowledgedEntry(m *raftpb.Message) bool {
	instance := &c.replica.raft
	return m.GetReject() && instance.isLeader() && m.GetTerm() == instance.term &&
		m.GetIndex() <= instance.getProgress(m.GetFrom()).Match
}

// addCommitTerm lets the receiver of a heartbeat verify that it holds the entry at the commit
// index, which Raft assumes because the receiver once acknowledged it.
func (c *recovery) addCommitTerm(m *raftpb.Message) {
	term, err := c.replica.log.Term(m.GetCommit())
	if err != nil {
		m.Commit = nil // the receiver is behind the truncation point and gets a snapshot
	}
	m.LogTerm = new(term)
}

// checkHeartbeat detects a disk that has lost acknowledged entries. The leader never sends those
// again to the same member in the same term.
func (c *recovery) checkHeartbeat(m *raftpb.Message) bool {
	r := c.replica
	if m.GetTerm() < r.raft.term || m.GetCommit() <= r.log.Commit {
		return true
	}
	if term, err := r.log.Term(m.GetCommit()); err == nil && term == m.GetLogTerm() {
		return true
	}
	// Admitting a new member needs all other voters. Without them, dropping heartbeats ends the term.
	leader, _ := r.getRecentReport(r.node.findMemberPeer(m.GetFrom()))
	isUnavailable := func(voter uint64) bool {
		return voter != r.log.MemberID && !r.hasMemberFlag(voter, flagRecovered)
	}
	if leader.has(flagLeader) && !slices.ContainsFunc(leader.membership.GetAllVoters(), isUnavailable) {
		c.rejoin("its disk has lost acknowledged entries")
	}
	return false
}

// rejoin abandons the member ID. The log is kept, so the leader sends only what is missing.
func (c *recovery) rejoin(reason string) {
	r := c.replica
	r.raft.processOutput()
	if r.appender.state == installingSnapshot {
		return // the next report or heartbeat tries again
	}
	r.logger.Warn("rejoining as a new member, because "+reason, "last_index", r.log.Last.Index)
	r.counters.RejoinCount++
	c.takeNewMemberID()
}

// takeNewMemberID makes the replica a member that has promised nothing and needs no recovery.
func (c *recovery) takeNewMemberID() {
	r := c.replica
	member := newMemberID(r.node.options.Name, r.node.random.Uint32())
	c.becomeRecovered()
	r.exclusion.reset()
	c.abstainTerm, c.isMemberIDDurable = 0, false
	r.log.MemberID = member
	r.log.MarkChanged()
	r.afterWrite(func() { c.isMemberIDDurable = r.log.MemberID == member })
	r.raft.start()
}

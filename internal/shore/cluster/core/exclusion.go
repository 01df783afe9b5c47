package core

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// exclusion lets the two running voters confirm each other's restart while the third is down. Each promises its partner
// to ignore every other node until the partner releases it. Once the partner's log covers what the promiser knew at
// that time, the partner's answer alone holds every vote and acknowledgement that the promiser's disk can have lost.
//
// A promise lasts through the replacement of the third voter. A leader that has promised still takes the responses of
// learners, which count toward no quorum. A learner becomes a voter through a joint configuration, whose end the
// partner must acknowledge, and with it every entry that the learner's responses cover.
//
// Nothing is stored: a restarted promiser learns its promise from its partner's answer, and a restarted partner covers
// the promise anew. The Raft membership stays at three voters, so a lost disk never ends the quorum.
// testdata/exclusion.pml is the model of this rule, and testdata/membership.pml adds changes of the membership.
type exclusion struct {
	replica *replica
	// partners has an element for each peer with which the replica has ever exchanged a promise.
	partners []*partner
}

// promiseSequence numbers the promises from one replica to another. It is odd while a promise is in force. Only the
// promiser makes it odd, either side makes it even, and both keep the highest value that they have seen.
type promiseSequence uint64

func (s promiseSequence) isInForce() bool { return s%2 == 1 }

func (s promiseSequence) end() promiseSequence { return s + s%2 }

// promiseReport describes a partner in a report.
type promiseReport struct {
	nodeKey uint64
	// given is the sequence of the sender's promises to the node of nodeKey, and held that of the opposite direction.
	given, held promiseSequence
	// coveredMember is the member ID for which the sender's answer suffices, or 0.
	coveredMember uint64
	// isBound means that the sender ignores every other node.
	isBound bool
}

// partner is the state of the promises between the replica and one peer.
type partner struct {
	peer *peer
	// given, held and coveredMember are as in promiseReport.
	given, held   promiseSequence
	coveredMember uint64
	// confirmedGiven is the highest value of given that the peer has reported, and confirmedHeld that of held.
	confirmedGiven, confirmedHeld promiseSequence
	// target is the peer's first report under the promise that is held. The own log must cover it.
	target promiseTarget
}

type promiseTarget struct {
	memberID, term uint64
	last           storage.Position
}

// isBound reports whether the peer may still rely on a promise of the replica.
func (p *partner) isBound() bool { return p.given.isInForce() || p.confirmedGiven < p.given }

func (p *partner) setHeld(held promiseSequence) {
	if held > p.held {
		p.held, p.coveredMember, p.target = held, 0, promiseTarget{}
	}
}

func appendPromises(dst []byte, promises []promiseReport) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(promises)))
	for _, promise := range promises {
		dst = binary.AppendUvarint(wire.AppendUint64(dst, promise.nodeKey), uint64(promise.given))
		dst = wire.AppendUint64(binary.AppendUvarint(dst, uint64(promise.held)), promise.coveredMember)
		dst = wire.AppendBool(dst, promise.isBound)
	}
	return dst
}

func readPromises(reader *wire.Reader) (promises []promiseReport) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		promises = append(promises, promiseReport{
			nodeKey: reader.ReadUint64(), given: promiseSequence(reader.ReadUvarint()),
			held: promiseSequence(reader.ReadUvarint()), coveredMember: reader.ReadUint64(), isBound: reader.ReadBool(),
		})
	}
	return promises
}

// findPromise returns the sender's promises with the node of member.
func (r report) findPromise(member uint64) promiseReport {
	for _, promise := range r.promises {
		if promise.nodeKey == getMemberNodeKey(member) {
			return promise
		}
	}
	return promiseReport{}
}

func (e *exclusion) listPromises() (promises []promiseReport) {
	for _, state := range e.partners {
		promise := promiseReport{
			nodeKey: state.peer.key, given: state.given, held: state.held, isBound: state.isBound(),
		}
		// The promiser's floor counts only the logs of voters.
		if e.formsQuorumWith(state.coveredMember) {
			promise.coveredMember = state.coveredMember
		}
		promises = append(promises, promise)
	}
	return promises
}

func (e *exclusion) getPartner(p *peer) *partner {
	for _, state := range e.partners {
		if state.peer == p {
			return state
		}
	}
	e.partners = append(e.partners, &partner{peer: p})
	return e.partners[len(e.partners)-1]
}

// findBoundPeer returns a peer that may rely on a promise of the replica, or nil.
func (e *exclusion) findBoundPeer() *peer {
	if index := slices.IndexFunc(e.partners, (*partner).isBound); index >= 0 {
		return e.partners[index].peer
	}
	return nil
}

// isExcluded reports whether the replica has promised to make no decision with p.
func (e *exclusion) isExcluded(p *peer) bool {
	return slices.ContainsFunc(e.partners, func(state *partner) bool { return state.isBound() && state.peer != p })
}

// admitsItem reports whether the replica may handle an item of kind from p. admitsMessage decides on those of Raft.
func (e *exclusion) admitsItem(p *peer, kind itemKind) bool {
	isLearnerOnPeer := func(learner uint64) bool { return getMemberNodeKey(learner) == p.key }
	// A verified state is no part of any decision.
	return !e.isExcluded(p) || kind >= itemStateRequest || kind != itemChunk && e.replica.raft.isLeader() &&
		slices.ContainsFunc(e.replica.getMembership().Learners, isLearnerOnPeer)
}

// admitsMessage reports whether m from p cannot lead to a decision without the partner of a promise.
func (e *exclusion) admitsMessage(p *peer, m *raftpb.Message) bool {
	kind := m.GetType()
	isToLeader := kind == raftpb.MsgAppResp || kind == raftpb.MsgHeartbeatResp || kind == raftpb.MsgReadIndex
	return !e.isExcluded(p) || isToLeader && slices.Contains(e.replica.getMembership().Learners, m.GetFrom())
}

// findExcludingPeer returns a running peer that ignores this replica, and the member key of that peer's partner.
func (e *exclusion) findExcludingPeer() (_ *peer, partnerKey uint64) {
	r := e.replica
	if slices.Contains(r.getMembership().Learners, r.log.MemberID) {
		return nil, 0
	}
	for _, p := range r.node.peers {
		report, _ := r.getRecentReport(p)
		for _, promise := range report.promises {
			if promise.isBound && promise.nodeKey != getMemberNodeKey(r.log.MemberID) {
				return p, promise.nodeKey
			}
		}
	}
	return nil, 0
}

func (e *exclusion) isExcludedByPeer() bool {
	p, _ := e.findExcludingPeer()
	return p != nil
}

// explainBlockage says which silent twin must end an exclusion of a running one, or returns "".
func (e *exclusion) explainBlockage() string {
	n := e.replica.node
	promiser, partnerName := n.options.Name, ""
	if p, partnerKey := e.findExcludingPeer(); p != nil {
		promiser, partnerName = p.name, n.getNodeName(partnerKey<<32)
	} else if bound := e.findBoundPeer(); bound != nil && !e.getPartner(bound).given.isInForce() {
		partnerName = bound.name
	}
	if partnerName == "" || n.isHeardBy(partnerName, promiser) {
		return ""
	}
	return fmt.Sprintf("%s and %s excluded the third twin while it was down, and %[1]s cannot readmit it until %[2]s "+
		"answers; if that machine is lost, start it empty or replace it in the topology", promiser, partnerName)
}

// receiveReport must precede recovery.receiveAnswer, so that a restarted replica is bound before it handles a message.
func (e *exclusion) receiveReport(p *peer, received report) {
	r := e.replica
	promise := received.findPromise(r.log.MemberID)
	if promise.nodeKey == 0 || r.node.isRemoved(p) {
		// A node from which the site has moved has deleted its replica, and with it what it held.
		if received.site == "" && p.generation == r.node.topology.Generation &&
			!slices.Contains(r.getReplicaNames(), p.name) {
			e.partners = slices.DeleteFunc(e.partners, func(state *partner) bool { return state.peer == p })
		}
		return
	}
	state := e.getPartner(p)
	state.given, state.confirmedGiven = max(state.given, promise.held), max(state.confirmedGiven, promise.held)
	state.confirmedHeld = max(state.confirmedHeld, promise.given)
	state.setHeld(promise.given)
	isTarget := promise.given == state.held && state.held.isInForce() && received.has(flagRecovered) &&
		received.lineage == r.log.Lineage && received.membership.IsVoter(received.memberID)
	if isTarget && state.target.memberID == 0 {
		state.target = promiseTarget{received.memberID, received.term, received.last}
	}
	e.coverPromises()
}

func (e *exclusion) coverPromises() {
	r := e.replica
	for _, state := range e.partners {
		if r.raft.term >= state.target.term && r.log.Last.Compare(state.target.last) >= 0 {
			state.coveredMember = state.target.memberID
		}
	}
}

// reset follows a change of the member ID. The new member has promised nothing, and its log can be empty.
func (e *exclusion) reset() {
	for _, state := range e.partners {
		state.given = state.given.end()
		state.confirmedGiven = state.given
		state.setHeld(state.held.end())
	}
}

// maintain gives a promise when a voter has gone, and ends it when that voter returns.
func (e *exclusion) maintain() {
	r := e.replica
	e.partners = slices.DeleteFunc(e.partners, func(state *partner) bool { return r.node.isRemoved(state.peer) })
	e.coverPromises()
	for _, state := range e.partners {
		if state.given.isInForce() && e.findAbsentVoter(state.peer) == 0 {
			state.given = state.given.end()
		}
		if r.node.stopping {
			state.setHeld(state.held.end()) // the peer can then serve with the third voter
		}
	}
	// A snapshot that is being received or installed will be acknowledged, and is not in the report yet.
	isSettled := r.recovery.state == recovered && r.appender.state == appending && !r.receiver.isActive()
	if r.node.stopping || !isSettled || e.findBoundPeer() != nil {
		return
	}
	for _, voter := range r.getMembership().Voters {
		p := r.node.findMemberPeer(voter)
		absentVoter := e.findAbsentVoter(p)
		if absentVoter == 0 || !r.hasMemberFlag(voter, flagCanLead) {
			continue
		}
		// A node that had left the topology before this process started is no peer.
		absent := r.node.findMemberPeer(absentVoter)
		// After its own restart, the replica has only its partner's word for how long the voter has been gone. A clean
		// stop ends the partner's promise, so one that has ended counts too, unless the voter has been heard since.
		hadPromises := slices.ContainsFunc(e.partners, func(state *partner) bool { return state.peer == p })
		if absent == nil || r.node.isDown(absent) ||
			p.findReport(r.site).findPromise(r.log.MemberID).given.isInForce() ||
			hadPromises && absent.bootID == 0 && r.node.uptime >= closedExclusionDelay {
			e.getPartner(p).given++
			r.logger.Info("excluding a twin that is down, so that the other two can confirm each other's restart",
				"excluded", r.node.getNodeName(absentVoter))
			return
		}
	}
}

// formsQuorumWith reports whether the replica and member are two of three voters, in both halves of a joint
// configuration.
func (e *exclusion) formsQuorumWith(member uint64) bool {
	own, membership := e.replica.log.MemberID, e.replica.getMembership()
	hasBoth := func(voters []uint64) bool {
		return len(voters) == 3 && slices.Contains(voters, own) && slices.Contains(voters, member)
	}
	return member != own && hasBoth(membership.Voters) &&
		(len(membership.Outgoing) == 0 || hasBoth(membership.Outgoing))
}

// findAbsentVoter returns a voter that neither this node nor partner hears, if those two are a quorum without it, or 0.
func (e *exclusion) findAbsentVoter(partner *peer) uint64 {
	n, voters := e.replica.node, e.replica.getMembership().GetAllVoters()
	if partner == nil || !slices.ContainsFunc(voters, func(voter uint64) bool {
		return getMemberNodeKey(voter) == partner.key && e.formsQuorumWith(voter)
	}) {
		return 0
	}
	for _, voter := range voters {
		p, name := n.findMemberPeer(voter), n.getNodeName(voter)
		if name != n.options.Name && p != partner && !n.isHeard(p) && !n.isHeardBy(name, partner.name) {
			return voter
		}
	}
	return 0
}

// isDown reports whether p, which is not heard, is more likely down than cut off. A wrong guess costs availability
// only: an excluded twin cannot replace one that dies.
func (n *Node) isDown(p *peer) bool {
	if p.hasClosedConnection {
		return n.uptime-p.reportedAt >= closedExclusionDelay
	}
	return n.uptime-p.reportedAt >= silentExclusionDelay
}

// isRemoved reports whether the operator has declared p lost, by removing it from the topology.
func (n *Node) isRemoved(p *peer) bool {
	_, isListed := n.topology.FindNode(p.name)
	return !isListed
}

// isVouchedBy reports whether p's answer holds all that the replica can have promised before its restart.
func (e *exclusion) isVouchedBy(p *peer, answer report) bool {
	member := e.replica.log.MemberID
	return answer.findPromise(member).coveredMember == member && !e.replica.node.isRemoved(p)
}

// isReleasing reports whether a running peer has yet to learn that this stopping replica has released it.
func (e *exclusion) isReleasing() bool {
	return slices.ContainsFunc(e.partners, func(state *partner) bool {
		return e.replica.node.isHeard(state.peer) && (state.held.isInForce() || state.confirmedHeld < state.held)
	})
}

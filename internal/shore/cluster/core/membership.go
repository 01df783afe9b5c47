package core

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// membershipReconciler moves the Raft configuration toward the topology.
type membershipReconciler struct {
	replica *replica
	// members caches listMembers, because the link asks for the status with every datagram.
	members []Member
}

// resetCache follows each change of the membership or the topology.
func (m *membershipReconciler) resetCache() {
	m.members = nil
	m.replica.node.placementVersion++
}

func (m *membershipReconciler) listMembers() []Member {
	if m.members != nil {
		return m.members
	}
	n, membership := m.replica.node, m.replica.getMembership()
	for _, id := range append(membership.GetAllVoters(), membership.Learners...) {
		m.members = append(m.members, Member{Node: n.getNodeName(id), ID: id, Learner: !membership.IsVoter(id)})
	}
	slices.SortStableFunc(m.members, func(a, b Member) int { return strings.Compare(a.Node, b.Node) })
	return m.members
}

// getCurrentMember returns the member ID that the node called name uses now, or 0 if it is unknown.
func (m *membershipReconciler) getCurrentMember(name string) uint64 {
	r := m.replica
	if name == r.node.options.Name {
		return r.log.MemberID
	}
	report, _ := r.getRecentReport(r.node.findPeer(name))
	if isMemberOn(report.memberID, name) && !r.lineage.isForeign(report) {
		return report.memberID
	}
	return 0
}

// isObsolete reports whether the topology has moved member's replica, or its node has a new member ID.
func (m *membershipReconciler) isObsolete(member uint64) bool {
	name := m.replica.node.getNodeName(member)
	current := m.getCurrentMember(name)
	return !slices.Contains(m.replica.getReplicaNames(), name) || current != 0 && current != member
}

func hasMember(membership storage.Membership, member uint64) bool {
	return membership.IsVoter(member) || slices.Contains(membership.Learners, member)
}

// proposeNextChange runs on the leader. A replica joins as a learner, and replaces an obsolete
// voter once it has caught up.
func (m *membershipReconciler) proposeNextChange() {
	r := m.replica
	names, membership := r.getReplicaNames(), r.getMembership()
	isChanging := len(membership.Outgoing) > 0 || r.applier.index < r.log.LastChangeIndex
	if len(names) == 0 || r.node.stopping || isChanging || !r.raft.hasCommittedInTerm() {
		return
	}
	if index := slices.IndexFunc(membership.Learners, m.isObsolete); index >= 0 {
		m.proposeChange(newChange(raftpb.ConfChangeRemoveNode, membership.Learners[index]))
		return
	}
	for _, name := range names {
		if member := m.getCurrentMember(name); member != 0 && !hasMember(membership, member) {
			m.proposeChange(newChange(raftpb.ConfChangeAddLearnerNode, member))
			return
		}
	}
	for _, learner := range membership.Learners {
		if !r.hasRedundancy() && !r.mayBeSecondVoter(r.node.getNodeName(learner)) {
			continue
		}
		if r.hasMemberFlag(learner, flagReady) && r.raft.getProgress(learner).State == tracker.StateReplicate {
			m.proposePromotion(learner)
			return
		}
	}
}

func (m *membershipReconciler) proposePromotion(learner uint64) {
	r, voters := m.replica, m.replica.getMembership().Voters
	// The leader never removes itself: it hands over first. A voter that is down goes before one that is up.
	obsolete := slices.DeleteFunc(slices.Clone(voters), func(voter uint64) bool {
		return voter == r.log.MemberID || !m.isObsolete(voter)
	})
	downIndex := slices.IndexFunc(obsolete, func(voter uint64) bool { return !r.hasMemberFlag(voter, flagRecovered) })
	promotion := newChange(raftpb.ConfChangeAddNode, learner)
	switch {
	case len(voters) < len(r.getReplicaNames()) && downIndex < 0:
		m.proposeChange(promotion)
	case len(obsolete) > 0 && downIndex < 0 && r.hasMemberFlag(learner, flagLacksFiles) &&
		!r.hasMemberFlag(obsolete[0], flagLacksFiles):
		// A whole copy of history stays until its successor is one.
	case len(obsolete) > 0:
		// A joint change swaps the two at once, so the number of failures tolerated never drops.
		m.proposeChange(promotion, newChange(raftpb.ConfChangeRemoveNode, obsolete[max(downIndex, 0)]))
	}
}

func newChange(kind raftpb.ConfChangeType, member uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(member)}
}

// proposeChange ignores a refusal, because proposeNextChange runs again.
func (m *membershipReconciler) proposeChange(changes ...*raftpb.ConfChangeSingle) {
	_ = m.replica.raft.getForInput().ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes})
}

// deleteReplicaIfMoved deletes a replica that the topology has moved, once the site's leader
// reports a full set of voters without it, and none of those can need its sealed files.
func (m *membershipReconciler) deleteReplicaIfMoved() {
	r, n := m.replica, m.replica.node
	names := r.getReplicaNames()
	isMoved := len(names) > 0 && !slices.Contains(names, n.options.Name)
	if !isMoved || r.election.getLeaderSilence() < deletionDelay || !r.isIdle() {
		return
	}
	isNeeded := slices.ContainsFunc(names, func(name string) bool {
		report, _ := r.getRecentReport(n.findPeer(name))
		return report.has(flagLacksFiles)
	})
	if isNeeded || !slices.ContainsFunc(n.peers, m.isRemovalConfirmedBy) {
		return
	}
	r.logger.Info("deleting the replica, which has moved to another node")
	n.deleteReplica(r)
}

// deleteReplica removes r, which must have no running job, with its log and its store.
func (n *Node) deleteReplica(r *replica) {
	n.replicas = slices.DeleteFunc(n.replicas, func(other *replica) bool { return other == r })
	delete(n.replicasBySite, r.site)
	n.placementVersion++
	n.publisher.deletionVersion = n.publisher.version + 1
	r.cancelRequests(r.newUnavailableError())
	r.journal.reset(0)
	r.appender.resetLog(storage.Snapshot{})
	n.disk.DeleteLog(r.log)
}

func (m *membershipReconciler) isRemovalConfirmedBy(p *peer) bool {
	r := m.replica
	report, _ := r.getRecentReport(p)
	isLeader := report.has(flagLeader) && (report.lineage == r.log.Lineage || !r.hasData())
	return isLeader && report.membership.Index >= r.getMembership().Index &&
		len(report.membership.Voters) >= len(r.getReplicaNames()) && !hasMember(report.membership, r.log.MemberID)
}

package core

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// reconcileMembers moves the leader's configuration one step toward the topology. A replica
// joins as a learner, and replaces an obsolete voter once it has caught up.
func (r *replica) reconcileMembers() {
	site, found := r.node.topology.FindSite(r.site)
	membership := r.dispatched.Membership
	if !found || r.node.stopping || len(membership.Outgoing) > 0 || r.dispatched.Term != r.term || r.appliedIndex < r.log.LastChangeIndex {
		return
	}
	isObsolete := func(member uint64) bool {
		name := r.node.getNodeName(member)
		current := r.getCurrentMember(name)
		return !slices.Contains(site.Replicas, name) || current != 0 && current != member
	}
	if index := slices.IndexFunc(membership.Learners, isObsolete); index >= 0 {
		r.proposeChange(newChange(raftpb.ConfChangeRemoveNode, membership.Learners[index]))
		return
	}
	for _, name := range site.Replicas {
		if member := r.getCurrentMember(name); member != 0 && !membership.IsVoter(member) && !slices.Contains(membership.Learners, member) {
			r.proposeChange(newChange(raftpb.ConfChangeAddLearnerNode, member))
			return
		}
	}
	// The leader never removes itself: it hands over first. A voter that is down goes before one that is up.
	obsolete := slices.DeleteFunc(slices.Clone(membership.Voters), func(voter uint64) bool { return voter == r.log.MemberID || !isObsolete(voter) })
	downIndex := slices.IndexFunc(obsolete, func(voter uint64) bool { return !r.hasMemberFlag(voter, flagRecovered) })
	learnerIndex := slices.IndexFunc(membership.Learners, func(learner uint64) bool {
		return r.hasMemberFlag(learner, flagReady) && r.getProgress(learner).State == tracker.StateReplicate
	})
	if learnerIndex < 0 {
		return
	}
	// A joint change swaps the two at once, so the number of failures tolerated never drops.
	switch promotion := newChange(raftpb.ConfChangeAddNode, membership.Learners[learnerIndex]); {
	case len(membership.Voters) < len(site.Replicas) && downIndex < 0:
		r.proposeChange(promotion)
	case len(obsolete) > 0:
		r.proposeChange(promotion, newChange(raftpb.ConfChangeRemoveNode, obsolete[max(downIndex, 0)]))
	}
}

// getCurrentMember returns the member ID that the node called name uses now, or 0 if it is unknown.
func (r *replica) getCurrentMember(name string) uint64 {
	if name == r.node.options.Name {
		return r.log.MemberID
	}
	if report, _ := r.getRecentReport(r.node.findPeer(name)); isMemberOn(report.memberID, name) && !r.isForeign(report) {
		return report.memberID
	}
	return 0
}

func newChange(kind raftpb.ConfChangeType, member uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(member)}
}

func (r *replica) proposeChange(changes ...*raftpb.ConfChangeSingle) {
	_ = r.getRaftForInput().ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes}) // a dropped change is proposed again
}

// considerDeletion deletes a replica that the topology has moved, once the site's leader
// reports a full set of voters without it.
func (r *replica) considerDeletion() {
	n := r.node
	site, found := n.topology.FindSite(r.site)
	if !found || slices.Contains(site.Replicas, n.options.Name) || n.uptime-r.election.leaderHeardAt < deletionDelay || !r.isIdle() {
		return
	}
	if !slices.ContainsFunc(n.peers, func(p *peer) bool {
		report, _ := r.getRecentReport(p)
		membership := report.membership
		return report.has(flagLeader) && (report.lineage == r.log.Lineage || !r.hasData()) && membership.Index >= r.dispatched.Membership.Index &&
			len(membership.Voters) >= len(site.Replicas) && !membership.IsVoter(r.log.MemberID) && !slices.Contains(membership.Learners, r.log.MemberID)
	}) {
		return
	}
	r.logger.Info("deleting the replica, which has moved to another node")
	n.replicas = slices.DeleteFunc(n.replicas, func(other *replica) bool { return other == r })
	r.cancelRequests(r.newUnavailableError())
	r.resetLog(storage.Snapshot{})
	n.disk.DeleteLog(r.log)
}

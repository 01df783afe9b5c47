package core

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
)

// GetStatus describes site's replica on this node.
func (n *Node) GetStatus(now time.Duration, site string) Status {
	r, err := n.getReplica(now, site)
	if err != nil {
		return Status{Site: site, Reason: err.Error()}
	}
	status := Status{
		Site: site, Role: r.getRole(), IsLeader: r.isLeader(), Ready: r.isReady() && r.hasRedundancy() && r.isAdmitted(),
		Term: r.term, CommitIndex: r.log.Commit, AppliedIndex: r.appliedIndex, SnapshotIndex: r.log.Snapshot.Index,
		Members: r.listMembers(), Counters: r.counters, Era: n.clock.GetEra(),
	}
	if r.leader != raft.None {
		status.Leader = n.getNodeName(r.leader)
	}
	if !status.Ready {
		status.Reason = r.getUnreadyReason()
	}
	return status
}

// String returns the node's name and the member ID's random part.
func (m Member) String() string {
	if m.Learner {
		return fmt.Sprintf("%s/%08x(learner)", m.Node, uint32(m.ID))
	}
	return fmt.Sprintf("%s/%08x", m.Node, uint32(m.ID))
}

func (r *replica) getRole() string {
	switch {
	case r.recovery != nil:
		return RoleRecovering
	case r.isLeader():
		return RoleLeader
	case !r.dispatched.Membership.IsVoter(r.log.MemberID):
		return RoleLearner
	case r.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// listMembers caches its result, because the link asks for the status with every datagram.
func (r *replica) listMembers() []Member {
	if r.members != nil {
		return r.members
	}
	membership := r.dispatched.Membership
	var members []Member
	for _, id := range append(membership.GetAllVoters(), membership.Learners...) {
		members = append(members, Member{Node: r.node.getNodeName(id), ID: id, Learner: !membership.IsVoter(id)})
	}
	slices.SortStableFunc(members, func(a, b Member) int { return strings.Compare(a.Node, b.Node) })
	r.members = members
	return members
}

func (r *replica) getApplyLagMs() int64 { return r.node.clock.GetTimeMs(r.node.now) - r.appliedTimeMs }

// mayServe reports whether a barrier has a chance to pass soon.
func (r *replica) mayServe() bool {
	return r.recovery == nil && r.hasData() && r.node.clock.IsSynchronized() && r.appliedEra == r.node.clock.GetEra() &&
		r.getApplyLagMs() <= maxApplyLagMs+barrierTimeout.Milliseconds()
}

func (r *replica) isReady() bool {
	return r.mayServe() && r.leader != raft.None && r.getApplyLagMs() <= maxApplyLagMs
}

// isAdmitted reports whether the replica is a voter and its node's previous member ID is gone.
// Until then the site cannot lose another disk, so whoever waits for readiness must keep waiting.
func (r *replica) isAdmitted() bool {
	return r.dispatched.Membership.IsVoter(r.log.MemberID) && !slices.ContainsFunc(r.listMembers(), func(member Member) bool {
		return member.Node == r.node.options.Name && member.ID != r.log.MemberID
	})
}

func (r *replica) newUnavailableError() error {
	return fmt.Errorf("%w: site %s on %s: %s", ErrUnavailable, r.site, r.node.options.Name, r.getUnreadyReason())
}

func (r *replica) getUnreadyReason() string {
	switch foreign := r.findForeignPeer(); {
	case foreign != "" && (r.leader == raft.None || !r.hasRedundancy()):
		return fmt.Sprintf("this node and %s hold data of different deployments; empty the data directory that is wrong", foreign)
	case r.isAwaitingAnswers():
		return fmt.Sprintf("restarted, and cannot verify its disk until %s answers; if that machine is lost, replace it in the topology",
			strings.Join(r.listMissingAnswers(), " and "))
	case r.receiver != nil || r.heldAppends != nil:
		return "receiving a snapshot with the site's history"
	case r.recovery != nil:
		return fmt.Sprintf("restarted, and has log entry %d of at least %d", r.log.Last.Index, r.recovery.floor.Index)
	case !r.hasData():
		_, reason := r.findBootstrapVoters()
		return reason
	case !r.node.clock.IsSynchronized():
		return "cluster time is unknown until a running node or three wall clocks are heard"
	case r.leader == raft.None:
		return r.explainMissingLeader()
	case r.node.isDiskSlow():
		return fmt.Sprintf("a write to the disk has taken %v so far", r.node.getWriteDuration().Round(time.Second))
	case !r.hasRedundancy():
		return "the site has one voter, and accepts data once a second replica has copied it"
	case r.isReady():
		return "up to date, and waiting to become this node's only voter"
	default:
		return fmt.Sprintf("catching up: has applied entry %d of at least %d", r.appliedIndex, r.log.Commit)
	}
}

func (r *replica) findForeignPeer() string {
	for _, p := range r.node.peers {
		if report, _ := r.getRecentReport(p); r.isForeign(report) {
			return p.name
		}
	}
	return ""
}

func (r *replica) explainMissingLeader() string {
	voters := r.dispatched.Membership.Voters
	var lost, silent []string
	for _, voter := range voters {
		name := r.node.getNodeName(voter)
		_, listed := r.node.topology.FindNode(name)
		switch current := r.getCurrentMember(name); {
		case current == 0 && listed:
			silent = append(silent, name)
		case current != voter:
			lost = append(lost, name)
		}
	}
	switch {
	case 2*len(lost) >= len(voters):
		return fmt.Sprintf("no quorum is possible, because the replicas on %s are lost; see `twinsync recover --help`", strings.Join(lost, " and "))
	case len(silent) > 0:
		return "no leader, and no contact with " + strings.Join(silent, " and ")
	default:
		return "no leader yet"
	}
}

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
		Site:           site,
		Role:           r.getRole(),
		IsLeader:       r.raft.isLeader(),
		Era:            n.clock.GetEra(),
		Term:           r.raft.term,
		CommitIndex:    r.log.Commit,
		AppliedIndex:   r.applier.index,
		VerifiedIndex:  r.verifier.verified.index,
		SnapshotIndex:  r.log.Snapshot.Index,
		Members:        r.membership.listMembers(),
		Counters:       r.counters,
		HasAgreedState: r.applier.hasAgreedState(),
	}
	if r.raft.hasLeader() {
		status.Leader = n.getNodeName(r.raft.leader)
	}
	status.Ready = r.isReadyVoter()
	if !status.Ready {
		status.Reason = statusExplainer{r}.explainUnready()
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
	case r.recovery.state != recovered:
		return RoleRecovering
	case r.raft.isLeader():
		return RoleLeader
	case !r.getMembership().IsVoter(r.log.MemberID):
		return RoleLearner
	case r.raft.role == raft.StateFollower:
		return RoleFollower
	default:
		return RoleCandidate
	}
}

// mayServe reports whether a barrier has a chance to pass soon. The state machine must have
// entered the clock's era, or its ages would be differences between two eras.
func (r *replica) mayServe() bool {
	return r.hasUsableState() && r.applier.getLagMs() <= maxApplyLagMs+barrierTimeout.Milliseconds()
}

func (r *replica) hasUsableState() bool {
	if r.err != nil || r.applier.isSuspended && r.isPlanned() {
		return false
	}
	clock := r.node.clock
	return r.recovery.state == recovered && r.applier.hasAgreedState() && clock.IsSynchronized() &&
		r.applier.era == clock.GetEra()
}

func (r *replica) isReady() bool {
	return r.mayServe() && r.raft.hasLeader() && r.verifier.getLagMs() <= maxApplyLagMs
}

func (r *replica) isReadyVoter() bool { return r.isReady() && r.isUsableVoter() }

func (r *replica) isUsableVoter() bool {
	return r.hasRedundancy() && r.isSoleMemberOnNode() && !r.isSlow() && !r.exclusion.isExcludedByPeer()
}

// isSoleMemberOnNode reports whether the replica is a voter and its node's previous member ID is gone.
// Until then the site cannot lose another disk, so whoever waits for readiness must keep waiting.
func (r *replica) isSoleMemberOnNode() bool {
	isPrevious := func(member Member) bool { return member.Node == r.node.options.Name && member.ID != r.log.MemberID }
	return r.getMembership().IsVoter(r.log.MemberID) && !slices.ContainsFunc(r.membership.listMembers(), isPrevious)
}

func (r *replica) newUnavailableError() error {
	reason := statusExplainer{r}.explainUnready()
	return fmt.Errorf("%w: site %s on %s: %s", r.findUnavailableCause(), r.site, r.node.options.Name, reason)
}

// findUnavailableCause returns the ErrUnavailable that says where a refused read should go.
func (r *replica) findUnavailableCause() error {
	if r.isDiskSlow() {
		return ErrDiskSlow
	}
	cause := ErrUnavailable
	for _, p := range r.node.peers {
		if report, _ := r.getRecentReport(p); !report.has(flagReady) || r.lineage.isForeign(report) {
			continue
		}
		isIntact := r.recovery.state == recovered && r.applier.hasAgreedState()
		if r.err == nil && (isIntact || r.isMoveTarget()) && r.node.isResponsive(p) {
			return ErrCutOff
		}
		cause = ErrPeerReady
	}
	return cause
}

// isMoveTarget reports whether the site has no voter on this node. The node then forwards the site's requests, as it
// did before the move.
func (r *replica) isMoveTarget() bool {
	return !slices.ContainsFunc(r.node.findNewestMembership(r.site).GetAllVoters(), func(voter uint64) bool {
		return isMemberOn(voter, r.node.options.Name)
	})
}

func joinNames(names []string) string { return strings.Join(names, " and ") }

// statusExplainer words a replica's state for an operator.
type statusExplainer struct{ replica *replica }

func (e statusExplainer) explainUnready() string {
	r := e.replica
	switch foreign := e.findForeignPeer(); {
	case r.err != nil:
		return r.err.Error()
	case foreign != "" && (!r.raft.hasLeader() || !r.hasRedundancy()):
		return fmt.Sprintf("this node and %s hold data of different deployments; "+
			"empty the data directory that is wrong", foreign)
	case r.recovery.state == awaitingAnswers &&
		(len(r.recovery.listMissingAnswers()) == 0 || len(r.recovery.getNewestMembership().GetAllVoters()) == 1):
		return "the site has no other voter, and accepts data once a second twin has started and copied it" +
			e.nameSecondVoter()
	case r.recovery.state == awaitingAnswers:
		return fmt.Sprintf("restarted, and cannot verify its disk until %s answers; "+
			"if that machine is lost, replace it in the topology, and start the replacement",
			joinNames(r.recovery.listMissingAnswers()))
	case r.exclusion.explainBlockage() != "":
		return r.exclusion.explainBlockage()
	case r.receiver.spaceErr != nil:
		return "the last snapshot transfer failed: " + r.receiver.spaceErr.Error()
	case r.receiver.isActive() || r.appender.state == installingSnapshot:
		return "receiving a snapshot with the site's history"
	case r.recovery.state == catchingUp:
		return fmt.Sprintf("restarted, and has log entry %d of at least %d", r.log.Last.Index, r.recovery.floor.Index)
	case !r.hasData():
		_, reason := r.lineage.findBootstrapVoters()
		return reason
	case !r.node.clock.IsSynchronized():
		return "cluster time is unknown until three wall clocks are heard, or a running node with a steady round " +
			"trip below 1s"
	case !r.raft.hasLeader():
		return e.explainMissingLeader()
	case r.verifier.isOutvoted:
		return "its state differs from that of both other replicas, and it waits to copy a ready leader"
	case r.applier.isDiverged():
		return "its state can differ after the upgrade, and it waits for its turn to copy a ready leader; " +
			"if no replica is ready, see `twinsync recover --help`"
	case r.node.getWriteLatency() > slowDelay:
		return fmt.Sprintf("a write to the disk has taken %v", r.node.getWriteLatency().Round(TickInterval))
	case r.isPathSlow():
		return fmt.Sprintf("its peers take over %v to answer it, and at most half as long to answer each other; "+
			"check its network", slowDelay)
	case !r.hasRedundancy():
		return "the site has one voter, and accepts data once a second replica has copied it" + e.nameSecondVoter()
	case r.isReady() && r.exclusion.isExcludedByPeer():
		return "up to date, and waiting to be readmitted by both other twins"
	case r.isReady():
		return "up to date, and waiting to become this node's only voter"
	case r.applier.getLagMs() <= maxApplyLagMs && r.verifier.getLagMs() > maxApplyLagMs:
		return r.verifier.explainLag()
	default:
		return fmt.Sprintf("catching up: has applied entry %d of at least %d", r.applier.index, r.log.Commit)
	}
}

// nameSecondVoter returns a clause on the twins that the only voter waits for, or "" on another replica.
func (e statusExplainer) nameSecondVoter() string {
	r := e.replica
	names := slices.DeleteFunc(slices.Clone(r.getReplicaNames()), func(name string) bool {
		return !r.mayBeSecondVoter(name)
	})
	if len(names) == 0 || !r.getMembership().IsVoter(r.log.MemberID) {
		return ""
	}
	return fmt.Sprintf("; start %s, empty if need be", joinNames(names))
}

func (e statusExplainer) findForeignPeer() string {
	r := e.replica
	for _, p := range r.node.peers {
		if report, _ := r.getRecentReport(p); r.lineage.isForeign(report) {
			return p.name
		}
	}
	return ""
}

func (e statusExplainer) explainMissingLeader() string {
	r, voters := e.replica, e.replica.getMembership().Voters
	var lost, unreachable []string
	for _, voter := range voters {
		name := r.node.getNodeName(voter)
		_, isListed := r.node.topology.FindNode(name)
		switch current := r.membership.getCurrentMember(name); {
		case current == 0 && isListed:
			unreachable = append(unreachable, name)
		case current != voter:
			lost = append(lost, name)
		}
	}
	switch {
	case 2*len(lost) >= len(voters):
		return fmt.Sprintf("no quorum is possible, because the replicas on %s are lost; see `twinsync recover --help`",
			joinNames(lost))
	case len(unreachable) > 0:
		return "no leader, and no contact with " + joinNames(unreachable)
	default:
		return "no leader yet"
	}
}

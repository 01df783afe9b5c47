package core

import "twinsync.example/twinsync/internal/shore/cluster/storage"

// A replica that has stopped cleanly needs only one peer's answer. Its last write names one other voter, and that
// voter's count of this node's processes. A disk with that record holds every promise up to the stop. Any later process
// needed that voter's answer before it could promise more, with or without the record, and so raised the count. If the
// count has risen by one, for this process, the disk is therefore not old.

// hasStableMembership reports whether the site has three voters, and no change of them is in the log. Then none can be
// committed while this replica is down without entering both others' logs.
func (r *replica) hasStableMembership() bool {
	membership := r.getMembership()
	return len(membership.Voters) == 3 && len(membership.Outgoing) == 0 && membership.IsVoter(r.log.MemberID) &&
		r.log.LastChangeIndex <= membership.Index
}

// SealCleanStop returns the node's last write. It must have stopped without a fault, and no job may be running.
func (n *Node) SealCleanStop() storage.Write {
	for _, r := range n.replicas {
		if r.err != nil || r.recovery.state != recovered || r.appender.state != appending || !r.hasStableMembership() {
			continue
		}
		if witness := r.chooseCleanStopWitness(); witness != 0 {
			r.log.SetCleanStop(storage.CleanStop{
				Witness: witness, ProcessCount: n.findMemberPeer(witness).ownProcessCount,
				MembershipIndex: r.getMembership().Index,
			})
			r.logger.Info("stopping cleanly; the next start needs only the witness, if that keeps running",
				"witness", n.getNodeName(witness))
		}
	}
	return n.disk.Seal(n.clock.GetState(n.now))
}

// chooseCleanStopWitness returns another voter that is running, or 0. The proof needs only that voter's process count,
// so one whose last report predates its recovery serves too.
func (r *replica) chooseCleanStopWitness() (witness uint64) {
	for _, voter := range r.getMembership().Voters {
		if r.exclusion.isExcluded(r.node.findMemberPeer(voter)) {
			continue // the next process must learn its promise from the partner's answer
		}
		if r.hasMemberFlag(voter, flagRecovered) {
			return voter
		}
		if report, _ := r.getRecentReport(r.node.findMemberPeer(voter)); report.memberID == voter {
			witness = voter
		}
	}
	return witness
}

// provesCleanStop reports whether p's answer shows that no process has run since the disk's clean stop.
func (c *recovery) provesCleanStop(p *peer, answer report) bool {
	stop := c.replica.log.CleanStop
	return stop.Witness != 0 && answer.memberID == stop.Witness && p.ownProcessCount == stop.ProcessCount+1 &&
		max(answer.lastChangeIndex, answer.membership.Index) <= stop.MembershipIndex
}

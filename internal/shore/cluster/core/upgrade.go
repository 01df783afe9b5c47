package core

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// After an upgrade, each replica applies the earlier release's entries since its own snapshot with this release's
// logic, so the states can differ. Each replica takes a fingerprint where the log's version changes, the first
// fingerprint that a leader commits wins, and a replica with another one copies the site before it serves.

// advanceAgreement runs in the apply job, before the state machine applies entry.
func (a *applier) advanceAgreement(entry committedEntry) error {
	agreement := &a.jobAgreement
	if entry.applyVersion != agreement.ApplyVersion {
		digest := xxhash.NewWithSeed(agreement.Own)
		writeState, err := a.machine.Snapshot()
		if err == nil {
			err = writeState(digest)
		}
		if err != nil {
			return err
		}
		*agreement = storage.Agreement{
			ApplyVersion: entry.applyVersion, Own: max(digest.Sum64(), 1), IsPending: true,
			Capabilities: agreement.Capabilities,
		}
	}
	if entry.applyVersion != a.version && len(entry.Commands) > 0 {
		// Equal states do not prove that two releases have written the same to the store for these commands.
		agreement.Own = xxhash.Sum64(wire.AppendUint64(wire.AppendUint64(nil, agreement.Own), a.version))
	}
	switch {
	case entry.isSoleVoter:
		// After a restore or a forced recovery, every other replica copies this one.
		agreement.Agreed, agreement.IsPending = agreement.Own, false
	case agreement.IsPending && entry.fingerprint != 0:
		agreement.Agreed, agreement.IsPending = entry.fingerprint, false
	}
	return nil
}

// getProposedFingerprint returns the fingerprint for a leader's next entry, or 0.
func (a *applier) getProposedFingerprint() uint64 {
	if a.agreement.ApplyVersion == a.version && a.agreement.IsPending {
		return a.agreement.Own
	}
	return 0
}

func (a *applier) isDecided(agreement storage.Agreement) bool {
	return agreement.ApplyVersion == a.version && !agreement.IsPending
}

func (a *applier) isAgreementDecided() bool { return a.replica.hasData() && a.isDecided(a.agreement) }

// hasAgreedState is false both before the decision and for a diverged replica.
func (a *applier) hasAgreedState() bool {
	return a.isAgreementDecided() && !a.isDiverged()
}

func (a *applier) isDiverged() bool { return a.isDivergedByUpgrade() || a.replica.verifier.isOutvoted }

func (a *applier) isDivergedByUpgrade() bool {
	return a.isAgreementDecided() && a.agreement.Own != a.agreement.Agreed
}

// discardIfDiverged makes a diverged replica copy a ready leader. Its log is valid, so it votes until then. The site
// can lose one log at a time, so diverged voters go in the order of their member IDs.
func (l lineageTracker) discardIfDiverged() {
	r := l.replica
	getRequiredFlag := func(voter uint64) reportFlags {
		if voter < r.log.MemberID {
			return flagReady
		}
		return flagRecovered
	}
	if r.applier.isDiverged() && r.mayDiscardLog(getRequiredFlag) {
		r.logger.Warn("copying the site from the leader, because the states can differ",
			"is_upgrade", r.applier.isDivergedByUpgrade())
		l.discardLog(r.log.Lineage)
	}
}

// mayDiscardLog reports whether the replica is idle, has a ready leader, and is not needed for a quorum: it is no
// voter, or there are at least two others, and each reports the leader's membership and its required flag.
func (r *replica) mayDiscardLog(getRequiredFlag func(voter uint64) reportFlags) bool {
	if !slices.Contains(r.getReplicaNames(), r.node.options.Name) {
		return false // no leader would send it a copy
	}
	r.raft.processOutput()
	if !r.isIdle() || !r.hasMemberFlag(r.raft.leader, flagLeader) || !r.hasMemberFlag(r.raft.leader, flagReady) {
		return false
	}
	membership := r.node.findMemberPeer(r.raft.leader).findReport(r.site).membership
	if !membership.IsVoter(r.log.MemberID) {
		return true
	}
	isUnavailable := func(voter uint64) bool {
		return voter != r.log.MemberID && (!r.hasMemberFlag(voter, getRequiredFlag(voter)) ||
			r.node.findMemberPeer(voter).findReport(r.site).membership.Index != membership.Index)
	}
	return len(membership.Voters) > 2 && len(membership.Outgoing) == 0 &&
		!slices.ContainsFunc(membership.Voters, isUnavailable)
}

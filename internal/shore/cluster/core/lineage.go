package core

import (
	"cmp"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// bootstrapIndex is the index of a site's initial snapshot. No log holds an entry at it, so every
// other replica starts from a snapshot transfer.
const bootstrapIndex = 1

// lineageTracker creates a site's first lineage, and decides which lineage the replica follows.
// Its state is storage.Metadata.Lineage.
type lineageTracker struct{ replica *replica }

// findBootstrapVoters returns the initial voters of a new site, or the reason why the site must
// not be created now. Every node in the topology must have denied having data, because an empty
// disk cannot tell a new site from a lost one, and no running node that has left it may have any.
func (l lineageTracker) findBootstrapVoters() (voters []uint64, reason string) {
	r, n := l.replica, l.replica.node
	for _, p := range n.peers {
		if report, _ := r.getRecentReport(p); report.last.Index > 0 {
			return nil, fmt.Sprintf("waiting for a leader to send the site's data, which %s has", p.name)
		}
	}
	for _, node := range n.topology.Nodes {
		report, isRecent := r.getReport(), true
		if p := n.findPeer(node.Name); p != nil {
			report, isRecent = r.getRecentReport(p)
			isRecent = isRecent && p.generation == n.topology.Generation &&
				p.state.placementVersion == n.planned.Placement.Version
		}
		switch isReplica := slices.Contains(r.getReplicaNames(), node.Name); {
		case report.last.Index > 0:
			return nil, "receiving the site's data"
		case report.has(flagWasDiscarded) && (report.lineage != storage.Lineage{} || !l.hasIntactMajority()):
			reason = fmt.Sprintf("has no data, and %s has lost its copy, or has not received or restored one; "+
				"if no other node has one, restore a backup", node.Name)
		case !isRecent || isReplica && report.memberID == 0:
			reason = fmt.Sprintf("has no data, and %s has not said whether it has any", node.Name)
		case isReplica:
			voters = append(voters, report.memberID)
		}
	}
	if reason != "" {
		return nil, reason
	}
	slices.Sort(voters)
	return voters, "the site is being created"
}

// hasIntactMajority reports whether most of the site's nodes hold other sites' data and have discarded none of this
// one. Their denial then outweighs a node that has set its database aside and cannot tell which sites that held.
func (l lineageTracker) hasIntactMajority() bool {
	r, n := l.replica, l.replica.node
	names, intactCount := r.getReplicaNames(), 0
	for _, name := range names {
		isIntact := !r.log.WasDiscarded && slices.ContainsFunc(n.replicas, (*replica).hasData)
		if p := n.findPeer(name); p != nil {
			isIntact = !p.findReport(r.site).has(flagWasDiscarded) &&
				slices.ContainsFunc(p.reports, func(other report) bool { return other.last.Index > 0 })
		}
		if isIntact {
			intactCount++
		}
	}
	return 2*intactCount > len(names)
}

// bootstrapIfNew creates a new site on its first replica.
func (l lineageTracker) bootstrapIfNew() {
	r, names := l.replica, l.replica.getReplicaNames()
	isFirstReplica := len(names) > 0 && names[0] == r.node.options.Name
	if r.hasData() || !isFirstReplica || !r.node.clock.IsSynchronized() || !r.isIdle() {
		return
	}
	voters, _ := l.findBootstrapVoters()
	if voters == nil {
		return
	}
	r.logger.Info("creating the site: no node has data for it")
	r.recovery.becomeRecovered()
	l.reset(storage.Lineage{Origin: r.node.random.Uint64()}, storage.Snapshot{
		Position:   storage.Position{Term: 1, Index: bootstrapIndex},
		Membership: storage.Membership{Index: bootstrapIndex, Voters: voters},
	})
	r.raft.start()
}

// createLog returns the log of a site that is new on this node. A store without a log is from an interrupted restore.
func (n *Node) createLog(site string) *storage.Log {
	log := n.disk.CreateLog(site)
	isEmpty, err := log.IsStoreEmpty()
	if err != nil {
		n.Fail(err)
	} else if !isEmpty {
		markExisting(log, n.random.Uint64())
	}
	return log
}

// recordMove makes the target of a move remember that the site exists, since the operator can delete its sources.
func (l lineageTracker) recordMove(p *peer, received report) {
	r := l.replica
	if !r.hasData() && !r.log.WasDiscarded && received.has(flagHasCommitted) && !p.isForeign &&
		!slices.Contains(r.getReplicaNames(), p.name) && l.accept(received.lineage) {
		markExisting(r.log, received.lineage.Origin)
	}
}

// reset starts lineage at snapshot, which has no state. No apply job may be running.
func (l lineageTracker) reset(lineage storage.Lineage, snapshot storage.Snapshot) {
	r := l.replica
	r.raft.processOutput()
	r.log.Lineage = lineage
	r.log.ClearAppliedMark()
	r.appender.resetLog(snapshot)
	r.applier.setDispatched(snapshot)
	r.applier.index, r.applier.timeMs = snapshot.Index, snapshot.TimeMs
	r.applier.agreement = storage.Agreement{ApplyVersion: r.applier.version}
	r.applier.jobAgreement = r.applier.agreement
	r.fastForward = fastForward{replica: r}
	r.verifier.resetState(snapshot.Index)
	clear(r.verifier.peers)
}

// accept reports whether a message of lineage is for this replica. One without data follows
// whichever lineage is active.
func (l lineageTracker) accept(lineage storage.Lineage) bool {
	r, own := l.replica, l.replica.log.Lineage
	isNewer := lineage.Origin != own.Origin || lineage.Generation > own.Generation
	if isNewer && !r.hasData() && !r.receiver.isActive() {
		r.log.Lineage = lineage
		r.log.MarkChanged()
	}
	return lineage == r.log.Lineage
}

// isForeign reports whether the peer holds another deployment's data for this site.
func (l lineageTracker) isForeign(peer report) bool {
	return l.replica.hasData() && peer.has(flagHasCommitted) && peer.lineage.Origin != l.replica.log.Lineage.Origin
}

// isSupersededBy reports whether the peer's lineage replaces this replica's: an operator has forced
// a recovery there, or the bootstrap here committed nothing and was repeated.
func (l lineageTracker) isSupersededBy(peer report) bool {
	r, own := l.replica, l.replica.log.Lineage
	if l.isForeign(peer) {
		return r.log.Commit <= bootstrapIndex
	}
	// A peer without data can name a lineage that no node holds any longer.
	isNewer := peer.lineage.Origin == own.Origin && peer.lineage.Generation > own.Generation
	return r.hasData() && isNewer && peer.last.Index > 0
}

func (l lineageTracker) discardIfSuperseded(peer report) {
	r := l.replica
	r.raft.processOutput()
	if !l.isSupersededBy(peer) || !r.isIdle() {
		return
	}
	r.logger.Warn("discarding the log, because a newer lineage of the site replaces it", "last_index", r.log.Last.Index)
	l.discardLog(peer.lineage)
	r.reads.failAll(r.newUnavailableError())
}

// discardLog makes the replica a new member without data. Its store stays until a leader sends a snapshot.
func (l lineageTracker) discardLog(lineage storage.Lineage) {
	r := l.replica
	l.reset(lineage, storage.Snapshot{})
	r.log.WasDiscarded = true
	r.counters.RejoinCount++
	r.recovery.takeNewMemberID()
}

// DiscardStoppedLog is discardLog for the replica of the stopped node called name.
func DiscardStoppedLog(log *storage.Log, name string, random uint32) {
	log.Reset(storage.Snapshot{})
	log.ClearAppliedMark()
	log.MemberID, log.WasDiscarded = newMemberID(name, random), true
}

// markExisting records in log, which has no data, that its site exists, so that no node creates it anew. The replica
// still follows whichever lineage is active.
func markExisting(log *storage.Log, random uint64) {
	log.WasDiscarded, log.Lineage.Origin = true, cmp.Or(log.Lineage.Origin, random, 1)
	log.MarkChanged()
}

// PreventCreation is markExisting for the stopped node called name.
func PreventCreation(log *storage.Log, name string, random uint64) {
	DiscardStoppedLog(log, name, uint32(random))
	markExisting(log, random)
}

// AdoptBackup makes log, which has no data, the only voter of a new lineage that starts at
// snapshot. The site's other replicas then copy it.
func AdoptBackup(log *storage.Log, name string, snapshot storage.Snapshot, random uint64) {
	log.MemberID, log.Vote = newMemberID(name, uint32(random)), 0
	log.Lineage = storage.Lineage{Origin: random, Generation: 1}
	snapshot.Membership = storage.Membership{Index: snapshot.Index, Voters: []uint64{log.MemberID}}
	log.Reset(snapshot)
}

// SupersedeWithBackup is AdoptBackup with a lineage that outranks log's, whose replicas then discard their data.
func SupersedeWithBackup(log *storage.Log, name string, snapshot storage.Snapshot, wallMs int64, random uint64) {
	previous := log.Lineage
	AdoptBackup(log, name, snapshot, random)
	log.Lineage = newSupersedingLineage(previous, wallMs, uint32(random>>32))
}

func newSupersedingLineage(previous storage.Lineage, wallMs int64, random uint32) storage.Lineage {
	const maxRankS = 1<<32 - 1<<16
	rank := max(previous.Generation>>32+1, uint64(min(max(wallMs/1000, 0), maxRankS)))
	return storage.Lineage{Origin: previous.Origin, Generation: rank<<32 | uint64(random)}
}

// ForceRecovery makes the stopped replica that owns log the only voter of a new lineage, which
// the other replicas then copy. Whatever they committed without this replica is lost. wallMs lets
// this recovery outrank an earlier one on another node, which log does not know of.
func ForceRecovery(log *storage.Log, wallMs int64, random uint32) error {
	// A deposed leader appends commands that rely on what its successor has acknowledged, which this log
	// lacks. A follower's entries are on a quorum, and can have been acknowledged before it learned so.
	if isFollower := log.Last.Term == log.CurrentTerm && log.Vote != log.MemberID; !isFollower {
		if err := log.DiscardUnconfirmed(); err != nil {
			return err
		}
	}
	log.Lineage = newSupersedingLineage(log.Lineage, wallMs, random)
	log.Commit = log.Last.Index
	log.Snapshot.Membership = storage.Membership{Index: log.Last.Index, Voters: []uint64{log.MemberID}}
	log.MarkChanged()
	return nil
}

package core

import (
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// bootstrapIndex is the index of a site's initial snapshot. No log holds an entry at it, so every
// other replica starts from a snapshot transfer.
const bootstrapIndex = 1

func (r *replica) hasData() bool { return r.dispatched.Index > 0 }

// findBootstrapVoters returns the initial voters of a new site, or the reason why the site must
// not be created now. Every node in the topology must have denied having data, because an empty
// disk cannot tell a new site from a lost one.
func (r *replica) findBootstrapVoters() (voters []uint64, reason string) {
	n := r.node
	site, _ := n.topology.FindSite(r.site)
	for _, node := range n.topology.Nodes {
		report, recent := r.getReport(), true
		if p := n.findPeer(node.Name); p != nil {
			report, recent = r.getRecentReport(p)
			recent = recent && p.generation == n.topology.Generation
		}
		switch isReplica := slices.Contains(site.Replicas, node.Name); {
		case report.last.Index > 0:
			return nil, fmt.Sprintf("waiting for a leader to send the site's data, which %s has", node.Name)
		case report.has(flagWasDiscarded):
			reason = fmt.Sprintf("has no data, and %s has lost its copy; if no other node has one, restore a backup", node.Name)
		case !recent || isReplica && report.memberID == 0:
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

// considerBootstrap creates a new site on its first replica.
func (r *replica) considerBootstrap() {
	site, found := r.node.topology.FindSite(r.site)
	if r.hasData() || !found || site.Replicas[0] != r.node.options.Name || !r.node.clock.IsSynchronized() || !r.isIdle() {
		return
	}
	voters, _ := r.findBootstrapVoters()
	if voters == nil {
		return
	}
	r.logger.Info("creating the site: no node has data for it")
	r.recovery = nil
	r.resetLineage(storage.Lineage{Origin: r.node.random.Uint64()}, storage.Snapshot{
		Position:   storage.Position{Term: 1, Index: bootstrapIndex},
		Membership: storage.Membership{Index: bootstrapIndex, Voters: voters},
	})
	r.startRaft()
}

func (r *replica) resetLineage(lineage storage.Lineage, snapshot storage.Snapshot) {
	r.processOutput()
	r.log.Lineage = lineage
	r.resetLog(snapshot)
	r.dispatched, r.members, r.appliedIndex, r.appliedTimeMs = snapshot, nil, snapshot.Index, snapshot.TimeMs
}

// acceptLineage reports whether a message of lineage is for this replica. One without data
// follows whichever lineage is active.
func (r *replica) acceptLineage(lineage storage.Lineage) bool {
	own := r.log.Lineage
	if lineage != own && !r.hasData() && r.receiver == nil && (lineage.Origin != own.Origin || lineage.Generation > own.Generation) {
		r.log.Lineage = lineage
		r.log.MarkChanged()
	}
	return lineage == r.log.Lineage
}

// isForeign reports whether the peer holds another deployment's data for this site.
func (r *replica) isForeign(peer report) bool {
	return r.hasData() && peer.has(flagHasCommitted) && peer.lineage.Origin != r.log.Lineage.Origin
}

// isSuperseded reports whether the peer's lineage replaces this replica's: an operator has forced
// a recovery there, or the bootstrap here committed nothing and was repeated.
func (r *replica) isSuperseded(peer report) bool {
	if r.isForeign(peer) {
		return r.log.Commit <= bootstrapIndex
	}
	return r.hasData() && peer.lineage.Origin == r.log.Lineage.Origin && peer.lineage.Generation > r.log.Lineage.Generation
}

func (r *replica) compareLineage(peer report) {
	if r.processOutput(); !r.isSuperseded(peer) || !r.isIdle() {
		return
	}
	r.logger.Warn("discarding the log, because a newer lineage of the site replaces it", "last_index", r.log.Last.Index)
	r.discardLog(peer.lineage)
	r.failBarriers(func(*barrier) error { return r.newUnavailableError() })
}

// discardLog makes the replica a new member without data. Its store stays until a snapshot replaces it.
func (r *replica) discardLog(lineage storage.Lineage) {
	r.resetLineage(lineage, storage.Snapshot{})
	r.log.WasDiscarded = true
	r.counters.RejoinCount++
	r.takeNewMemberID()
}

// AdoptBackup makes log, which has no data, the only voter of a new lineage that starts at
// snapshot. The site's other replicas then copy it.
func AdoptBackup(log *storage.Log, name string, snapshot storage.Snapshot, random uint64) {
	log.MemberID, log.Vote = newMemberID(name, uint32(random)), 0
	log.Lineage = storage.Lineage{Origin: random, Generation: 1}
	snapshot.Membership = storage.Membership{Index: snapshot.Index, Voters: []uint64{log.MemberID}}
	log.Reset(snapshot)
}

// ForceRecovery makes the stopped replica that owns log the only voter of a new lineage, which
// the other replicas then copy. Whatever they committed without this replica is lost.
func ForceRecovery(log *storage.Log, random uint32) {
	log.Lineage.Generation = (log.Lineage.Generation>>32+1)<<32 | uint64(random)
	log.Commit = log.Last.Index
	log.Snapshot.Membership = storage.Membership{Index: log.Last.Index, Voters: []uint64{log.MemberID}}
	log.MarkChanged()
}

package core

import (
	"hash/crc32"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// maxRetentionFactor bounds the log that a leader keeps for a follower that is catching up, as a
// multiple of Options.RetainedEntryCount.
const maxRetentionFactor = 8

// snapshotter takes a replica's snapshots, one at a time, and truncates its log.
type snapshotter struct {
	replica *replica
	// queue writes and removes snapshot files.
	queue jobQueue
	// period is the number of the snapshot interval, in cluster time, that was last seen.
	period    int64
	isRunning bool
	// isQueued means that the replica waits in Node.snapshots.
	isQueued bool
	// The exports that wait for the snapshot in progress, and for the next one.
	running, requested []ExportCallback
	// unverified is the snapshot in progress, from the end of its write until it is adopted or dropped.
	unverified *writtenSnapshot
	replay     replayLimit
}

type writtenSnapshot struct {
	storage.Snapshot
	exports []*storage.Export
	// lastEntryIndex is that of the last entry that can have changed the state.
	lastEntryIndex uint64
	// deadline is an uptime.
	deadline time.Duration
}

// Export takes a snapshot of site and passes it to callback, together with the store at the same
// log position. The callback runs inside this or a later call on the node, and must not call the node.
func (n *Node) Export(now time.Duration, site string, callback ExportCallback) {
	switch r, err := n.getReplica(now, site); {
	case err != nil:
		callback(nil, err)
	case !r.hasData():
		callback(nil, r.newUnavailableError())
	default:
		r.snapshots.requestExport(callback)
	}
}

func (s *snapshotter) requestExport(callback ExportCallback) {
	s.requested = append(s.requested, callback)
	s.replica.markDirty()
}

func (s *snapshotter) cancelExports(err error) {
	for _, callback := range slices.Concat(s.running, s.requested) {
		callback(nil, err)
	}
	s.running, s.requested = nil, nil
}

// getPeriod spreads the replicas of a site evenly over the interval, and the sites at random.
func (s *snapshotter) getPeriod() int64 {
	n, names := s.replica.node, s.replica.getReplicaNames()
	intervalMs := max(n.options.SnapshotInterval.Milliseconds(), 1)
	rank := int64(slices.Index(names, n.options.Name))
	phaseMs := int64(crc32.ChecksumIEEE([]byte(s.replica.site))) + intervalMs*rank/int64(max(len(names), 1))
	return (n.clock.GetTimeMs(n.now) + phaseMs) / intervalMs
}

func (s *snapshotter) mayStart() bool {
	r := s.replica
	return !s.isRunning && r.appender.state != installingSnapshot && r.hasData() &&
		!r.fastForward.isActive() && r.node.clock.IsSynchronized()
}

func (s *snapshotter) startIfDue() {
	r := s.replica
	if !s.mayStart() {
		return
	}
	period := s.getPeriod()
	// Entries without commands count once they are as many as an interval has of the most frequent ones.
	idleCount := max(uint64(r.node.options.SnapshotInterval/minIdleInterval), 1)
	hasGrown := r.applier.lastCommandIndex > r.log.Snapshot.Index ||
		r.applier.dispatched.Index >= r.log.Snapshot.Index+idleCount
	isDue := s.period != 0 && period != s.period && hasGrown && s.isWorthwhile()
	s.period = period
	if len(s.requested) > 0 {
		s.start()
	} else if isDue || s.needsShorterReplay() {
		r.node.queueSnapshot(r)
	}
}

// start captures the state between two apply jobs, and writes it in the background.
func (s *snapshotter) start() {
	r, n := s.replica, s.replica.node
	s.isRunning, s.replay.commandBytes = true, 0
	s.running, s.requested = s.requested, nil
	snapshot, exports := r.applier.dispatched, make([]*storage.Export, len(s.running))
	var writeState func(io.Writer) error
	var agreement storage.Agreement
	var lastEntryIndex uint64
	stateBytes, startedAt := 0, n.uptime
	capture := func() (err error) {
		defer r.applier.beginTurn()()
		agreement, lastEntryIndex = r.applier.jobAgreement, r.verifier.gate.startedIndex.Load()
		writeState, err = r.applier.machine.Snapshot()
		for index := 0; index < len(exports) && err == nil; index++ {
			exports[index], err = n.disk.BeginExport(r.site)
		}
		return err
	}
	write := func() (err error) {
		snapshot.FileID, err = n.disk.WriteState(agreement,
			func(output io.Writer) error { return writeState(countingWriter{output, &stateBytes}) })
		for index := 0; index < len(exports) && err == nil; index++ {
			err = exports[index].Attach(snapshot)
		}
		return err
	}
	r.submitMachineJob(&r.applier.queue, capture, func() {
		r.submitMachineJob(&s.queue, write, func() {
			s.replay.stateBytes = stateBytes
			n.chargeSnapshot(startedAt, stateBytes)
			s.unverified = &writtenSnapshot{snapshot, exports, lastEntryIndex, n.uptime + verifyTimeout}
		})
	})
}

// finishIfVerified keeps a state that a peer contradicts from being restored or copied: a copy would outvote the right
// replica. A state that no peer can judge is adopted at its deadline, because a quorum can depend on its copy.
func (s *snapshotter) finishIfVerified() {
	r, written := s.replica, s.unverified
	if written == nil {
		return
	}
	isVerified := written.lastEntryIndex <= r.verifier.verified.index && !r.verifier.isOutvoted
	if !isVerified && r.node.uptime < written.deadline && !r.verifier.isOutvoted {
		return
	}
	callbacks := s.running
	s.isRunning, s.running, s.unverified = false, nil, nil
	if isVerified || !r.verifier.isOutvoted && len(r.verifier.listDissentingPeers()) == 0 {
		s.adopt(written.Snapshot)
		for index, callback := range callbacks {
			callback(written.exports[index], nil)
		}
		return
	}
	s.dropSnapshot(written)
	for _, callback := range callbacks {
		callback(nil, r.newUnavailableError())
	}
}

func (s *snapshotter) dropSnapshot(written *writtenSnapshot) {
	n := s.replica.node
	for _, export := range written.exports {
		n.submit(&s.queue, export.Close, nil)
	}
	n.submit(&s.queue, func() error { return n.disk.RemoveFile(written.FileID) }, nil)
}

// adopt makes a durable snapshot file the replica's starting point and truncates the log.
func (s *snapshotter) adopt(snapshot storage.Snapshot) {
	r := s.replica
	r.counters.SnapshotCount++
	r.log.MarkChanged()
	if snapshot.Index < r.log.Snapshot.Index { // a peer's snapshot was installed meanwhile
		s.removeFileAfterWrite(snapshot.FileID)
		return
	}
	s.removeFileAfterWrite(r.log.Snapshot.FileID)
	r.log.Snapshot = snapshot
	if r.sender.isActive() || r.appender.state == installingSnapshot {
		return
	}
	if err := r.log.Truncate(snapshot.Index - min(snapshot.Index, s.getRetainedCount(snapshot.Index))); err != nil {
		r.node.Fail(err)
	}
}

// getRetainedCount returns how many entries to keep up to index. A leader keeps what a running
// follower still needs: after a long transfer, that follower would otherwise need another.
func (s *snapshotter) getRetainedCount(index uint64) uint64 {
	r := s.replica
	count := r.node.options.RetainedEntryCount
	limit := maxRetentionFactor * count
	r.raft.rawNode.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		needed := progress.Match
		if progress.State == tracker.StateProbe {
			needed = progress.Next - 1 // Match is unknown until the install is acknowledged
		}
		if r.raft.isLeader() && needed < index && r.hasMemberFlag(member, flagRecovered) {
			count = max(count, min(index-needed, limit))
		}
	})
	return count
}

func (s *snapshotter) removeFileAfterWrite(fileID uint64) {
	n := s.replica.node
	s.replica.afterWrite(func() { n.submit(&s.queue, func() error { return n.disk.RemoveFile(fileID) }, nil) })
}

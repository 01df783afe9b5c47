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

// snapshots schedules a replica's snapshots, one at a time.
type snapshots struct {
	// period is the number of the snapshot interval, in cluster time, that was last seen.
	period    int64
	isRunning bool
	// The exports that wait for the snapshot in progress, and for the next one.
	running, requested []ExportCallback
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
		r.requestExport(callback)
	}
}

func (r *replica) requestExport(callback ExportCallback) {
	r.snapshots.requested = append(r.snapshots.requested, callback)
}

// getSnapshotPeriod spreads the replicas of a site evenly over the interval, and the sites at random.
func (r *replica) getSnapshotPeriod() int64 {
	n := r.node
	site, _ := n.topology.FindSite(r.site)
	intervalMs := max(n.options.SnapshotInterval.Milliseconds(), 1)
	rank := int64(slices.Index(site.Replicas, n.options.Name))
	phaseMs := int64(crc32.ChecksumIEEE([]byte(r.site))) + intervalMs*rank/int64(max(len(site.Replicas), 1))
	return (n.clock.GetTimeMs(n.now) + phaseMs) / intervalMs
}

func (r *replica) considerSnapshot() {
	s := &r.snapshots
	if s.isRunning || r.heldAppends != nil || !r.hasData() || !r.node.clock.IsSynchronized() {
		return
	}
	period := r.getSnapshotPeriod()
	due := s.period != 0 && period != s.period && r.dispatched.Index > r.log.Snapshot.Index
	if s.period = period; due || len(s.requested) > 0 {
		s.isRunning, s.running, s.requested = true, s.requested, nil
		r.takeSnapshot(make([]*storage.Export, len(s.running)))
	}
}

// takeSnapshot captures the state between two apply jobs, writes it in the background, and fills exports.
func (r *replica) takeSnapshot(exports []*storage.Export) {
	n, snapshot := r.node, r.dispatched
	var writeState func(io.Writer) error
	capture := func() (err error) {
		writeState, err = r.machine.Snapshot()
		for index := 0; index < len(exports) && err == nil; index++ {
			exports[index], err = n.disk.BeginExport(r.site)
		}
		return err
	}
	write := func() (err error) {
		snapshot.FileID, err = n.disk.WriteState(writeState)
		for index := 0; index < len(exports) && err == nil; index++ {
			err = exports[index].Attach(snapshot)
		}
		return err
	}
	n.submit(&r.applyQueue, capture, func() {
		n.submit(&r.snapshotQueue, write, func() {
			r.adoptSnapshot(snapshot)
			callbacks := r.snapshots.running
			r.snapshots.isRunning, r.snapshots.running = false, nil
			for index, callback := range callbacks {
				callback(exports[index], nil)
			}
		})
	})
}

// adoptSnapshot makes a durable snapshot file the replica's starting point and truncates the log.
func (r *replica) adoptSnapshot(snapshot storage.Snapshot) {
	r.counters.SnapshotCount++
	r.log.MarkChanged()
	if snapshot.Index < r.log.Snapshot.Index { // a peer's snapshot was installed meanwhile
		r.removeFileAfterWrite(snapshot.FileID)
		return
	}
	r.removeFileAfterWrite(r.log.Snapshot.FileID)
	r.log.Snapshot = snapshot
	if len(r.senders) > 0 || r.heldAppends != nil {
		return
	}
	if err := r.log.Truncate(snapshot.Index - min(snapshot.Index, r.getRetainedCount(snapshot.Index))); err != nil {
		r.node.Fail(err)
	}
}

// getRetainedCount returns how many entries to keep up to index. A leader keeps what a running
// follower still needs: after a long transfer, that follower would otherwise need another.
func (r *replica) getRetainedCount(index uint64) uint64 {
	count := r.node.options.RetainedEntryCount
	limit := maxRetentionFactor * count
	r.raft.WithProgress(func(member uint64, _ raft.ProgressType, progress tracker.Progress) {
		needed := progress.Match
		if progress.State == tracker.StateProbe {
			needed = progress.Next - 1 // Match is unknown until the install is acknowledged
		}
		if r.isLeader() && needed < index && r.hasMemberFlag(member, flagRecovered) {
			count = max(count, min(index-needed, limit))
		}
	})
	return count
}

func (r *replica) resetLog(snapshot storage.Snapshot) {
	previous := r.log.Snapshot.FileID
	r.log.Reset(snapshot)
	r.removeFileAfterWrite(previous)
}

func (r *replica) removeFileAfterWrite(fileID uint64) {
	r.afterWrite(func() {
		r.node.submit(&r.snapshotQueue, func() error { return r.node.disk.RemoveFile(fileID) }, nil)
	})
}

// installSnapshot installs the received snapshot that Raft has accepted. The log changes wait,
// because they must not become durable before the store does.
func (r *replica) installSnapshot() {
	staged := r.receiver.staged
	r.receiver.staged, r.dispatched, r.members = nil, staged.Snapshot, nil
	startedAt := r.node.now
	r.restoreState(staged.Snapshot, staged.Install, func() {
		r.logger.Info("snapshot installed", "index", staged.Snapshot.Index, "duration", (r.node.now - startedAt).Round(time.Millisecond))
		r.counters.InstalledSnapshotCount++
		r.resetLog(staged.Snapshot)
		held := r.heldAppends
		r.heldAppends = nil
		for _, m := range held {
			r.writeToLog(m)
		}
	})
}

package core

import (
	"slices"
	"time"
)

// Sites that start together also become due together. Their snapshots would then take the disk and the processors
// from the log for many seconds, so a node writes few at a time, and at a limited mean rate.
const maxRunningSnapshotCount, snapshotBytesPerSecond = 2, 32 << 20

// snapshotQueue starts the due snapshots of a node in order. Those of exports do not pass it.
type snapshotQueue struct {
	waiting, running []*replica
	// startAt is the uptime at which the rate allows the next one.
	startAt time.Duration
}

func (n *Node) queueSnapshot(r *replica) {
	if q := &n.snapshots; !r.snapshots.isQueued {
		r.snapshots.isQueued, q.waiting = true, append(q.waiting, r)
		n.startQueuedSnapshots()
	}
}

// chargeSnapshot follows the write of a snapshot of byteCount bytes, which began at the uptime startedAt.
func (n *Node) chargeSnapshot(startedAt time.Duration, byteCount int) {
	n.snapshots.startAt = max(n.snapshots.startAt,
		startedAt) + time.Duration(byteCount)*time.Second/snapshotBytesPerSecond
}

func (n *Node) startQueuedSnapshots() {
	q := &n.snapshots
	isOpen := func(r *replica) bool { return r.err == nil && n.findReplica(r.site) == r }
	q.running = slices.DeleteFunc(q.running, func(r *replica) bool {
		return !isOpen(r) || !r.snapshots.isRunning || r.snapshots.unverified != nil
	})
	for len(q.waiting) > 0 && len(q.running) < maxRunningSnapshotCount && n.uptime >= q.startAt {
		r := q.waiting[0]
		q.waiting[0], q.waiting, r.snapshots.isQueued = nil, q.waiting[1:], false
		if isOpen(r) && r.snapshots.mayStart() {
			r.markDirty()
			r.snapshots.start()
			q.running = append(q.running, r)
		}
	}
}

package core

import (
	"errors"
	"log/slog"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// replica is this node's member of one site's Raft group. Each part does one job, owns that job's
// state, and reaches the other parts through the replica.
type replica struct {
	node     *Node
	site     string
	logger   *slog.Logger
	log      *storage.Log
	counters Counters
	// err is the panic that has stopped the replica, or nil.
	err error
	// placement is the site's part of the node's topology.
	placement sitePlacement
	published versionedReport
	summary   *SummaryReader
	// currentTimeMs is the last cluster time at which isCurrent held.
	currentTimeMs int64
	// sleepUntil is an uptime, or 0 while the replica is awake.
	sleepUntil time.Duration
	// isDirty means that the replica is in node.dirtyReplicas.
	isDirty bool
	// transferQueue reads and stages the chunks of sender and receiver.
	transferQueue jobQueue

	raft       raftInstance
	appender   logAppender
	applier    applier
	verifier   verifier
	election   election
	heartbeats heartbeater
	handover   handover
	proposer   proposer
	batcher    batcher
	reads      readBarriers
	recovery   recovery
	exclusion  exclusion
	lineage    lineageTracker
	membership membershipReconciler
	snapshots  snapshotter
	sender     snapshotSender
	receiver   snapshotReceiver

	journal     writeJournal
	fastForward fastForward
}

func newReplica(n *Node, log *storage.Log) *replica {
	r := &replica{
		node: n, site: log.Site, logger: n.options.Logger.With("site", log.Site), log: log,
		placement: n.placements[log.Site], summary: new(SummaryReader),
	}
	r.transferQueue = jobQueue{kind: JobTransfer, name: "transfer a snapshot of site " + log.Site, replica: r}
	r.raft = raftInstance{replica: r}
	r.appender = logAppender{replica: r}
	r.applier = applier{
		replica: r, machine: n.options.NewStateMachine(log.Site, log.GetStore()), dispatched: log.Snapshot,
		queue:   jobQueue{kind: JobApply, name: "update the state of site " + log.Site, replica: r},
		version: n.options.ApplyVersion,
	}
	r.verifier = verifier{replica: r, gate: new(OutputGate), peers: map[string]*digestWindow{}}
	r.election = election{replica: r}
	r.heartbeats = heartbeater{replica: r}
	r.handover = handover{replica: r}
	r.proposer = proposer{replica: r, origin: n.random.Uint64(), firstSequence: 1}
	r.batcher = batcher{replica: r}
	r.reads = readBarriers{replica: r}
	r.recovery = recovery{replica: r}
	r.exclusion = exclusion{replica: r}
	r.lineage = lineageTracker{replica: r}
	r.membership = membershipReconciler{replica: r}
	r.snapshots = snapshotter{
		replica: r, queue: jobQueue{kind: JobSnapshot, name: "write a snapshot of site " + log.Site, replica: r},
	}
	r.sender = snapshotSender{replica: r}
	r.receiver = snapshotReceiver{replica: r}
	r.journal = writeJournal{replica: r, peers: map[string]journalPeer{}}
	r.fastForward = fastForward{replica: r}
	return r
}

func (n *Node) addReplica(log *storage.Log) {
	r := newReplica(n, log)
	n.replicas, n.replicasBySite[r.site] = append(n.replicas, r), r
	n.placementVersion++
	if log.MemberID == 0 {
		r.recovery.takeNewMemberID()
		return
	}
	if err := n.disk.VerifyState(log.Snapshot.FileID); errors.Is(err, storage.ErrDamaged) {
		r.logger.Error("copying the site from a peer, because the local snapshot is unusable", "error", err)
		r.lineage.discardLog(log.Lineage)
		return
	}
	r.recovery.isMemberIDDurable = true
	r.recovery.becomeAwaitingAnswers()
	r.raft.start()
	r.fastForward.beginIfWorthwhile()
	r.applier.restoreState(log.Snapshot, func() error { return nil }, func() {})
}

// tick runs every TickInterval.
func (r *replica) tick() {
	if r.err != nil {
		return
	}
	r.raft.processOutput()
	if r.raft.isLeader() {
		r.heartbeats.tick()
		r.election.observeLeader()
		r.batcher.proposeEntries()
		r.handover.tick()
	} else {
		r.election.tick()
	}
	r.proposer.tick()
	r.reads.tick()
}

// maintain runs every reportInterval.
func (r *replica) maintain() {
	r.markDirty()
	if r.err != nil {
		r.reopenIfSuperseded()
		return
	}
	r.exclusion.maintain()
	r.lineage.bootstrapIfNew()
	r.verifier.compareDigests()
	if r.isCurrent() {
		r.currentTimeMs = r.node.clock.GetTimeMs(r.node.now)
	}
	r.snapshots.startIfDue()
	r.sender.checkTimeouts()
	r.receiver.checkTimeout()
	if r.raft.isLeader() {
		r.membership.proposeNextChange()
		r.batcher.requestNeededEntry()
	}
	r.membership.deleteReplicaIfMoved()
}

// markDirty wakes the replica, and makes the next Node.Flush visit it.
func (r *replica) markDirty() {
	r.wake()
	if !r.isDirty {
		r.isDirty, r.node.dirtyReplicas = true, append(r.node.dirtyReplicas, r)
	}
}

// flush sends what the calls since the last flush have queued.
func (r *replica) flush() {
	r.lineage.discardIfDiverged() // under load, the replica is idle only right after an apply job
	r.receiver.discardLogForSpace()
	r.snapshots.finishIfVerified()
	r.raft.processOutput()
	r.proposer.forwardCommands()
	r.batcher.proposeEarly()
	r.reads.requestReadIndex()
	r.raft.processOutput()
}

func (r *replica) send(member uint64, kind itemKind, payload []byte) {
	r.sendToPeer(r.node.findMemberPeer(member), kind, payload)
}

func (r *replica) sendToPeer(p *peer, kind itemKind, payload []byte) {
	r.node.send(p, item{kind: kind, site: r.site, lineage: r.log.Lineage, payload: payload})
}

// cancelRequests fails the barriers and exports that are waiting.
func (r *replica) cancelRequests(err error) {
	r.reads.failAll(err)
	r.snapshots.cancelExports(err)
}

// getReplicaNames returns the nodes on which the topology places the site, planned or removed.
func (r *replica) getReplicaNames() []string { return r.placement.replicas }

func (r *replica) isPlanned() bool { return r.placement.isPlanned }

// getMembership returns the Raft configuration in force.
func (r *replica) getMembership() storage.Membership { return r.applier.dispatched.Membership }

func (r *replica) hasData() bool { return r.applier.dispatched.Index > 0 }

// hasRedundancy reports whether a commit needs two disks. It does not right after a restore or a
// forced recovery, so commands wait until a second voter has joined.
func (r *replica) hasRedundancy() bool { return len(r.getMembership().Voters) > 1 }

// isIdle reports whether no job uses the replica's state or store.
func (r *replica) isIdle() bool {
	return r.applier.queue.isIdle() && r.snapshots.queue.isIdle() && r.snapshots.unverified == nil &&
		r.transferQueue.isIdle() && !r.receiver.isActive()
}

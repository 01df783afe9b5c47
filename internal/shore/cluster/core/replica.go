package core

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// replica is this node's member of one site's Raft group.
type replica struct {
	node    *Node
	site    string
	logger  *slog.Logger
	log     *storage.Log
	machine StateMachine

	// raft is replaced when the member ID or the lineage changes.
	raft *raft.RawNode
	// stepped means that raft may have output.
	stepped bool
	// isRepeatingProbe is set while raft handles a heartbeat response of a member that it probes.
	isRepeatingProbe bool
	// role, leader and term mirror raft as of its last output.
	role         raft.StateType
	leader, term uint64

	isMemberIDDurable bool
	// isWriting means that the write in flight includes log.
	isWriting bool
	// dispatched describes the state after the queued apply jobs, and applied the state now.
	dispatched    storage.Snapshot
	appliedIndex  uint64
	appliedTimeMs int64
	appliedEra    clock.Era
	// members is reset when dispatched.Membership or the topology changes.
	members []Member

	applyQueue, snapshotQueue, transferQueue jobQueue

	// recovery is nil once the replica holds everything that it may have promised before its restart.
	recovery *recovery
	// abstainTerm is the highest term in which the replica may have voted before its restart.
	abstainTerm uint64
	election    election
	proposer    proposer
	batcher     batcher
	reads       reads
	snapshots   snapshots
	senders     []*sender
	receiver    *receiver
	// lastTransferID identifies receiver's transfer, or the one that was last received in full.
	lastTransferID uint64
	// heldAppends waits for the install of the snapshot in its first element.
	heldAppends []*raftpb.Message

	// The uptimes at which the preferred leader was last not ready, and at which the last handover began.
	preferredUnreadyAt, handoverAt time.Duration
	isHandingOver                  bool
	counters                       Counters
}

func (n *Node) addReplica(log *storage.Log) {
	r := &replica{
		node: n, site: log.Site, logger: n.options.Logger.With("site", log.Site), log: log, dispatched: log.Snapshot,
		machine:       n.options.NewStateMachine(log.Site, n.disk.GetStore(log.Site)),
		applyQueue:    jobQueue{kind: JobApply, name: "update the state of site " + log.Site},
		snapshotQueue: jobQueue{kind: JobSnapshot, name: "write a snapshot of site " + log.Site},
		transferQueue: jobQueue{kind: JobTransfer, name: "transfer a snapshot of site " + log.Site},
		proposer:      proposer{origin: n.random.Uint64(), firstSequence: 1},
	}
	n.replicas = append(n.replicas, r)
	if log.MemberID == 0 {
		r.takeNewMemberID()
		return
	}
	if err := n.disk.VerifyState(log.Snapshot.FileID); errors.Is(err, storage.ErrDamaged) {
		r.logger.Error("copying the site from a peer, because the local snapshot is unusable", "error", err)
		r.discardLog(log.Lineage)
		return
	}
	r.isMemberIDDurable, r.recovery = true, &recovery{answers: map[string]report{}}
	r.startRaft()
	r.restoreState(log.Snapshot, func() error { return nil }, func() {})
}

// startRaft replaces the Raft instance with one that continues from the log and from dispatched.
func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.log.MemberID, Storage: raftStorage{r.log, r}, Applied: r.dispatched.Index, Logger: raftLogger{r.logger},
		ElectionTick: quorumCheckTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: batchBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		AsyncStorageWrites:        true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
	})
	if err != nil {
		r.node.Fail(err)
	}
	r.raft, r.term, r.stepped = node, r.log.CurrentTerm, true
	r.changeRole(raft.StateFollower, raft.None)
}

// getRaftForInput returns raft for a call that may produce output.
func (r *replica) getRaftForInput() *raft.RawNode {
	r.stepped = true
	return r.raft
}

func (r *replica) step(m *raftpb.Message) {
	_ = r.getRaftForInput().Step(m) // the only error is for a response from a removed member
}

func (r *replica) isLeader() bool { return r.role == raft.StateLeader }

func (r *replica) isIdle() bool {
	return r.applyQueue.isIdle() && r.snapshotQueue.isIdle() && r.transferQueue.isIdle() && r.receiver == nil
}

// tick runs every TickInterval.
func (r *replica) tick() {
	r.processOutput()
	if r.isLeader() {
		r.getRaftForInput().Tick()
		r.proposeBatch()
		r.considerHandover()
	} else {
		r.tickElection()
	}
	r.tickProposer()
	r.tickReads()
}

// maintain runs every reportInterval.
func (r *replica) maintain() {
	r.considerBootstrap()
	r.considerSnapshot()
	r.maintainTransfers()
	if r.isLeader() {
		r.reconcileMembers()
	}
	r.considerDeletion()
}

func (r *replica) flush() {
	r.processOutput()
	r.forwardCommands()
	r.requestReadIndex()
	r.processOutput()
}

func (r *replica) processOutput() {
	for r.stepped && r.node.err == nil {
		if r.stepped = r.raft.HasReady(); !r.stepped {
			return
		}
		ready := r.raft.Ready()
		if ready.HardState != nil && ready.GetTerm() != r.term {
			r.term = ready.GetTerm()
			r.awaitVotes()
			r.resetForwarding()
		}
		if ready.SoftState != nil {
			r.changeRole(ready.RaftState, ready.Lead)
		}
		for _, m := range ready.Messages {
			r.route(m)
		}
		for _, state := range ready.ReadStates {
			r.confirmReads(state)
		}
	}
}

// route delivers a message that Raft has produced.
func (r *replica) route(m *raftpb.Message) {
	switch {
	case m.GetTo() == raft.LocalAppendThread:
		r.appendToLog(m)
	case m.GetTo() == raft.LocalApplyThread:
		r.dispatchEntries(m)
	case m.GetTo() == r.log.MemberID:
		r.step(m)
	case m.GetType() == raftpb.MsgSnap:
		r.startTransfer(m.GetTo())
	default:
		if m.GetType() == raftpb.MsgHeartbeat {
			r.addCommitTerm(m)
		}
		payload, err := proto.Marshal(m)
		if err != nil {
			r.node.Fail(err)
		}
		r.send(m.GetTo(), itemRaft, payload)
	}
}

func (r *replica) send(member uint64, kind itemKind, payload []byte) {
	r.node.send(r.node.findMemberPeer(member), item{kind: kind, site: r.site, lineage: r.log.Lineage, payload: payload})
}

// appendToLog handles a MsgStorageAppend. Its responses include every vote and acknowledgement.
func (r *replica) appendToLog(m *raftpb.Message) {
	// A pre-vote promises nothing. Behind a slow write, rival pre-votes would succeed together and split the vote.
	m.Responses = slices.DeleteFunc(m.Responses, func(response *raftpb.Message) bool {
		isPreVote := response.GetType() == raftpb.MsgPreVoteResp
		if isPreVote {
			r.route(response)
		}
		return isPreVote
	})
	if m.GetSnapshot() != nil || r.heldAppends != nil {
		if r.heldAppends = append(r.heldAppends, m); len(r.heldAppends) == 1 {
			r.installSnapshot()
		}
		return
	}
	r.writeToLog(m)
}

func (r *replica) writeToLog(m *raftpb.Message) {
	r.log.Append(m.GetEntries())
	if m.Term != nil {
		// A new commit index alone is not worth an fsync; it goes with the next write.
		if m.GetTerm() != r.log.CurrentTerm || m.GetVote() != r.log.Vote {
			r.log.MarkChanged()
		}
		r.log.CurrentTerm, r.log.Vote, r.log.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	r.afterWrite(r.newResponder(m))
	r.checkRecovered()
}

// newResponder returns a function that delivers the responses of a local storage message.
func (r *replica) newResponder(m *raftpb.Message) func() {
	origin := r.raft
	return func() {
		if r.raft != origin {
			return
		}
		for _, response := range m.GetResponses() {
			r.route(response)
		}
	}
}

func (r *replica) receiveRaft(p *peer, payload []byte) error {
	m, err := parseRaftMessage(payload)
	if err != nil {
		return err
	}
	if m.GetFrom()>>32 != p.key {
		// A former leader passes on the read requests that it still receives. Their senders repeat them.
		if m.GetType() == raftpb.MsgReadIndex {
			return nil
		}
		return fmt.Errorf("member %x is not on node %s", m.GetFrom(), p.name)
	}
	if m.GetTo() != r.log.MemberID || !r.mayStep(m) || m.GetType() == raftpb.MsgReadIndex && r.answerRead(m) {
		return nil
	}
	if kind := m.GetType(); (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && m.GetTerm() >= r.term {
		r.election.leaderHeardAt = r.node.uptime
	}
	r.isRepeatingProbe = m.GetType() == raftpb.MsgHeartbeatResp && r.isLeader() && r.getProgress(m.GetFrom()).State == tracker.StateProbe
	r.step(m)
	r.isRepeatingProbe = false
	return nil
}

// cancelRequests fails the barriers and exports that are waiting.
func (r *replica) cancelRequests(err error) {
	r.failBarriers(func(*barrier) error { return err })
	for _, callback := range append(r.snapshots.running, r.snapshots.requested...) {
		callback(nil, err)
	}
	r.snapshots.running, r.snapshots.requested = nil, nil
}

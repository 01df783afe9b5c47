package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// raftInstance feeds etcd Raft and routes its output.
type raftInstance struct {
	replica *replica
	// rawNode is replaced when the member ID or the lineage changes.
	rawNode *raft.RawNode
	// mayHaveOutput holds from an input to rawNode until processOutput.
	mayHaveOutput bool
	// isRepeatingProbe is set while rawNode handles a heartbeat response of a member that it probes.
	isRepeatingProbe bool
	// isThrottled means that the last read of entries was refused for lack of Node.catchUpBytes.
	isThrottled bool
	// role, leader and term mirror rawNode as of its last output.
	role         raft.StateType
	leader, term uint64
}

// start replaces rawNode with one that continues from the log and the dispatched entries.
func (i *raftInstance) start() {
	r := i.replica
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:                        r.log.MemberID,
		Storage:                   raftStorage{r.log, i},
		Applied:                   r.applier.dispatched.Index,
		Logger:                    raftLogger{r.logger},
		ElectionTick:              quorumCheckHeartbeats,
		HeartbeatTick:             1,
		MaxSizePerMsg:             batchBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
		AsyncStorageWrites:        true,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
	})
	if err != nil {
		r.node.Fail(err)
	}
	// The new rawNode repeats the entries that were not dispatched.
	i.rawNode, i.mayHaveOutput, r.fastForward.deferred = rawNode, true, nil
	r.markDirty()
	i.term = r.log.CurrentTerm
	i.changeRole(raft.StateFollower, raft.None)
}

// getForInput returns rawNode for a call that may produce output.
func (i *raftInstance) getForInput() *raft.RawNode {
	i.mayHaveOutput = true
	i.replica.markDirty()
	return i.rawNode
}

func (i *raftInstance) step(m *raftpb.Message) {
	_ = i.getForInput().Step(m) // the only error is for a response from a removed member
}

func (i *raftInstance) isLeader() bool { return i.role == raft.StateLeader }

func (i *raftInstance) hasLeader() bool { return i.leader != raft.None }

// hasCommittedInTerm reports whether an entry of the current term is committed. Until then a
// leader's commit index and membership may be out of date.
func (i *raftInstance) hasCommittedInTerm() bool { return i.replica.applier.dispatched.Term == i.term }

func (i *raftInstance) getProgress(member uint64) (result tracker.Progress) {
	i.rawNode.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == member {
			result = progress
		}
	})
	return result
}

func (i *raftInstance) processOutput() {
	r := i.replica
	for i.mayHaveOutput && r.node.err == nil && r.err == nil {
		if !i.rawNode.HasReady() {
			i.mayHaveOutput = false
			return
		}
		ready := i.rawNode.Ready()
		if ready.HardState != nil && ready.GetTerm() != i.term {
			i.changeTerm(ready.GetTerm())
		}
		if ready.SoftState != nil {
			i.changeRole(ready.RaftState, ready.Lead)
		}
		for _, m := range ready.Messages {
			i.routeMessage(m)
		}
		for _, state := range ready.ReadStates {
			r.reads.confirmRound(state)
		}
	}
}

func (i *raftInstance) changeTerm(term uint64) {
	r := i.replica
	i.term = term
	r.election.awaitVotes()
	r.proposer.restartForwarding()
	r.batcher.reset()
}

func (i *raftInstance) changeRole(role raft.StateType, leader uint64) {
	r := i.replica
	if i.isLeader() && role != raft.StateLeader {
		r.sender.stopAll()
	}
	i.role = role
	if leader == i.leader {
		return
	}
	i.leader = leader
	r.reads.abandonRound()
	r.proposer.restartForwarding()
	r.batcher.reset()
	if i.hasLeader() {
		r.election.finish(leader)
		r.handover.postponeRebalance()
	}
}

// routeMessage delivers a message that Raft has produced.
func (i *raftInstance) routeMessage(m *raftpb.Message) {
	r := i.replica
	switch {
	case m.GetTo() == raft.LocalAppendThread:
		r.appender.append(m)
	case m.GetTo() == raft.LocalApplyThread && r.fastForward.phase != fastForwardOff:
		r.fastForward.deferred = append(r.fastForward.deferred, m)
	case m.GetTo() == raft.LocalApplyThread:
		r.applier.dispatchEntries(m)
	case m.GetTo() == r.log.MemberID:
		i.step(m)
	case m.GetType() == raftpb.MsgSnap:
		r.sender.startTransfer(m.GetTo())
	default:
		if m.GetType() == raftpb.MsgHeartbeat {
			r.recovery.addCommitTerm(m)
		}
		payload, err := proto.Marshal(m)
		if err != nil {
			r.node.Fail(err)
		}
		r.send(m.GetTo(), itemRaft, payload)
	}
}

// newResponder returns a function that delivers the responses of a local storage message, unless
// rawNode has been replaced by then.
func (i *raftInstance) newResponder(m *raftpb.Message) func() {
	origin := i.rawNode
	return func() {
		if i.rawNode != origin || i.replica.err != nil {
			return
		}
		for _, response := range m.GetResponses() {
			i.routeMessage(response)
		}
	}
}

func (i *raftInstance) receiveMessage(p *peer, payload []byte) error {
	r := i.replica
	m, err := parseRaftMessage(payload)
	if err != nil {
		return err
	}
	kind := m.GetType()
	if getMemberNodeKey(m.GetFrom()) != p.key {
		// A former leader passes on the read requests that it still receives. Their senders repeat them.
		if kind == raftpb.MsgReadIndex {
			return nil
		}
		return fmt.Errorf("member %x is not on node %s", m.GetFrom(), p.name)
	}
	if m.GetTo() != r.log.MemberID || !r.exclusion.admitsMessage(p, m) || !r.recovery.mayStep(m) {
		return nil
	}
	if kind == raftpb.MsgReadIndex && r.reads.answerFollower(m) {
		return nil
	}
	switch isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat; {
	case isFromLeader && r.isPeerPathSlow(p):
		return nil
	case isFromLeader && m.GetTerm() >= i.term:
		r.election.observeLeader()
	case kind == raftpb.MsgPreVote && !r.election.admitPreVote(m):
		return nil
	}
	i.isRepeatingProbe = kind == raftpb.MsgHeartbeatResp && i.isLeader() &&
		i.getProgress(m.GetFrom()).State == tracker.StateProbe
	i.step(m)
	i.isRepeatingProbe = false
	return nil
}

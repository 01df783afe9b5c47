package core

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"twinsync.example/twinsync/internal/base/wire"
)

type barrier struct {
	// round is the first ReadIndex round that was sent after the barrier began.
	round uint64
	// index is the confirmed commit index, or 0 before the confirmation.
	index     uint64
	startedAt time.Duration // an uptime
	callback  func(error)
	// needsFreshEntry is false for Node.ConfirmQuorum.
	needsFreshEntry bool
}

// readContextSize is that of a round's origin and number. One more byte marks a round that needs no fresh entry.
const readContextSize = 16

// readBarriers batches barriers: one ReadIndex round is in flight, and those that begin meanwhile
// share the next.
type readBarriers struct {
	replica *replica
	// waiting is in order of arrival.
	waiting         []*barrier
	lastRound       uint64
	isRoundInFlight bool
	sentAt          time.Duration
}

// Barrier calls callback with nil once site's state machine holds everything that was committed
// before this call, or with an ErrUnavailable. The callback runs inside this or a later call on
// the node, and must not call the node.
func (n *Node) Barrier(now time.Duration, site string, callback func(error)) {
	n.addBarrier(now, site, true, callback)
}

// ConfirmQuorum is Barrier for a reader that does not depend on the state machine's timers. It leaves a site without
// commands at its slower rate of entries.
func (n *Node) ConfirmQuorum(now time.Duration, site string, callback func(error)) {
	n.addBarrier(now, site, false, callback)
}

func (n *Node) addBarrier(now time.Duration, site string, needsFreshEntry bool, callback func(error)) {
	r, err := n.getReplica(now, site)
	if err != nil {
		callback(err)
		return
	}
	r.reads.add(needsFreshEntry, callback)
}

func (b *readBarriers) add(needsFreshEntry bool, callback func(error)) {
	r := b.replica
	r.markDirty()
	switch {
	case !r.mayServe() || !r.hasRedundancy() || b.isCutOff() || r.isDiskSlow():
		callback(r.newUnavailableError())
	case len(b.waiting) >= maxBarrierCount:
		callback(fmt.Errorf("%w: %d reads are waiting", ErrUnavailable, maxBarrierCount))
	default:
		b.waiting = append(b.waiting, &barrier{
			round: b.lastRound + 1, startedAt: r.node.uptime, callback: callback, needsFreshEntry: needsFreshEntry,
		})
	}
}

// getConfirmTimeout outlasts a failover, and a round on a slow path to the leader.
func (b *readBarriers) getConfirmTimeout() time.Duration {
	r, n := b.replica, b.replica.node
	timeout := confirmTimeout + 5*n.roundTrip + n.getTolerance()
	if p := n.findMemberPeer(r.raft.leader); p != nil {
		timeout = max(timeout, confirmTimeout+p.path.getDistance())
	}
	return min(timeout, barrierTimeout)
}

// isCutOff reports whether a barrier would time out: no leader is known although a failover has had its time, or the
// leader's answers take that long.
func (b *readBarriers) isCutOff() bool {
	r, n := b.replica, b.replica.node
	if !r.raft.hasLeader() {
		return r.election.getLeaderSilence() > b.getConfirmTimeout()
	}
	leader := n.findMemberPeer(r.raft.leader)
	return n.isHeard(leader) && n.getDelay(leader).current > b.getConfirmTimeout()
}

func (b *readBarriers) requestReadIndex() {
	r := b.replica
	hasUnconfirmed := len(b.waiting) > 0 && b.waiting[len(b.waiting)-1].index == 0
	if b.isRoundInFlight || !r.raft.hasLeader() || !hasUnconfirmed {
		return
	}
	needsFreshEntry := slices.ContainsFunc(b.waiting, func(waiter *barrier) bool {
		return waiter.index == 0 && waiter.needsFreshEntry
	})
	if r.raft.isLeader() && needsFreshEntry {
		r.batcher.prepareRead()
	}
	b.lastRound++
	b.isRoundInFlight, b.sentAt = true, r.node.now
	readContext := wire.AppendUint64(wire.AppendUint64(nil, r.proposer.origin), b.lastRound)
	if !needsFreshEntry {
		readContext = append(readContext, 1)
	}
	r.raft.getForInput().ReadIndex(readContext)
}

// abandonRound lets the next flush start a round, because Raft may have dropped the one in flight.
func (b *readBarriers) abandonRound() { b.isRoundInFlight = false }

// answerFollower answers a ReadIndex request without a round of heartbeats, if it can. Raft on the
// follower ignores the answer if it is in a later term. Otherwise two of three voters had not left
// this term when the read began, so no later leader existed.
func (b *readBarriers) answerFollower(m *raftpb.Message) bool {
	r := b.replica
	r.raft.processOutput()
	membership := r.getMembership()
	isQuorum := len(membership.Voters) <= 3 && len(membership.Outgoing) == 0 && membership.IsVoter(m.GetFrom())
	if !isQuorum || !r.raft.isLeader() || !r.raft.hasCommittedInTerm() {
		return false
	}
	if len(m.GetEntries()[0].GetData()) <= readContextSize {
		r.batcher.prepareRead()
	}
	r.raft.routeMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: m.To, To: m.From,
		Term: new(r.raft.term), Index: new(max(r.log.Commit, r.batcher.idle.wakeIndex)), Entries: m.GetEntries(),
	})
	return true
}

func (b *readBarriers) confirmRound(state raft.ReadState) {
	reader := wire.NewReader(state.RequestCtx)
	origin, round := reader.ReadUint64(), reader.ReadUint64()
	if origin != b.replica.proposer.origin {
		return
	}
	b.isRoundInFlight = b.isRoundInFlight && round < b.lastRound
	for _, waiter := range b.waiting {
		if waiter.index == 0 && waiter.round <= round {
			waiter.index = max(state.Index, b.replica.batcher.idle.wakeIndex)
		}
	}
	b.releaseApplied()
}

// releaseApplied ends the barriers whose index the state machine has reached.
func (b *readBarriers) releaseApplied() {
	b.waiting = slices.DeleteFunc(b.waiting, func(waiter *barrier) bool {
		hasPassed := waiter.index != 0 && waiter.index <= b.replica.applier.index
		if hasPassed {
			waiter.callback(nil)
		}
		return hasPassed
	})
}

func (b *readBarriers) failAll(err error) {
	for _, waiter := range b.waiting {
		waiter.callback(err)
	}
	b.waiting = nil
}

// tick repeats a round that Raft has dropped silently, and ends the barriers that are overdue.
func (b *readBarriers) tick() {
	r := b.replica
	if r.node.now-b.sentAt >= readRetryInterval {
		b.abandonRound()
	}
	if len(b.waiting) == 0 {
		return
	}
	r.markDirty()
	if r.isDiskSlow() {
		b.failAll(r.newUnavailableError())
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(waiter *barrier) bool {
		err := b.checkTimeout(waiter)
		if err != nil {
			waiter.callback(err)
		}
		return err != nil
	})
}

func (b *readBarriers) checkTimeout(waiter *barrier) error {
	r := b.replica
	switch waited := r.node.uptime - waiter.startedAt; {
	case waiter.index == 0 && waited >= b.getConfirmTimeout():
		return fmt.Errorf("%w: no quorum of site %s answered within %v",
			r.findUnavailableCause(), r.site, b.getConfirmTimeout())
	case waited >= barrierTimeout:
		return fmt.Errorf("%w: site %s has applied entry %d and needs entry %d",
			r.findUnavailableCause(), r.site, r.applier.index, waiter.index)
	}
	return nil
}

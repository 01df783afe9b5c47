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
}

// reads batches barriers: one ReadIndex round is in flight, and those that begin meanwhile share the next.
type reads struct {
	// barriers is in order of arrival.
	barriers  []*barrier
	lastRound uint64
	inFlight  bool
	sentAt    time.Duration
}

// Barrier calls callback with nil once site's state machine holds everything that was committed
// before this call, or with an ErrUnavailable. The callback runs inside this or a later call on
// the node, and must not call the node.
func (n *Node) Barrier(now time.Duration, site string, callback func(error)) {
	r, err := n.getReplica(now, site)
	switch {
	case err != nil:
		callback(err)
	case !r.mayServe() || !r.hasRedundancy() || r.leader == raft.None && n.uptime-r.election.leaderHeardAt > confirmTimeout:
		callback(r.newUnavailableError())
	case len(r.reads.barriers) >= maxBarrierCount:
		callback(fmt.Errorf("%w: %d reads are waiting", ErrUnavailable, maxBarrierCount))
	default:
		r.reads.barriers = append(r.reads.barriers, &barrier{round: r.reads.lastRound + 1, startedAt: n.uptime, callback: callback})
	}
}

func (r *replica) requestReadIndex() {
	reads := &r.reads
	if reads.inFlight || r.leader == raft.None || len(reads.barriers) == 0 || reads.barriers[len(reads.barriers)-1].index != 0 {
		return
	}
	reads.lastRound, reads.inFlight, reads.sentAt = reads.lastRound+1, true, r.node.now
	r.getRaftForInput().ReadIndex(wire.AppendUint64(wire.AppendUint64(nil, r.proposer.origin), reads.lastRound))
}

// answerRead answers a follower's ReadIndex request without a round of heartbeats, if it can. Raft
// on the follower ignores the answer if it is in a later term. Otherwise two of three voters had
// not left this term when the read began, so no later leader existed.
func (r *replica) answerRead(m *raftpb.Message) bool {
	r.processOutput()
	membership := r.dispatched.Membership
	isQuorum := len(membership.Voters) <= 3 && len(membership.Outgoing) == 0 && membership.IsVoter(m.GetFrom())
	// Until it has committed an entry of its own, a leader's commit index may be too low.
	if !isQuorum || !r.isLeader() || r.dispatched.Term != r.term {
		return false
	}
	r.route(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: m.To, To: m.From, Term: new(r.term), Index: new(r.log.Commit), Entries: m.GetEntries(),
	})
	return true
}

func (r *replica) confirmReads(state raft.ReadState) {
	reader := wire.NewReader(state.RequestCtx)
	origin, round := reader.ReadUint64(), reader.ReadUint64()
	if origin != r.proposer.origin {
		return
	}
	r.reads.inFlight = r.reads.inFlight && round < r.reads.lastRound
	for _, b := range r.reads.barriers {
		if b.index == 0 && b.round <= round {
			b.index = state.Index
		}
	}
	r.releaseBarriers()
}

func (r *replica) releaseBarriers() {
	r.reads.barriers = slices.DeleteFunc(r.reads.barriers, func(b *barrier) bool {
		passed := b.index != 0 && b.index <= r.appliedIndex
		if passed {
			b.callback(nil)
		}
		return passed
	})
}

// failBarriers ends the barriers for which getError returns an error.
func (r *replica) failBarriers(getError func(*barrier) error) {
	r.reads.barriers = slices.DeleteFunc(r.reads.barriers, func(b *barrier) bool {
		err := getError(b)
		if err != nil {
			b.callback(err)
		}
		return err != nil
	})
}

// tickReads repeats a round that Raft has dropped silently, and ends the barriers that are overdue.
func (r *replica) tickReads() {
	if r.node.now-r.reads.sentAt >= readRetryInterval {
		r.reads.inFlight = false
	}
	r.failBarriers(func(b *barrier) error {
		switch waited := r.node.uptime - b.startedAt; {
		case b.index == 0 && waited >= confirmTimeout:
			return fmt.Errorf("%w: no quorum of site %s answered within %v", ErrUnavailable, r.site, confirmTimeout)
		case waited >= barrierTimeout:
			return fmt.Errorf("%w: site %s has applied entry %d and needs entry %d", ErrUnavailable, r.site, r.appliedIndex, b.index)
		}
		return nil
	})
}

package live

import (
	"context"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/twin"
)

// pastRead is the state of a request that reads the last View that a peer has verified, and so waits for no peer.
type pastRead struct {
	verifiedIndex uint64
	// readIndex is the highest index that the request has read. It exceeds verifiedIndex if that View is not held.
	readIndex uint64
}

// View calls read with the View that the site serves.
func (s *Site) View(read func(*twin.View)) {
	if s.past == nil {
		s.Twin.View(read)
		return
	}
	s.Twin.ViewAt(s.past.verifiedIndex, func(view *twin.View) {
		s.past.readIndex = max(s.past.readIndex, view.Index())
		read(view)
	})
}

// localReplica replaces a replica's barrier with a client's position, for one request.
type localReplica struct {
	Replica
	past   pastRead
	verify func(context.Context, uint64) error
	// requestTimeUs is ReadPosition.ClusterTimeUs.
	requestTimeUs int64
	getElapsed    func() time.Duration
}

func (r *localReplica) Barrier(context.Context) error { return nil }

func (r *localReplica) BeginRead() func(context.Context) error {
	return func(ctx context.Context) error { return r.verify(ctx, r.past.readIndex) }
}

// getClientNowMs returns cluster time by the client's clock. Unlike the node's, that kept running if the node's machine
// was paused, which otherwise only a barrier would reveal.
func (r *localReplica) getClientNowMs() int64 {
	elapsed := r.getElapsed()
	return (r.requestTimeUs + (elapsed + clock.GetDriftMargin(elapsed)).Microseconds()) / 1000
}

func (r *localReplica) NowMs() (int64, bool) {
	nowMs, isKnown := r.Replica.NowMs()
	return max(nowMs, r.getClientNowMs()), isKnown
}

// BeginLocalRead returns a site for one read of values without a barrier, or nil if the replica is not ready, is behind
// position, or disagrees with it about cluster time. The barrier then also corrects the client's time. getElapsed
// returns the monotonic time since the request arrived.
func (s *Site) BeginLocalRead(position *apiv1.ReadPosition, getElapsed func() time.Duration) *Site {
	// On a LAN a barrier costs under a millisecond, and keeps the reads of all clients in one order.
	if position == nil || s.IsUnverified || !s.Replica.HasDistantPeers() {
		return nil
	}
	r := &localReplica{Replica: s.Replica, requestTimeUs: position.ClusterTimeUs, getElapsed: getElapsed}
	r.past.verifiedIndex, r.verify = s.Replica.BeginPastRead()
	nowMs, isKnown := s.Replica.NowMs()
	clientNowMs := r.getClientNowMs()
	// A request's delay puts the client's time behind, which is harmless. More than MaxSkew means a new era.
	agreesOnTime := isKnown && clientNowMs <= nowMs+clock.Tolerance.Milliseconds() &&
		!clock.IsFuture(nowMs, clientNowMs)
	if !agreesOnTime || r.past.verifiedIndex < position.Index || !s.Replica.MayReadLocally() ||
		s.Twin.GetEpoch().String() != position.Epoch {
		return nil
	}
	return &Site{Name: s.Name, Replica: r, Twin: s.Twin, past: &r.past}
}

// ListPositions returns what the client presents with its next read, after this one of state.
func (s *Site) ListPositions(state Position, getElapsed func() time.Duration) ([]*apiv1.ReadPosition, error) {
	if s.IsUnverified {
		return nil, nil
	}
	position := &apiv1.ReadPosition{Site: s.Name, Epoch: state.Epoch.String(), Index: state.Index,
		AllowsLocalRead: s.Replica.HasDistantPeers()}
	if local, isLocal := s.Replica.(*localReplica); isLocal {
		// Only a barrier renews the time, so it never rests on the clock of a node that may have been paused.
		position.ClusterTimeUs = local.requestTimeUs
		return []*apiv1.ReadPosition{position}, nil
	}
	// Elapsed time is read before cluster time, so a pause between them makes values look older.
	elapsed := getElapsed()
	nowMs, err := s.GetNowMs()
	position.ClusterTimeUs = (nowMs+1)*1000 - (elapsed - clock.GetDriftMargin(elapsed)).Microseconds()
	return []*apiv1.ReadPosition{position}, err
}

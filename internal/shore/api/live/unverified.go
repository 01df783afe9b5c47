package live

import (
	"context"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// unverifiedReplica shows a replica's last state without a quorum.
type unverifiedReplica struct {
	Replica
	verify func(context.Context, uint64) error
}

func (r unverifiedReplica) Barrier(context.Context) error { return r.CheckLastState() }

// BeginRead waits for no peer. It fails only if the state has been discarded since.
func (r unverifiedReplica) BeginRead() func(context.Context) error {
	return func(ctx context.Context) error { return r.verify(ctx, 0) }
}

// NowMs lets cluster time run on from when a peer last confirmed it.
func (r unverifiedReplica) NowMs() (int64, bool) {
	nowMs, _ := r.Replica.NowMs()
	return nowMs, true
}

// BeginUnverifiedRead returns a site for one read that needs no quorum, and whose values are all stale.
func (s *Site) BeginUnverifiedRead() *Site {
	verifiedIndex, verify := s.Replica.BeginPastRead()
	return &Site{
		Name: s.Name, Replica: unverifiedReplica{s.Replica, verify}, Twin: s.Twin, IsUnverified: true,
		past: &pastRead{verifiedIndex: verifiedIndex},
	}
}

// getStaleAfter returns the age at which a value of channel is stale.
func (s *Site) getStaleAfter(channel *schema.Channel) time.Duration {
	if s.IsUnverified {
		return 0
	}
	return channel.StaleAfter(s.Twin.GetConfig().LagLimits)
}

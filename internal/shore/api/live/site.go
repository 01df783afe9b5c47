// Package live reads the present state of one replica: values, aggregates, conditions and status.
package live

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/shore/api/apierror"
	"twinsync.example/twinsync/internal/shore/twin"
)

// Replica is this node's replica of one site.
type Replica interface {
	// GetTwin returns the replica's state machine.
	GetTwin() *twin.Site
	// Barrier returns once a quorum has confirmed that the twin includes everything that was
	// committed before the call. Its error says why the replica cannot serve.
	Barrier(ctx context.Context) error
	// ConfirmQuorum is Barrier without a fresh entry, so the twin's timers can be late.
	ConfirmQuorum(ctx context.Context) error
	// BeginRead precedes reads of the twin. verify returns nil once another replica has verified all that they can
	// have seen.
	BeginRead() (verify func(context.Context) error)
	// BeginPastRead is BeginRead for reads of chosen entries. verify does not wait for one up to verifiedIndex.
	BeginPastRead() (verifiedIndex uint64, verify func(context.Context, uint64) error)
	// MayReadLocally reports whether the replica has verified its disk and keeps up with a leader.
	MayReadLocally() bool
	// HasDistantPeers reports whether a barrier takes much longer than on a LAN.
	HasDistantPeers() bool
	// CheckLastState returns nil if the twin has been up to date since the node started, and otherwise the reason.
	CheckLastState() error
	// NowMs returns an upper bound of cluster time, or false if none is known.
	NowMs() (int64, bool)
	// Propose submits an encoded twin.Command at least once.
	Propose(command []byte) error
	// GetStatus returns the replica's view of its Raft group.
	GetStatus() *apiv1.ReplicaStatus
}

// These mark an error of Barrier after which another replica is known to serve. ErrUsePeer forwards any request.
// ErrPeerReady forwards only one whose client would not fail over: one that spans sites, or a PromQL worker's.
var (
	ErrUsePeer   = errors.New("a peer can serve")
	ErrPeerReady = errors.New("a peer is ready")
)

const (
	// BarrierTimeout is above an election between distant zones, so a read usually waits through one.
	BarrierTimeout = 1500 * time.Millisecond
	verifyTimeout  = time.Second
)

// Site is a replica on this node.
type Site struct {
	Name    string
	Replica Replica
	Twin    *twin.Site
	// IsUnverified is set by BeginUnverifiedRead.
	IsUnverified bool
	// past is nil if the site serves the newest View.
	past *pastRead
}

// NewSite returns the site that reads the present twin of replica.
func NewSite(name string, replica Replica) *Site {
	return &Site{Name: name, Replica: replica, Twin: replica.GetTwin()}
}

// WaitForQuorum returns once the twin holds everything that was saved before the call.
func (s *Site) WaitForQuorum(ctx context.Context) error { return s.passBarrier(ctx, s.Replica.Barrier) }

// ConfirmQuorum is WaitForQuorum with Replica.ConfirmQuorum.
func (s *Site) ConfirmQuorum(ctx context.Context) error {
	return s.passBarrier(ctx, s.Replica.ConfirmQuorum)
}

func (s *Site) passBarrier(ctx context.Context, barrier func(context.Context) error) error {
	// A local read has no barrier, and a timer would be a tenth of its cost.
	if s.past == nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, BarrierTimeout)
		defer cancel()
	}
	if err := barrier(ctx); err != nil {
		return apierror.New(connect.CodeUnavailable, "site %q: %w", s.Name, err)
	}
	if s.Replica.GetTwin() != s.Twin {
		return apierror.New(connect.CodeUnavailable, "site %q: the replica was reopened", s.Name)
	}
	return nil
}

// BeginRead precedes reads of the twin. verify must succeed before each result of them leaves the node.
func (s *Site) BeginRead() (verify func(context.Context) error) {
	verifyReplica := s.Replica.BeginRead()
	return func(ctx context.Context) error {
		if s.past == nil || s.past.readIndex > s.past.verifiedIndex {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, verifyTimeout)
			defer cancel()
		}
		if err := verifyReplica(ctx); err != nil {
			return apierror.New(connect.CodeUnavailable, "site %q: %w", s.Name, err)
		}
		return nil
	}
}

// GetNowMs returns an upper bound of cluster time. Call it after reading the values to be aged.
func (s *Site) GetNowMs() (int64, error) {
	nowMs, isKnown := s.Replica.NowMs()
	if !isKnown {
		return 0, apierror.New(connect.CodeUnavailable, "site %q: the replica does not know cluster time", s.Name)
	}
	return nowMs, nil
}

// Package cluster replicates each site's state machine over three shore nodes. It runs the logic
// of package core on goroutines, TLS connections and a real disk. docs/format/replication.md describes it.
package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// The types that a state machine and its readers need; package core documents them.
type (
	// Entry is one committed batch of commands.
	Entry = core.Entry
	// StateMachine is one site's replicated state.
	StateMachine = core.StateMachine
	// Status describes one replica.
	Status = core.Status
	// Summary is the part of Status that can be read without a lock.
	Summary = core.Summary
	// Member is one replica in a site's Raft configuration.
	Member = core.Member
	// Gateway is a gateway that exchanges datagrams with a node.
	Gateway = core.Gateway
)

// ErrUnavailable means that a replica cannot confirm that it is up to date. Errors wrap it with the reason.
var ErrUnavailable = core.ErrUnavailable

// ErrPeerReady is the ErrUnavailable of a replica whose peer has lately reported that it serves the site.
var ErrPeerReady = core.ErrPeerReady

// ErrCutOff is the ErrPeerReady of a replica with a good path to that peer, if it is the target of a move, or is intact
// but lacks its leader or lags.
var ErrCutOff = core.ErrCutOff

// ErrDiskSlow is the ErrUnavailable of a replica that leaves reads to a peer with a much faster disk.
var ErrDiskSlow = core.ErrDiskSlow

// Group is this node's replica of one site. It is safe for concurrent use. Once the replica has
// moved to another node, the group stays unavailable.
type Group struct {
	*core.SummaryReader
	node    *Node
	site    string
	machine StateMachine
	gate    *core.OutputGate
}

// Site returns the site's name.
func (g *Group) Site() string { return g.site }

// StateMachine returns what Options.NewStateMachine returned for this replica.
func (g *Group) StateMachine() StateMachine { return g.machine }

// Propose submits a copy of command without blocking. The command is committed at least once,
// unless it exceeds core.MaxCommandBytes, no quorum is reached within ten seconds, or this
// process stops first.
func (g *Group) Propose(command []byte) {
	command = slices.Clone(command)
	g.node.post(func(now time.Duration) { g.node.core.Propose(now, g.site, command) })
}

// Barrier returns nil once the state machine holds everything that was committed before the
// call. Otherwise it returns an ErrUnavailable or the context's error.
func (g *Group) Barrier(ctx context.Context) error { return g.passBarrier(ctx, (*core.Node).Barrier) }

// ConfirmQuorum is Barrier with core.Node.ConfirmQuorum.
func (g *Group) ConfirmQuorum(ctx context.Context) error {
	return g.passBarrier(ctx, (*core.Node).ConfirmQuorum)
}

func (g *Group) passBarrier(ctx context.Context, begin func(*core.Node, time.Duration, string, func(error))) error {
	result := make(chan error, 1)
	g.node.post(func(now time.Duration) {
		if g.node.Group(g.site) != g {
			result <- g.newMovedError()
			return
		}
		begin(g.node.core, now, g.site, func(err error) {
			g.node.publishTime()
			result <- err
		})
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// BeginRead is core.OutputGate.BeginRead.
func (g *Group) BeginRead() (verify func(context.Context) error) { return g.gate.BeginRead() }

// BeginPastRead is core.OutputGate.BeginPastRead.
func (g *Group) BeginPastRead() (verifiedIndex uint64, verify func(context.Context, uint64) error) {
	return g.gate.BeginPastRead()
}

// MayReadLocally is core.Node.MayReadLocally.
func (g *Group) MayReadLocally() bool { return g.GetSummary().MayReadLocally }

// CheckLastState is core.Node.CheckLastState.
func (g *Group) CheckLastState() error {
	g.node.mutex.Lock()
	defer g.node.mutex.Unlock()
	if g.node.Group(g.site) != g {
		return g.newMovedError()
	}
	return g.node.core.CheckLastState(clock.Now(), g.site)
}

func (g *Group) newMovedError() error {
	return fmt.Errorf("%w: the replica of site %s has moved to another node", ErrUnavailable, g.site)
}

// NowMs returns cluster time, which never decreases, and whether a peer has confirmed it within
// the last second. It takes no lock.
func (g *Group) NowMs() (int64, bool) {
	timeMs, _, isValid := g.GetEraTime()
	return timeMs, isValid
}

// GetEraTime is NowMs with the era of that time.
func (g *Group) GetEraTime() (timeMs int64, era clock.Era, isValid bool) {
	published, now := g.node.time.Load(), clock.Now()
	return raiseTime(&g.node.lastTimeMs, now+published.offset), published.era, now <= published.validUntil
}

// GetMaxTimeMs is NowMs for ages: no replica's NowMs is later.
func (g *Group) GetMaxTimeMs() (int64, bool) {
	published, now := g.node.time.Load(), clock.Now()
	return raiseTime(&g.node.lastMaxTimeMs, now+published.offset+published.maxPeerLead), now <= published.validUntil
}

// publishedTime is the node's clock for readers without a lock. offset is cluster time minus monotonic time.
type publishedTime struct {
	offset, maxPeerLead, validUntil time.Duration
	era                             clock.Era
}

// raiseTime returns the later of lastMs and clusterTime, and stores it in lastMs.
func raiseTime(lastMs *atomic.Int64, clusterTime time.Duration) int64 {
	for {
		previousMs, timeMs := lastMs.Load(), clusterTime.Milliseconds()
		if timeMs <= previousMs || lastMs.CompareAndSwap(previousMs, timeMs) {
			return max(timeMs, previousMs)
		}
	}
}

// Status describes the replica.
func (g *Group) Status() Status {
	g.node.mutex.Lock()
	defer g.node.mutex.Unlock()
	return g.node.core.GetStatus(clock.Now(), g.site)
}

// ListCapabilities is core.Node.ListCapabilities.
func (g *Group) ListCapabilities() []core.CapabilityState {
	g.node.mutex.Lock()
	defer g.node.mutex.Unlock()
	return g.node.core.ListCapabilities(g.site)
}

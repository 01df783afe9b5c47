package core

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

// OutputGate holds back what readers have taken from a state machine until a peer has verified it. Readers see each
// entry as it is applied, so Apply never waits for the network. It is safe for concurrent use.
type OutputGate struct {
	// startedIndex is that of the last entry or snapshot that the state machine may show.
	startedIndex atomic.Uint64

	mutex sync.Mutex
	// generation counts the states that were discarded, whose unverified entries never will be verified.
	generation    uint64
	verifiedIndex uint64
	// changed is closed at the next change of those two. It is nil while nobody waits.
	changed chan struct{}
}

// BeginRead must precede a read of the state machine. verify must follow it, before its result leaves the node, and
// can be called again after further reads. It returns nil once a peer has verified all that they can have seen.
func (g *OutputGate) BeginRead() (verify func(context.Context) error) {
	_, verifyIndex := g.BeginPastRead()
	return func(ctx context.Context) error { return verifyIndex(ctx, g.startedIndex.Load()) }
}

// BeginPastRead is BeginRead for a reader that can choose its entry. verify takes the highest index that it has read,
// and does not wait for one up to verifiedIndex.
func (g *OutputGate) BeginPastRead() (verifiedIndex uint64, verify func(context.Context, uint64) error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	generation := g.generation
	return g.verifiedIndex, func(ctx context.Context, index uint64) error {
		for {
			changed, err := g.checkIndex(generation, index)
			if changed == nil {
				return err
			}
			select {
			case <-changed:
			case <-ctx.Done():
				return fmt.Errorf("%w: no other replica has verified entry %d", ErrUnavailable, index)
			}
		}
	}
}

// checkIndex returns a channel to wait on if the outcome for index is open.
func (g *OutputGate) checkIndex(generation, index uint64) (<-chan struct{}, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case generation != g.generation:
		return nil, fmt.Errorf("%w: the replica has discarded the state that was read", ErrUnavailable)
	case index <= g.verifiedIndex:
		return nil, nil
	case g.changed == nil:
		g.changed = make(chan struct{})
	}
	return g.changed, nil
}

func (g *OutputGate) advance(verifiedIndex uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.verifiedIndex = verifiedIndex
	g.wakeReaders()
}

func (g *OutputGate) invalidate() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.generation, g.verifiedIndex = g.generation+1, 0
	g.wakeReaders()
}

func (g *OutputGate) wakeReaders() {
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

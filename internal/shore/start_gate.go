package shore

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/shore/cluster"
)

// startGateTimeout lets a site serve although the catalog has no quorum, or no peer supplies the newest revision.
const startGateTimeout = 10 * time.Second

// startGate keeps a twin that starts from an old directory, as after a restore, from accepting a token that a later
// revision has revoked. It opens for good once the twin serves a site with the newest revision that it knows of.
type startGate struct {
	isOpen atomic.Bool
	// lacksRestoredRevision is the last result of that method. It has no timeout.
	lacksRestoredRevision atomic.Bool
	// mutex guards deadline, which is 0 until the gate has been found closed.
	mutex    sync.Mutex
	deadline time.Duration
}

// awaitsRevision reports whether the API must refuse every token for now.
func (n *Node) awaitsRevision() bool {
	gate, state := &n.startGate, n.follower.GetState()
	isProvisional := n.isProvisional()
	if gate.isOpen.Load() || state.Number == 0 && !isProvisional {
		return false
	}
	// A ready replica has heard its leader, so a generation that is read afterwards is at least the leader's.
	groups := n.Cluster.Groups()
	isServing := slices.ContainsFunc(groups, func(group *cluster.Group) bool { return group.Status().Ready })
	head := n.getCatalogState().GetHead().Number
	isBehind := max(head, n.Cluster.GetNewestGeneration()) > max(state.Number, state.RefusedNumber)
	lacksCatalog := isServing && head == 0 && n.Cluster.GetCatalog() != nil
	if isProvisional {
		// After a refusal the twin has the tokens of the revision in force.
		isBehind, lacksCatalog = state.RefusedNumber == 0, false
	}
	if !isBehind && !lacksCatalog {
		// A twin without replicas only forwards, and the target checks the token again.
		if isServing || len(groups) == 0 {
			gate.isOpen.Store(true)
		}
		return false
	}
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	if gate.deadline == 0 {
		gate.deadline = clock.Now() + startGateTimeout
	} else if clock.Now() > gate.deadline {
		gate.isOpen.Store(true)
	}
	return !gate.isOpen.Load()
}

// awaitsTokens is api.Options.AwaitsTokens. No revision makes a revoked token valid.
func (n *Node) awaitsTokens(hash string) bool {
	return (n.awaitsRevision() || n.startGate.lacksRestoredRevision.Load()) &&
		!slices.Contains(n.credential.ListRevoked(), hash)
}

package core

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol/capability"
)

const (
	// maxFetchCount requests wait at one peer, so that small sites do not take a round trip each.
	maxFetchCount = 8
	// sourceTimeout is how long a node that has started waits for a peer's first report.
	sourceTimeout = time.Second
	// With fewer than minApplyCount apply jobs, the node replays a site that would have to wait for a peer.
	minApplyCount = 2
)

// fetchQueue orders the fast-forwards of a node that has started. The largest sites are fetched first. Idle processors
// replay the smallest meanwhile, so on a slow network the node takes no longer than by replay alone.
type fetchQueue struct {
	node *Node
	// replicas descends by fastForward.stateBytes.
	replicas []*replica
}

func (q *fetchQueue) addReplica(r *replica) {
	index, _ := slices.BinarySearchFunc(q.replicas, r, func(a, b *replica) int {
		return cmp.Compare(b.fastForward.stateBytes, a.fastForward.stateBytes)
	})
	q.replicas = slices.Insert(q.replicas, index, r)
}

// tick runs every TickInterval.
func (q *fetchQueue) tick() {
	q.replicas = slices.DeleteFunc(q.replicas, func(r *replica) bool {
		return r.fastForward.phase == fastForwardOff || r.err != nil || q.node.findReplica(r.site) != r
	})
	if len(q.replicas) == 0 {
		return
	}
	fetchCounts := map[*peer]int{}
	for _, r := range q.replicas {
		if r.fastForward.tick(); r.fastForward.phase == fetchingState {
			fetchCounts[r.fastForward.source]++
		}
	}
	var smallestWaiting *replica
	for _, r := range q.replicas {
		f, uptime := &r.fastForward, q.node.uptime
		if f.phase != awaitingSource {
			continue
		}
		switch source, isAnyHeard := r.chooseStateSource(fetchCounts); {
		case source != nil && fetchCounts[source] < maxFetchCount:
			fetchCounts[source]++
			f.requestState(source)
		case source != nil:
			smallestWaiting, f.progressAt = r, uptime
		case f.progressAt != 0 && uptime-f.progressAt < stateTimeout:
			smallestWaiting = r // A short stall of any node must not send all sites to the replay.
		case isAnyHeard || uptime >= sourceTimeout:
			f.fallBack("no peer is ready to send its state")
		}
	}
	if smallestWaiting != nil && q.node.applyCount < minApplyCount {
		smallestWaiting.fastForward.fallBack("the peers are busy sending other sites")
	}
}

// chooseStateSource returns the ready peer with the fewest fetches, or nil, and whether any other member is heard.
func (r *replica) chooseStateSource(fetchCounts map[*peer]int) (source *peer, isAnyHeard bool) {
	for _, p := range r.node.peers {
		report, _ := r.getRecentReport(p)
		isAnyHeard = isAnyHeard || report.site != ""
		if report.has(flagReady) && report.lineage == r.log.Lineage && p.state.supported.Has(capability.FastForward) &&
			(source == nil || fetchCounts[p] < fetchCounts[source]) {
			source = p
		}
	}
	return source, isAnyHeard
}

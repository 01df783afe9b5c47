package core

import "time"

// A returning node lacks entries of all its sites. Raft would read megabytes for each at once, under the node's mutex,
// and send them ahead of the live entries. So the leaders of a node share one budget for entries that they have
// applied.
const (
	catchUpBytesPerTick = 128 << 10
	// queuedCatchUpBytesPerTick applies while an answer of some peer takes catchUpQueueDelay longer than its distance.
	queuedCatchUpBytesPerTick, catchUpQueueDelay = 16 << 10, 100 * time.Millisecond
	// catchUpMessageBytes replaces batchBytes, so that one site's read is short.
	catchUpMessageBytes = 64 << 10
)

// refillCatchUpBudget runs every tick.
func (n *Node) refillCatchUpBudget() {
	byteCount := catchUpBytesPerTick
	for _, p := range n.peers {
		if n.isHeard(p) && n.getDelay(p).current > p.path.getDistance()+catchUpQueueDelay {
			byteCount = queuedCatchUpBytesPerTick
		}
	}
	n.catchUpBytes = min(n.catchUpBytes+byteCount, batchBytes)
}

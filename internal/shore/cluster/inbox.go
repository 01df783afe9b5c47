package cluster

import (
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// Each run of the inbox sends a packet to each peer and can start an fsync. A node with many replicas spaces the runs,
// so that their number does not grow with the sites. Below minDrainInterval that would cost more than it saves.
const drainIntervalPerReplica, minDrainInterval, maxDrainInterval = 10 * time.Microsecond, time.Millisecond / 2,
	3 * time.Millisecond

// maxReceivedBytes of waiting envelopes make a peer's connection wait for the mutex.
const maxReceivedBytes = 8 << 20

// inbox holds calls on the core that wait for the node's mutex. Their goroutines do not: thousands of sites' jobs,
// commands and reads would otherwise queue ahead of the peers' messages, and each would flush by itself.
type inbox struct {
	mutex sync.Mutex
	calls []func(now time.Duration)
	// isDraining means that a goroutine will run calls.
	isDraining bool
	// drainAt is the monotonic time before which calls wait. It belongs to that goroutine.
	drainAt time.Duration
	// receivedBytes counts the envelopes in calls. receiveErrors maps a peer's name to the error of one.
	receivedBytes atomic.Int64
	receiveErrors sync.Map
}

func (i *inbox) takeCalls() (calls []func(now time.Duration)) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	calls, i.calls = i.calls, nil
	return calls
}

// continueDraining reports whether calls remain, and otherwise ends the draining.
func (i *inbox) continueDraining() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isDraining = len(i.calls) > 0
	return i.isDraining
}

// post runs call soon, in the order of the posts. Unless other calls are waiting or the node has just run some, it runs
// on this goroutine.
func (n *Node) post(call func(now time.Duration)) {
	n.inbox.mutex.Lock()
	wasDraining := n.inbox.isDraining
	n.inbox.calls, n.inbox.isDraining = append(n.inbox.calls, call), true
	n.inbox.mutex.Unlock()
	if !wasDraining {
		n.drainInbox()
	}
}

func (n *Node) drainInbox() {
	if delay := n.inbox.drainAt - clock.Now(); delay > 0 {
		time.AfterFunc(delay, n.drainInbox)
		return
	}
	if interval := time.Duration(len(n.listGroups())) * drainIntervalPerReplica; interval >= minDrainInterval {
		n.inbox.drainAt = clock.Now() + min(interval, maxDrainInterval)
	}
	n.run(func(time.Duration) {})
	if n.inbox.continueDraining() {
		go n.drainInbox()
	}
}

// receive posts a peer's envelope, so that a backlog of them takes the mutex once. It returns the error of an earlier
// one, which ends the connection.
func (n *Node) receive(from string, data []byte) error {
	if n.isolated.Load() {
		return nil
	}
	handle := func(now time.Duration) {
		n.inbox.receivedBytes.Add(-int64(len(data)))
		if err := n.core.Receive(now, from, data); err != nil {
			n.inbox.receiveErrors.Store(from, err)
		}
	}
	if n.inbox.receivedBytes.Add(int64(len(data))) > maxReceivedBytes {
		n.run(handle)
	} else {
		n.post(handle)
	}
	stored, _ := n.inbox.receiveErrors.LoadAndDelete(from)
	err, _ := stored.(error)
	return err
}

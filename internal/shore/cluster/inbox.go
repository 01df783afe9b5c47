package cluster

import (
	"sync"
	"time"
)

// inbox holds calls on the core that wait for the node's mutex. Their goroutines do not: thousands of sites' jobs,
// commands and reads would otherwise queue ahead of the peers' messages, and each would flush by itself.
type inbox struct {
	mutex sync.Mutex
	calls []func(now time.Duration)
	// isDraining means that a goroutine will run calls.
	isDraining bool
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

// post runs call soon, in the order of the posts. Unless other calls are waiting, it runs on this goroutine.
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
	n.run(func(time.Duration) {})
	if n.inbox.continueDraining() {
		go n.drainInbox()
	}
}

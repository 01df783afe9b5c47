package load

import (
	"sync"
	"time"
)

const (
	// ReleaseInterval is the time between calls of Queue.Release.
	ReleaseInterval = 10 * time.Millisecond
	// ReleaseBytesPerSlot take a slot about half of that to apply. The sites' other replicas release blocks too.
	ReleaseBytesPerSlot = 4 << 10
	// maxQueueTime is below the time after which a gateway repeats the blocks that a loaded replica holds. It also
	// bounds a Queue's memory.
	maxQueueTime = 2 * time.Second
	// queueDelayDivisor converts the wait of a Queue to a Sample.Delay. Its lanes have five times High's lag limit.
	queueDelayDivisor = 5
)

// Queue keeps the blocks of the lower classes out of the log while a twin is busy. A log is applied in order, so they
// would delay High until the gateways have heard of the load. The zero value is empty, and safe for concurrent use.
type Queue struct {
	mutex sync.Mutex
	items []queuedCommand
}

type queuedCommand struct {
	propose   func(command []byte)
	command   []byte
	queueTime time.Duration
}

// Add queues command, unless it is nil, for a later call of propose.
func (q *Queue) Add(now time.Duration, command []byte, propose func(command []byte)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if command != nil {
		q.items = append(q.items, queuedCommand{propose, command, now})
	}
}

// IsEmpty reports whether no command waits.
func (q *Queue) IsEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.items) == 0
}

// GetDelay returns the Sample.Delay that corresponds to the wait of the oldest command.
func (q *Queue) GetDelay(now time.Duration) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.items) == 0 {
		return 0
	}
	return (now - q.items[0].queueTime) / queueDelayDivisor
}

// Release proposes the oldest commands until they fill freeBytes, and all that are overdue. It returns the bytes that
// are still free.
func (q *Queue) Release(now time.Duration, freeBytes int) int {
	q.mutex.Lock()
	count := 0
	for ; count < len(q.items) && (freeBytes > 0 || now-q.items[count].queueTime >= maxQueueTime); count++ {
		freeBytes -= len(q.items[count].command)
	}
	released := q.items[:count]
	q.items = q.items[count:]
	q.mutex.Unlock()
	for _, item := range released {
		item.propose(item.command)
	}
	clear(released)
	return freeBytes
}

package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"twinsync.example/twinsync/internal/shore/api/apierror"
)

const (
	admissionTimeout = 5 * time.Second
	// maxWaitingCount bounds the memory of one site's requests that wait in one limiter.
	maxWaitingCount = 10_000
	// stallPollInterval is how often a blocked write checks for requests that wait for its slot.
	stallPollInterval = 10 * time.Millisecond
)

// Limiter shares a node's slots between sites. A request queues first for its site's slots, and
// only then for the node's. However many requests a site has, at most siteSlotCount of them are
// therefore ahead of another site's.
type Limiter struct {
	// activity names what holds the slots, in errors.
	activity      string
	siteSlotCount int64
	// nodeSlots is nil if sites do not compete.
	nodeSlots *semaphore.Weighted
	// nodeWaitingCount counts the requests that have their site's slots and wait for the node's.
	nodeWaitingCount atomic.Int64
	// sites maps a site's name to its *siteQueue.
	sites sync.Map
}

type siteQueue struct {
	slots        *semaphore.Weighted
	waitingCount atomic.Int64
}

// NewLimiter returns a limiter without a limit for the node if nodeSlotCount is 0.
func NewLimiter(activity string, siteSlotCount, nodeSlotCount int) *Limiter {
	l := &Limiter{activity: activity, siteSlotCount: int64(siteSlotCount)}
	if nodeSlotCount > 0 {
		l.nodeSlots = semaphore.NewWeighted(int64(nodeSlotCount))
	}
	return l
}

func (l *Limiter) getQueue(site string) *siteQueue {
	queue, found := l.sites.Load(site)
	if !found {
		queue, _ = l.sites.LoadOrStore(site, &siteQueue{slots: semaphore.NewWeighted(l.siteSlotCount)})
	}
	return queue.(*siteQueue)
}

// Admit is acquire with admissionTimeout.
func (l *Limiter) Admit(ctx context.Context, site string, slotCount int64) (release func(), err error) {
	return l.Acquire(ctx, site, slotCount, admissionTimeout)
}

// Acquire takes slotCount slots for site. The caller calls release once, unless there is an error.
func (l *Limiter) Acquire(
	ctx context.Context, site string, slotCount int64, timeout time.Duration,
) (release func(), err error) {
	queue := l.getQueue(site)
	defer queue.waitingCount.Add(-1)
	if queue.waitingCount.Add(1) > maxWaitingCount {
		return nil, l.newBusyError(site, fmt.Sprint(maxWaitingCount, " others are waiting"))
	}
	deadline := time.Now().Add(timeout)
	if acquireBefore(ctx, deadline, queue.slots, slotCount) {
		if l.nodeSlots == nil {
			return func() { queue.slots.Release(slotCount) }, nil
		}
		l.nodeWaitingCount.Add(1)
		defer l.nodeWaitingCount.Add(-1)
		if acquireBefore(ctx, deadline, l.nodeSlots, slotCount) {
			return func() { l.nodeSlots.Release(slotCount); queue.slots.Release(slotCount) }, nil
		}
		queue.slots.Release(slotCount)
	}
	return nil, l.newBusyError(site, fmt.Sprint("no slot was free after a wait of ", timeout))
}

// StartWrite runs write for a request that holds one of site's slots. It returns when write has
// finished, or with isStalled when write has blocked for timeout and another request waits for the
// slot. The caller must receive write's result before its handler returns.
func (l *Limiter) StartWrite(
	site string, timeout time.Duration, write func() error,
) (result <-chan error, isStalled bool) {
	results, done := make(chan error, 1), make(chan struct{})
	go func() {
		results <- write()
		close(done)
	}()
	for timer := time.NewTimer(timeout); ; timer.Reset(stallPollInterval) {
		select {
		case <-done:
			return results, false
		case <-timer.C:
			if l.getQueue(site).waitingCount.Load()+l.nodeWaitingCount.Load() > 0 {
				return results, true
			}
		}
	}
}

// acquireBefore starts a timer only if it must wait.
func acquireBefore(ctx context.Context, deadline time.Time, slots *semaphore.Weighted, slotCount int64) bool {
	if slots.TryAcquire(slotCount) {
		return true
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return slots.Acquire(ctx, slotCount) == nil
}

func (l *Limiter) newBusyError(site, reason string) error {
	return apierror.New(connect.CodeUnavailable,
		"site %q: this node is busy with other %s: %s; retry later or on another node", site, l.activity, reason)
}

package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"twinsync.example/twinsync/internal/shore/api/apierror"
)

const (
	admissionTimeout = 5 * time.Second
	// maxWaitingCount bounds the requests of one token for one site that wait in one limiter.
	maxWaitingCount = 10_000
	// stallPollInterval is how often a blocked write checks for requests that wait for its slot.
	stallPollInterval = 10 * time.Millisecond
)

// SlotCounts holds a Limiter's slots at each level. A Node of 0 means that sites do not compete.
type SlotCounts struct {
	// Token applies to each token within one site. Over all sites, a token leaves the others as many of the
	// node's slots as it does of one site's.
	Token, Site, Node int64
}

// Limiter shares a node's slots between sites, and a site's between tokens. A request queues for its
// token's slots, then for its site's, and then for the node's. However many requests a token or a site
// has, only as many as it has slots are therefore ahead of another's.
type Limiter struct {
	// activity names what holds the slots, in errors.
	activity string
	counts   SlotCounts
	// queues maps a queueKey to its *queue.
	queues sync.Map
}

// queueKey has no token for a site's queue, no site for a token's on the whole node, and neither for the node's.
type queueKey struct {
	site, token string
}

type queue struct {
	slots        *semaphore.Weighted
	waitingCount atomic.Int64
	// In a token's queue for a site, these count its requests before and after they have passed all queues.
	queuedCount, admittedCount atomic.Int64
}

// NewLimiter returns a limiter whose slots are all free.
func NewLimiter(activity string, counts SlotCounts) *Limiter {
	return &Limiter{activity: activity, counts: counts}
}

func (l *Limiter) getQueue(key queueKey, slotCount int64) *queue {
	existing, found := l.queues.Load(key)
	if !found {
		existing, _ = l.queues.LoadOrStore(key, &queue{slots: semaphore.NewWeighted(slotCount)})
	}
	return existing.(*queue)
}

func getTokenKey(ctx context.Context) string { return "token " + GetRequest(ctx).tokenName }

// listQueues returns the queues that the request of ctx passes for site, in order.
func (l *Limiter) listQueues(ctx context.Context, site string) []*queue {
	token := getTokenKey(ctx)
	queues := append(make([]*queue, 0, 4), l.getQueue(queueKey{site, token}, l.counts.Token))
	if spareCount := l.counts.Site - l.counts.Token; spareCount > 0 && l.counts.Node > 0 {
		queues = append(queues, l.getQueue(queueKey{token: token}, l.counts.Node-spareCount))
	}
	queues = append(queues, l.getQueue(queueKey{site: site}, l.counts.Site))
	if l.counts.Node > 0 {
		queues = append(queues, l.getQueue(queueKey{}, l.counts.Node))
	}
	return queues
}

// Admit is Acquire with admissionTimeout.
func (l *Limiter) Admit(ctx context.Context, site string, slotCount int64) (release func(), err error) {
	return l.Acquire(ctx, site, slotCount, admissionTimeout)
}

// Acquire takes slotCount slots for site. The caller calls release once, unless there is an error.
func (l *Limiter) Acquire(
	ctx context.Context, site string, slotCount int64, timeout time.Duration,
) (release func(), err error) {
	queues, deadline := l.listQueues(ctx, site), time.Now().Add(timeout)
	if queues[0].waitingCount.Load() >= maxWaitingCount {
		return nil, l.newBusyError(site, fmt.Sprint(maxWaitingCount, " others of this token are waiting"))
	}
	queues[0].queuedCount.Add(1)
	defer queues[0].queuedCount.Add(-1)
	for index, q := range queues {
		if !q.acquireBefore(ctx, deadline, slotCount) {
			releaseSlots(queues[:index], slotCount)
			return nil, l.newBusyError(site, fmt.Sprint("no slot was free after a wait of ", timeout))
		}
	}
	queues[0].admittedCount.Add(1)
	return func() {
		queues[0].admittedCount.Add(-1)
		releaseSlots(queues, slotCount)
	}, nil
}

// IsStarvingOtherToken reports whether the token of ctx holds several slots, while one that holds none waits for
// a slot of site or of the node.
func (l *Limiter) IsStarvingOtherToken(ctx context.Context, site string) bool {
	isNodeFull := l.getQueue(queueKey{}, l.counts.Node).waitingCount.Load() > 0
	admittedCounts := map[string]int64{}
	var waitingTokens []string
	for key, value := range l.queues.Range {
		key, q := key.(queueKey), value.(*queue)
		admittedCounts[key.token] += q.admittedCount.Load()
		if q.queuedCount.Load() > 0 && (key.site == site || isNodeFull) {
			waitingTokens = append(waitingTokens, key.token)
		}
	}
	return admittedCounts[getTokenKey(ctx)] > 1 &&
		slices.ContainsFunc(waitingTokens, func(token string) bool { return admittedCounts[token] == 0 })
}

// releaseSlots starts with the last queue, so that a request that already waits there precedes the one
// that the release of the first queue lets through.
func releaseSlots(queues []*queue, slotCount int64) {
	for _, q := range slices.Backward(queues) {
		q.slots.Release(slotCount)
	}
}

// acquireBefore starts a timer only if it must wait.
func (q *queue) acquireBefore(ctx context.Context, deadline time.Time, slotCount int64) bool {
	if q.slots.TryAcquire(slotCount) {
		return true
	}
	q.waitingCount.Add(1)
	defer q.waitingCount.Add(-1)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return q.slots.Acquire(ctx, slotCount) == nil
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
			if l.HasWaitingRequest(site) {
				return results, true
			}
		}
	}
}

// HasWaitingRequest reports whether a request waits in one of site's queues or in the node's.
func (l *Limiter) HasWaitingRequest(site string) bool {
	for key, q := range l.queues.Range {
		if queueSite := key.(queueKey).site; (queueSite == site || queueSite == "") &&
			q.(*queue).waitingCount.Load() > 0 {
			return true
		}
	}
	return false
}

func (l *Limiter) newBusyError(site, reason string) error {
	return apierror.New(connect.CodeUnavailable,
		"site %q: this node is busy with other %s: %s; retry later or on another node", site, l.activity, reason)
}

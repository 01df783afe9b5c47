package admission

import (
	"context"
	"time"
)

const (
	// A reply waits for memory for at most memoryTimeout, which exceeds stallTimeout, so that it outlasts
	// the stalled clients before it. It is refused at once if the queue, with it, would wait for more than
	// maxQueueFactor times the account's largest limit.
	memoryTimeout  = 3 * time.Second
	maxQueueFactor = 4
	// memoryPollInterval is how often the first request in a queue tries again. The limit of its account
	// changes with every reservation on the node, so a notification would wake it far more often.
	memoryPollInterval = 2 * time.Millisecond
	// queuedPollInterval is how often the others check whether another site's part of their reply got memory.
	queuedPollInterval = 100 * time.Millisecond
)

// ReserveReply reserves byteCount bytes for site's part of a reply that is not built yet. It waits
// behind the token's earlier replies of the same usage and site.
//
// A request that holds memory for a reply can be what another waits for. It therefore passes the queue,
// and is refused at once if only the end of another waiting request could give it room.
func (r *Request) ReserveReply(ctx context.Context, site string, byteCount int64) error {
	key, memory := accountKey{GetReplyUsage(byteCount), site}, &r.controller.memory
	memory.mutex.Lock()
	account := r.token.getAccount(key)
	if (account.queuedBytes == 0 || r.holdsReply()) && r.tryReserve(key, byteCount) {
		memory.mutex.Unlock()
		return nil
	}
	if byteCount > memory.getMaxLimit() || account.queuedBytes+byteCount > maxQueueFactor*memory.getMaxLimit() {
		memory.mutex.Unlock()
		return r.refuse(key, byteCount)
	}
	account.queuedBytes += byteCount
	memory.waiting[r]++
	memory.mutex.Unlock()
	isReserved := r.waitInQueue(ctx, account, key, byteCount)
	memory.mutex.Lock()
	account.queuedBytes -= byteCount
	if memory.waiting[r]--; memory.waiting[r] <= 0 {
		delete(memory.waiting, r)
	}
	memory.mutex.Unlock()
	if !isReserved {
		return r.refuse(key, byteCount)
	}
	return nil
}

// holdsReply reports whether the request has memory for a reply. The caller holds the budget's mutex.
func (r *Request) holdsReply() bool {
	for key := range r.reservations {
		if key.usage >= SmallReplies {
			return true
		}
	}
	return false
}

func (r *Request) waitInQueue(ctx context.Context, a *account, key accountKey, byteCount int64) (isReserved bool) {
	ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
	defer cancel()
	// queueHead is nil once the request is first.
	for queueHead := a.queueHead; ; {
		holdsReply, isDeadlocked := r.checkDeadlock(key, byteCount)
		if isDeadlocked {
			return false
		}
		interval := queuedPollInterval
		if queueHead == nil || holdsReply {
			if r.reserveOrEvict(key, byteCount) {
				return true
			}
			interval = memoryPollInterval
		}
		select {
		case queueHead <- struct{}{}:
			defer func() { <-a.queueHead }()
			queueHead = nil
		case <-time.After(interval):
		case <-ctx.Done():
			return false
		}
	}
}

// checkDeadlock reports whether the request holds memory for a reply, and whether byteCount would then
// not fit even if all requests ended that do not wait.
func (r *Request) checkDeadlock(key accountKey, byteCount int64) (holdsReply, isDeadlocked bool) {
	memory := &r.controller.memory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	if !r.holdsReply() {
		return false, false
	}
	// These count only what the waiting requests hold, apart from the reservation that byteCount replaces.
	waiting, token, own := budget{totalBytes: memory.totalBytes}, tokenAccounts{}, account{}
	for other := range memory.waiting {
		for heldKey, heldBytes := range other.reservations {
			switch {
			case other.token != r.token:
				waiting.usedBytes += heldBytes
			case heldKey != key:
				waiting.add(&token, &account{}, heldBytes)
			case other != r:
				waiting.add(&token, &own, heldBytes)
			}
		}
	}
	if isDeadlocked = own.usedBytes+byteCount > waiting.getLimit(&token, &own); isDeadlocked {
		// The refusal frees its memory, so the other requests of the deadlock continue to wait.
		delete(memory.waiting, r)
	}
	return true, isDeadlocked
}

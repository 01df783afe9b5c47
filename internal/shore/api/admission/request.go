package admission

import (
	"context"
	"net/http"
)

// largeReplySize is the memory above which a reply is large.
const largeReplySize = 2 << 20

// Request holds the memory and the core of one API call, from its authentication until Finish.
type Request struct {
	controller *Controller
	tokenName  string
	token      *tokenAccounts
	writer     replyWriter

	// The budget's mutex guards these.
	reservations map[accountKey]int64
	isFinished   bool
}

type requestKey struct{}

// StartRequest returns the request of the named token that is answered through w, and a context
// that carries it. The caller writes the reply to Request.GetWriter, and then calls Finish.
func (c *Controller) StartRequest(
	ctx context.Context, tokenName string, w http.ResponseWriter,
) (context.Context, *Request) {
	r := &Request{controller: c, tokenName: tokenName, reservations: map[accountKey]int64{}}
	r.writer.ResponseWriter = w
	r.writer.connection = GetConnection(ctx)
	c.memory.mutex.Lock()
	defer c.memory.mutex.Unlock()
	r.token = c.memory.getToken(tokenName)
	r.token.requests[r] = struct{}{}
	return context.WithValue(ctx, requestKey{}, r), r
}

// GetRequest returns the request that ctx, which derives from StartRequest's, belongs to.
func GetRequest(ctx context.Context) *Request { return ctx.Value(requestKey{}).(*Request) }

// GetWriter returns the writer of the reply.
func (r *Request) GetWriter() http.ResponseWriter { return &r.writer }

// Finish releases all that the request holds.
func (r *Request) Finish() {
	r.writer.finish()
	memory := &r.controller.memory
	memory.mutex.Lock()
	defer memory.mutex.Unlock()
	for key := range r.reservations {
		r.release(key)
	}
	r.isFinished = true
	delete(r.token.requests, r)
}

// release frees the reservation for key. The caller holds the budget's mutex.
func (r *Request) release(key accountKey) {
	if byteCount, found := r.reservations[key]; found {
		r.controller.memory.add(r.token, r.token.getAccount(key), -byteCount)
		delete(r.reservations, key)
	}
}

// tryReserve raises the reservation for key to byteCount, if the account's limit allows.
// The caller holds the budget's mutex.
func (r *Request) tryReserve(key accountKey, byteCount int64) bool {
	if r.isFinished {
		// A hedged request to another node can outlive the handler.
		return false
	}
	increase := byteCount - r.reservations[key]
	if increase <= 0 {
		return true
	}
	memory, account := &r.controller.memory, r.token.getAccount(key)
	if account.usedBytes+increase > memory.getLimit(r.token, account) {
		return false
	}
	memory.add(r.token, account, increase)
	r.reservations[key] = byteCount
	return true
}

// reserveOrEvict is tryReserve. A failure disconnects the token's stalled clients, which frees memory soon after.
func (r *Request) reserveOrEvict(key accountKey, byteCount int64) bool {
	memory := &r.controller.memory
	memory.mutex.Lock()
	isReserved := r.tryReserve(key, byteCount)
	var stalled []*replyWriter
	if !isReserved {
		stalled = r.token.listStalledWriters()
	}
	memory.mutex.Unlock()
	for _, writer := range stalled {
		writer.abort()
	}
	return isReserved
}

func (r *Request) refuse(key accountKey, byteCount int64) error {
	r.controller.refusalCount.Add(1)
	return r.controller.memory.newRefusal(r.tokenName, key, byteCount)
}

// Reserve raises the request's reservation for usage and site to byteCount. It never waits, so it
// suits memory that is already allocated.
func (r *Request) Reserve(usage Usage, site string, byteCount int64) error {
	key := accountKey{usage, site}
	if !r.reserveOrEvict(key, byteCount) {
		return r.refuse(key, byteCount)
	}
	return nil
}

// GetReplyUsage returns the usage of a reply that takes byteCount bytes.
func GetReplyUsage(byteCount int64) Usage {
	if byteCount > largeReplySize {
		return LargeReplies
	}
	return SmallReplies
}

// ReleaseReply frees the memory of site's part of a reply that has been sent, for a stream that continues.
func (r *Request) ReleaseReply(site string) {
	r.controller.memory.mutex.Lock()
	defer r.controller.memory.mutex.Unlock()
	r.release(accountKey{SmallReplies, site})
	r.release(accountKey{LargeReplies, site})
}

// FindLargeReply returns a site for which the request has reserved a large reply.
func (r *Request) FindLargeReply() (site string, found bool) {
	r.controller.memory.mutex.Lock()
	defer r.controller.memory.mutex.Unlock()
	for key := range r.reservations {
		if key.usage == LargeReplies {
			return key.site, true
		}
	}
	return "", false
}

// AcquireEncodingCore takes one of site's cores for large requests until the next write. Connect
// encodes a message after the handler has returned it, and then writes it.
func (r *Request) AcquireEncodingCore(ctx context.Context, site string) (err error) {
	r.writer.finishEncoding()
	r.writer.releaseCore, err = r.controller.cores.Admit(ctx, site, 1)
	return err
}

// AcquireFeedSlot is AcquireEncodingCore for a message of a subscription.
func (r *Request) AcquireFeedSlot(ctx context.Context) (err error) {
	r.writer.finishEncoding()
	r.writer.releaseCore, err = r.controller.feeds.Acquire(ctx, feedQueueName, 1, RequestTimeout)
	return err
}

package admission

import (
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"twinsync.example/twinsync/internal/shore/api/apierror"
)

// Usage says what memory is reserved for. Each usage has its own share of a token's memory, so open
// streams cannot exclude replies, and neither can exclude the requests that are still being read.
type Usage uint8

const (
	// Requests covers a request's body, its patterns and its connection.
	Requests Usage = iota
	// Streams covers the state and the largest message of an open stream.
	Streams
	// SmallReplies covers replies and snapshots of at most largeReplySize.
	SmallReplies
	// LargeReplies covers the others.
	LargeReplies
)

func (u Usage) String() string {
	return [...]string{"requests", "open streams", "small replies", "large replies"}[u]
}

// getShare returns how much of byteCount one consumer may hold, where byteCount is what the other
// consumers leave. A third therefore stays free for the next one, whatever the order of arrival.
func getShare(byteCount int64) int64 { return byteCount / 3 * 2 }

// accountKey names one of a token's accounts. The site is empty for the usage Requests.
type accountKey struct {
	usage Usage
	site  string
}

// account holds a token's memory for one usage and site.
type account struct {
	// usedBytes is reserved, and queuedBytes is what the requests in the queue wait for.
	usedBytes, queuedBytes int64
	// queueHead is locked, by sending, by the first request in the queue. Senders are served in order.
	queueHead chan struct{}
}

type tokenAccounts struct {
	usedBytes int64
	accounts  map[accountKey]*account
	requests  map[*Request]struct{}
	// nextEvictionAt is the monotonic time before which requests is not searched for stalled clients again.
	nextEvictionAt time.Duration
}

// budget divides a node's API memory between tokens, and each token's between its accounts, by getShare.
type budget struct {
	totalBytes int64

	// mutex guards the rest, with every account and every Request's reservations.
	mutex     sync.Mutex
	usedBytes int64
	tokens    map[string]*tokenAccounts
	// waiting counts each request's calls of ReserveReply that wait.
	waiting map[*Request]int
}

func (b *budget) getToken(name string) *tokenAccounts {
	if b.tokens[name] == nil {
		b.tokens[name] = &tokenAccounts{accounts: map[accountKey]*account{}, requests: map[*Request]struct{}{}}
	}
	return b.tokens[name]
}

func (t *tokenAccounts) getAccount(key accountKey) *account {
	if t.accounts[key] == nil {
		t.accounts[key] = &account{queueHead: make(chan struct{}, 1)}
	}
	return t.accounts[key]
}

// getLimit returns the most that a may hold while all other accounts keep what they have.
func (b *budget) getLimit(t *tokenAccounts, a *account) int64 {
	tokenLimit := getShare(b.totalBytes - (b.usedBytes - t.usedBytes))
	return getShare(tokenLimit - (t.usedBytes - a.usedBytes))
}

// getMaxLimit returns getLimit on an idle node.
func (b *budget) getMaxLimit() int64 { return getShare(getShare(b.totalBytes)) }

func (b *budget) add(t *tokenAccounts, a *account, byteCount int64) {
	b.usedBytes += byteCount
	t.usedBytes += byteCount
	a.usedBytes += byteCount
}

// newRefusal returns the error for a request of token that cannot have byteCount bytes for key.
func (b *budget) newRefusal(token string, key accountKey, byteCount int64) error {
	if byteCount > b.getMaxLimit() {
		return apierror.New(connect.CodeResourceExhausted,
			"the request needs %s of memory, and this node gives one request at most %s; "+
				"select fewer streams or a shorter range, or raise api_memory_mib",
			formatSize(byteCount), formatSize(b.getMaxLimit()))
	}
	return apierror.New(connect.CodeUnavailable,
		"this node is busy: token %q has used its share of the API's memory for %v; retry later or on another node",
		token, key.usage)
}

func formatSize(byteCount int64) string { return fmt.Sprint(byteCount>>20, " MiB") }

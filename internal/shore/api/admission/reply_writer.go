package admission

import (
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// A client is stalled if one write of at most replyPartSize bytes has blocked for stallTimeout.
// It is disconnected when another request of its token lacks memory.
const (
	replyPartSize = 256 << 10
	stallTimeout  = 2 * time.Second
	// evictionInterval is the least time between two searches of one token's requests.
	evictionInterval = 100 * time.Millisecond
)

type connectionKey struct{}

// WithConnection is an http.Server's ConnContext, which lets a request close its connection.
func WithConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connection)
}

// GetConnection returns the connection of WithConnection, or nil.
func GetConnection(ctx context.Context) net.Conn {
	connection, _ := ctx.Value(connectionKey{}).(net.Conn)
	return connection
}

// replyWriter records how long a write has blocked, and releases the encoding core before it.
type replyWriter struct {
	http.ResponseWriter
	// connection is nil for a request that did not come from an http.Server.
	connection net.Conn
	// releaseCore is nil unless the request holds a core.
	releaseCore func()
	// stalledAt is the monotonic time from which the write in progress counts as stalled, or 0 without one.
	stalledAt atomic.Int64

	// mutex keeps abort from using ResponseWriter after the handler has returned.
	mutex      sync.Mutex
	isFinished bool
	// abortedAt is the monotonic time of the first abort, or 0.
	abortedAt time.Duration
}

func (w *replyWriter) finishEncoding() {
	if w.releaseCore != nil {
		w.releaseCore()
		w.releaseCore = nil
	}
}

func (w *replyWriter) finish() {
	w.finishEncoding()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFinished = true
}

func (w *replyWriter) Write(data []byte) (writtenCount int, err error) {
	w.finishEncoding()
	defer w.stalledAt.Store(0)
	for part := range slices.Chunk(data, replyPartSize) {
		w.stalledAt.Store(int64(clock.Now() + stallTimeout))
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}

// Flush implements http.Flusher, which Connect requires for streams. The next write reports a failure.
func (w *replyWriter) Flush() {
	defer w.stalledAt.Store(0)
	w.stalledAt.Store(int64(clock.Now() + stallTimeout))
	_ = http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap is for http.ResponseController.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// abort makes the blocked write fail. A deadline spares the other streams of an HTTP/2 connection, but has
// no effect while the whole connection is blocked, so a write that outlasts it loses its connection.
// Both calls fail only for a connection that is already closed.
func (w *replyWriter) abort() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.isFinished:
	case w.abortedAt == 0:
		w.abortedAt = clock.Now()
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now())
	case w.connection != nil && clock.Now()-w.abortedAt > stallTimeout/4:
		// Closing a TLS connection sends an alert, which can block.
		go func() { _ = w.connection.Close() }()
	}
}

// listStalledWriters returns the writers of the token's stalled clients, at most once per evictionInterval.
// The caller holds the budget's mutex.
func (t *tokenAccounts) listStalledWriters() (writers []*replyWriter) {
	now := clock.Now()
	if now < t.nextEvictionAt {
		return nil
	}
	t.nextEvictionAt = now + evictionInterval
	for request := range t.requests {
		if stalledAt := time.Duration(request.writer.stalledAt.Load()); stalledAt != 0 && now >= stalledAt {
			writers = append(writers, &request.writer)
		}
	}
	return writers
}

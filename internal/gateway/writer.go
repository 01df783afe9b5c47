package gateway

import (
	"crypto/tls"
	"sync"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// writerCount is the number of goroutines that write to devices. A storm of 3,000 devices needs about 0.6 cores
	// for that, and a thread on a saturated machine gets half a core or less.
	// See journal/measurements/gateway-runtime.md.
	writerCount = 4
	// closeTimeout limits the last write to a connection that is being closed.
	closeTimeout = time.Second
)

// outbox holds a connection's messages until a writer goroutine sends them. A write costs far more than the Core's
// work for it, so none is made under the Gateway's lock. Messages that wait together share one write.
type outbox struct {
	socket *lan.Socket
	stream *tls.Conn
	// flushMutex keeps the writes in order. It is taken before mutex.
	flushMutex sync.Mutex

	mutex  sync.Mutex
	unsent []byte
	// isScheduled means that a flush will follow, and isClosing that it closes the socket.
	isScheduled, isClosing bool
}

// add appends data, followed by the connection's end if isLast. It reports whether the caller must arrange a flush.
func (o *outbox) add(data []byte, isLast bool) (needsFlush bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsent = append(o.unsent, data...)
	o.isClosing = o.isClosing || isLast
	needsFlush, o.isScheduled = !o.isScheduled, true
	return needsFlush
}

// flush never waits for the device, so one that does not read delays no other.
func (o *outbox) flush() {
	o.flushMutex.Lock()
	defer o.flushMutex.Unlock()
	o.mutex.Lock()
	data, isClosing := o.unsent, o.isClosing
	o.unsent, o.isScheduled = nil, false
	o.mutex.Unlock()
	if len(data) > 0 {
		if _, err := o.stream.Write(data); err != nil {
			_ = o.socket.Close() // The reader then removes the connection.
		}
	}
	if isClosing {
		o.socket.CloseAfterBacklog(closeTimeout)
	}
}

// close sends the waiting messages from the caller's goroutine, and closes the socket after them.
func (o *outbox) close() {
	o.add(nil, true)
	o.flush()
}

// queueWrite passes data to the writers, with the arguments of outbox.add.
func (g *Gateway) queueWrite(target *outbox, data []byte, isLast bool) {
	if target.add(data, isLast) {
		select {
		case g.flushQueue <- target:
		case <-g.ctx.Done():
		}
	}
}

func (g *Gateway) runWriter() {
	for {
		select {
		case target := <-g.flushQueue:
			target.flush()
		case <-g.ctx.Done():
			return
		}
	}
}

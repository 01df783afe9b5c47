package admission

import (
	"cmp"
	"net/http"
	"os"
	"slices"
	"time"
)

// A large reply is aborted if its client takes replyStallTimeout for replyPartSize bytes while another
// request waits for its slot. The timeout is below admissionTimeout, so that request does not fail.
const (
	replyPartSize     = 256 << 10
	replyStallTimeout = 2 * time.Second
)

// ReplyWriter holds a request's slots. Connect encodes a message after the handler has returned
// it, and then writes it, so the first write ends the computation.
type ReplyWriter struct {
	http.ResponseWriter
	// Site is set if the reply is large.
	Site string
	// ReleaseMemory and releaseCore are nil unless the request holds that slot.
	ReleaseMemory, ReleaseCore func()
	// MemorySlots is the limiter of releaseMemory.
	MemorySlots *Limiter
}

// FinishEncoding releases the core, if the request holds one.
func (w *ReplyWriter) FinishEncoding() {
	if w.ReleaseCore != nil {
		w.ReleaseCore()
		w.ReleaseCore = nil
	}
}

// ReleaseSlots releases all that the request holds.
func (w *ReplyWriter) ReleaseSlots() {
	w.FinishEncoding()
	if w.ReleaseMemory != nil {
		w.ReleaseMemory()
		w.ReleaseMemory = nil
	}
}

func (w *ReplyWriter) Write(data []byte) (writtenCount int, err error) {
	w.FinishEncoding()
	if w.ReleaseMemory == nil {
		return w.ResponseWriter.Write(data)
	}
	for part := range slices.Chunk(data, replyPartSize) {
		if err := w.writePart(part); err != nil {
			return writtenCount, err
		}
		writtenCount += len(part)
	}
	return writtenCount, nil
}

func (w *ReplyWriter) writePart(part []byte) error {
	result, isStalled := w.MemorySlots.StartWrite(w.Site, replyStallTimeout, func() error {
		_, err := w.ResponseWriter.Write(part)
		return err
	})
	if !isStalled {
		return <-result
	}
	// The slot is released first, because the deadline cannot end a write to a blocked HTTP/2 connection.
	w.ReleaseSlots()
	// The write ends at replyTimeout otherwise.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now())
	return cmp.Or(<-result, os.ErrDeadlineExceeded)
}

// Flush implements http.Flusher, which Connect requires for streams. The next write reports a failure.
func (w *ReplyWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// Unwrap is for http.ResponseController.
func (w *ReplyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

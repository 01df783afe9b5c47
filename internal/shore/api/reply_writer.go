package api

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

// replyWriter holds a request's slots. Connect encodes a message after the handler has returned
// it, and then writes it, so the first write ends the computation.
type replyWriter struct {
	http.ResponseWriter
	// site is set if the reply is large.
	site string
	// releaseMemory and releaseCore are nil unless the request holds that slot.
	releaseMemory, releaseCore func()
	// memorySlots is the limiter of releaseMemory.
	memorySlots *limiter
}

func (w *replyWriter) finishEncoding() {
	if w.releaseCore != nil {
		w.releaseCore()
		w.releaseCore = nil
	}
}

func (w *replyWriter) releaseSlots() {
	w.finishEncoding()
	if w.releaseMemory != nil {
		w.releaseMemory()
		w.releaseMemory = nil
	}
}

func (w *replyWriter) Write(data []byte) (writtenCount int, err error) {
	w.finishEncoding()
	if w.releaseMemory == nil {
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

func (w *replyWriter) writePart(part []byte) error {
	result, isStalled := w.memorySlots.startWrite(w.site, replyStallTimeout, func() error {
		_, err := w.ResponseWriter.Write(part)
		return err
	})
	if !isStalled {
		return <-result
	}
	// The slot is released first, because the deadline cannot end a write to a blocked HTTP/2 connection.
	w.releaseSlots()
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) // The write ends at replyTimeout otherwise.
	return cmp.Or(<-result, os.ErrDeadlineExceeded)
}

// Flush implements http.Flusher, which Connect requires for streams. The next write reports a failure.
func (w *replyWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// Unwrap is for http.ResponseController.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

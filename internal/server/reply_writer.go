package server

import "net/http"

// replyWriter holds a request's slots. Connect encodes a message after the handler has returned
// it, and then writes it, so the first write ends the computation.
type replyWriter struct {
	http.ResponseWriter
	// site is set if the reply is large.
	site string
	// releaseMemory and releaseCore are nil unless the request holds that slot.
	releaseMemory, releaseCore func()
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
	}
}

func (w *replyWriter) Write(data []byte) (int, error) {
	w.finishEncoding()
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher, which Connect requires for streams. The next write reports a failure.
func (w *replyWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// Unwrap is for http.ResponseController.
func (w *replyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

package send

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// The messages of deferred flows are a suffix of their queue, so they get only the capacity that other live flows
// leave. Each part of the queue is in the order of arrival.

// SetDeferred moves the unsent messages of a flow of Normal or Low, and its later ones, behind those of all flows that
// are not deferred, or back to their position by arrival.
func (f *Flow) SetDeferred(isDeferred bool) {
	if f.isDeferred == isDeferred {
		return
	}
	f.isDeferred = isDeferred
	slices.SortStableFunc(f.queue.messages, func(a, b queuedMessage) int {
		switch {
		case a.flow.isDeferred == b.flow.isDeferred:
			return cmp.Compare(a.queueTime, b.queueTime)
		case a.flow.isDeferred:
			return 1
		}
		return -1
	})
}

// GetBacklog returns the flow's unsaved bytes, or 0 if none of its messages waits for its first transmission.
func (f *Flow) GetBacklog() int {
	if f.isStopped || f.queuedCount == 0 {
		return 0
	}
	return f.unsavedBytes
}

// GetDeferredBacklog returns the part of GetBacklog that deferred flows have yet to send.
func (s *Sender) GetDeferredBacklog(class link.Class) (size int) {
	queue := s.session.queues[class]
	for _, message := range queue.messages[queue.findFirstDeferred():] {
		size += message.getSize()
	}
	return size
}

// findFirstDeferred returns the index of the first message of a deferred flow, or the count of messages.
func (q *classQueue) findFirstDeferred() int {
	index := len(q.messages)
	for index > 0 && q.messages[index-1].flow.isDeferred {
		index--
	}
	return index
}

// getUrgency is getWait, but negative if only deferred flows have messages.
func (q *classQueue) getUrgency(now time.Duration) time.Duration {
	if len(q.messages) > 0 && q.messages[0].flow.isDeferred {
		return -1
	}
	return q.getWait(now)
}

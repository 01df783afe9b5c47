package core

import "time"

// logWriter has one write in flight. Changes made meanwhile share the next fsync.
type logWriter struct {
	queue jobQueue
	// startedAt is the uptime at which the latest write began, and lastDuration how long the last
	// finished one took.
	startedAt, lastDuration time.Duration
	// The callbacks that wait for the write in flight, and for the one after it.
	current, next []func()
}

// afterWrite calls callback once every change to r's log so far is durable.
func (r *replica) afterWrite(callback func()) {
	writer := &r.node.writer
	switch {
	case r.log.HasChanges():
		writer.next = append(writer.next, callback)
	case r.log.IsWriting():
		writer.current = append(writer.current, callback)
	default:
		callback()
	}
}

func (n *Node) startWrite() {
	writer := &n.writer
	if !writer.queue.isIdle() || !n.disk.HasChanges() {
		return
	}
	write := n.disk.Seal(n.clock.GetState(n.now))
	writer.startedAt = n.uptime
	writer.current, writer.next = writer.next, nil
	n.submit(&writer.queue, write.Commit, func() {
		write.Finish()
		writer.lastDuration = n.uptime - writer.startedAt
		for _, callback := range writer.current {
			callback()
		}
	})
}

// getWriteDuration returns how long the write in flight has taken, or 0.
func (n *Node) getWriteDuration() time.Duration {
	if n.writer.queue.isIdle() {
		return 0
	}
	return n.uptime - n.writer.startedAt
}

// getWriteLatency returns how long a write takes at present.
func (n *Node) getWriteLatency() time.Duration {
	return max(n.writer.lastDuration, n.getWriteDuration())
}

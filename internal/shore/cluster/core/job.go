package core

import (
	"fmt"
	"time"
)

// jobQueue releases its jobs one at a time, in order. Each site has its own queues, so that no
// site waits for another. Raft's limits and the transfer's single chunk in flight bound them.
type jobQueue struct {
	kind JobKind
	// name prefixes the errors of the queue's jobs.
	name string
	// jobs[0] is running.
	jobs []*Job
}

func (q *jobQueue) isIdle() bool { return len(q.jobs) == 0 }

// submit queues run. complete, which may be nil, follows inside Node.Complete if run succeeds.
func (n *Node) submit(queue *jobQueue, run func() error, complete func()) {
	job := &Job{Kind: queue.kind, Run: run, queue: queue, complete: complete}
	if queue.jobs = append(queue.jobs, job); len(queue.jobs) == 1 {
		n.jobs = append(n.jobs, job)
	}
}

// Complete reports that job.Run has returned err. An error stops the node.
func (n *Node) Complete(now time.Duration, job *Job, err error) {
	n.now = now
	if err != nil {
		n.Fail(fmt.Errorf("%s: %w", job.queue.name, err))
	}
	if n.err != nil {
		return
	}
	queue := job.queue
	queue.jobs[0] = nil
	if queue.jobs = queue.jobs[1:]; !queue.isIdle() {
		n.jobs = append(n.jobs, queue.jobs[0])
	}
	if job.complete != nil {
		job.complete()
	}
}

// logWriter has one write in flight. Changes made meanwhile share the next fsync.
type logWriter struct {
	queue jobQueue
	// startedAt is the uptime at which the latest write began, and lastDuration how long the last finished one took.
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
	case r.isWriting:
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
	for _, r := range n.replicas {
		r.isWriting = r.log.HasChanges()
	}
	write := n.disk.Seal(n.clock.GetState(n.now))
	writer.startedAt, writer.current, writer.next = n.uptime, writer.next, nil
	n.submit(&writer.queue, write.Commit, func() {
		write.Finish()
		writer.lastDuration = n.uptime - writer.startedAt
		for _, r := range n.replicas {
			r.isWriting = false
		}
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

func (n *Node) isDiskSlow() bool { return n.getWriteDuration() > slowWriteThreshold }

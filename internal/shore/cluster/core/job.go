package core

import (
	"errors"
	"fmt"
	"time"
)

// jobQueue releases its jobs one at a time, in order. Each site has its own queues, so that no
// site waits for another. Raft's limits and the transfer's single chunk in flight bound them.
type jobQueue struct {
	kind JobKind
	// name prefixes the errors of the queue's jobs.
	name string
	// replica is nil for the node's own queue.
	replica *replica
	// jobs[0] is running.
	jobs []*Job
	// hasPanicked means that jobs[0] has ended, and blocks the others for good.
	hasPanicked bool
}

func (q *jobQueue) isIdle() bool { return len(q.jobs) == 0 }

func (q *jobQueue) isRunning() bool { return !q.isIdle() && !q.hasPanicked }

// submit queues run. complete, which may be nil, follows inside Node.Complete if run succeeds.
func (n *Node) submit(queue *jobQueue, run func() error, complete func()) {
	job := &Job{Kind: queue.kind, Run: run, queue: queue, complete: complete, queuedAt: n.now}
	queue.jobs = append(queue.jobs, job)
	if len(queue.jobs) == 1 {
		n.startJob(job)
	}
}

func (n *Node) startJob(job *Job) {
	n.jobs = append(n.jobs, job)
	if job.Kind == JobApply {
		n.applyCount++
	}
}

// Complete reports that job.Run has returned err. An error stops the node, or after a panic the replica.
func (n *Node) Complete(now time.Duration, job *Job, err error) {
	n.now = now
	if job.Kind == JobApply {
		n.applyCount--
	}
	if r := job.queue.replica; r != nil {
		r.markDirty()
	}
	if cause, isPanic := errors.AsType[*machinePanic](err); isPanic {
		job.queue.hasPanicked = true
		cause.stopReplica()
		return
	}
	if err != nil {
		n.Fail(fmt.Errorf("%s: %w", job.queue.name, err))
	}
	if n.err != nil {
		return
	}
	queue := job.queue
	queue.jobs[0] = nil
	queue.jobs = queue.jobs[1:]
	if !queue.isIdle() {
		n.startJob(queue.jobs[0])
	}
	if job.complete != nil {
		job.complete()
	}
}

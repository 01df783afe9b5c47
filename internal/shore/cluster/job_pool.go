package cluster

import (
	"sync/atomic"
	"time"

	"twinsync.example/twinsync/internal/shore/cluster/core"
)

// maxIdleWorkerCount bounds the goroutines that wait for a job. A new one would have to grow its stack for each entry.
const maxIdleWorkerCount = 64

// jobPool hands jobs to idle goroutines.
type jobPool struct {
	jobs      chan *core.Job
	idleCount atomic.Int32
}

// startJob never waits: without an idle goroutine it starts another.
func (n *Node) startJob(job *core.Job) {
	select {
	case n.pool.jobs <- job:
	default:
		n.workers.Go(func() {
			for ; job != nil; job = n.pool.waitForJob(n.done) {
				n.runJob(job)
			}
		})
	}
}

func (n *Node) runJob(job *core.Job) {
	err := job.Run()
	n.post(func(now time.Duration) { n.core.Complete(now, job, err) })
}

// waitForJob returns nil once done is closed, or if enough goroutines are idle.
func (p *jobPool) waitForJob(done <-chan struct{}) *core.Job {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleWorkerCount {
		return nil
	}
	select {
	case job := <-p.jobs:
		return job
	case <-done:
		return nil
	}
}

// Package worker runs an HTTP handler in child processes of the running program, with a hard memory
// limit and a low priority. Whatever a request does to its worker, the parent continues.
package worker

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// idleTimeout is how long an unused worker keeps its memory.
const idleTimeout = time.Minute

// Pool starts workers on demand and reuses them. Its caller limits the concurrent calls of Do, and
// thereby the number of workers.
type Pool struct {
	parentHandler http.Handler

	mutex    sync.Mutex
	idle     []*process
	isClosed bool
}

// NewPool returns a pool whose workers can send requests to parentHandler. The program must call
// ServeIfWorker when it starts.
func NewPool(parentHandler http.Handler) *Pool { return &Pool{parentHandler: parentHandler} }

// Do sends request to a worker that has no other, and passes the response to read. If the request's
// context ends first, the worker is killed and the error is the context's cause. If the worker
// exits, the error is an *ExitError.
func (p *Pool) Do(request *http.Request, read func(*http.Response) error) error {
	ctx := request.Context()
	worker := p.takeIdleWorker()
	if worker == nil {
		var err error
		if worker, err = startProcess(p.parentHandler); err != nil {
			return err
		}
	}
	err := worker.exchange(request, read)
	if err == nil {
		p.addIdleWorker(worker)
		return nil
	}
	exitErr := worker.stop()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if exitErr != nil {
		return exitErr
	}
	return err
}

// takeIdleWorker returns the most recently used worker, so that surplus ones time out, or nil.
func (p *Pool) takeIdleWorker() *process {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 {
		worker := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if worker.idleTimer.Stop() && !worker.hasExited() {
			return worker
		}
	}
	return nil
}

func (p *Pool) addIdleWorker(worker *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		_ = worker.stop() // It has answered its last request.
		return
	}
	p.idle = append(p.idle, worker)
	worker.idleTimer = time.AfterFunc(idleTimeout, func() {
		_ = worker.stop() // It has answered its last request.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = slices.DeleteFunc(p.idle, func(other *process) bool { return other == worker })
	})
}

// Close stops the idle workers, and each other one after its request.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	for worker := p.takeIdleWorker(); worker != nil; worker = p.takeIdleWorker() {
		_ = worker.stop() // It has answered its last request.
	}
}

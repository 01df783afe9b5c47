package twin

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
)

// taskPanic carries a worker's panic to the goroutine of Apply, whose caller can then stop this site alone.
type taskPanic struct{ description atomic.Pointer[string] }

func (p *taskPanic) runTask(task func(w *worker, index int), w *worker, index int) {
	defer func() {
		if value := recover(); value != nil {
			p.description.CompareAndSwap(nil, new(fmt.Sprintf("%v\n%s", value, debug.Stack())))
		}
	}()
	if p.description.Load() == nil {
		task(w, index)
	}
}

func (p *taskPanic) propagatePanic() {
	if description := p.description.Load(); description != nil {
		panic(*description)
	}
}

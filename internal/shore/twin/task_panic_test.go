package twin

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

func TestPanicOfAWorkerReachesTheCallerOfApply(t *testing.T) {
	defer func() {
		if value := fmt.Sprint(recover()); !strings.HasPrefix(value, "bad frame\n") {
			t.Errorf("the panic is %q, expected the worker's", value)
		}
	}()
	pool := &ingester{workers: []*worker{{}, {}}}
	var started sync.WaitGroup
	started.Add(2)
	pool.runParallel(2, 2, func(w *worker, _ int) {
		started.Done()
		started.Wait()
		if w == pool.workers[1] {
			panic("bad frame")
		}
	})
}

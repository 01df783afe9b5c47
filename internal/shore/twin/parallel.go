package twin

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"twinsync.example/twinsync/internal/base/clock"
)

// timeSlice is how long a worker keeps its processor. Go preempts only after 10 ms, and the sites of a node decode at
// the same time, so timers, reads and Raft's messages would wait; see journal/measurements/fleet-stalls.md.
const timeSlice = 500 * time.Microsecond

// A site keeps its slot for turnPerReading times its live readings per second, which is the work of about half a second
// of them, within minTurn and maxTurn. With equal turns, a shortage of processors falls on the largest sites alone, and
// they cannot catch up while hundreds of small ones wait; see journal/measurements/where-time-goes-fleet.md.
const turnPerReading, minTurn, maxTurn = 400 * time.Nanosecond, 5 * time.Millisecond, 200 * time.Millisecond

// turnMeter derives the length of a site's turns from its live readings, so backfill earns it none. It is no part of
// the state.
type turnMeter struct {
	// readingCount and uptimeMs are those of the state at the last update.
	readingCount uint64
	uptimeMs     int64
	length       time.Duration
}

// update takes the state's count of live readings at uptimeMs. A restore can lower both.
func (m *turnMeter) update(readingCount uint64, uptimeMs int64) {
	if elapsedMs := uptimeMs - m.uptimeMs; elapsedMs > 0 && readingCount >= m.readingCount {
		m.length = time.Duration((readingCount-m.readingCount)*1000/uint64(elapsedMs)) * turnPerReading
	}
	m.readingCount, m.uptimeMs = readingCount, uptimeMs
}

func (m *turnMeter) getLength() time.Duration { return min(max(m.length, minTurn), maxTurn) }

// minBacklogEntryCount is the number of entries since BeginTurn from which a site counts as behind.
const minBacklogEntryCount = 4

// Scheduler shares processors between the sites of a node, in turn. Go's scheduler has no priorities, so hundreds of
// sites that catch up would otherwise queue ahead of each message of a peer. A nil Scheduler has no limit.
type Scheduler struct {
	slots     *semaphore.Weighted
	occupancy occupancyMeter
}

// NewScheduler returns a Scheduler that leaves a quarter of processorCount, rounded down, to other work.
func NewScheduler(processorCount int) *Scheduler {
	slotCount := processorCount - processorCount/4
	return &Scheduler{slots: semaphore.NewWeighted(int64(slotCount)), occupancy: occupancyMeter{slotCount: slotCount}}
}

func (s *Scheduler) acquireSlot() {
	if s != nil {
		s.occupancy.addUsers(clock.Now(), 1)
		_ = s.slots.Acquire(context.Background(), 1) // It fails only if its context ends.
	}
}

// tryAcquireSlot fails while another site waits.
func (s *Scheduler) tryAcquireSlot() bool {
	if s == nil {
		return true
	}
	isAcquired := s.slots.TryAcquire(1)
	if isAcquired {
		s.occupancy.addUsers(clock.Now(), 1)
	}
	return isAcquired
}

func (s *Scheduler) releaseSlot() {
	if s != nil {
		s.slots.Release(1)
		s.occupancy.addUsers(clock.Now(), -1)
	}
}

// TakeOccupancy returns the share of the slots that were in use since its last call. A slot's holder also waits for
// other goroutines and processes, so the result reaches 1 whatever takes the CPU.
func (s *Scheduler) TakeOccupancy() float64 { return s.occupancy.takeShare(clock.Now()) }

// BeginTurn waits for a slot of Options.Scheduler. Calls of Apply pass it on between their tasks, and endTurn frees it.
func (s *Site) BeginTurn() (endTurn func()) {
	s.ingester.beginTurn()
	s.ingester.turnEntryCount = 0
	return s.ingester.endTurn
}

func (i *ingester) hasBacklog() bool {
	return i.scheduler != nil && i.turnEntryCount >= minBacklogEntryCount
}

// getSliceLength returns how long the first worker keeps its processor. Each yield queues it behind the node's reads,
// and most of an entry runs on that worker alone, so a site with a backlog yields less often.
func (i *ingester) getSliceLength() time.Duration {
	if i.hasBacklog() {
		return minTurn
	}
	return timeSlice
}

// selectWorkerCount returns the workers for tasks that justify workerCount in an entry that is applied on time. Once a
// backlog is applied, as after a restart, its duration matters more than the cost of waking threads.
func (i *ingester) selectWorkerCount(workerCount int) int {
	if i.hasBacklog() {
		return len(i.workers)
	}
	return workerCount
}

func (i *ingester) beginTurn() {
	i.scheduler.acquireSlot()
	now := clock.Now()
	i.sliceEnd, i.turnEnd = now+i.getSliceLength(), now+i.turns.getLength()
}

func (i *ingester) endTurn() { i.scheduler.releaseSlot() }

// runParallel calls task once for each index below taskCount, on at most workerCount workers. The first is the caller,
// within its turn. The others run only while no site waits.
func (i *ingester) runParallel(taskCount, workerCount int, task func(w *worker, index int)) {
	// It waits for the tasks, not the goroutines: on a busy node, one can start long after the last task has ended.
	var tasks sync.WaitGroup
	tasks.Add(taskCount)
	var nextIndex atomic.Int64
	var failure taskPanic
	runNextTask := func(w *worker) (hasRun bool) {
		index := int(nextIndex.Add(1)) - 1
		if index < taskCount {
			failure.runTask(task, w, index)
			tasks.Done()
		}
		return index < taskCount
	}
	for _, w := range i.workers[1:max(min(workerCount, taskCount, len(i.workers)), 1)] {
		if i.scheduler.tryAcquireSlot() {
			go i.scheduler.runHelper(func() bool { return runNextTask(w) })
		}
	}
	for runNextTask(i.workers[0]) {
		if len(i.workers) > 1 || i.scheduler != nil {
			i.yieldIfDue()
		}
	}
	tasks.Wait()
	failure.propagatePanic()
}

func (i *ingester) yieldIfDue() {
	if now := clock.Now(); now >= i.turnEnd {
		i.endTurn()
		runtime.Gosched()
		i.beginTurn()
	} else if now >= i.sliceEnd {
		runtime.Gosched()
		i.sliceEnd = clock.Now() + i.getSliceLength()
	}
}

// runHelper holds a slot when it starts. It ends after the last task, or after a timeSlice if another site waits.
func (s *Scheduler) runHelper(runNextTask func() bool) {
	for sliceEnd := clock.Now() + timeSlice; runNextTask(); {
		if clock.Now() < sliceEnd {
			continue
		}
		s.releaseSlot()
		runtime.Gosched()
		if !s.tryAcquireSlot() {
			return
		}
		sliceEnd = clock.Now() + timeSlice
	}
	s.releaseSlot()
}

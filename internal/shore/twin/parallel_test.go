package twin

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// runEntry runs taskCount calls of task as one entry of a site with four workers.
func runEntry(scheduler *Scheduler, taskCount int, task func()) {
	site := &ingester{workers: []*worker{{}, {}, {}, {}}, scheduler: scheduler}
	site.beginTurn()
	defer site.endTurn()
	site.runParallel(taskCount, len(site.workers), func(*worker, int) { task() })
}

func TestSchedulerLeavesProcessorsToOtherWork(t *testing.T) {
	scheduler := NewScheduler(4)
	var runningCount, finishedCount atomic.Int64
	var sites sync.WaitGroup
	for range 8 {
		sites.Go(func() {
			runEntry(scheduler, 20, func() {
				if count := runningCount.Add(1); count > 3 {
					t.Errorf("%d tasks run at once; expected at most 3", count)
				}
				time.Sleep(timeSlice)
				runningCount.Add(-1)
				finishedCount.Add(1)
			})
		})
	}
	sites.Wait()
	expect.Equal(t, "finished tasks", finishedCount.Load(), 8*20)
}

func TestLongEntryOfOneSiteDoesNotHoldUpAnother(t *testing.T) {
	const taskCount = 10_000
	scheduler := NewScheduler(2)
	var startedCount atomic.Int64
	var hasOtherRun atomic.Bool
	var site sync.WaitGroup
	site.Go(func() {
		runEntry(scheduler, taskCount, func() {
			if startedCount.Add(1); !hasOtherRun.Load() {
				time.Sleep(timeSlice)
			}
		})
	})
	expect.WaitUntil(t, func() bool { return startedCount.Load() > 4 }, func() string { return "no task has started" })
	runEntry(scheduler, 1, func() {
		expect.Equal(t, "the long entry has tasks left", startedCount.Load() < taskCount, true)
		hasOtherRun.Store(true)
	})
	site.Wait()
}

func TestTurnFollowsTheRateOfLiveReadings(t *testing.T) {
	var meter turnMeter
	expect.Equal(t, "turn before any reading", meter.getLength(), minTurn)
	for _, step := range []struct {
		name         string
		readingCount uint64
		uptimeMs     int64
		expected     time.Duration
	}{
		{"2,000 readings a second", 2000, 1000, minTurn},
		{"100,000 readings a second", 202_000, 3000, 100_000 * turnPerReading},
		{"a restore of an earlier state", 2000, 1000, 100_000 * turnPerReading},
		{"5 million readings a second", 5_002_000, 2000, maxTurn},
		{"a second without readings", 5_002_000, 3000, minTurn},
	} {
		meter.update(step.readingCount, step.uptimeMs)
		expect.Equal(t, "turn after "+step.name, meter.getLength(), step.expected)
	}
}

// An apply job takes a fingerprint within its turn, where the apply version changes.
func TestSnapshotWaitsForNoSecondSlot(t *testing.T) {
	scheduler := NewScheduler(2)
	f := newFixture(t, Options{Scheduler: scheduler})
	defer f.site.BeginTurn()()
	scheduler.acquireSlot() // Another site holds the other slot.
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.takeSnapshot()
	}()
	select {
	case <-done:
	case <-time.After(time.Minute):
		t.Error("Snapshot has not returned while all slots are taken")
	}
	scheduler.releaseSlot()
	<-done
}

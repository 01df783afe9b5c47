package receive

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

// applyTimer measures the time from receiving a block to applying it, for one block after another.
type applyTimer struct {
	// isRunning means that the block of class and number has been timed since startTime.
	isRunning bool
	class     link.Class
	number    uint64
	startTime time.Duration
	// delay is what the last block took, or what the running one has taken if that is more.
	delay time.Duration
}

func (t *applyTimer) startIfIdle(now time.Duration, class link.Class, number uint64) {
	if !t.isRunning {
		*t = applyTimer{isRunning: true, class: class, number: number, startTime: now, delay: t.delay}
	}
}

// update stops the timer once the block is applied, or its proposal must have been dropped.
func (t *applyTimer) update(now time.Duration, session *sessionView) {
	if !t.isRunning {
		return
	}
	elapsed := now - t.startTime
	t.isRunning = !session.applied[t.class].Contains(t.number) && elapsed < link.CommitTimeout
	if !t.isRunning || elapsed > t.delay {
		t.delay = elapsed
	}
}

//go:build linux

package main

import (
	"slices"
	"sync"
)

// rollback is a restore, a recovery, or a start of all twins with empty disks. Its times are Unix ms.
type rollback struct {
	// What the site saved from fromMs on can be gone. No twin ran at stoppedMs, and all served again at servingMs.
	fromMs, stoppedMs, servingMs int64
	// isEmptyStart means that guards and the alarm journal are gone too.
	isEmptyStart bool
}

type rollbackLog struct {
	// finalEpoch is set once the faults have ended.
	finalEpoch string

	mutex   sync.Mutex
	entries []rollback
}

var rollbacks = &rollbackLog{}

func (l *rollbackLog) add(r rollback) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, r)
}

func (l *rollbackLog) containsFunc(isSelected func(rollback) bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.entries, isSelected)
}

// overlaps reports whether a rollback can have discarded something that was saved in the range.
func (l *rollbackLog) overlaps(fromMs, toMs int64) bool {
	return l.containsFunc(func(r rollback) bool { return r.fromMs <= toMs && fromMs <= r.servingMs })
}

func (l *rollbackLog) hasEmptyStart() bool {
	return l.containsFunc(func(r rollback) bool { return r.isEmptyStart })
}

// sequenceChecker checks numbers that count from 1, and jump ahead at most once for each rollback.
type sequenceChecker struct {
	sequence int64
	time     timestamp
	// usedStops holds the stoppedMs of the rollbacks that have explained a jump.
	usedStops []int64
}

// advance reports whether sequence, which was saved at time, may be the next number. A jump needs canJump, and a
// rollback since the previous number. After an empty start it can come later, when the first device returns.
func (c *sequenceChecker) advance(sequence int64, time timestamp, canJump bool) bool {
	previous, previousTime := c.sequence, c.time
	c.sequence, c.time = sequence, time
	return sequence == previous+1 || sequence > previous && canJump && rollbacks.containsFunc(func(r rollback) bool {
		if r.stoppedMs > int64(time) || r.stoppedMs < int64(previousTime) && !r.isEmptyStart ||
			slices.Contains(c.usedStops, r.stoppedMs) {
			return false
		}
		c.usedStops = append(c.usedStops, r.stoppedMs)
		return true
	})
}

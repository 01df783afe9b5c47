package twin

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

// This file keeps one invariant (P5): for every live value, the lane's last Widen or Narrow that is effective at the
// value's as-of time allows its bound. Rows of different channels can arrive in any order of time.

// narrowTo announces a lower level, from after the values that can have had the higher one.
func (a *announcer) narrowTo(level uint8) {
	a.effectiveMs = max(a.effectiveMs, a.previousNewestMs+1)
	a.changeLevel(Narrow, a.bounds.Level, level)
}

// widenFrom announces the update's level. If values since effectiveMs can have had a higher one, it announces that
// one first, and narrows after them.
func (a *announcer) widenFrom(oldLevel uint8) {
	level := a.update.Parameters.Level
	peakLevel := level
	for lower := level; lower < schema.MaxLevel; lower++ {
		if a.effectiveMs < min(a.bounds.crossingsMs[lower], a.previousNewestMs+1) {
			peakLevel = lower + 1
		}
	}
	a.changeLevel(Widen, oldLevel, peakLevel)
	if peakLevel > level {
		a.narrowTo(level)
	}
}

// repeatWidening announces the lane's level again if a sample of the update is older than its bound's announcement.
func (a *announcer) repeatWidening() {
	level, rows, oldestMs := a.bounds.Level, &a.update.Rows, int64(math.MaxInt64)
	if level == 0 {
		return
	}
	channels := a.update.Device.Schema.Lanes[a.update.Priority].Channels
	for row, timeMs := range rows.Times {
		if timeMs >= a.bounds.crossingsMs[level-1] {
			continue
		}
		qualities, _ := rows.Row(row)
		for column, quality := range qualities {
			if quality != schema.Absent && a.update.GetBound(row, column) > channels[column].Bound {
				oldestMs = min(oldestMs, timeMs)
			}
		}
	}
	if oldestMs != math.MaxInt64 {
		a.effectiveMs = oldestMs
		a.widenFrom(0)
	}
}

// changeLevel announces newLevel even if no bound changes, so that levels have no holes.
func (a *announcer) changeLevel(kind AnnouncementKind, oldLevel, newLevel uint8) {
	before := *a.bounds
	for lower := range max(before.Level, newLevel) {
		if lower >= min(before.Level, newLevel) || a.effectiveMs < before.crossingsMs[lower] {
			a.bounds.crossingsMs[lower] = a.effectiveMs
		}
	}
	before.Level, a.bounds.Level = oldLevel, newLevel
	a.addDecision(kind, oldLevel, listChanges(a.update.Device.Schema, a.update.Priority, &before, a.bounds))
}

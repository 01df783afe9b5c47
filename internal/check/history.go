package check

import "twinsync.example/twinsync/internal/schema"

// HistoryCounts describes the comparison of history with the truth.
type HistoryCounts struct {
	HistoryValuesChecked int64 `json:"history_values_checked"`
	// ReadingsDestroyed counts optional readings that history lacks; see Truth.MarkOptional.
	ReadingsDestroyed int64 `json:"readings_destroyed"`
}

// CheckHistory compares a stream's whole history, in time order, with every reading in truth
// (P1 and P3). Call it after backfill has drained. truth describes the stream's device.
func (c *Checker) CheckHistory(stream Stream, truth *Truth, samples []Sample) {
	rows := truth.window.Load().rows
	var counts HistoryCounts
	for len(rows) > 0 || len(samples) > 0 {
		if len(samples) == 0 || len(rows) > 0 && rows[0].timeMs < samples[0].AsOfMs {
			if rows[0].qualities[stream.Channel] != schema.Absent && c.checkMissing(stream, truth, rows[0].timeMs) {
				counts.ReadingsDestroyed++
			}
			rows = rows[1:]
			continue
		}
		sample, rowCount := &samples[0], 0
		for rowCount < len(rows) && rows[rowCount].timeMs == sample.AsOfMs {
			rowCount++
		}
		c.matchReading("history", stream, sample, rows[:rowCount], &reading{})
		if c.checkMaxBound("history", stream, *sample) && sample.Bound > c.getChannel(stream).Bound && !truth.optional.contains(sample.AsOfMs) {
			c.reportViolation(&c.violations.ReadingsWidened, "history holds %s as of %d with bound %v, not the nominal bound",
				c.formatStream(stream), sample.AsOfMs, sample.Bound)
		}
		counts.HistoryValuesChecked++
		rows, samples = rows[rowCount:], samples[1:]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.HistoryValuesChecked += counts.HistoryValuesChecked
	c.history.ReadingsDestroyed += counts.ReadingsDestroyed
}

// checkMissing classifies a reading that history lacks, and reports whether a fault destroyed it.
func (c *Checker) checkMissing(stream Stream, truth *Truth, timeMs int64) bool {
	isSaved := truth.saved[c.getChannel(stream).Priority].contains(timeMs)
	if isInDoubt := truth.inDoubt.contains(timeMs); !isSaved && (isInDoubt || truth.optional.contains(timeMs)) {
		return !isInDoubt
	}
	name := lazyStreamName{c, stream}
	if isSaved {
		c.reportViolation(&c.violations.SavedReadingsLost, "P3: history lacks %s as of %d, which was reported saved", name, timeMs)
	}
	c.reportViolation(&c.violations.ReadingsMissing, "history lacks %s as of %d", name, timeMs)
	return false
}

// lazyStreamName defers formatting, because millions of readings can be missing.
type lazyStreamName struct {
	checker *Checker
	stream  Stream
}

func (n lazyStreamName) String() string { return n.checker.formatStream(n.stream) }

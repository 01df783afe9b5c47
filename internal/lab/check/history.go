package check

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// HistoryCounts describes the comparison of history with the truth.
type HistoryCounts struct {
	HistoryValuesChecked int64 `json:"history_values_checked"`
	// ReadingsDestroyed counts optional readings that history lacks; see Truth.MarkOptional.
	ReadingsDestroyed int64 `json:"readings_destroyed"`
	// ExcursionsChecked counts the excursions of the readings that had to have an alarm.
	ExcursionsChecked int64 `json:"excursions_checked"`
}

// CheckHistory compares a stream's whole history, in time order, with every reading in truth
// (P1 and P3). Call it after backfill has drained. truth describes the stream's device.
func (c *Checker) CheckHistory(stream Stream, truth *Truth, samples []Sample) {
	rows := truth.window.Load().rows
	var counts HistoryCounts
	for _, journal := range c.alarms[stream] {
		counts.ExcursionsChecked += c.checkAlarms(stream, truth, samples, &journal)
	}
	for len(rows) > 0 || len(samples) > 0 {
		timeMs := int64(math.MaxInt64)
		if len(rows) > 0 {
			timeMs = rows[0].timeMs
		}
		if len(samples) > 0 {
			timeMs = min(timeMs, samples[0].AsOfMs)
		}
		rowCount, sampleCount := 0, 0
		for rowCount < len(rows) && rows[rowCount].timeMs == timeMs {
			rowCount++
		}
		for sampleCount < len(samples) && samples[sampleCount].AsOfMs == timeMs {
			sampleCount++
		}
		counts.HistoryValuesChecked += int64(sampleCount)
		counts.ReadingsDestroyed += c.checkTimestamp(stream, truth, rows[:rowCount], samples[:sampleCount])
		rows, samples = rows[rowCount:], samples[sampleCount:]
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.ExcursionsChecked += counts.ExcursionsChecked
	c.written[stream.Device] = truth.counts
	c.history.HistoryValuesChecked += counts.HistoryValuesChecked
	c.history.ReadingsDestroyed += counts.ReadingsDestroyed
}

// CheckHistorySample checks one sample that history returned during the run (P1 and the limit of P5).
func (c *Checker) CheckHistorySample(stream Stream, sample Sample) {
	rows := c.devices[stream.Device].window.Load().findRows(sample.AsOfMs)
	c.matchReading("history", stream, &sample, rows, nil)
	c.checkMaxBound("history", stream, sample)
}

// checkTimestamp compares the rows and the samples of one time: each sample describes a reading,
// each reading has a sample that describes it, and there are no more samples than readings. It
// returns the number of readings that a fault destroyed.
func (c *Checker) checkTimestamp(stream Stream, truth *Truth, rows []row, samples []Sample) (destroyedCount int64) {
	channel, wrongCount := c.getChannel(stream), 0
	for index := range samples {
		sample := &samples[index]
		if _, isMatched := c.matchReading("history", stream, sample, rows, nil); !isMatched {
			wrongCount++
		}
		if c.checkMaxBound("history", stream, *sample) && sample.Bound > channel.Bound &&
			!truth.optional.contains(sample.AsOfMs) {
			c.reportViolation(&c.violations.ReadingsWidened,
				"history holds %s as of %d with bound %v, not the nominal bound",
				c.formatStream(stream), sample.AsOfMs, sample.Bound)
		}
	}
	readingCount, rightCount := 0, len(samples)-wrongCount
	for index := range rows {
		written := rows[index].getReading(stream.Channel)
		if written.quality == schema.Absent {
			continue
		}
		readingCount++
		describes := func(sample Sample) bool { return sample.Describes(channel.Kind, written.quality, written.value) }
		isNominal := func(sample Sample) bool { return sample.Bound <= channel.Bound && describes(sample) }
		if slices.ContainsFunc(samples, isNominal) {
			continue
		}
		if slices.ContainsFunc(samples, describes) {
			if truth.optional.contains(written.timeMs) && truth.isRequired(stream.Channel, &written) {
				c.reportViolation(&c.violations.ReadingsWidened,
					"history holds %s as of %d only with a widened bound, although no fault destroyed its row",
					lazyStreamName{c, stream}, written.timeMs)
			}
			continue
		}
		// A wrong sample has been reported instead of its reading.
		wrongCount--
		if wrongCount < 0 && c.checkMissing(stream, truth, &written) {
			destroyedCount++
		}
	}
	// The next start of a device can write a row that was in doubt again.
	if rightCount > readingCount && (rightCount > readingCount+1 || !truth.inDoubt.contains(samples[0].AsOfMs)) {
		c.reportViolation(&c.violations.BoundViolations, "history holds %d samples of %s as of %d for %d readings",
			rightCount, c.formatStream(stream), samples[0].AsOfMs, readingCount)
	}
	return destroyedCount
}

// isRequired reports whether a mark overrides MarkOptional and MarkInDoubt for a reading of channel.
func (t *Truth) isRequired(channel int, written *reading) bool {
	return t.saved[t.Channels[channel].Priority].contains(written.timeMs) ||
		written.origin.estimate == 0 && t.intactWrites[written.origin.index]
}

// checkMissing classifies a reading that history lacks, and reports whether a fault destroyed it.
func (c *Checker) checkMissing(stream Stream, truth *Truth, written *reading) bool {
	timeMs := written.timeMs
	if timeMs < truth.horizonMs {
		return false
	}
	isSaved := truth.saved[c.getChannel(stream).Priority].contains(timeMs)
	isInDoubt := truth.inDoubt.contains(timeMs)
	if !truth.isRequired(stream.Channel, written) && (isInDoubt || truth.optional.contains(timeMs)) {
		return !isInDoubt
	}
	name := lazyStreamName{c, stream}
	if isSaved {
		c.reportViolation(&c.violations.SavedReadingsLost, "P3: history lacks %s as of %d, which was reported saved",
			name, timeMs)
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

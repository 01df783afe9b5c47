package check

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// staleMarginMs covers the margin by which a site overestimates ages.
const staleMarginMs = 100

// ruleReading is a reading as a rule sees it, with the step to the next one that the device wrote.
type ruleReading struct {
	timeMs                  int64
	writeIndex              uint32
	number                  float64
	isAbove, isClear, isBad bool
	// isCertain means that the site has the reading, with the rule's guards.
	isCertain bool
	// mayBeLost is that of writtenReading.
	mayBeLost bool
	// minHoldMs and maxHoldMs limit what the step adds to a delay.
	minHoldMs, maxHoldMs int64
	// mayRestart and mustRestart say whether the step restarts a delay.
	mayRestart, mustRestart bool
	// isBeforeRemoval means that the channel then left the channel list, which removes its alarm.
	isBeforeRemoval bool
	// isReevaluated means that the rule is that of a later edit. isExcluded means that it does not select the stream,
	// which ends an excursion.
	isReevaluated, isExcluded bool
	// These are set under edits. revision and index locate the reading in alarmCheck.revisionReadings. isDecisive means
	// that the site has it, and that its bound cannot reach a threshold.
	revision, index int
	isDecisive      bool
}

// writtenReading is a reading and whether history holds it.
type writtenReading struct {
	reading
	isReceived bool
	// isDamaged means that the device reports the row as lost. mayBeLost also covers a row that a fault has
	// destroyed before it was saved. The site need not know that it has all of such a row.
	isDamaged, mayBeLost bool
}

// listWrittenReadings returns a channel's readings in the order of their writes. Only one that a fault can have
// destroyed counts as not received. Of the copies of a write, it takes the first that history holds. An exact repeat
// of the last accepted reading is that reading, unless another lies between the two.
func (t *Truth) listWrittenReadings(channel int, history []Sample) (readings []writtenReading) {
	for _, written := range t.window.Load().rows {
		next := writtenReading{reading: written.getReading(channel), isReceived: true}
		if next.quality == schema.Absent {
			continue
		}
		if t.optional.contains(next.timeMs) || t.inDoubt.contains(next.timeMs) {
			next.isReceived = t.holdsReadings(history, channel, next.timeMs)
			next.isDamaged = t.damaged.contains(next.timeMs)
			next.mayBeLost = next.isDamaged || !t.saved[t.Channels[channel].Priority].contains(next.timeMs)
		}
		if next.isReceived || !t.inDoubt.contains(next.timeMs) {
			readings = append(readings, next)
		}
	}
	getRank := func(r writtenReading) int {
		switch {
		case !r.isReceived:
			return 2
		case r.origin.estimate > 0:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(readings, func(a, b writtenReading) int {
		return cmp.Or(cmp.Compare(a.origin.index, b.origin.index), getRank(a)-getRank(b))
	})
	readings = slices.CompactFunc(readings, func(a, b writtenReading) bool { return a.origin.index == b.origin.index })
	var accepted reading
	return slices.DeleteFunc(readings, func(r writtenReading) bool {
		isCopy := r.origin.isRefused && r.timeMs == accepted.timeMs && r.quality == accepted.quality &&
			r.value == accepted.value
		if !r.origin.isRefused {
			accepted = r.reading
		} else if !isCopy {
			accepted = reading{}
		}
		return isCopy
	})
}

// findSample returns the index of the first sample of history, which ascends in time, from timeMs on.
func findSample(history []Sample, timeMs int64) int {
	index, _ := slices.BinarySearchFunc(history, timeMs, func(sample Sample, timeMs int64) int {
		return cmp.Compare(sample.AsOfMs, timeMs)
	})
	return index
}

// holdsReadings reports whether history has a sample for each of the channel's readings at timeMs. If it has fewer,
// their values need not tell which reading it lacks.
func (t *Truth) holdsReadings(history []Sample, channel int, timeMs int64) bool {
	spareCount := findSample(history, timeMs+1) - findSample(history, timeMs)
	for range t.listReadings(channel, timeMs, timeMs) {
		spareCount--
	}
	return spareCount >= 0
}

// getRegularDistanceMs returns the longest distance between two readings of channel that shows no omission.
func getRegularDistanceMs(channel *schema.Channel) int64 {
	return cmp.Or((channel.Interval + channel.Interval/4).Milliseconds(), defaultIntervalMs)
}

func (c *Checker) listRuleReadings(truth *Truth, channel int, history []Sample, journal *AlarmJournal) []ruleReading {
	written, lists := truth.listWrittenReadings(channel, history), truth.window.Load().lists
	readings, damagedIndexes := make([]ruleReading, len(written)), truth.listDamagedWrites()
	for index, current := range written {
		number, isGood := current.value.Float(), current.quality == schema.Good
		switch truth.Channels[channel].Kind {
		case schema.Int:
			number = float64(int64(current.value))
		case schema.Uint:
			number = float64(uint64(current.value))
		}
		r := &readings[index]
		*r = ruleReading{
			timeMs: current.timeMs, isBad: !isGood, isAbove: isGood && number > journal.Rule.Threshold,
			number: number, writeIndex: current.origin.index, mayBeLost: current.mayBeLost,
			isClear:   isGood && number <= journal.Rule.ClearThreshold,
			isCertain: current.isReceived && current.timeMs >= journal.GuardedFromMs,
		}
		laterLists := lists[current.origin.listIndex:]
		if index+1 < len(written) {
			next := written[index+1]
			staleAfter := truth.getStaleAfter(channel, current.timeMs, c.options.LagLimits)
			r.measureStep(current, next, getRegularDistanceMs(&truth.Channels[channel]),
				staleAfter.Milliseconds()+staleMarginMs)
			// A site cannot know that a destroyed row between the two had no reading of the channel.
			// The time of a damaged one need not lie between theirs.
			if next.origin.index > current.origin.index+1 &&
				truth.optional.overlaps(interval{current.timeMs, next.timeMs}) ||
				hasIndexBetween(damagedIndexes, current.origin.index, next.origin.index) {
				r.mayRestart, r.minHoldMs = true, 0
			}
			laterLists = laterLists[:max(next.origin.listIndex, current.origin.listIndex)-current.origin.listIndex]
		}
		r.isBeforeRemoval = slices.ContainsFunc(laterLists, func(list []schema.Channel) bool {
			return list[channel].Name == ""
		})
	}
	return readings
}

// listDamagedWrites returns the indexes of the writes that the device reports as lost, ascending.
func (t *Truth) listDamagedWrites() (indexes []uint32) {
	for _, written := range t.window.Load().rows {
		if t.damaged.contains(written.timeMs) {
			indexes = append(indexes, written.origin.index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// hasIndexBetween reports whether one of indexes, which ascend, is above after and below before.
func hasIndexBetween(indexes []uint32, after, before uint32) bool {
	position, _ := slices.BinarySearch(indexes, after+1)
	return position < len(indexes) && indexes[position] < before
}

// measureStep sets what the step from current to next does to a delay. A site may hold a reading from regularMs to
// staleAfterMs or not. A step back in time, or between an accepted and a refused timestamp, has no known duration,
// and neither has one to or from an estimate.
func (r *ruleReading) measureStep(current, next writtenReading, regularMs, staleAfterMs int64) {
	distanceMs := next.timeMs - current.timeMs
	r.mayRestart = distanceMs <= 0 || distanceMs > regularMs || !next.isReceived ||
		current.mayBeLost || next.mayBeLost || current.origin.estimate != next.origin.estimate
	r.mustRestart = distanceMs > staleAfterMs && !current.origin.isRefused && !next.origin.isRefused
	if distanceMs > 0 && distanceMs <= staleAfterMs {
		r.maxHoldMs = distanceMs
	} else if next.quality != schema.Good {
		// A reading holds for its own millisecond, unless the next good one takes that.
		r.maxHoldMs = 1
	}
	if !r.mayRestart && current.origin.isRefused == next.origin.isRefused {
		r.minHoldMs = distanceMs
	}
}

// delayEnd says when a delay has elapsed while one reading holds.
type delayEnd struct {
	// possible holds the times at which a site may find that. It is empty if there are none.
	possible interval
	// isCertain means that every site must have found it by the next reading.
	isCertain bool
}

func (e delayEnd) isPossible() bool { return e.possible.fromMs <= e.possible.toMs }

// listDelayEnds returns, for each reading, when isInZone has held for delayMs. A bad reading suspends the delay.
func listDelayEnds(readings []ruleReading, delayMs int64, isInZone func(*ruleReading) bool) []delayEnd {
	ends := make([]delayEnd, len(readings))
	var minMs, maxMs int64
	for index := range readings {
		r := &readings[index]
		ends[index].possible = interval{1, 0}
		switch {
		case isInZone(r):
			ends[index] = delayEnd{
				possible:  interval{r.timeMs + max(delayMs-maxMs, 0), r.timeMs + max(r.maxHoldMs-1, 0)},
				isCertain: r.isCertain && minMs+max(r.minHoldMs-1, 0) >= delayMs,
			}
			minMs, maxMs = minMs+r.minHoldMs, maxMs+r.maxHoldMs
		case !r.isBad:
			minMs, maxMs = 0, 0
		}
		if r.mayRestart || !r.isCertain || r.isBeforeRemoval {
			minMs = 0
		}
		if r.mustRestart {
			maxMs = 0
		}
	}
	return ends
}

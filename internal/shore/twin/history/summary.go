package history

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

// Summary accumulates consecutive samples of one stream that have one Definition and no hole
// between them. How long the last one holds depends on what follows, so it is kept apart. The zero
// value is empty.
type Summary struct {
	goodCount, badCount uint64
	firstMs, lastMs     int64
	// gapMs is the length of the gaps between firstMs and lastMs.
	gapMs    int64
	maxBound float64
	// held weights the good samples before lastMs by the milliseconds for which they hold.
	held weightedValues
	// last has the good samples at lastMs, each with weight 1.
	last        weightedValues
	schemaIndex uint16
	flags       uint8
	// quantumExponent is valid with summaryIsRounded.
	quantumExponent int8
	// interruptionMs is 0, or 1 more than the time from lastMs to the start of a hole's gap. Only sealed rollups have
	// it, which outlive the holes.
	interruptionMs int32
	// run has the good samples, except for a first one at the very start of a minute. That
	// boundary sample is kept apart, because it belongs to the range that ends there.
	run                          run
	boundaryValue, boundaryBound float64
	// A code's time up to lastMs is in states, except for the openStateMs of the last good sample's code.
	states      stateTimes
	openStateMs int64
}

// The bits of Summary.flags.
const (
	// summaryIsUnweighted marks a version 1 summary, of which only the counts and the times are valid,
	// so that the rollup must be rebuilt.
	summaryIsUnweighted = 1 << iota
	// The next two mean that any sample, and a sample at lastMs, has IsTimeEstimated.
	summaryHasEstimatedTime
	summaryEndsWithEstimatedTime
	summaryHasRun
	summaryHasBoundary
	// summaryLacksNumbering means that the samples can have been written under other states than those of schemaIndex.
	// Only a file of rollups gives it, and it is not encoded.
	summaryLacksNumbering
	// summaryIsWhole means that the squares, the bounds of resets and the states are valid. The releases lacked them.
	summaryIsWhole = 1 << 6
	// summaryIsRounded means that round has changed the Summary, which is then not merged.
	summaryIsRounded = 1 << 7
)

func (s *Summary) isUnweighted() bool { return s.flags&summaryIsUnweighted != 0 }

func (s *Summary) isWhole() bool { return s.flags&summaryIsWhole != 0 }

func (s *Summary) getCount() uint64 { return s.goodCount + s.badCount }

// maxMinuteIntervalMs is the longest mean interval at which a stream has rollups of a minute. Slower streams decode
// quickly, and such rollups would be larger than their frames.
const maxMinuteIntervalMs = 250

// CanAdd reports whether a sample with definition, in the minute that starts at minuteStartMs, belongs in s. A Summary
// ends with its rollup window, and that of a fast stream with its minute.
func (s *Summary) CanAdd(minuteStartMs int64, definition *Definition) bool {
	if s.getCount() == 0 {
		return true
	} else if s.schemaIndex != definition.schemaIndex || !s.isWhole() {
		return false
	}
	return s.lastMs >= minuteStartMs || s.lastMs >= GetRollupStart(minuteStartMs) &&
		(s.lastMs == s.firstMs || int64(s.getCount()-1)*maxMinuteIntervalMs < s.lastMs-s.firstMs)
}

// Add includes sample, which is not before any earlier one. Samples with one time share their hold equally.
func (s *Summary) Add(sample Sample, definition *Definition) {
	s.AddValue(sample.TimeMs, sample.Value, sample.Bound, sample.Quality, sample.IsTimeEstimated, definition)
}

// AddValue is Add for the fields of a Sample. It runs for every live reading, and so builds no struct that it would
// then copy: a wide load of narrow stores stalls the processor.
func (s *Summary) AddValue(
	timeMs int64, value schema.Value, bound float64, quality schema.Quality, isTimeEstimated bool,
	definition *Definition,
) {
	if s.getCount() == 0 {
		s.firstMs, s.schemaIndex = timeMs, definition.schemaIndex
		s.flags = summaryHasRun | summaryIsWhole
	} else if timeMs > s.lastMs {
		s.endHold(timeMs, definition)
	}
	if isTimeEstimated {
		s.flags |= summaryHasEstimatedTime | summaryEndsWithEstimatedTime
	}
	s.lastMs = timeMs
	if !quality.IsGood() {
		s.badCount++
		return
	}
	number := value.Float()
	if definition.kind != schema.Float {
		number, bound = convertInteger(value, definition.kind)
	}
	if bound > s.maxBound {
		s.maxBound = bound
	}
	if s.openStateMs != 0 && number != s.getLastGood().Value {
		s.states, s.openStateMs = s.getStates(), 0
	}
	s.addToRun(Point{timeMs, number, bound})
	s.trimRun(definition)
	s.goodCount++
	if s.last.weight == 0 {
		s.last.setValue(number, bound, definition.period)
		return
	}
	var added weightedValues
	added.setValue(number, bound, definition.period)
	s.last.add(&added, 1, definition.period)
}

// endHold includes the time from the last samples to the next one, at nextMs.
func (s *Summary) endHold(nextMs int64, definition *Definition) {
	holdMs, gapMs := definition.splitDistance(nextMs - s.lastMs)
	s.gapMs += gapMs
	if definition.isCode && s.last.weight != 0 {
		s.openStateMs += nextMs - s.lastMs - gapMs
	}
	s.held.add(&s.last, float64(holdMs), definition.period)
	s.last = weightedValues{}
	s.flags &^= summaryEndsWithEstimatedTime
}

// trimRun clears what only a counter needs, so that it takes no space.
func (s *Summary) trimRun(definition *Definition) {
	if !definition.isCounter {
		s.run.resetBound = 0
	}
}

// getStates returns the time in each state from firstMs to lastMs.
func (s *Summary) getStates() stateTimes {
	return s.states.addTime(s.getLastGood().Value, s.openStateMs)
}

// merge includes next, which starts after s ends. Both are whole and have definition, and no hole lies between them.
func (s *Summary) merge(next *Summary, definition *Definition) {
	s.endHold(next.firstMs, definition)
	s.states, s.openStateMs = s.getStates().addTimes(next.states), next.openStateMs
	s.held.add(&next.held, next.held.weight, definition.period)
	if boundary, found := next.getBoundary(); found {
		s.run.addPoint(boundary)
	}
	if next.run.count > 0 {
		s.run.add(&next.run)
	}
	s.trimRun(definition)
	s.goodCount, s.badCount, s.gapMs = s.goodCount+next.goodCount, s.badCount+next.badCount, s.gapMs+next.gapMs
	s.lastMs, s.last, s.interruptionMs = next.lastMs, next.last, next.interruptionMs
	s.maxBound = max(s.maxBound, next.maxBound)
	s.flags |= next.flags & (summaryHasEstimatedTime | summaryEndsWithEstimatedTime)
}

// replaceByGap returns a Summary that has the times of s, and in which no sample holds.
func (s *Summary) replaceByGap() *Summary {
	return &Summary{
		firstMs: s.firstMs, lastMs: s.lastMs, gapMs: s.lastMs - s.firstMs, schemaIndex: s.schemaIndex,
		flags: summaryHasRun | summaryIsWhole, interruptionMs: 1,
	}
}

// convertInteger returns the float64 nearest to an integer, and a bound of their difference.
func convertInteger(value schema.Value, kind schema.Kind) (number, bound float64) {
	number = value.ToFloat(kind)
	if magnitude := math.Abs(number); magnitude >= 1/unitRoundoff {
		bound = magnitude * unitRoundoff
	}
	return number, bound
}

// summarizer divides one stream's samples into Summaries.
type summarizer struct {
	definitions []definedChannel
	// getEndMs returns the end of the window whose first sample is at firstMs. If it is nil, a Summary ends where a
	// live one would.
	getEndMs func(firstMs int64) int64
	coverage coverage
	current  Summary
	// endMs is the end of the window of current.
	endMs int64
	emit  func(*Summary)
	// divisionCount counts the Summaries that an irregular step of a counter has ended in the rollup window at
	// divisionWindowMs.
	divisionWindowMs int64
	divisionCount    int
}

// takeDivision reports whether current ends because of the step from it to sample, which is of a counter.
func (s *summarizer) takeDivision(sample Sample) bool {
	if s.current.goodCount == 0 || !sample.Quality.IsGood() || sample.TimeMs == s.current.lastMs ||
		!NewPoint(sample).isIrregularAfter(s.current.getLastGood()) {
		return false
	}
	if startMs := GetRollupStart(sample.TimeMs); startMs != s.divisionWindowMs {
		s.divisionWindowMs, s.divisionCount = startMs, 0
	}
	s.divisionCount++
	return s.divisionCount <= maxDivisionCount
}

func (s *summarizer) addSample(sample Sample) {
	definition := &s.definitions[sample.schemaIndex]
	isAtEnd := sample.TimeMs >= s.endMs
	if isAtEnd && s.getEndMs == nil {
		s.endMs = GetMinuteStart(sample.TimeMs) + minuteMs
		isAtEnd = !s.current.CanAdd(s.endMs-minuteMs, &definition.Definition)
	}
	if s.current.getCount() > 0 && (isAtEnd || sample.schemaIndex != s.current.schemaIndex ||
		s.coverage.measure(sample.TimeMs).isInterrupted || definition.hasIncrease && s.takeDivision(sample)) {
		s.flush()
	}
	if s.current.getCount() == 0 && s.getEndMs != nil {
		s.endMs = s.getEndMs(sample.TimeMs)
	}
	s.current.Add(sample, &definition.Definition)
	s.coverage.advance(sample.TimeMs, definition)
}

func (s *summarizer) flush() {
	if s.current.getCount() > 0 {
		s.emit(&s.current)
		s.current = Summary{}
	}
}

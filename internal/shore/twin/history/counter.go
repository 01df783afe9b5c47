package history

import (
	"math"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// maxDipShare is the largest share of its value by which a counter falls without a reset, as when a meter restores
	// a rounded total.
	maxDipShare = 0.01
	// maxExcursionMs is how soon a counter must return from a fall for that to count as a wrong reading.
	maxExcursionMs = 60 * minuteMs
	// maxDivisionCount limits the irregular steps at which a counter's Summaries end in one rollup window.
	maxDivisionCount = 16
)

func (p Point) getLow() float64 { return p.Value - p.Bound }

func (p Point) getHigh() float64 { return p.Value + p.Bound }

// isJumpAfter reports whether a counter has risen to p, which is more than twice the magnitude of previous.
func (p Point) isJumpAfter(previous Point) bool {
	return p.getLow() > 2*math.Abs(previous.getHigh())
}

// isIrregularAfter reports whether an increase needs both p and previous, so that no Summary may hide the step.
func (p Point) isIrregularAfter(previous Point) bool {
	return p.IsResetAfter(previous) || p.isJumpAfter(previous)
}

// followsIrregularStep reports whether the step from the last good sample of previous to the first of s is irregular.
func (s *Summary) followsIrregularStep(previous *Summary) bool {
	return s.goodCount > 0 && previous.goodCount > 0 && s.getFirstGood().isIrregularAfter(previous.getLastGood())
}

// canHideIrregularStep reports whether two consecutive good samples of s can be an irregular step.
func (s *Summary) canHideIrregularStep() bool {
	if !s.hasRun() || s.goodCount < 2 {
		return false
	}
	all := s.getGoodRun()
	return all.resetSum != 0 || all.maximum > 0 && all.maximum-all.minBound > 2*(all.minimum+all.minBound)
}

// hasTwoLevels reports whether nearly all good samples of s lie next to its minimum or its maximum. Only those give the
// greatest variance that the mean allows, of which a steady rise has a third.
func (s *Summary) hasTwoLevels() bool {
	const minVarianceShare = 0.9
	if !s.isWhole() || s.held.weight == 0 {
		return false
	}
	all := s.held
	all.add(&s.last, s.held.weight/float64(s.goodCount), 0)
	mean := all.getScaledMean()
	return all.squares/all.weight >= minVarianceShare*(all.maximum*sumScale-mean)*(mean-all.minimum*sumScale)
}

// counterChange is what a counter's increase between two samples has beyond the difference of their values.
type counterChange struct {
	// offset is the value before a reset. bound covers its error, and each other explanation of the samples.
	offset, bound float64
	isUnexplained bool
}

// explainStep returns the change between consecutive good samples. isAdjacent means that no gap lies between.
func explainStep(previous, next Point, isAdjacent bool) counterChange {
	switch decrease := previous.Value - next.Value; {
	case !next.IsResetAfter(previous):
		return counterChange{bound: getHiddenResetBound(previous, next)}
	case next.getHigh() >= 0 && next.getLow() <= previous.getHigh()/2:
		// The counter can also have been set to next, and have counted nothing.
		return counterChange{offset: previous.Value, bound: previous.Bound + next.getHigh()}
	case isAdjacent && decrease <= maxDipShare*math.Abs(previous.Value):
		return counterChange{bound: decrease + previous.Bound + next.Bound}
	}
	return counterChange{isUnexplained: true}
}

// explainRun returns the change within all, the good samples of a Summary. It has a decrease only if the samples had
// expired before they could be divided there, or if there were too many.
func explainRun(all *run) counterChange {
	width := all.maximum - all.minimum + 2*all.maxBound
	switch {
	case all.resetSum == 0:
		return counterChange{bound: all.resetBound}
	case all.minimum > 0 && width <= maxDipShare*all.minimum:
		return counterChange{bound: math.Ceil(all.resetSum/all.maximum) * width}
	case all.minimum+all.maxBound < 0:
		return counterChange{isUnexplained: true}
	case all.resetSum == all.maximum && all.minimum < all.first.Value && all.minimum <= all.maximum/2 &&
		all.last.getHigh() < all.maximum-all.maxBound:
		// A single reset from the maximum to the minimum, which the run does not take back.
		return counterChange{offset: all.resetSum, bound: all.resetBound + all.minimum + all.maxBound}
	}
	// Each fall can be a reset, a dip or a part of an excursion.
	return counterChange{offset: all.resetSum, bound: all.resetBound + all.resetSum}
}

// counterTotals accumulates the increase of one window, from first to last, if hasSample.
type counterTotals struct {
	first, last Point
	change      counterChange
	offsetCount uint64
	hasSample   bool
}

// addRange includes the samples from first to last. The previous one is last or first itself.
func (t *counterTotals) addRange(first, last Point, change counterChange) {
	if !t.hasSample {
		t.first, t.hasSample = first, true
	}
	t.last = last
	t.addChange(change)
}

func (t *counterTotals) addChange(change counterChange) {
	if change.offset != 0 {
		t.offsetCount++
	}
	t.change = counterChange{
		t.change.offset + change.offset, t.change.bound + change.bound, t.change.isUnexplained || change.isUnexplained,
	}
}

// getIncrease returns the increase of a counter of kind, if it is known. t may be nil.
func (t *counterTotals) getIncrease(kind schema.Kind) (increase Estimate, isKnown bool) {
	if t == nil || t.change.isUnexplained || t.first.TimeMs >= t.last.TimeMs {
		return Estimate{}, false
	}
	increase = Estimate{
		Value: max(t.last.Value-t.first.Value+t.change.offset, 0), Bound: t.first.Bound + t.last.Bound + t.change.bound,
	}
	magnitude := math.Abs(t.first.Value) + math.Abs(t.last.Value) + math.Abs(t.change.offset) + increase.Bound
	if kind == schema.Float || magnitude >= 1/unitRoundoff {
		increase.Bound += float64(getRelativeError(t.offsetCount) * magnitude)
	}
	if !increase.isFinite() {
		return Estimate{}, false
	}
	return increase, true
}

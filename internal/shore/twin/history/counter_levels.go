package history

import "slices"

const (
	// A search for the origin of a level ends once it has found minOriginLevelCount levels, and keeps the last
	// maxOriginSummaryCount Summaries. Beyond monthFileMs, one change of the level suffices.
	minOriginLevelCount, maxOriginSummaryCount = 4, 64
	// minOutlierFactor is how many times as large as the rise before it a rise must be, to be no counting.
	minOutlierFactor = 100
)

// levelTrack follows the regular rises of a counter, which less than double it. A meter that fails rests at an error
// value, so one abrupt rise next to a rest can lead from or to such a value, and is then no increase.
type levelTrack struct {
	// origin is the last irregular step, if isUnconfirmed: the counter has not been seen counting since. formerTotal
	// is its value before the first such step.
	origin        counterStep
	formerTotal   Point
	isUnconfirmed bool
	// hasRested means that the counter has not moved between two samples since its last change, and hasRisen that
	// this change is a regular rise.
	hasRested, hasRisen bool
	// hasOrigin means that the read has seen an irregular step, or the counter counting.
	hasOrigin bool
	// lastRise is valid if hasRisen. isOutlier means that it is far larger than maxBatchSize and the rise before.
	lastRise  counterStep
	isOutlier bool
	// countingRate is that of the last rise that was not suspect, or 0.
	countingRate float64
	// maxBatchSize is the size of the largest abrupt rise from a rest that was neither suspect nor an outlier.
	maxBatchSize float64
}

func (s *counterStep) getSize() float64 { return s.to.Value - s.from.Value }

func (s *counterStep) getRate() float64 {
	return s.getSize() / float64(max(s.to.TimeMs-s.from.TimeMs, 1))
}

// isFarLargerThan reports whether s is too large for the counting of next. A step across a gap can have any size.
func (s *counterStep) isFarLargerThan(next *counterStep) bool {
	return !s.isAcrossGap && s.getSize() > minOutlierFactor*next.getSize()
}

// followLevel includes step, which is between two consecutive good samples or within a Summary. It returns the
// counter's total before that.
func (b *windowBuilder) followLevel(series *seriesTotals, step counterStep) (total Point) {
	switch track := &series.counter.level; {
	case step.to.isIrregularAfter(step.from) && !step.canBeSteady():
		return b.startLevel(series, step)
	case step.from.IsResetAfter(step.to):
		b.followRise(series, step)
	case step.to.TimeMs > step.from.TimeMs:
		track.hasRested = true
	}
	return step.from
}

// startLevel is followLevel for an irregular step.
func (b *windowBuilder) startLevel(series *seriesTotals, step counterStep) (total Point) {
	track, isFall := &series.counter.level, step.to.IsResetAfter(step.from)
	isDip := isFall && -step.getSize() <= maxDipShare*step.from.Value
	isTakenBack := isFall && !isDip && track.hasRisen && track.lastRise.from.getLow() <= step.to.getHigh()
	if total = step.from; b.settleLastRise(series, isTakenBack) {
		total = track.lastRise.from
	}
	next := levelTrack{
		origin: step, formerTotal: total, isUnconfirmed: !isDip && !isTakenBack, hasOrigin: true,
		countingRate: track.countingRate, maxBatchSize: track.maxBatchSize,
	}
	if track.isUnconfirmed {
		next.formerTotal = track.formerTotal
		// A return confirms only a total to which the counter was seen counting.
		next.isUnconfirmed = track.countingRate == 0 || step.to.isIrregularAfter(next.formerTotal)
	}
	*track = next
	return total
}

// followRise adds rise to the bound if it can start at an error value, because the counter has not counted since an
// irregular step. docs/format/history.md lists the conditions.
func (b *windowBuilder) followRise(series *seriesTotals, rise counterStep) {
	track, size := &series.counter.level, rise.getSize()
	isLarge, endsFirstRest := size > maxDipShare*rise.from.Value, rise.isAbrupt && track.hasRested && !track.hasRisen
	if !track.hasOrigin && (isLarge && track.hasRested || endsFirstRest && rise.to.TimeMs > b.grid.boundaries[0]) {
		series.counter.requestOrigin(rise.to.TimeMs)
	}
	if track.hasRested || track.lastRise.isFarLargerThan(&rise) {
		b.settleLastRise(series, false)
	}
	total := track.formerTotal
	isReturn := rise.from.IsResetAfter(total) && !rise.to.IsResetAfter(total)
	exceedsTotal := total.Value > 0 && size > total.Value && !rise.isAcrossGap && !track.origin.isAcrossGap
	followsFall := !track.hasRisen && track.origin.getSize() < 0
	// A second rise at a similar rate is counting.
	isTooFast := track.countingRate > 0 && rise.getRate() > minOutlierFactor*track.countingRate &&
		(!track.hasRisen || rise.getRate() > minOutlierFactor*track.lastRise.getRate())
	isSuspect := track.isUnconfirmed && (isTooFast || isReturn && (track.hasRested || followsFall) ||
		(endsFirstRest || exceedsTotal) && !rise.to.isJumpAfter(track.origin.to))
	// Counting confirms a jump only if it is of a similar size.
	if isSuspect || !track.hasRisen && track.origin.isFarLargerThan(&rise) {
		b.addJumpsToBounds(series)
	}
	if track.isUnconfirmed = isSuspect && !isReturn; isSuspect {
		b.addRiseToBound(series, &rise)
	} else {
		track.countingRate = rise.getRate()
	}
	track.hasOrigin = track.hasOrigin || !isLarge && (!rise.isAbrupt || !track.hasRested)
	track.isOutlier = isLarge && track.hasRisen &&
		size > minOutlierFactor*max(track.lastRise.getSize(), track.maxBatchSize)
	if rise.isAbrupt && track.hasRested && !rise.isAcrossGap && !isSuspect && !track.isOutlier {
		track.maxBatchSize = max(track.maxBatchSize, size)
	}
	track.lastRise, track.hasRisen, track.hasRested = rise, true, false
}

// settleLastRise reports whether the last rise can have led to an error value, because it isTakenBack, or is an outlier
// that no similar rise has followed. It then adds it to the bound.
func (b *windowBuilder) settleLastRise(series *seriesTotals, isTakenBack bool) bool {
	track := &series.counter.level
	isSuspect := track.hasRisen && track.lastRise.isAbrupt && (isTakenBack || track.isOutlier)
	if isSuspect {
		b.addRiseToBound(series, &track.lastRise)
	}
	return isSuspect
}

func (b *windowBuilder) addRiseToBound(series *seriesTotals, rise *counterStep) {
	if !rise.isInBound {
		rise.isInBound = true
		b.addChange(series, rise.to.TimeMs-1, rise.to.TimeMs,
			counterChange{bound: rise.to.getHigh() - rise.from.getLow()})
	}
}

// appendOriginSummary appends summary, which has a good sample, to the Summaries that tell how a counter has reached
// its level. Of those in which it rests at one level, it keeps the first and the last.
func appendOriginSummary(kept []Summary, summary *Summary) []Summary {
	if count := len(kept); count >= 2 && countLevels([]Summary{kept[count-2], kept[count-1], *summary}) == 1 {
		kept = kept[:count-1]
	} else if count == maxOriginSummaryCount {
		kept = slices.Delete(kept, 0, 1)
	}
	return append(kept, *summary)
}

// countLevels returns 1 more than the number of times at which the counter moves, within summaries or between them. It
// returns 0 if they have no good sample.
func countLevels(summaries []Summary) (count int) {
	var level Point
	for index := range summaries {
		if summaries[index].goodCount == 0 {
			continue
		}
		all := summaries[index].getGoodRun()
		for _, next := range [...]Point{all.first, all.last} {
			if count == 0 || next.IsResetAfter(level) || level.IsResetAfter(next) {
				level = next
				count++
			}
		}
	}
	return count
}

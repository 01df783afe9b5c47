package history

import (
	"context"
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/shore/store"
)

// counterSearchRangesMs holds how far from a read the good samples of a counter are looked for, in turn. The ranges
// beyond monthFileMs serve only windowBuilder.needsOrigin.
var counterSearchRangesMs = [...]int64{maxExcursionMs, blockMs, monthFileMs, 12 * monthFileMs, maxWindowRangeMs}

// maxIrregularStepCount limits counterTrack.irregularSteps and counterTrack.loweringSteps.
const maxIrregularStepCount = 16

// counterStep is two consecutive good samples, or the limits of such a step within a Summary.
type counterStep struct {
	from, to Point
	// total is the counter's total before an irregular step: from, unless that can be an error value.
	total Point
	// isHidden means that the step lies within a Summary, and isUncertain that this can also have risen steadily.
	isHidden, isUncertain bool
	// isAbrupt means that the step is a single one, or that its Summary hasTwoLevels, unlike a steady rise.
	isAbrupt bool
	// isAcrossGap means that a gap or bad samples lie within the step, so that a jump can be a steady rise.
	isAcrossGap bool
	// isInBound means that the step's size has been added to the bound of its window.
	isInBound bool
}

// counterTrack follows the samples of one series of a counter.
type counterTrack struct {
	// firstMs and lastMs are the times of the first and the last sample, good or bad, if hasSample.
	firstMs, lastMs int64
	// firstGoodMs is valid if hasGood, and lastGood if hasLastGood.
	firstGoodMs                     int64
	lastGood                        Point
	hasSample, hasGood, hasLastGood bool
	// irregularSteps holds the last falls and jumps between which the counter has not risen.
	irregularSteps []counterStep
	// The counter has rested from the last of irregularSteps until restEndMs, and has last risen to risenTo.
	restEndMs int64
	risenTo   Point
	// loweringSteps holds the first step of each sequence that has lowered the counter, unless a later
	// one has started at a total at least as high.
	loweringSteps []counterStep
	// hasRisen means that the counter was seen counting before irregularSteps, so they start at a true total.
	hasRisen bool
	// intervalMs is that of the last sample.
	intervalMs int64
	// hasPositive means that a sample was above 0.
	hasPositive bool
	// needsOrigin means that the increases up to dependentEndMs depend on how the counter has reached its first level:
	// it has left 0, or has risen abruptly from a rest.
	needsOrigin    bool
	dependentEndMs int64
	level          levelTrack
}

func (t *counterTrack) requestOrigin(endMs int64) {
	t.needsOrigin, t.dependentEndMs = true, max(t.dependentEndMs, endMs)
}

// visitCounters calls visit with the totals of each window of series that overlaps a range.
func (b *windowBuilder) visitCounters(series *seriesTotals, fromMs, toMs int64, visit func(*counterTotals)) {
	b.visitOverlaps(series, fromMs, toMs, func(window *windowTotals, _ int64) {
		if window.counter == nil {
			window.counter = &counterTotals{}
		}
		visit(window.counter)
	})
}

// addChange adds change to each window of series that overlaps a range, unless the series has no samples in any.
func (b *windowBuilder) addChange(series *seriesTotals, fromMs, toMs int64, change counterChange) {
	if series.windows != nil || toMs < b.grid.getLastBoundaryMs() {
		b.visitCounters(series, fromMs, toMs, func(totals *counterTotals) { totals.addChange(change) })
	}
}

// addCounterSamples includes the stream's next Summary in the increases, if it is of a counter.
func (b *windowBuilder) addCounterSamples(summary *Summary) {
	definition := &b.extent.reader.definitions[b.stream][summary.schemaIndex]
	if !definition.hasIncrease || summary.getCount() == 0 {
		return
	}
	series := b.getSeries(definition)
	track := &series.counter
	if !track.hasSample {
		track.firstMs, track.hasSample = summary.firstMs, true
	}
	if track.lastMs, track.intervalMs = summary.lastMs, definition.intervalMs; summary.goodCount == 0 {
		return
	}
	all := summary.getGoodRun()
	if !track.hasGood {
		track.firstGoodMs, track.hasGood = max(all.first.TimeMs, summary.firstMs), true
	}
	if track.hasLastGood && summary.hasRun() {
		b.addCounterStep(series, counterStep{from: track.lastGood, to: all.first}, definition.gapThresholdMs)
	}
	if !track.hasPositive && hasPositiveSample(*summary) {
		if track.hasPositive = true; track.hasLastGood {
			track.requestOrigin(summary.lastMs)
		}
	}
	if last := track.getLastIrregularStep(); last != nil && all.last.TimeMs > last.to.TimeMs &&
		all.last.getLow() <= last.to.getHigh() {
		// A counter that rests after a jump can be reporting an error value, whose fall lies beyond the read.
		b.addJumpsToBounds(series)
		track.restEndMs = all.last.TimeMs
	}
	change := explainRun(&all)
	if step, found := findHiddenStep(&all); summary.hasRun() {
		step.isAbrupt = summary.hasTwoLevels()
		if step.total = b.followLevel(series, step); found {
			change = b.followExcursions(series, step, change)
		}
	}
	if track.risenTo.IsResetAfter(all.last) {
		track.risenTo = all.last
	}
	track.hasRisen = all.resetSum == 0 && (track.hasRisen || all.first.IsResetAfter(all.last))
	// Other Summaries lack the bounds of their resets.
	if !summary.hasRun() || summary.maxBound != 0 && (!summary.isWhole() || !definition.isCounter) {
		change.isUnexplained = true
	}
	b.visitCounters(series, summary.firstMs, summary.firstMs+1, func(totals *counterTotals) {
		totals.addRange(all.first, all.last, change)
	})
	track.lastGood, track.hasLastGood = all.last, summary.hasRun()
}

// addCounterStep includes a step between two Summaries. It belongs to the window that ends at or after it, if it starts
// in that window too, or if no gap or bad sample lies within. Otherwise any of its windows can have any part of it.
func (b *windowBuilder) addCounterStep(series *seriesTotals, step counterStep, gapThresholdMs int64) {
	fromMs, toMs := step.from.TimeMs, step.to.TimeMs
	isAdjacent := toMs-fromMs <= gapThresholdMs
	step.isAcrossGap, step.isAbrupt = !isAdjacent, true
	step.total = b.followLevel(series, step)
	change := b.followExcursions(series, step, explainStep(step.from, step.to, isAdjacent))
	if !isAdjacent && b.grid.getEndMs(fromMs) < toMs {
		size := max(step.to.getHigh()-step.from.getLow()+change.offset, 0)
		b.addChange(series, fromMs, toMs,
			counterChange{bound: size + change.bound, isUnexplained: change.isUnexplained})
		return
	}
	toMs = max(toMs, fromMs+1)
	b.visitCounters(series, toMs-1, toMs, func(totals *counterTotals) { totals.addRange(step.from, step.to, change) })
}

// findHiddenStep returns the fall that all has, or else the jump that it can have.
func findHiddenStep(all *run) (step counterStep, found bool) {
	step = counterStep{from: all.first, to: all.last, isHidden: true}
	if all.resetSum != 0 {
		step.from.Value = min(all.resetSum, all.maximum)
		return step, step.to.IsResetAfter(step.from)
	}
	// Without a jump, each step at most doubles the value.
	step.isUncertain = all.last.getLow() <= math.Ldexp(all.first.Value+2*all.maxBound, int(all.count-1))
	return step, all.last.isJumpAfter(all.first)
}

// followExcursions returns change, that of step, corrected for a step that takes back earlier falls or jumps. Meters
// report 0 while they start, and an error value while they fail, in any order.
func (b *windowBuilder) followExcursions(series *seriesTotals, step counterStep, change counterChange) counterChange {
	track, isFall := &series.counter, step.to.IsResetAfter(step.from)
	if !step.to.isIrregularAfter(step.from) {
		track.hasRisen = track.hasRisen || step.from.IsResetAfter(step.to)
		return change
	}
	last := track.getLastIrregularStep()
	if last != nil && step.from.getLow() > last.to.getHigh() {
		step.total = b.endIrregularSteps(series, step)
		track.irregularSteps = track.irregularSteps[:0]
	}
	loweringIndex := slices.IndexFunc(track.loweringSteps, step.returnsToTotal)
	if loweringIndex >= 0 {
		// The return shows that the counter had reached lowering.from by error values, if it was above its total.
		if lowering := &track.loweringSteps[loweringIndex]; lowering.total != lowering.from {
			b.addChange(series, lowering.total.TimeMs, lowering.from.TimeMs+1,
				counterChange{bound: lowering.from.getHigh() - lowering.total.getLow()})
		}
	}
	switch index := slices.IndexFunc(track.irregularSteps, step.undoesStep); {
	case index >= 0 && (isFall || step.to.TimeMs-last.to.TimeMs <= maxExcursionMs):
		change.isUnexplained = true
		b.addChange(series, track.irregularSteps[index].to.TimeMs-1, step.to.TimeMs, change)
	case !isFall && !step.isUncertain && (!track.hasRisen && track.hasPositive || index < 0 && loweringIndex >= 0):
		// step can return to a total that the read has not seen, or end a fault in which the meter has counted from 0.
		change.bound, step.isInBound = change.bound+step.to.getHigh()-step.from.getLow(), true
	case index >= 0:
		change.bound += track.irregularSteps[index].from.getHigh() - step.from.getLow()
	}
	if isFall {
		b.addJumpsToBounds(series)
	}
	if step.isUncertain {
		track.irregularSteps = track.irregularSteps[:0]
	}
	track.irregularSteps = appendWithinLimit(track.irregularSteps, step)
	track.restEndMs, track.risenTo = step.to.TimeMs, step.to
	if first := track.getFirstIrregularStep(); step.to.IsResetAfter(first.from) {
		isSuperseded := func(s counterStep) bool { return s.from == first.from || s.from.Value <= first.total.Value }
		track.loweringSteps = appendWithinLimit(slices.DeleteFunc(track.loweringSteps, isSuperseded), first)
	}
	return change
}

// appendWithinLimit appends item. Beyond maxIrregularStepCount, it keeps the first and the last items.
func appendWithinLimit[T any](items []T, item T) []T {
	if len(items) == maxIrregularStepCount {
		items = slices.Delete(items, maxIrregularStepCount/2, maxIrregularStepCount/2+1)
	}
	return append(items, item)
}

// endIrregularSteps settles the irregular steps of series, because the counter has risen between them and next. If next
// falls from over twice the total before them, and the rise was brief and less than a jump, it can have led from one
// error value to another. The result is the total before next.
func (b *windowBuilder) endIrregularSteps(series *seriesTotals, next counterStep) Point {
	track := &series.counter
	first, last := track.getFirstIrregularStep(), *track.getLastIrregularStep()
	if last.isUncertain || !next.to.IsResetAfter(next.from) || next.from.isJumpAfter(last.to) ||
		track.risenTo.TimeMs-track.restEndMs > maxExcursionMs || !first.canPairWith(&next) ||
		first.total.getLow() <= 0 || !next.from.isJumpAfter(first.total) {
		return next.total
	}
	// A rise across a gap before a reset is ordinary, unless this or a later step returns to first.total.
	if !first.isAcrossGap || next.undoesStep(first) {
		b.addJumpsToBounds(series)
		endMs := track.risenTo.TimeMs
		if next.isHidden {
			endMs = next.to.TimeMs
		}
		b.addChange(series, track.restEndMs, endMs, counterChange{bound: next.from.getHigh() - last.to.getLow()})
	}
	return first.total
}

// getFirstIrregularStep skips a rise that can be steady, unless t.irregularSteps has nothing else.
func (t *counterTrack) getFirstIrregularStep() counterStep {
	if len(t.irregularSteps) > 1 && t.irregularSteps[0].canBeSteady() {
		return t.irregularSteps[1]
	}
	return t.irregularSteps[0]
}

// getLastIrregularStep returns nil if t.irregularSteps is empty.
func (t *counterTrack) getLastIrregularStep() *counterStep {
	if len(t.irregularSteps) == 0 {
		return nil
	}
	return &t.irregularSteps[len(t.irregularSteps)-1]
}

// addJumpsToBounds adds each jump among the irregular steps of series to the bound of its window, once.
func (b *windowBuilder) addJumpsToBounds(series *seriesTotals) {
	for index := range series.counter.irregularSteps {
		if step := &series.counter.irregularSteps[index]; step.to.isJumpAfter(step.from) && !step.isInBound &&
			!step.isUncertain {
			step.isInBound = true
			b.addChange(series, step.to.TimeMs-1, step.to.TimeMs,
				counterChange{bound: step.to.getHigh() - step.from.getLow()})
		}
	}
}

func (s *counterStep) canBeSteady() bool { return s.isUncertain && !s.isAbrupt }

// canPairWith reports whether s can form an excursion with other. A rise that can be steady does so only with a hidden
// step that cannot.
func (s *counterStep) canPairWith(other *counterStep) bool {
	return !s.canBeSteady() || other.isHidden && !other.canBeSteady()
}

// undoesStep reports whether s returns to at least the positive start of earlier, by a fall or by a jump from below.
func (s *counterStep) undoesStep(earlier counterStep) bool {
	if !s.canPairWith(&earlier) || !earlier.canPairWith(s) || earlier.from.getLow() <= 0 ||
		s.to.getHigh() < earlier.from.getLow() {
		return false
	}
	if s.to.IsResetAfter(s.from) {
		return s.from.isJumpAfter(earlier.from)
	}
	return s.from.IsResetAfter(earlier.from)
}

// returnsToTotal reports whether s is a certain jump from below earlier.total or earlier.from to at least that.
func (s *counterStep) returnsToTotal(earlier counterStep) bool {
	return !s.isUncertain && s.to.isJumpAfter(s.from) &&
		(s.undoesStep(counterStep{from: earlier.total}) || s.undoesStep(counterStep{from: earlier.from}))
}

// finishCounter leaves no increase in a window that is complete up to an edge, if the good sample of that edge is
// missing and none lies beyond, nor in the windows that depend on unavailable samples beyond an edge.
func (b *windowBuilder) finishCounter(series *seriesTotals) {
	track, unknown := &series.counter, counterChange{isUnexplained: true}
	if track.hasGood && b.grid.getEndMs(track.firstMs-1) < track.firstGoodMs {
		b.addChange(series, track.firstGoodMs-1, track.firstGoodMs, unknown)
	}
	if last := track.getLastIrregularStep(); last != nil && track.risenTo == last.to {
		// No later sample shows that a jump was not to an error value.
		b.addJumpsToBounds(series)
	}
	b.settleLastRise(series, false)
	lastMs := track.lastGood.TimeMs
	if endMs := b.grid.getEndMs(lastMs); track.hasLastGood && lastMs+track.intervalMs <= endMs &&
		endMs <= track.lastMs+track.intervalMs {
		b.addChange(series, lastMs, lastMs+1, unknown)
	}
	if track.hasGood && b.lacksBefore {
		b.addChange(series, track.firstGoodMs, max(track.firstGoodMs+maxExcursionMs, track.dependentEndMs), unknown)
	}
	if track.hasGood && b.lacksAfter {
		b.addChange(series, lastMs-maxExcursionMs, lastMs+1, unknown)
	}
}

// addCounterNeighbours gives builders the samples of their counters next to a read that starts at edgeMs if isBefore,
// and ends there otherwise. Those tell how much lies in a step across its edge, and whether a step is an excursion.
func (r *Reader) addCounterNeighbours(
	ctx context.Context, builders []windowBuilder, edgeMs int64, isBefore bool,
) error {
	streams := slices.DeleteFunc(r.listStreams(), func(stream int) bool { return !r.hasIncrease(stream) })
	for _, rangeMs := range counterSearchRangesMs {
		fromMs, toMs := edgeMs, min(edgeMs+rangeMs, r.state.TimeMs+1)
		if isBefore {
			fromMs, toMs = max(edgeMs-rangeMs, min(edgeMs-monthFileMs, 0)), edgeMs
		}
		if len(streams) == 0 || fromMs >= toMs {
			return nil
		}
		needsNextLevel := func(index int) bool { return !isBefore && builders[streams[index]].lacksNextLevel() }
		found, err := r.selectStreams(streams).listSummaries(ctx, fromMs, toMs, edgeMs, isBefore, needsNextLevel)
		if errors.Is(err, store.ErrFileUnavailable) {
			for _, stream := range streams {
				builder := &builders[stream]
				builder.lacksBefore, builder.lacksAfter = builder.lacksBefore || isBefore, !isBefore
			}
			return nil
		} else if err != nil {
			return err
		}
		var remaining []int
		for index, stream := range streams {
			minLevelCount, maxRangeMs := 1, monthFileMs
			if isBefore && builders[stream].needsOrigin {
				if minLevelCount, maxRangeMs = minOriginLevelCount, maxWindowRangeMs; rangeMs >= monthFileMs {
					minLevelCount = 2
				}
			} else if needsNextLevel(index) {
				minLevelCount = 2
			}
			isLast := rangeMs == maxRangeMs || toMs > r.state.TimeMs
			if !isLast && countLevels(found[index]) < minLevelCount {
				remaining = append(remaining, stream)
				continue
			}
			for position := range found[index] {
				builders[stream].addCounterSamples(&found[index][position])
			}
		}
		streams = remaining
	}
	return nil
}

// listSummaries returns each stream's Summaries of the rollup windows of a range, on one side of edgeMs. It keeps only
// those that are within maxExcursionMs of edgeMs, and the nearest other one with a good sample. Before edgeMs, it
// keeps those of appendOriginSummary instead, as it does up to the next level of a stream that needsNextLevel.
func (r *Reader) listSummaries(
	ctx context.Context, fromMs, toMs, edgeMs int64, isBefore bool, needsNextLevel func(stream int) bool,
) ([][]Summary, error) {
	e, err := r.newExtent(ctx, fromMs, toMs, true)
	if err != nil {
		return nil, err
	}
	found, edge := make([][]Summary, len(r.state.Streams)), windowGrid{boundaries: []int64{edgeMs}}
	read := e.newSummaryRead(&edge, func(stream int, summary *Summary) {
		isNear := max(edgeMs-summary.lastMs, summary.firstMs-edgeMs) <= maxExcursionMs
		switch kept := found[stream]; {
		case isBefore != (summary.firstMs < edgeMs):
		case isNear || summary.goodCount > 0 && !slices.ContainsFunc(kept, hasGoodSample):
			found[stream] = append(kept, *summary)
		case summary.goodCount > 0 && (isBefore || needsNextLevel(stream) && countLevels(kept) < 2):
			found[stream] = appendOriginSummary(kept, summary)
		}
	})
	return found, read.readRange(ctx, fromMs, toMs)
}

// lacksOrigin reports whether an increase depends on how the counter has reached the first level that the read has.
func (b *windowBuilder) lacksOrigin() bool {
	return slices.ContainsFunc(b.series, func(series *seriesTotals) bool { return series.counter.needsOrigin })
}

// lacksNextLevel reports whether a later fall can show that the last rise has led to an error value. That of a smaller
// rise would be a dip.
func (b *windowBuilder) lacksNextLevel() bool {
	return slices.ContainsFunc(b.series, func(series *seriesTotals) bool {
		level := &series.counter.level
		rise := &level.lastRise
		return level.hasRisen && rise.isAbrupt && !rise.isInBound && rise.to.TimeMs > b.grid.boundaries[0] &&
			rise.getSize() > maxDipShare*rise.to.Value
	})
}

func hasGoodSample(s Summary) bool { return s.goodCount > 0 }

func hasPositiveSample(s Summary) bool { return s.goodCount > 0 && s.getGoodRun().maximum > s.maxBound }

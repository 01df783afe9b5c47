package history

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// stepBuilder turns one stream's Summaries, in order of time, into the values of steps.
type stepBuilder struct {
	query       *StepQuery
	definitions []definedChannel
	series      []*stepSeriesState
	// For an instant, held is the last sample so far, and belongs to heldSeries. That is nil if it is not good.
	coverage   coverage
	held       Point
	heldSeries *stepSeriesState
}

type stepSeriesState struct {
	StepSeries
	// nextStep is the first step that is not evaluated yet. runs holds the samples that it or a later one can cover.
	nextStep int
	runs     runQueue
	// cutMs is the first cut at or after the last run.
	cutMs int64
}

// canUse reports whether addSummary gives the same values for s as for its samples one by one.
func (q *StepQuery) canUse(s *Summary) bool {
	if s.goodCount == 0 || q.Statistic == StatisticPresence && s.badCount == 0 && s.gapMs == 0 {
		return true
	}
	firstMs := s.firstMs
	if _, found := s.getBoundary(); found {
		firstMs++
	}
	switch {
	case q.Statistic.IsInstant():
		return q.findCut(firstMs) >= s.lastMs && (s.hasRun() || s.last.weight <= 1)
	case !q.overlaps(s.firstMs, s.lastMs):
		return true
	case !s.hasRun():
		isDerived := q.Statistic == StatisticCount ||
			!q.IsOfBounds && (q.Statistic == StatisticMinimum || q.Statistic == StatisticMaximum)
		return isDerived && q.findCut(s.firstMs) >= s.lastMs
	}
	return s.run.count == 0 ||
		q.findCut(s.run.first.TimeMs) >= s.run.last.TimeMs && (!q.IsOfBounds || s.run.minBound == s.run.maxBound)
}

func (b *stepBuilder) getSeries(definition *definedChannel) *stepSeriesState {
	channel := definition.channel
	index := slices.IndexFunc(b.series, func(series *stepSeriesState) bool {
		return SharesStepSeries(series.Definition, channel)
	})
	if index < 0 {
		index, b.series = len(b.series), append(b.series, &stepSeriesState{cutMs: -maxTimeMs})
	}
	b.series[index].Definition = channel
	return b.series[index]
}

// addSummary includes the stream's next samples, for which canUse holds. summary may be nil.
func (b *stepBuilder) addSummary(summary *Summary) {
	if summary == nil {
		return
	}
	definition, samples := &b.definitions[summary.schemaIndex], &summary.run
	if !summary.hasRun() {
		samples = new(summary.deriveRun())
	}
	if b.query.Statistic.IsInstant() {
		b.addInstants(summary, samples, definition)
		return
	}
	if boundary, found := summary.getBoundary(); found {
		b.addRun(definition, new(newRun(boundary)))
	}
	if samples.count > 0 {
		b.addRun(definition, samples)
	}
}

// addInstants evaluates the steps before the last sample of summary.
func (b *stepBuilder) addInstants(summary *Summary, samples *run, definition *definedChannel) {
	if !b.coverage.hasSample {
		b.coverage.definition = definition
	}
	b.addHold(b.coverage.measure(summary.firstMs).gapStartMs)
	b.coverage.advancePast(summary, definition)
	b.heldSeries = nil
	if summary.goodCount == 0 {
		return
	}
	series := b.getSeries(definition)
	// The only steps within a Summary are one at its boundary, and those for which presence suffices.
	b.held, _ = summary.getBoundary()
	b.heldSeries = series
	b.addHold(summary.lastMs)
	if summary.last.weight == 0 {
		b.heldSeries = nil
	} else if samples.count > 0 {
		b.held = samples.last
	}
}

// addHold gives the held sample to the steps from its time until endMs, exclusive.
func (b *stepBuilder) addHold(endMs int64) {
	if b.heldSeries == nil {
		return
	}
	value := b.held
	if b.query.Statistic == StatisticPresence {
		value = Point{Value: 1}
	}
	for index, end := b.query.FindStep(b.held.TimeMs), b.query.FindStep(endMs); index < end; index++ {
		b.heldSeries.Values = append(b.heldSeries.Values, StepValue{index, value})
	}
}

func (b *stepBuilder) addRun(definition *definedChannel, samples *run) {
	if !b.query.overlaps(samples.first.TimeMs, samples.last.TimeMs) {
		return
	}
	if b.query.IsOfBounds {
		samples = new(samples.getBoundRun())
	}
	series := b.getSeries(definition)
	isInseparable := samples.last.TimeMs <= series.cutMs
	if !isInseparable {
		b.evaluateRanges(series, b.query.FindStep(samples.first.TimeMs))
		series.cutMs = b.query.findCut(samples.last.TimeMs)
	}
	series.runs.push(samples, isInseparable)
}

// evaluateRanges evaluates the steps before end, whose samples have all been added.
func (b *stepBuilder) evaluateRanges(series *stepSeriesState, end int) {
	for ; series.nextStep < end; series.nextStep++ {
		timeMs := b.query.GetTime(series.nextStep)
		series.runs.dropUntil(timeMs - b.query.RangeMs)
		total := series.runs.getTotal()
		if total.count == 0 {
			series.nextStep = end
			return
		}
		if value, found := b.query.evaluateRange(&total, timeMs, series.Definition.IsCounter); found {
			point := Point{Value: value, Bound: total.maxBound}
			series.Values = append(series.Values, StepValue{series.nextStep, point})
		}
	}
}

// finish appends the stream's series to all. It has no further sample before endMs.
func (b *stepBuilder) finish(all []StepSeries, stream int, endMs int64) []StepSeries {
	if b.heldSeries != nil {
		holdEndMs := b.coverage.measureEnd(endMs).gapStartMs
		if limits := b.query.LagLimits; limits != (schema.LagLimits{}) {
			holdEndMs = min(holdEndMs, b.coverage.lastMs+b.heldSeries.Definition.StaleAfter(limits).Milliseconds())
		}
		b.addHold(holdEndMs)
	}
	for _, series := range b.series {
		b.evaluateRanges(series, b.query.StepCount)
		if series.Channel = stream; len(series.Values) > 0 {
			all = append(all, series.StepSeries)
		}
	}
	return all
}

// evaluateRange returns the statistic of the samples in the range that ends at endMs, if they define it.
func (q *StepQuery) evaluateRange(samples *run, endMs int64, isCounter bool) (float64, bool) {
	switch q.Statistic {
	case StatisticCount:
		return float64(samples.count), true
	case StatisticSum:
		return samples.sum / sumScale, true
	case StatisticMean:
		return min(max(samples.sum/float64(samples.count)/sumScale, samples.minimum), samples.maximum), true
	case StatisticMinimum:
		return samples.minimum, true
	case StatisticMaximum:
		return samples.maximum, true
	case StatisticFirst:
		return samples.first.Value, true
	case StatisticLast:
		return samples.last.Value, true
	default:
		return q.extrapolateChange(samples, endMs, isCounter), samples.count > 1
	}
}

// extrapolateChange returns PromQL's delta or increase, which extend the change between the first
// and the last sample toward the ends of the range.
func (q *StepQuery) extrapolateChange(samples *run, endMs int64, isCounter bool) float64 {
	change, isIncrease := samples.last.Value-samples.first.Value, q.Statistic == StatisticIncrease
	if isIncrease {
		change += samples.resetSum
	}
	if samples.maxBound > 0 && (isIncrease || isCounter && !samples.last.IsResetAfter(samples.first)) {
		// The values can decrease within their bounds, but a counter's readings do not.
		change = max(change, 0)
	}
	sampledMs := float64(samples.last.TimeMs - samples.first.TimeMs)
	if sampledMs == 0 {
		return change
	}
	// A series that ends more than 1.1 mean intervals from an end of the range is taken to last half an interval more.
	intervalSeconds := sampledMs / 1000 / float64(samples.count-1)
	getExtension := func(distanceMs int64) float64 {
		if seconds := float64(distanceMs) / 1000; seconds < intervalSeconds*1.1 {
			return seconds
		}
		return intervalSeconds / 2
	}
	sampledSeconds := sampledMs / 1000
	before, after := getExtension(samples.first.TimeMs-(endMs-q.RangeMs)), getExtension(endMs-samples.last.TimeMs)
	if isIncrease && change > 0 && samples.first.Value >= 0 {
		// A counter was never below 0.
		before = min(before, sampledSeconds*(samples.first.Value/change))
	}
	return change * ((sampledSeconds + before + after) / sampledSeconds)
}

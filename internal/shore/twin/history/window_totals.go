package history

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// windowTotals accumulates one Window.
type windowTotals struct {
	goodCount, badCount uint64
	coveredMs           int64
	// held includes what holds from before the window. valueCount is at least the number of its
	// samples, and maxBound at least the bound of each.
	held            weightedValues
	valueCount      uint64
	maxBound        float64
	isTimeEstimated bool
	// lacksDeviation means that a Summary of a release has left it unknown.
	lacksDeviation bool
	// counter is nil unless the channel is one.
	counter *counterTotals
	// states holds the time in each state, for each numbering that the window's samples were written under.
	states []numberedStates
}

// numberedStates holds the times of the codes of a schema.Channel.States. numbering has no code and no duration.
type numberedStates struct {
	numbering StateTime
	times     stateTimes
}

// addSamples includes summary, except for the hold of its last samples.
func (t *windowTotals) addSamples(summary *Summary, period float64) {
	t.goodCount += summary.goodCount
	t.badCount += summary.badCount
	t.coveredMs += summary.lastMs - summary.firstMs - summary.gapMs
	t.addValues(summary, &summary.held, summary.held.weight, period)
	t.maxBound = max(t.maxBound, summary.maxBound)
	t.isTimeEstimated = t.isTimeEstimated || summary.flags&summaryHasEstimatedTime != 0
}

// addHold includes the last samples of summary for holdMs.
func (t *windowTotals) addHold(summary *Summary, holdMs, period float64) {
	t.addValues(summary, &summary.last, holdMs, period)
	// Both terms cover the last samples. summary.maxBound alone can be that of a sample before the window.
	t.maxBound = max(t.maxBound, min(summary.maxBound, summary.last.boundSum/sumScale+underflowError))
	t.isTimeEstimated = t.isTimeEstimated || summary.flags&summaryEndsWithEstimatedTime != 0
}

// addValues includes values, which are part of summary.
func (t *windowTotals) addValues(summary *Summary, values *weightedValues, weight, period float64) {
	t.held.add(values, weight, period)
	t.valueCount += summary.goodCount
	t.lacksDeviation = t.lacksDeviation || !summary.isWhole() && values.minimum != values.maximum
}

// getStateTimes returns the times of the samples with numbering.
func (t *windowTotals) getStateTimes(numbering StateTime) *stateTimes {
	index := slices.IndexFunc(t.states, func(states numberedStates) bool {
		return states.numbering.Numbering == numbering.Numbering &&
			states.numbering.IsNumberingUnknown == numbering.IsNumberingUnknown &&
			slices.Equal(states.numbering.OtherNumberings, numbering.OtherNumberings)
	})
	if index < 0 {
		index, t.states = len(t.states), append(t.states, numberedStates{numbering: numbering})
	}
	return &t.states[index].times
}

// addStates includes the time in each state between the samples of summary. A code that a float64 rounds has none.
func (t *windowTotals) addStates(summary *Summary, definition *definedChannel, numbering StateTime) {
	switch held, times := &summary.held, t.getStateTimes(numbering); {
	case summary.maxBound != 0:
	case definition.isCode && summary.isWhole():
		*times = times.addTimes(summary.getStates())
	case held.minimum == held.maximum:
		*times = times.addTime(held.minimum, int64(held.weight))
	}
}

// addLastState includes durationMs in the state of the last sample of summary, which is good.
func (t *windowTotals) addLastState(summary *Summary, numbering StateTime, durationMs int64) {
	switch times := t.getStateTimes(numbering); {
	case summary.maxBound != 0:
	case summary.hasRun():
		*times = times.addTime(summary.getLastGood().Value, durationMs)
	case summary.last.minimum == summary.last.maximum:
		*times = times.addTime(summary.last.minimum, durationMs)
	}
}

func (t *windowTotals) getWindow(fromMs, lengthMs int64, channel *schema.Channel, period float64) Window {
	window := Window{
		FromMs:    fromMs,
		ToMs:      fromMs + lengthMs,
		GoodCount: t.goodCount,
		BadCount:  t.badCount,
		// No reading is further than maxBound from its value, so neither is an extreme.
		Minimum:         Estimate{t.held.minimum, t.maxBound},
		Maximum:         Estimate{t.held.maximum, t.maxBound},
		Completeness:    float64(t.coveredMs) / float64(lengthMs),
		IsTimeEstimated: t.isTimeEstimated,
	}
	window.Mean, window.MeanStatus = t.held.getMean(t.valueCount, t.maxBound == 0, period)
	if channel.IsCode() && window.MeanStatus != MeanNoValue {
		window.Mean, window.MeanStatus, window.States = Estimate{}, MeanCode, t.listStates()
	}
	if window.MeanStatus.HasMean() && !t.lacksDeviation {
		if deviation, isFinite := t.held.getDeviation(t.valueCount, t.maxBound, period); isFinite {
			window.Deviation, window.HasDeviation = deviation, true
		}
	}
	window.Increase, window.HasIncrease = t.counter.getIncrease(channel.Kind)
	return window
}

func (t *windowTotals) listStates() (states []StateTime) {
	for _, numbered := range t.states {
		for code, durationMs := range numbered.times.iteratePairs() {
			state := numbered.numbering
			state.Code, state.DurationMs = code, durationMs
			states = append(states, state)
		}
	}
	slices.SortStableFunc(states, func(a, b StateTime) int { return cmp.Compare(a.Code, b.Code) })
	return states
}

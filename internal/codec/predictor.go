package codec

import (
	"errors"
	"math/bits"
	"slices"
	"sync"
)

// changeInterval is the number of rows between opportunities to change inputs. It limits the
// replay work that a frame can demand.
const changeInterval = 8

var errInvalidInput = errors.New("a predictor input is not available to its channel")

// predictorModel holds the contexts of predictor changes.
type predictorModel struct {
	// phase counts rows modulo changeInterval. It differs between segments to spread their work.
	phase                                                 uint8
	startsFilter, hasChanges, hasChange, isKept, hasInput bitModel
	isHold, isOwn                                         bitModel
	// series and lag are binary trees, indexed by whether the input is from the channel itself.
	series [2][4]bitModel
	lag    [2][maxLag]bitModel
}

// predictorChange replaces a channel's predictor.
type predictorChange struct {
	isChanged, isHold bool
	extraInputs       []input
}

// numberBuffers recycles the temporary storage of predictor changes, which are frequent while a segment is new.
var numberBuffers = sync.Pool{New: func() any { return new([]float32) }}

// allocateFilters makes the filters' storage contiguous, so that a row's pass over them is
// sequential in memory. Each filter keeps its old numbers, followed by zeros.
func (l *lane) allocateFilters() {
	buffer := numberBuffers.Get().(*[]float32)
	defer numberBuffers.Put(buffer)
	numbers, extraCount := (*buffer)[:0], 0
	for index := range l.bounded {
		f := &l.bounded[index].filter
		kept := f.numbers[:min(len(f.numbers), f.getNumberCount())]
		numbers = append(append(numbers, kept...), make([]float32, f.getNumberCount()-len(kept))...)
		extraCount += len(f.extraInputs)
	}
	if *buffer = numbers; len(numbers) > cap(l.filterNumbers) {
		l.filterNumbers = nil // append then rounds the size up only to the allocator's next class
	}
	l.filterNumbers, l.filterInputs = append(l.filterNumbers[:0], numbers...), make([]input, extraCount)
	numbers, extraInputs := l.filterNumbers, l.filterInputs
	for index := range l.bounded {
		f := &l.bounded[index].filter
		numberCount, extraCount := f.getNumberCount(), copy(extraInputs, f.extraInputs)
		f.numbers, numbers = numbers[:numberCount], numbers[numberCount:]
		f.extraInputs, extraInputs = extraInputs[:extraCount], extraInputs[extraCount:]
	}
}

// codeFilterStart lets the device leave the hold predictor after a correction.
func (l *lane) codeFilterStart(channel *boundedChannel) {
	if l.coder.codeFlag(&l.predictors.startsFilter, l.selector != nil && isWorthFiltering(channel)) {
		channel.isFiltering = true
		channel.filter.resetCovariance()
		channel.filter.errorScale = channel.stepInUnits
	}
}

// codePredictorChanges precedes a row's samples.
func (l *lane) codePredictorChanges() {
	c, model := &l.coder, &l.predictors
	if model.phase = (model.phase + 1) % changeInterval; model.phase != 0 {
		return
	}
	var changes []predictorChange
	if l.selector != nil {
		changes = l.selector.selectPredictors(l.bounded)
	}
	if !c.codeFlag(&model.hasChanges, changes != nil) {
		return
	}
	if c.isDecoding {
		changes = make([]predictorChange, len(l.bounded))
	}
	for index := range l.bounded {
		channel, change := &l.bounded[index], &changes[index]
		if channel.isFiltering && c.codeFlag(&model.hasChange, change.isChanged) {
			change.isChanged = true
			l.codePredictor(index, change)
		}
	}
	l.allocateFilters()
	buffer := numberBuffers.Get().(*[]float32)
	defer numberBuffers.Put(buffer)
	past := l.history.rewind(buffer)
	for index := range l.bounded {
		if l.bounded[index].isFiltering && changes[index].isChanged {
			l.replayFilter(past, index)
		}
	}
}

// codePredictor sets a filter's inputs, and leaves only the weights in its numbers.
func (l *lane) codePredictor(index int, change *predictorChange) {
	c, model, channel := &l.coder, &l.predictors, &l.bounded[index]
	f := &channel.filter
	if c.codeFlag(&model.isHold, change.isHold) {
		channel.isFiltering, *f = false, filter{}
		return
	}
	weights := slices.Clone(f.numbers[:baseInputCount])
	var extraInputs []input
	for slot, extra := range f.extraInputs {
		if c.codeFlag(&model.isKept, slices.Contains(change.extraInputs, extra)) {
			extraInputs, weights = append(extraInputs, extra), append(weights, f.numbers[baseInputCount+slot])
		}
	}
	added := slices.DeleteFunc(change.extraInputs, func(extra input) bool { return slices.Contains(f.extraInputs, extra) })
	for len(extraInputs) < maxExtraCount && c.codeFlag(&model.hasInput, len(added) > 0) {
		var extra input
		if !c.isDecoding {
			extra, added = added[0], added[1:]
		}
		extraInputs = append(extraInputs, l.codeInput(index, extra))
	}
	f.numbers, f.extraInputs = weights, extraInputs
}

// getFirstLag returns the lag of the newest sample of channel when the one at index is coded.
func getFirstLag(channel, index int) int { return toInt(channel >= index) }

func (l *lane) codeInput(index int, extra input) input {
	c, model := &l.coder, &l.predictors
	channel, isOwn := index, toInt(c.codeFlag(&model.isOwn, int(extra.channel) == index))
	if isOwn == 0 {
		channel = int(c.codeRawBits(uint64(extra.channel), bits.Len(uint(len(l.bounded)-1))))
	}
	series, firstLag := c.codeSymbol(model.series[isOwn][:], int(extra.series)), getFirstLag(channel, index)
	extra = newInput(series, channel, firstLag+c.codeSymbol(model.lag[isOwn][:], int(extra.lag)-firstLag))
	if !extra.isValid(index, len(l.bounded)) {
		c.fail(errInvalidInput)
		return newInput(changeSeries, index, 1)
	}
	return extra
}

// isValid reports whether the history holds the input when the channel at index is coded.
func (i input) isValid(index, channelCount int) bool {
	return int(i.channel) < channelCount && i.series < seriesCount && getFirstLag(int(i.channel), index) <= int(i.lag) && int(i.lag) <= maxLags[i.series]
}

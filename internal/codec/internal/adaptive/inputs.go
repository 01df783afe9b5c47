package adaptive

import (
	"errors"
	"math/bits"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// changeInterval is the number of rows between opportunities to change inputs. It limits the
// replay work that a frame can demand.
const changeInterval = 8

// neighbourCount is the number of preceding channels whose last two changes a new filter gets as inputs. A channel
// list keeps related sensors together, and the device would find them only after a new regime's first seconds.
const neighbourCount = 4

var errInvalidInput = errors.New("a predictor input is not available to its channel")

// predictorModel holds the contexts of predictor changes.
type predictorModel struct {
	// phase counts rows modulo changeInterval. It differs between segments to spread their work.
	phase                                                 uint8
	startsFilter, hasChanges, hasChange, isKept, hasInput entropy.BitModel
	isHold, isOwn                                         entropy.BitModel
	// series and lag are binary trees, indexed by whether the input is from the channel itself.
	series [2][4]entropy.BitModel
	lag    [2][maxLag]entropy.BitModel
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
func (p *Predictor) allocateFilters() {
	buffer := numberBuffers.Get().(*[]float32)
	defer numberBuffers.Put(buffer)
	numbers, extraCount := (*buffer)[:0], 0
	for index := range p.channels {
		f := &p.channels[index].filter
		kept := f.numbers[:min(len(f.numbers), f.getNumberCount())]
		numbers = append(append(numbers, kept...), make([]float32, f.getNumberCount()-len(kept))...)
		extraCount += len(f.extraInputs)
	}
	*buffer = numbers
	if len(numbers) > cap(p.filterNumbers) {
		p.filterNumbers = nil // append then rounds the size up only to the allocator's next class
	}
	p.filterNumbers, p.filterInputs = append(p.filterNumbers[:0], numbers...), make([]input, extraCount)
	numbers, extraInputs := p.filterNumbers, p.filterInputs
	for index := range p.channels {
		f := &p.channels[index].filter
		numberCount, extraCount := f.getNumberCount(), copy(extraInputs, f.extraInputs)
		f.numbers, numbers = numbers[:numberCount], numbers[numberCount:]
		f.extraInputs, extraInputs = extraInputs[:extraCount], extraInputs[extraCount:]
	}
	p.findInputIndexes()
}

func (p *Predictor) findInputIndexes() {
	const groupLength = len(indexGroup{})
	groupCount := 0
	for index := range p.channels {
		groupCount += (len(p.channels[index].filter.extraInputs) + groupLength - 1) / groupLength
	}
	p.filterIndexes = make([]indexGroup, 0, groupCount)
	for index := range p.channels {
		f, first := &p.channels[index].filter, len(p.filterIndexes)
		for inputs := range slices.Chunk(f.extraInputs, groupLength) {
			var group indexGroup
			for slot := range group {
				group[slot] = uint32(p.history.getIndex(inputs[min(slot, len(inputs)-1)]))
			}
			p.filterIndexes = append(p.filterIndexes, group)
		}
		f.extraIndexes = p.filterIndexes[first:]
	}
}

// codeFilterStart lets the device leave the hold predictor after a correction.
func (p *Predictor) codeFilterStart(c *entropy.Coder, channel *boundedChannel) {
	if c.CodeFlag(&p.predictors.startsFilter, p.selector != nil && isWorthFiltering(channel)) {
		channel.isFiltering, channel.needsNeighbours = true, true
		channel.filter.numbers[0] = p.initialWeight
		channel.filter.resetCovariance()
		channel.filter.errorScale = channel.StepInUnits
	}
}

// codePredictorChanges precedes a row's samples.
func (p *Predictor) codePredictorChanges(c *entropy.Coder, addsNeighbours bool) {
	model := &p.predictors
	model.phase = (model.phase + 1) % changeInterval
	if model.phase != 0 {
		return
	}
	var changes []predictorChange
	if p.selector != nil {
		changes = p.selector.selectPredictors(p.channels)
	}
	hasChanges := c.CodeFlag(&model.hasChanges, changes != nil)
	if !hasChanges && (!addsNeighbours || !p.hasFilterWithoutNeighbours()) {
		return
	}
	if changes == nil {
		changes = make([]predictorChange, len(p.channels))
	}
	for index := range p.channels {
		channel, change := &p.channels[index], &changes[index]
		if hasChanges && channel.isFiltering && c.CodeFlag(&model.hasChange, change.isChanged) {
			change.isChanged = true
			p.codePredictor(c, index, change)
		}
		if addsNeighbours && channel.needsNeighbours {
			channel.needsNeighbours, change.isChanged = false, true
			channel.filter.addNeighbours(index)
		}
	}
	p.allocateFilters()
	buffer := numberBuffers.Get().(*[]float32)
	defer numberBuffers.Put(buffer)
	past := p.history.rewind(buffer)
	for index := range p.channels {
		if p.channels[index].isFiltering && changes[index].isChanged {
			p.replayFilter(past, index)
		}
	}
}

func (p *Predictor) hasFilterWithoutNeighbours() bool {
	for index := range p.channels {
		if p.channels[index].needsNeighbours {
			return true
		}
	}
	return false
}

// addNeighbours extends the inputs of the filter of the channel at index, and leaves only the weights in its numbers.
func (f *filter) addNeighbours(index int) {
	f.numbers, f.extraInputs = f.numbers[:min(len(f.numbers), f.getInputCount())], slices.Clone(f.extraInputs)
	for neighbour := max(index-neighbourCount, 0); neighbour < index; neighbour++ {
		for lag := range 2 {
			extra := newInput(changeSeries, neighbour, lag)
			if len(f.extraInputs) < maxExtraCount && !slices.Contains(f.extraInputs, extra) {
				f.extraInputs = append(f.extraInputs, extra)
			}
		}
	}
}

// codePredictor sets a filter's inputs, and leaves only the weights in its numbers.
func (p *Predictor) codePredictor(c *entropy.Coder, index int, change *predictorChange) {
	model, channel := &p.predictors, &p.channels[index]
	f := &channel.filter
	if c.CodeFlag(&model.isHold, change.isHold) {
		channel.isFiltering, channel.needsNeighbours = false, false
		*f = filter{}
		return
	}
	weights := slices.Clone(f.numbers[:baseInputCount])
	var extraInputs []input
	for slot, extra := range f.extraInputs {
		if c.CodeFlag(&model.isKept, slices.Contains(change.extraInputs, extra)) {
			extraInputs, weights = append(extraInputs, extra), append(weights, f.numbers[baseInputCount+slot])
		}
	}
	added := slices.DeleteFunc(change.extraInputs, func(extra input) bool {
		return slices.Contains(f.extraInputs, extra)
	})
	for len(extraInputs) < maxExtraCount && c.CodeFlag(&model.hasInput, len(added) > 0) {
		var extra input
		if !c.IsDecoding {
			extra, added = added[0], added[1:]
		}
		extraInputs = append(extraInputs, p.codeInput(c, index, extra))
	}
	f.numbers, f.extraInputs = weights, extraInputs
}

// getFirstLag returns the lag of the newest sample of channel when the one at index is coded.
func getFirstLag(channel, index int) int { return numeric.ToInt(channel >= index) }

func (p *Predictor) codeInput(c *entropy.Coder, index int, extra input) input {
	model := &p.predictors
	channel, isOwn := index, numeric.ToInt(c.CodeFlag(&model.isOwn, int(extra.channel) == index))
	if isOwn == 0 {
		channel = int(c.CodeRawBits(uint64(extra.channel), bits.Len(uint(len(p.channels)-1))))
	}
	series, firstLag := c.CodeSymbol(model.series[isOwn][:], int(extra.series)), getFirstLag(channel, index)
	extra = newInput(series, channel, firstLag+c.CodeSymbol(model.lag[isOwn][:], int(extra.lag)-firstLag))
	if !extra.isValid(index, len(p.channels)) {
		c.Fail(errInvalidInput)
		return newInput(changeSeries, index, 1)
	}
	return extra
}

// isValid reports whether the history holds the input when the channel at index is coded.
func (i input) isValid(index, channelCount int) bool {
	return int(i.channel) < channelCount && i.series < seriesCount &&
		getFirstLag(int(i.channel), index) <= int(i.lag) && int(i.lag) <= maxLags[i.series]
}

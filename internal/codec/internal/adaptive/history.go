package adaptive

import (
	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	// maxLag is the age in rows of the oldest input.
	maxLag = 16
	// The inputs from the other series are newer.
	maxDeviationLag, maxInnovationLag = 1, 3
	// replayRowCount is the number of rows on which a changed filter is trained.
	replayRowCount = 32

	// The deviation series remembers about 20 rows. Its gain sets the scale of its prior weight.
	deviationDecay = 0.95
	deviationGain  = 1.5
)

// The series that the history keeps for every bounded channel, in units. A row without a Good
// sample has change and innovation 0.
const (
	// changeSeries is the difference between consecutive estimates.
	changeSeries = iota
	// deviationSeries is proportional to the estimate's distance from its recent mean.
	deviationSeries
	// innovationSeries is the part of the change that was not predicted.
	innovationSeries
	seriesCount
)

// maxLags holds the largest lag at which each series can be an input.
var maxLags = [seriesCount]int{maxLag, maxDeviationLag, maxInnovationLag}

// input identifies one input of a filter. channel is an index into the lane's bounded channels.
type input struct {
	channel     uint16
	series, lag uint8
}

func newInput(series, channel, lag int) input {
	return input{uint16(channel), uint8(series), uint8(lag)}
}

// The rows of each series, from the newest to the oldest. They suffice for a replay, except for the deviations, which
// rewind derives.
const (
	changeRow       = 0
	innovationRow   = changeRow + maxLag + replayRowCount + 1
	deviationRow    = innovationRow + maxInnovationLag + replayRowCount + 1
	historyRowCount = deviationRow + maxDeviationLag + 1
	// spareRowCount is the number of calls of advance between those that move all rows.
	spareRowCount = 15
)

var (
	firstRows = [seriesCount]int{changeRow, deviationRow, innovationRow}
	endRows   = [seriesCount]int{innovationRow, historyRowCount, deviationRow}
)

// history holds everything that filters take their inputs from. A row has one number per channel.
type history struct {
	// numbers is the end of storage. It grows at its start, so an input keeps its index.
	numbers, storage []float32
	width            int
}

func newHistory(channelCount int) history {
	storage := make([]float32, (spareRowCount+historyRowCount)*channelCount)
	return history{numbers: storage[spareRowCount*channelCount:], storage: storage, width: channelCount}
}

// getIndex returns the index of an input in numbers.
func (h *history) getIndex(of input) int {
	return (firstRows[of.series]+int(of.lag))*h.width + int(of.channel)
}

func (h *history) getNumber(of input) float32 { return h.numbers[h.getIndex(of)] }

func (h *history) getRow(series, lag int) []float32 {
	return h.numbers[(firstRows[series]+lag)*h.width:][:h.width]
}

// advance starts a row of each series, without clearing it.
func (h *history) advance() {
	start := len(h.storage) - len(h.numbers) - h.width
	if start < 0 {
		start = spareRowCount * h.width
		copy(h.storage[start+h.width:], h.numbers)
	}
	h.numbers = h.storage[start:]
}

// prefetchRows requests the rows that inputs come from, and the next ones.
func (h *history) prefetchRows() {
	start := len(h.storage) - len(h.numbers)
	for series, lastLag := range maxLags {
		first := start + firstRows[series]*h.width
		prefetch.LoadSlice(h.storage[max(first-h.width, 0) : first+lastLag*h.width])
	}
}

// copyFrom reuses the storage of h.
func (h *history) copyFrom(other *history) {
	h.storage, h.width = copyInto(h.storage, other.storage), other.width
	h.numbers = h.storage[len(h.storage)-len(other.numbers):]
}

// rewind returns a copy in buffer, from which replayRowCount calls of advance reach the row before the current one.
func (h history) rewind(buffer *[]float32) history {
	*buffer = append(append((*buffer)[:0], h.numbers[:historyRowCount*h.width]...),
		make([]float32, replayRowCount*h.width)...)
	h.numbers, h.storage = *buffer, *buffer
	for lag := 1; lag <= replayRowCount; lag++ {
		earlier, later := h.getRow(deviationSeries, lag+1), h.getRow(deviationSeries, lag)
		for channel, change := range h.getRow(changeSeries, lag) {
			earlier[channel] = (later[channel] - float32(change*deviationGain)) / deviationDecay
		}
	}
	h.numbers = h.numbers[(replayRowCount+1)*h.width:]
	return h
}

// record fills a channel's numbers in the current row.
func (h *history) record(channel int, change, innovation float32) {
	numbers, deviation := h.numbers, deviationRow*h.width+channel
	numbers[channel], numbers[innovationRow*h.width+channel] = change, innovation
	numbers[deviation] = getNextDeviation(numbers[deviation+h.width], change)
}

func getNextDeviation(previous, change float32) float32 {
	return numeric.FlushToZero(float32(previous*deviationDecay) + float32(change*deviationGain))
}

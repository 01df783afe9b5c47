package adaptive

import (
	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	// maxLag is the age in rows of the oldest input.
	maxLag = 16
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
var maxLags = [seriesCount]int{maxLag, 1, 3}

// lagBits holds any lag up to maxLag.
const lagBits = 5

// input identifies one input of a filter. channel is an index into the lane's bounded channels.
type input struct {
	channel uint16
	// row holds the series, followed by lagBits for the lag.
	row uint8
}

func newInput(series, channel, lag int) input {
	return input{uint16(channel), uint8(series<<lagBits | lag)}
}

func (i input) getSeries() int { return int(i.row >> lagBits) }
func (i input) getLag() int    { return int(i.row & (1<<lagBits - 1)) }

// ring is the range of history.numbers with the most recent rows of one series.
type ring struct{ first, end uint32 }

// history holds everything that filters take their inputs from. A row has one number per channel.
type history struct {
	numbers []float32
	width   uint32
	rings   [seriesCount]ring
	// starts holds the index in numbers of each input.row up to maxLags. Its length is a power of two.
	starts [4 << lagBits]uint32
}

// The indexes in history.starts of the current rows.
const (
	changeRow     = changeSeries << lagBits
	deviationRow  = deviationSeries << lagBits
	innovationRow = innovationSeries << lagBits
)

// newHistory keeps enough rows for a replay, except of the deviations, which rewind derives.
func newHistory(channelCount int) history {
	h, end := history{width: uint32(channelCount)}, uint32(0)
	for series, replayedCount := range [seriesCount]int{changeSeries: replayRowCount, innovationSeries: replayRowCount} {
		h.rings[series] = ring{end, end + h.width*uint32(maxLags[series]+replayedCount+1)}
		h.setCurrentRow(series, end)
		end = h.rings[series].end
	}
	h.numbers = make([]float32, end)
	return h
}

func (h *history) setCurrentRow(series int, start uint32) {
	h.starts[series<<lagBits] = start
	for lag := 1; lag <= maxLags[series]; lag++ {
		h.starts[series<<lagBits+lag] = h.findStart(series, lag)
	}
}

// findStart returns the index in numbers of the row that precedes the current one by lag rows, which the ring holds.
func (h *history) findStart(series, lag int) uint32 {
	r, start, distance := h.rings[series], h.starts[series<<lagBits], uint32(lag)*h.width
	if start-r.first < distance {
		start += r.end - r.first
	}
	return start - distance
}

func (h *history) getRow(series, lag int) []float32 {
	return h.numbers[h.findStart(series, lag):][:h.width]
}

// findNextStart returns the index in numbers of the oldest row.
func (h *history) findNextStart(series int) uint32 {
	if start := h.starts[series<<lagBits] + h.width; start < h.rings[series].end {
		return start
	}
	return h.rings[series].first
}

// advance makes the oldest rows the current ones, without clearing them.
func (h *history) advance() {
	for series, lastLag := range maxLags {
		starts := h.starts[series<<lagBits:][:lastLag+1]
		copy(starts[1:], starts)
		starts[0] = h.findNextStart(series)
	}
}

// prefetchRows requests the next row, and the rows that most inputs come from.
func (h *history) prefetchRows() {
	for series, rowCount := range [seriesCount]int{baseInputCount, 2, 2} {
		r, start := h.rings[series], h.starts[series<<lagBits]
		first := h.starts[series<<lagBits+rowCount-2]
		if first > start {
			prefetch.LoadSlice(h.numbers[first:r.end])
			first = r.first
		}
		prefetch.LoadSlice(h.numbers[first:min(start+2*h.width, r.end)])
	}
}

// rewind returns a copy in buffer, from which replayRowCount calls of advance reach the row before the current one.
func (h history) rewind(buffer *[]float32) history {
	lastDeviations, end := h.getRow(deviationSeries, 1), uint32(len(h.numbers))
	*buffer = append(append((*buffer)[:0], h.numbers...), make([]float32, h.width*(replayRowCount+2))...)
	h.numbers, h.rings[deviationSeries], h.starts[deviationRow] = *buffer, ring{end, uint32(len(*buffer))}, end
	copy(h.getRow(deviationSeries, 1), lastDeviations)
	for lag := 1; lag <= replayRowCount; lag++ {
		earlier, later := h.getRow(deviationSeries, lag+1), h.getRow(deviationSeries, lag)
		for channel, change := range h.getRow(changeSeries, lag) {
			earlier[channel] = (later[channel] - float32(change*deviationGain)) / deviationDecay
		}
	}
	for series := range h.rings {
		h.setCurrentRow(series, h.findStart(series, replayRowCount+1))
	}
	return h
}

// getIndex returns the index in numbers of an input.
func (h *history) getIndex(of input) uint32 {
	return h.starts[of.row%uint8(len(h.starts))] + uint32(of.channel)
}

func (h *history) getNumber(of input) float32 { return h.numbers[h.getIndex(of)] }

// record fills a channel's numbers in the current row.
func (h *history) record(index int, change, innovation float32) {
	numbers, channel := h.numbers, uint32(index)
	numbers[h.starts[changeRow]+channel] = change
	numbers[h.starts[innovationRow]+channel] = innovation
	numbers[h.starts[deviationRow]+channel] = getNextDeviation(numbers[h.starts[deviationRow+1]+channel], change)
}

func getNextDeviation(previous, change float32) float32 {
	return numeric.FlushToZero(float32(previous*deviationDecay) + float32(change*deviationGain))
}

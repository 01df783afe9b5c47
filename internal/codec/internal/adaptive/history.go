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

// input identifies one input of a filter. channel is an index into the lane's bounded channels.
type input struct {
	channel     uint16
	series, lag uint8
}

func newInput(series, channel, lag int) input {
	return input{uint16(channel), uint8(series), uint8(lag)}
}

// ring holds the most recent rows of one series, with one number per channel.
type ring struct {
	numbers []float32
	width   int32
	// start is the index in numbers of the current row.
	start int32
}

func newRing(width, rowCount int) ring {
	return ring{numbers: make([]float32, width*rowCount), width: int32(width)}
}

// getStart returns the index in numbers of the row that precedes the current one by lag rows.
func (r *ring) getStart(lag int) int {
	start := int(r.start) - lag*int(r.width)
	return start + len(r.numbers)&(start>>31)
}

func (r *ring) getRow(lag int) []float32 { return r.numbers[r.getStart(lag):][:r.width] }

// advance makes the oldest row the current one, without clearing it.
func (r *ring) advance() {
	r.start += r.width
	if int(r.start) == len(r.numbers) {
		r.start = 0
	}
}

// history holds everything that filters take their inputs from.
type history struct {
	series [seriesCount]ring
	// baseStarts caches the starts of the base inputs' rows: the deviation, then the changes.
	baseStarts [baseInputCount]int
}

// newHistory keeps enough rows for a replay, except of the deviations, which rewind derives.
func newHistory(channelCount int) history {
	return history{series: [seriesCount]ring{
		changeSeries:     newRing(channelCount, maxLags[changeSeries]+replayRowCount+1),
		deviationSeries:  newRing(channelCount, maxLags[deviationSeries]+1),
		innovationSeries: newRing(channelCount, maxLags[innovationSeries]+replayRowCount+1),
	}}
}

func (h *history) advance() {
	for series := range h.series {
		h.series[series].advance()
	}
	h.findBaseStarts()
}

func (h *history) findBaseStarts() {
	h.baseStarts[0] = h.series[deviationSeries].getStart(1)
	for lag := 1; lag < baseInputCount; lag++ {
		h.baseStarts[lag] = h.series[changeSeries].getStart(lag)
	}
}

// prefetchRows requests the next row, and the rows that most inputs come from.
func (h *history) prefetchRows() {
	for series, rowCount := range [seriesCount]int{baseInputCount, 2, 2} {
		r := &h.series[series]
		first, end := r.getStart(rowCount-2), int(r.start+2*r.width)
		if first > int(r.start) {
			prefetch.LoadSlice(r.numbers[first:])
			first = 0
		}
		prefetch.LoadSlice(r.numbers[first:min(end, len(r.numbers))])
	}
}

// rewind returns a read-only view from which replayRowCount calls of advance reach the row
// before the current one. It keeps the deviations in buffer.
func (h history) rewind(buffer *[]float32) history {
	changes := &h.series[changeSeries]
	*buffer = append((*buffer)[:0], make([]float32, int(changes.width)*(replayRowCount+2))...)
	deviations := ring{numbers: *buffer, width: changes.width}
	copy(deviations.getRow(1), h.series[deviationSeries].getRow(1))
	for lag := 1; lag <= replayRowCount; lag++ {
		earlier, later := deviations.getRow(lag+1), deviations.getRow(lag)
		for channel, change := range changes.getRow(lag) {
			earlier[channel] = (later[channel] - float32(change*deviationGain)) / deviationDecay
		}
	}
	h.series[deviationSeries] = deviations
	for series := range h.series {
		h.series[series].start = int32(h.series[series].getStart(replayRowCount + 1))
	}
	return h
}

func (h *history) getNumber(of input) float32 {
	series := &h.series[of.series]
	return series.numbers[series.getStart(int(of.lag))+int(of.channel)]
}

// record fills a channel's numbers in the current row.
func (h *history) record(channel int, change, innovation float32) {
	changes := &h.series[changeSeries]
	deviations := &h.series[deviationSeries]
	innovations := &h.series[innovationSeries]
	changes.numbers[int(changes.start)+channel] = change
	deviations.numbers[int(deviations.start)+channel] = getNextDeviation(deviations.numbers[h.baseStarts[0]+channel],
		change)
	innovations.numbers[int(innovations.start)+channel] = innovation
}

func getNextDeviation(previous, change float32) float32 {
	return numeric.FlushToZero(float32(previous*deviationDecay) + float32(change*deviationGain))
}

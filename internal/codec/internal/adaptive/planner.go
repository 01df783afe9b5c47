package adaptive

import (
	"math"
	"sync"

	"twinsync.example/twinsync/internal/codec/internal/lookahead"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// In a frame with overlap, the cells of a channel overlap by cellOverlap while its mean residual is
	// below maxOverlapMagnitude steps. A busier channel would lose more than look-ahead gains.
	cellOverlap, maxOverlapMagnitude = 0.375, 0.6
	// The weights change with every sample, so a plan is used for only plannedScanCount scans. Its
	// search goes on for extraScanCount more.
	plannedScanCount, extraScanCount = 3, 2
	// A forecast error that changes by jumpSteps in one scan is a jump, which no earlier correction can prevent.
	jumpSteps = 4
	// minOverlapScanCount is the frame length from which overlap pays.
	minOverlapScanCount = 12
	// maxOverlapChannelCount limits a plan's time and memory, which grow with the square of the channels.
	maxOverlapChannelCount = 128
)

func (b *boundedChannel) getOverlap() residual.Overlap {
	if b.escapes.HasSample && b.scale.medium < maxOverlapMagnitude {
		return cellOverlap
	}
	return 0
}

// planner chooses the residuals of the next scans as if the filters kept their weights. A path's numbers
// are its forecast errors, in steps, up to the end of the last scan's horizon.
type planner struct {
	search   lookahead.Search
	channels []lookahead.Channel
	plan     []int32

	// The forecast has rowCount rows of width columns.
	rowCount, width int
	// series holds a vector for each series, row and channel, and offsets the sum of each channel's changes.
	// Element i of a vector is the response to an innovation of channel i in row 0. The element after the
	// last channel's is the forecast without any innovation.
	series, offsets     []float32
	vectorLength        int
	responses, presence []float32
}

var planners = sync.Pool{New: func() any { return new(planner) }}

// planScans sets l.plan for the scans from firstScan on, for which p has started the row.
func (l *planner) planScans(p *Predictor, samples *residual.Samples, firstScan, pathCount int) {
	count := len(p.channels)
	scanCount := min(plannedScanCount+extraScanCount, samples.ScanCount-firstScan)
	l.rowCount, l.width = scanCount+lookahead.Horizon-1, numeric.RoundUpToVector(count)
	length := l.rowCount * l.width
	l.channels, l.responses = l.channels[:0], numeric.ResizeAndClear(l.responses, count*length)
	for index := range p.channels {
		channel := &p.channels[index]
		l.channels = append(l.channels, lookahead.Channel{
			Response: l.responses[index*length:][:length], Overlap: channel.getOverlap(), Step: channel.StepInUnits,
			StepsPerError: 1, Cost: lookahead.GetCost(float32((channel.scale.medium + channel.scale.slow) * 0.5)),
		})
	}
	errors := l.search.Start(l.channels, length, pathCount)
	l.forecast(p, samples.Readings[firstScan*count:samples.ScanCount*count], errors)
	for scan := range scanCount {
		l.search.StartScan(l.presence[scan*l.width:], func(errors []float32) {
			copy(errors, errors[min(scan, 1)*l.width:])
		})
		for index := range l.channels {
			if l.presence[scan*l.width+index] != 0 {
				l.search.Extend(scan*count+index, index)
			}
		}
	}
	l.plan = numeric.Resize(l.plan, plannedScanCount*count)
	l.search.Finish(l.plan)
}

// forecast fills responses, presence, and the errors that readings would have without any correction.
func (l *planner) forecast(p *Predictor, readings []float64, errors []float32) {
	count := len(p.channels)
	l.vectorLength = numeric.RoundUpToVector(count + 1)
	l.series = numeric.ResizeAndClear(l.series, seriesCount*l.rowCount*count*l.vectorLength)
	l.offsets = numeric.ResizeAndClear(l.offsets, count*l.vectorLength)
	l.presence = numeric.ResizeAndClear(l.presence, len(errors))
	clear(errors)
	for row := range l.rowCount {
		for index := range p.channels {
			channel, cell := &p.channels[index], row*l.width+index
			offsets, errorPerUnit := l.offsets[index*l.vectorLength:][:l.vectorLength], -1/channel.StepInUnits
			numeric.AddScaled(offsets, l.predictChange(p, row, index), 1)
			for source, offset := range offsets[:count] {
				l.responses[source*len(errors)+cell] = float32(offset * errorPerUnit)
			}
			if row*count >= len(readings) {
				continue
			}
			target := (readings[row*count+index] - channel.estimate) / channel.Step
			steps := float32(target) + float32(offsets[count]*errorPerUnit)
			if math.Abs(target) <= residual.MaxChange &&
				numeric.GetAbsolute(steps-errors[max(cell-l.width, index)]) <= jumpSteps {
				errors[cell], l.presence[cell] = steps, 1
			}
		}
	}
}

// predictChange fills the vectors of the channel at index in row, and returns that of its change.
func (l *planner) predictChange(p *Predictor, row, index int) []float32 {
	count := len(p.channels)
	getVector := func(series, row, channel int) []float32 {
		return l.series[((series*l.rowCount+row)*count+channel)*l.vectorLength:][:l.vectorLength]
	}
	addInput := func(target []float32, of input, weight float32) {
		if lag := int(of.lag); lag > row {
			of.lag -= uint8(row)
			target[count] += float32(weight * p.history.getNumber(of))
		} else {
			numeric.AddScaled(target, getVector(int(of.series), row-lag, int(of.channel)), weight)
		}
	}
	change, deviation := getVector(changeSeries, row, index), getVector(deviationSeries, row, index)
	if channel := &p.channels[index]; channel.isFiltering {
		weights := channel.filter.numbers
		addInput(change, newInput(deviationSeries, index, 1), weights[0])
		for lag := 1; lag < baseInputCount; lag++ {
			addInput(change, newInput(changeSeries, index, lag), weights[lag])
		}
		for slot, extra := range channel.filter.extraInputs {
			addInput(change, extra, weights[baseInputCount+slot])
		}
	}
	if row == 0 {
		change[index]++
		getVector(innovationSeries, 0, index)[index] = 1
	}
	addInput(deviation, newInput(deviationSeries, index, 1), deviationDecay)
	numeric.AddScaled(deviation, change, deviationGain)
	return change
}

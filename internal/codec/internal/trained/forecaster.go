package trained

import (
	"errors"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// ForecastHiddenCount is the width of both hidden layers of a Forecaster.
	ForecastHiddenCount = MaxHiddenCount
	// SampleInputCount is the number of inputs that a coded sample gives to the rest of its scan.
	SampleInputCount = 4
	// A scan's inputs are forecastRowCount rows of one number per channel, and a vector that describes its time.
	forecastRowCount = 4
	// maxForecastInput keeps unknown weather from giving absurd outputs.
	maxForecastInput = 12
)

// Forecaster predicts the scans of a decimated lane. They are too far apart for a linear filter, so a network predicts
// each sample and the magnitude of its residual from the previous scans and the earlier samples of its own.
//
// The inputs give the rectified trunk. Both give the sums: the hidden layer, and each channel's change and scale. Each
// sample adds to the hidden layer and the changes. A channel's outputs are its sums plus weights of the rectified
// hidden layer.
type Forecaster struct {
	// Spreads holds each channel's typical distance from its center, and Changes its typical change, in units.
	Spreads, Changes []float32
	// IntervalMs is the typical time between two scans.
	IntervalMs float32
	Weights    []float32
}

// ForecastWeights divides Forecaster.Weights, or any table of that shape, into row-major matrices.
type ForecastWeights struct {
	// InputToTrunk and InputToSums have a row per input, and TrunkToSums one per unit of the trunk.
	InputToTrunk, InputToSums, TrunkToSums []float32
	// SampleToSums has SampleInputCount rows per channel, without the columns of the scales.
	SampleToSums []float32
	// HiddenToChange and HiddenToScale have a row per channel.
	HiddenToChange, HiddenToScale []float32
}

// GetForecastInputCount returns the number of a scan's inputs.
func (l Layout) GetForecastInputCount() int { return forecastRowCount*l.Width + numeric.VectorLength }

// GetForecastSumCount returns the number of sums.
func (l Layout) GetForecastSumCount() int { return ForecastHiddenCount + 2*l.Width }

// GetSampleRow returns the row of SampleToSums for one input of a channel.
func (l Layout) GetSampleRow(w *ForecastWeights, channel, input int) []float32 {
	width := ForecastHiddenCount + l.Width
	return w.SampleToSums[(channel*SampleInputCount+input)*width:][:width]
}

// GetHiddenRow returns a channel's row of HiddenToChange or HiddenToScale.
func GetHiddenRow(matrix []float32, channel int) []float32 {
	return matrix[channel*ForecastHiddenCount:][:ForecastHiddenCount]
}

// matrixShape holds the numbers of rows and of columns.
type matrixShape struct{ rowCount, width int }

// listForecastShapes returns those of the fields of ForecastWeights.
func (l Layout) listForecastShapes() [6]matrixShape {
	const hiddenCount = ForecastHiddenCount
	inputCount, sumCount := l.GetForecastInputCount(), l.GetForecastSumCount()
	return [...]matrixShape{
		{inputCount, hiddenCount}, {inputCount, sumCount}, {hiddenCount, sumCount},
		{l.ChannelCount * SampleInputCount, hiddenCount + l.Width},
		{l.ChannelCount, hiddenCount}, {l.ChannelCount, hiddenCount},
	}
}

// GetForecastWeightCount returns the length of Forecaster.Weights.
func (l Layout) GetForecastWeightCount() (count int) {
	for _, shape := range l.listForecastShapes() {
		count += shape.rowCount * shape.width
	}
	return count
}

// SplitForecastWeights returns views of weights.
func (l Layout) SplitForecastWeights(weights []float32) ForecastWeights {
	var parts [6][]float32
	for index, shape := range l.listForecastShapes() {
		parts[index], weights = weights[:shape.rowCount*shape.width], weights[shape.rowCount*shape.width:]
	}
	return ForecastWeights{parts[0], parts[1], parts[2], parts[3], parts[4], parts[5]}
}

func (l Layout) visitForecaster(v modelVisitor, f *Forecaster) {
	visitNumbers(v, &f.Spreads, l.ChannelCount)
	visitNumbers(v, &f.Changes, l.ChannelCount)
	v.VisitNumbers(&f.IntervalMs)
	if v.Reader != nil && !(min(slices.Min(f.Spreads), slices.Min(f.Changes), f.IntervalMs) >= 1 &&
		f.IntervalMs <= maxIntervalMs) {
		v.Reader.Fail(errors.New("a forecaster's spread, change or interval is out of range"))
	}
	rest := f.Weights
	for _, shape := range l.listForecastShapes() {
		var matrix []float32
		if v.Reader == nil {
			matrix, rest = rest[:shape.rowCount*shape.width], rest[shape.rowCount*shape.width:]
		}
		v.visitWeights(&matrix, shape.rowCount, shape.width, forecasterPrecision)
		if v.Reader != nil {
			f.Weights = append(f.Weights, matrix...)
		}
	}
}

// ForecastObserver lets a trainer learn from the scans that a Forecaster predicts.
type ForecastObserver interface {
	// ObserveScan precedes the samples. trunk is rectified.
	ObserveScan(inputs, trunk []float32)
	ObserveForecast(sample *ForecastSample)
}

// ForecastSample describes the prediction of one sample.
type ForecastSample struct {
	Channel int
	// Hidden is the hidden layer before the sample, and not rectified.
	Hidden []float32
	// Error is the reading's distance from the prediction, and OutputSize what an output of 1 adds to that, in steps.
	Error, OutputSize float32
	// Magnitude is that of the residual, and LogScale the log2 of its prediction.
	Magnitude, LogScale float32
	Inputs              [SampleInputCount]float32
}

// maxIntervalMs limits the time between two scans as an input.
const maxIntervalMs = 1 << 20

// A Forecaster has no drives. It keeps the time between the last two scans in their place, as a share of the typical
// one. That is 0 while the changes are unknown, and firstScanMark in the lane's first scan.
const firstScanMark = -1

func (s *State) getLastInterval() *float32 { return &s.Filter[s.GetInputCount()] }

// getOutputSize returns the units by which an output of 1 moves the prediction of a channel in the present scan.
func (s *State) getOutputSize(f *Forecaster, channel int) float32 {
	if *s.getLastInterval() == firstScanMark {
		return f.Spreads[channel]
	}
	return f.Changes[channel]
}

// startForecast computes the sums of a scan that follows the previous one by intervalMs, or is the first if that is 0.
func (s *State) startForecast(w *workspace, l *Lane, e *Expert, f *Frame, intervalMs int64) {
	forecaster, weights := e.Forecaster, l.SplitForecastWeights(e.Forecaster.Weights)
	w.networkInputs = numeric.ResizeAndClear(w.networkInputs, s.GetForecastInputCount())
	inputs, lastInterval := w.networkInputs, s.getLastInterval()
	changes, earlierChanges := s.GetRow(s.Filter, ChangeRow), s.GetRow(s.Filter, ChangeRow+1)
	if *lastInterval <= 0 {
		clear(s.Filter[ChangeRow*s.Width:])
	}
	for channel := range s.bases {
		unit := f.Quantizers[channel].Unit
		s.bases[channel] = s.GetEstimate(channel, unit)
		inputs[channel] = l.GetLevel(channel, s.bases[channel], unit) / forecaster.Spreads[channel]
		inputs[s.Width+channel] = changes[channel] / forecaster.Changes[channel]
		inputs[2*s.Width+channel] = earlierChanges[channel] / forecaster.Changes[channel]
		inputs[3*s.Width+channel] = float32(0.5 * numeric.GetLog2(
			(s.activities[channel]+0.125)/(e.Magnitudes[channel]+0.125)))
	}
	times := inputs[forecastRowCount*s.Width:]
	times[0] = 1
	if *lastInterval > 0 {
		times[1], times[2] = 1, numeric.GetLog2(*lastInterval)
	}
	if *lastInterval = firstScanMark; intervalMs == 0 {
		times[3] = 2
	} else {
		*lastInterval = float32(min(max(intervalMs, 1), maxIntervalMs)) / forecaster.IntervalMs
		times[4], times[5] = float32(2*numeric.GetLog2(*lastInterval)), float32(2*min(*lastInterval-1, 2))
	}
	numeric.Limit(inputs, maxForecastInput)
	copy(earlierChanges, changes)
	clear(changes)
	clear(s.Filter[:ChangeRow*s.Width])

	w.change = numeric.ResizeAndClear(w.change, ForecastHiddenCount+s.GetForecastSumCount())
	trunk, sums := w.change[:ForecastHiddenCount], w.change[ForecastHiddenCount:]
	numeric.Accumulate(trunk, weights.InputToTrunk, inputs)
	numeric.Limit(trunk, MaxWeight)
	for unit, number := range trunk {
		trunk[unit] = max(number, 0)
	}
	numeric.Accumulate(sums, weights.InputToSums, inputs)
	numeric.Accumulate(sums, weights.TrunkToSums, trunk)
	numeric.Limit(sums, MaxWeight)
	copy(s.hidden, sums)
	copy(s.getChangeSums(), sums[ForecastHiddenCount:])
	copy(s.scales, sums[ForecastHiddenCount+s.Width:])
	if f.ForecastObserver != nil {
		f.ForecastObserver.ObserveScan(inputs, trunk)
	}
}

// getChangeSums returns the sums of the changes in the present scan, which take the place of the last drives.
func (s *State) getChangeSums() []float32 { return s.Filter[len(s.Filter)-s.Width:] }

// codeForecasts is Code for an expert with a Forecaster.
func (s *State) codeForecasts(c *entropy.Coder, w *workspace, l *Lane, e *Expert, f *Frame) (correctionCount int) {
	weights := l.SplitForecastWeights(e.Forecaster.Weights)
	for scan := 0; scan < f.ScanCount && c.Err() == nil; scan++ {
		if !f.IsContinued {
			s.startForecast(w, l, e, f, f.IntervalsMs[scan])
		}
		for _, channel := range e.Order {
			if cell := scan*s.ChannelCount + int(channel); !math.IsNaN(f.Readings[cell]) {
				correctionCount += numeric.ToInt(s.codeForecast(c, l, e, &weights, f, cell, int(channel)))
			}
		}
	}
	return correctionCount
}

// codeForecast codes the sample at cell of f, and reports whether it needed a correction.
func (s *State) codeForecast(
	c *entropy.Coder, l *Lane, e *Expert, weights *ForecastWeights, f *Frame, cell, channel int,
) bool {
	quantizer, changeSums := &f.Quantizers[channel], s.getChangeSums()
	outputSize := s.getOutputSize(e.Forecaster, channel)
	output := changeSums[channel] + numeric.DotRectified(s.hidden, GetHiddenRow(weights.HiddenToChange, channel))
	change := limitChange(float32(output * outputSize))
	prediction := s.bases[channel] + float64(float64(change)*quantizer.Unit)
	logScale := s.scales[channel] + numeric.DotRectified(s.hidden, GetHiddenRow(weights.HiddenToScale, channel)) +
		numeric.GetLog2(float32(float32(outputSize/quantizer.StepInUnits)*0.5))
	class := residual.ToClass(logScale + s.scaleBiases[channel])
	coded := s.codeValue(c, e, f, cell, channel, class, prediction)
	if numeric.GetMagnitude(coded) > maxInnovationSteps {
		s.restartChannel(channel, f.Values[cell])
		return true
	}
	distribution := residual.GetDistribution(class)
	magnitude, expected := float32(int32(numeric.GetMagnitude(coded))), distribution.Magnitude
	s.learnMagnitude(channel, magnitude, expected, class)
	var steps float32
	if coded != 0 {
		steps = distribution.GetCentroid(coded)
	}
	change = limitChange(change + float32(steps*quantizer.StepInUnits))
	s.Filter[channel], s.Filter[ChangeRow*s.Width+channel] = change, change
	level := l.GetLevel(channel, s.bases[channel], quantizer.Unit) + change
	surprise := steps / float32(math.Sqrt(float64(1+numeric.GetAbsolute(steps))))
	inputs := [SampleInputCount]float32{
		change / outputSize, level / e.Forecaster.Spreads[channel], surprise, numeric.GetAbsolute(surprise),
	}
	for index := range inputs {
		inputs[index] = min(max(inputs[index], -maxForecastInput), maxForecastInput)
	}
	if f.ForecastObserver != nil {
		f.ForecastObserver.ObserveForecast(&ForecastSample{
			Channel: channel, Hidden: s.hidden, Error: float32((f.Readings[cell] - prediction) / quantizer.Step),
			OutputSize: outputSize / quantizer.StepInUnits, Magnitude: magnitude, LogScale: logScale, Inputs: inputs,
		})
	}
	for index, input := range inputs {
		if input != 0 {
			row := l.GetSampleRow(weights, channel, index)
			numeric.AddScaled(s.hidden, row, input)
			numeric.AddScaled(changeSums, row[ForecastHiddenCount:], input)
		}
	}
	return coded != 0
}

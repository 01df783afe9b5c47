package trained

import (
	"math"
	"sync"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/residual"
)

const (
	// maxInnovationSteps is the residual from which a sample restarts its channel instead of entering the filter.
	maxInnovationSteps = 1 << 12
	activityFloor      = 1.0 / 512
	// A scale bias learns at scaleBiasRate, up to maxScaleBias octaves.
	scaleBiasRate, maxScaleBias = 0.005, 4
	// These are the rates of the averages of a channel's residuals.
	fastActivityRate, mediumActivityRate, slowActivityRate = 0.35, 0.08, 0.012
)

// Frame holds samples and what an expert needs to code them.
type Frame struct {
	residual.Samples
	// Reference holds the reference lane's levels, from ReferenceMargin scans before the first scan
	// to as many after the last, or is empty.
	Reference []int32
	// IntervalsMs holds, in a decimated frame, each scan's time since the previous one. It is 0 for a segment's first.
	IntervalsMs []int64

	// The rest is for encoders. Jumps ascends by scan. Plan is empty, or holds a proposed residual for each sample.
	Jumps []Jump
	Plan  []int32
	// The observers may be nil.
	Observer         Observer
	ForecastObserver ForecastObserver
}

// Observer lets a trainer learn from the samples that a State codes.
type Observer interface {
	// ObserveRow precedes the samples of scan. inputs holds the network's, before normalization.
	ObserveRow(scan int, inputs []float32)
	// ObserveSample follows the update of the filter. innovation is in units.
	ObserveSample(channel int, coded int64, innovation, expectedMagnitude float32)
}

// State is what both ends know about a lane while an expert codes it.
type State struct {
	Layout
	// bases holds each channel's estimate in the previous scan.
	bases []float64
	// numbers backs the following slices.
	numbers []float32
	Filter  []float32
	// activities holds ActivityRowCount rows of mean residuals, in steps of the size in steps.
	activities, steps []float32
	// scaleBiases adapts to what the network gets wrong about this device, and scales holds the
	// current scan's direct outputs. Both are in octaves.
	scaleBiases, scales []float32
	// jumpUnits holds each channel's last jump.
	jumpUnits, hidden []float32
	residuals         residual.Model
	jumps             jumpModel
}

// NewState returns the State of a lane with channelCount bounded channels. SetExpert must follow.
func NewState(channelCount int) *State {
	s := &State{
		Layout: NewLayout(channelCount), bases: make([]float64, channelCount), residuals: residual.NewModel(),
		jumps: newJumpModel(),
	}
	s.numbers = make([]float32, s.GetFilterLength()+(ActivityRowCount+4)*s.Width+MaxHiddenCount)
	rest := s.numbers
	take := func(count int) (taken []float32) {
		taken, rest = rest[:count], rest[count:]
		return taken
	}
	s.Filter = take(s.GetFilterLength())
	s.activities, s.steps = take(ActivityRowCount*s.Width), take(s.Width)
	s.scaleBiases, s.scales = take(s.Width), take(s.Width)
	s.jumpUnits, s.hidden = take(s.Width), rest
	return s
}

// CopyFrom makes s equal to other, which has the same layout.
func (s *State) CopyFrom(other *State) {
	copy(s.bases, other.bases)
	copy(s.numbers, other.numbers)
	s.residuals, s.jumps = other.residuals, other.jumps
}

// Prefetch requests the numbers of the channels.
func (s *State) Prefetch() {
	prefetch.LoadSlice(s.bases)
	prefetch.LoadSlice(s.numbers)
}

// GetEstimate returns the expected value of the last reading of a channel with unit.
func (s *State) GetEstimate(channel int, unit float64) float64 {
	estimate := s.bases[channel] + float64(float64(s.Filter[OffsetRow*s.Width+channel])*unit)
	if !numeric.IsFinite(estimate) {
		return 0
	}
	return estimate
}

// GetOffset returns the number in OffsetRow with which the estimate of a channel with unit would be reading.
func (s *State) GetOffset(channel int, reading, unit float64) float64 {
	return (reading - s.bases[channel]) / unit
}

func (s *State) moveBase(channel int, distance float64) {
	s.bases[channel] += distance
	if !numeric.IsFinite(s.bases[channel]) {
		s.bases[channel] = 0
	}
}

// GetChange returns, in units, the channel's change lag scans before the last scan, or 0 if the filter has forgotten
// it.
func (s *State) GetChange(channel, lag int) float32 {
	if lag >= s.ChangeRowCount {
		return 0
	}
	return limitChange(s.Filter[(ChangeRow+lag)*s.Width+channel])
}

// GetDeviation returns the distance of the channel's estimate from its recent mean, in units.
func (s *State) GetDeviation(channel int) float32 {
	return limitChange(s.Filter[DeviationRow*s.Width+channel])
}

func limitChange(change float32) float32 {
	return min(max(change, -residual.MaxChange), residual.MaxChange)
}

// GetMagnitude returns the mean magnitude of the channel's recent residuals, in steps.
func (s *State) GetMagnitude(channel int) float32 { return s.activities[s.Width+channel] }

// Resume continues a channel after another predictor has coded some of its rows. The arguments have
// the meaning of the Get methods' results.
func (s *State) Resume(channel int, estimate float64, deviation, magnitude float32, getChange func(lag int) float32) {
	s.bases[channel], s.steps[channel] = estimate, 0
	for row := range s.GetFilterLength() / s.Width {
		s.Filter[row*s.Width+channel] = 0
	}
	s.Filter[DeviationRow*s.Width+channel] = deviation
	for lag := range s.ChangeRowCount {
		s.Filter[(ChangeRow+lag)*s.Width+channel] = getChange(lag)
	}
	for row := range ActivityRowCount {
		s.activities[row*s.Width+channel] = magnitude
	}
}

// SetExpert replaces what the state has learned about the previous expert's errors. If the rate of
// scans changes too, the past says nothing about them, nor about the next changes.
func (s *State) SetExpert(e *Expert, isNewRate bool) {
	s.residuals = e.Residuals
	if isNewRate {
		clear(s.scaleBiases)
		clear(s.Filter[ChangeRow*s.Width:])
		for row := range ActivityRowCount {
			copy(s.GetRow(s.activities, row), e.Magnitudes)
		}
		copy(s.steps, e.Steps)
	}
}

// followSteps converts the activities of the channels whose step has changed.
func (s *State) followSteps(quantizers []residual.Quantizer) {
	for channel := range quantizers {
		previous, step := s.steps[channel], quantizers[channel].StepInUnits
		if previous == step {
			continue
		}
		for row := 0; row < ActivityRowCount && previous > 0; row++ {
			activity := &s.activities[row*s.Width+channel]
			*activity = min(float32(*activity*(previous/step)), maxInnovationSteps)
		}
		s.steps[channel] = step
	}
}

// advance moves filter to the next scan, and adds the predicted change to its offsets. change holds
// the part that does not come from the filter, and receives the whole.
func (l Layout) advance(filter []float32, d *Dynamics, change []float32) {
	inputCount := l.GetInputCount()
	numeric.Accumulate(change, d.Weights, filter[:inputCount])
	numeric.AddScaled(change, filter[inputCount:], 1)
	numeric.Limit(change, residual.MaxChange)
	copy(filter[inputCount:], filter[inputCount+l.Width:])
	clear(filter[len(filter)-l.Width:])
	copy(filter[(ChangeRow+1)*l.Width:inputCount], filter[ChangeRow*l.Width:])
	copy(l.GetRow(filter, ChangeRow), change)
	numeric.AddScaled(l.GetRow(filter, OffsetRow), change, 1)
	deviations := l.GetRow(filter, DeviationRow)
	numeric.SubtractScaled(deviations, deviations, 1-DeviationDecay)
	numeric.AddScaled(deviations, change, 1)
}

// workspace is the temporary storage of one call.
type workspace struct{ change, referenceInputs, networkInputs []float32 }

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// startChange sets w.change to the part of the change in scan that does not come from the filter.
func (w *workspace) startChange(l *Lane, e *Expert, f *Frame, scan int) {
	w.change = append(w.change[:0], e.Dynamics.Biases...)
	if e.HasReference() {
		w.referenceInputs = numeric.Resize(w.referenceInputs, GetReferenceInputCount(len(l.ReferenceCenters)))
		l.SetReferenceInputs(w.referenceInputs, f.Reference[scan*len(l.ReferenceCenters):])
		numeric.Accumulate(w.change, e.Dynamics.ReferenceWeights, w.referenceInputs)
	}
}

// GetLevel returns the distance of a channel's value from its center, in units.
func (l *Lane) GetLevel(channel int, value, unit float64) float32 {
	level := (value - l.Centers[channel]) / unit
	if math.Abs(level) <= residual.MaxChange {
		return float32(level)
	}
	return 0
}

// startScan predicts the changes in scan, and sets w.networkInputs.
func (s *State) startScan(w *workspace, l *Lane, e *Expert, f *Frame, scan int) {
	w.networkInputs = numeric.Resize(w.networkInputs, len(e.Network.Scales))
	inputs, offsets := w.networkInputs, s.GetRow(s.Filter, OffsetRow)
	quantizers := f.Quantizers[:len(s.bases)]
	for channel := range quantizers {
		unit := quantizers[channel].Unit
		estimate := s.GetEstimate(channel, unit)
		s.bases[channel], offsets[channel] = estimate, l.GetLevel(channel, estimate, unit)
	}
	clear(offsets[s.ChannelCount:])
	copy(s.GetRow(inputs, ActivityRowCount), offsets)
	numeric.Limit(s.Filter, residual.MaxChange)
	w.startChange(l, e, f, scan)
	s.advance(s.Filter, e.Dynamics, w.change)
	copy(offsets, w.change)
	logs := inputs[:len(s.activities)]
	for index, activity := range s.activities {
		logs[index] = numeric.GetLog2(activity + activityFloor)
	}
	copy(inputs[(ActivityRowCount+1)*s.Width:NetworkRowCount*s.Width], s.Filter[ChangeRow*s.Width:])
	if e.HasReference() {
		l.setReferenceActivities(inputs[NetworkRowCount*s.Width:], w.referenceInputs)
	}
}

// Code codes f with the expert e of l, and returns the number of samples that needed a correction.
func (s *State) Code(c *entropy.Coder, l *Lane, e *Expert, f *Frame) (correctionCount int) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	s.followSteps(f.Quantizers)
	if e.Forecaster != nil {
		return s.codeForecasts(c, w, l, e, f)
	}
	jumps := f.Jumps
	for scan := 0; scan < f.ScanCount && c.Err() == nil; scan++ {
		if !f.IsContinued {
			s.startScan(w, l, e, f, scan)
		}
		jumps = s.codeJumps(c, f, scan, jumps)
		if f.Observer != nil {
			f.Observer.ObserveRow(scan, w.networkInputs)
		}
		if !f.IsContinued {
			e.Network.Normalize(w.networkInputs)
			e.Network.StartRow(s.hidden[:e.Network.HiddenCount], s.scales, w.networkInputs, s.ChannelCount)
		}
		first := scan * s.ChannelCount
		for _, channel := range e.Order {
			if cell := first + int(channel); !math.IsNaN(f.Readings[cell]) {
				correctionCount += numeric.ToInt(s.codeSample(c, e, f, cell, int(channel)))
			}
		}
	}
	return correctionCount
}

// codeSample codes the sample at cell of f, and reports whether it needed a correction.
func (s *State) codeSample(c *entropy.Coder, e *Expert, f *Frame, cell, channel int) bool {
	quantizer, hidden := &f.Quantizers[channel], s.hidden[:e.Network.HiddenCount]
	prediction := s.bases[channel] + float64(float64(s.Filter[channel])*quantizer.Unit)
	class := residual.ToClass(s.scales[channel] + s.scaleBiases[channel] + e.Network.PredictScale(hidden, channel))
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
		steps = e.Overlap.GetCentroid(distribution, coded)
		numeric.AddScaled(s.Filter, e.Gains[channel*len(s.Filter):], float32(steps*quantizer.StepInUnits))
		e.Network.AddSample(hidden, channel, GetSampleInputs(steps, magnitude, e.Magnitudes[channel]))
	}
	if f.Observer != nil {
		f.Observer.ObserveSample(channel, coded, steps*quantizer.StepInUnits, expected)
	}
	return coded != 0
}

// codeValue sets f.Values at cell, and returns its residual.
func (s *State) codeValue(c *entropy.Coder, e *Expert, f *Frame, cell, channel, class int, prediction float64) int64 {
	quantizer := &f.Quantizers[channel]
	var actual int64
	if !c.IsDecoding {
		if len(f.Plan) > 0 {
			actual = int64(f.Plan[cell])
		}
		actual = e.Overlap.Quantize(quantizer, prediction, f.Readings[cell], actual)
	}
	coded, isRegular := s.residuals.CodeResidual(c, class, actual)
	if !isRegular {
		coded = s.residuals.CodeEscape(c, 0, actual)
	}
	value := prediction
	if coded == residual.Exact {
		value = c.CodeRawFloat(f.Readings[cell])
	} else if coded != 0 {
		value += float64(e.Overlap.GetSteps(coded) * quantizer.Step)
	}
	f.Values[cell] = value
	return coded
}

func (s *State) restartChannel(channel int, value float64) {
	s.bases[channel], s.Filter[channel] = 0, 0
	s.moveBase(channel, value)
}

func (s *State) learnMagnitude(channel int, magnitude, expected float32, class int) {
	bias := s.scaleBiases[channel] + float32(residual.GetGradient(magnitude, expected)*scaleBiasRate)
	if (class > 0 || magnitude > 0) && numeric.GetAbsolute(bias) < maxScaleBias {
		s.scaleBiases[channel] = bias
	}
	// The floor keeps the averages from decaying to subnormal numbers.
	magnitude += residual.MinMagnitude / 16
	fast, medium, slow := &s.activities[channel], &s.activities[s.Width+channel], &s.activities[2*s.Width+channel]
	*fast += float32((magnitude - *fast) * fastActivityRate)
	*medium += float32((magnitude - *medium) * mediumActivityRate)
	*slow += float32((magnitude - *slow) * slowActivityRate)
}

// VisitState visits every field.
func (s *State) VisitState(v *entropy.StateVisitor) {
	for channel := range s.bases {
		v.VisitFloat64(&s.bases[channel])
	}
	v.VisitSparseNumbers(s.numbers)
	s.residuals.VisitState(v)
	s.jumps.visitState(v, s.ChannelCount)
}

// GetResiduals returns the probabilities as the state has adapted them.
func (s *State) GetResiduals() residual.Model { return s.residuals }

// ExceedsTraining reports whether the recent residuals are much larger than those that e was trained on.
func (s *State) ExceedsTraining(e *Expert) bool {
	const maxRatio = 2
	var recent, trained float32
	for channel, magnitude := range e.Magnitudes {
		recent, trained = recent+s.GetMagnitude(channel), trained+magnitude+activityFloor
	}
	return recent > float32(maxRatio*trained)
}

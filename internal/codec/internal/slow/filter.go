package slow

import (
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// The indexes of a series.
const (
	changeSeries = iota
	previousChangeSeries
	// innovationSeries is the part of the last change that was not predicted.
	innovationSeries
	// deviationSeries is the estimate's distance from its recent mean.
	deviationSeries
	seriesCount
)

const (
	deviationDecay = 0.9
	priorVariance  = 0.2
	// forgettingRate makes the weights follow about the last 1,000 fully informative samples. Forgetting pauses while
	// the sum of their variances exceeds maxTrace.
	forgettingRate, maxTrace = 0.001, 4 * priorVariance
	// outlierShare is the least variance of a sample, as a share of its squared error.
	outlierShare = 0.25
	// maxGain limits the change of a covariance in one update. A valid one stays far below it.
	maxGain = 64
)

// series holds the inputs that a channel offers to filters. They follow its own samples, whatever scans those are in,
// so the ones of an earlier channel of the lane include the present scan.
type series [seriesCount]float32

func (s *series) add(change, innovation float32) {
	s[changeSeries], s[previousChangeSeries], s[innovationSeries] = change, s[changeSeries], innovation
	s[deviationSeries] = limitChange(float32(s[deviationSeries]*deviationDecay) + change)
}

// correct adds to the last change.
func (s *series) correct(correction float32) {
	s[changeSeries] += correction
	s[deviationSeries] += correction
}

// input identifies one series of one of the lane's bounded channels.
type input uint32

func newInput(channel, series int) input { return input(channel*seriesCount + series) }

func (i input) getChannel() int { return int(i / seriesCount) }
func (i input) getSeries() int  { return int(i % seriesCount) }

// filter predicts a part of a channel's change as a weighted sum of inputs. The device chooses those, and both ends
// adapt the weights by recursive least squares.
type filter struct {
	weights gaussian
	// The first count inputs are in use. The others have neither a weight nor a variance.
	inputs [dimension]input
	count  uint8
}

func (f *filter) getInputs() []input { return f.inputs[:f.count] }

// setInputs resets the covariance. It keeps the weights of the inputs that f has, as initial estimates.
func (f *filter) setInputs(inputs []input) {
	next := filter{count: uint8(len(inputs))}
	for slot, of := range inputs {
		if kept := slices.Index(f.getInputs(), of); kept >= 0 {
			next.weights.mean[slot] = f.weights.mean[kept]
		}
		next.inputs[slot], next.weights.covariance[slot][slot] = of, priorVariance
	}
	*f = next
}

// reset follows a failure, such as a covariance that rounding has made indefinite.
func (f *filter) reset() {
	f.weights.mean = numeric.Vector{}
	f.setInputs(f.getInputs())
}

// predict sets output to the distribution of the filter's output.
func (f *filter) predict(channels []channel, output *projection) {
	var x numeric.Vector
	for slot, of := range f.getInputs() {
		x[slot] = channels[of.getChannel()].series[of.getSeries()]
	}
	if project(&f.weights, &x, output); !output.isValid() {
		f.reset()
		*output = projection{}
	}
}

// learn follows predict, which has set output.
func (f *filter) learn(output *projection, o *observation) {
	variance := limitBelow(o.variance, float32(float32(o.innovation*o.innovation)*outlierShare)) + output.variance
	growth, trace := float32(1), float32(0)
	for slot := range f.weights.covariance {
		trace += f.weights.covariance[slot][slot]
	}
	if !(trace > 0 && output.squaredGain < float32(variance*maxGain)) {
		f.reset()
		return
	}
	if trace <= maxTrace {
		growth += float32(o.revealed * forgettingRate)
	}
	precision := 1 / variance
	update(&f.weights, &output.gain, float32(o.innovation*precision), float32(o.revealed*precision), growth)
}

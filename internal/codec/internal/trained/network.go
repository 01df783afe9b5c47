package trained

import (
	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// The rows of a network's inputs. They are followed by the activity of the reference lane, if the expert has one.
const (
	// ActivityRowCount rows hold the logarithms of the mean residuals, from the fastest to the slowest average.
	ActivityRowCount = 3
	// NetworkRowCount also counts the distance from the center, the predicted change and the previous change.
	NetworkRowCount = ActivityRowCount + 3

	// maxInput limits a normalized input, so that unknown weather does not give absurd outputs.
	maxInput = 6
)

// Network predicts the magnitude of each residual. It has one hidden layer of rectified units, to
// which every correction of the scan adds, so later channels see earlier ones.
type Network struct {
	HiddenCount int
	// An input is normalized by subtracting its offset and multiplying by its scale.
	Offsets, Scales []float32
	// Parameters holds rows of HiddenCount weights: one per input, the hidden biases, and
	// ChannelRowCount for each channel.
	Parameters []float32
}

// A channel's rows in Network.Parameters.
const (
	// InnovationRow and MagnitudeRow are added to the hidden layer; see GetSampleInputs.
	InnovationRow = iota
	MagnitudeRow
	// ScaleRow gives the log2 of the expected magnitude in steps.
	ScaleRow
	// DirectRow starts with the weights from the channel's own activities to its scale, then its bias.
	DirectRow
	ChannelRowCount

	ScaleBiasIndex = ActivityRowCount
)

// GetNetworkInputCount returns the number of inputs of the network of e.
func (l *Lane) GetNetworkInputCount(e *Expert) int {
	if e.HasReference() {
		return NetworkRowCount*l.Width + numeric.RoundUpToVector(len(l.ReferenceCenters))
	}
	return NetworkRowCount * l.Width
}

// GetChannelRow returns one of a channel's rows in parameters, which has the shape of n.Parameters.
func (n *Network) GetChannelRow(parameters []float32, channel, row int) []float32 {
	return parameters[n.getChannelStart(channel, row):][:n.HiddenCount]
}

func (n *Network) getChannelStart(channel, row int) int {
	return (len(n.Scales) + 1 + channel*ChannelRowCount + row) * n.HiddenCount
}

// Normalize converts inputs in place.
func (n *Network) Normalize(inputs []float32) {
	numeric.SubtractScaled(inputs, n.Offsets, 1)
	numeric.Multiply(inputs, inputs, n.Scales)
	numeric.Limit(inputs, maxInput)
}

// StartRow sets hidden, and the part of each channel's scale that does not come from it, from normalized inputs.
func (n *Network) StartRow(hidden, scales, inputs []float32, channelCount int) {
	copy(hidden, n.Parameters[len(inputs)*n.HiddenCount:][:n.HiddenCount])
	numeric.Accumulate(hidden, n.Parameters, inputs)
	first, stride := n.getChannelStart(0, DirectRow), ChannelRowCount*n.HiddenCount
	fast, medium := inputs[:channelCount], inputs[len(scales):][:channelCount]
	slow := inputs[2*len(scales):][:channelCount]
	for channel := range scales[:channelCount] {
		direct := (*[ScaleBiasIndex + 1]float32)(n.Parameters[first+channel*stride:])
		scales[channel] = direct[ScaleBiasIndex] + float32(direct[0]*fast[channel]) +
			float32(direct[1]*medium[channel]) + float32(direct[2]*slow[channel])
	}
}

// PredictScale returns the hidden layer's part of a channel's scale.
func (n *Network) PredictScale(hidden []float32, channel int) float32 {
	return numeric.DotRectified(hidden, n.GetChannelRow(n.Parameters, channel, ScaleRow))
}

// GetSampleInputs returns the factors of InnovationRow and MagnitudeRow for a sample with innovation,
// in steps, and a residual of magnitude, in a channel whose mean residual is meanMagnitude.
func GetSampleInputs(innovation, magnitude, meanMagnitude float32) [2]float32 {
	inputs := [2]float32{innovation / (meanMagnitude + 0.5), magnitude / (meanMagnitude + 1)}
	if numeric.GetAbsolute(inputs[0]) > maxInput || inputs[1] > maxInput {
		return [2]float32{min(max(inputs[0], -maxInput), maxInput), min(inputs[1], maxInput)}
	}
	return inputs
}

// AddSample adds the result of GetSampleInputs to hidden.
func (n *Network) AddSample(hidden []float32, channel int, inputs [2]float32) {
	for row, input := range inputs {
		if input != 0 {
			numeric.AddScaled(hidden, n.GetChannelRow(n.Parameters, channel, InnovationRow+row), input)
		}
	}
}

func (n *Network) visit(v modelVisitor, channelCount, inputCount int) {
	extraVectorCount := n.HiddenCount/numeric.VectorLength - 1
	entropy.VisitUnsigned(v.StateVisitor, &extraVectorCount, MaxHiddenCount/numeric.VectorLength-1)
	n.HiddenCount = (extraVectorCount + 1) * numeric.VectorLength
	visitNumbers(v, &n.Offsets, inputCount)
	visitNumbers(v, &n.Scales, inputCount)
	v.visitWeights(&n.Parameters, inputCount+1+channelCount*ChannelRowCount, n.HiddenCount, networkPrecision)
}

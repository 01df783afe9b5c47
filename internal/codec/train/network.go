package train

import (
	"math"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const (
	// batchSize is the number of rows in one step of Adam.
	batchSize   = 32
	hiddenCount = 16
	// Each record is used epochCount times. The rate falls from learningRate to a twentieth of it.
	epochCount                = 2
	learningRate, weightDecay = 0.003, 0.1
)

// sampleRecord holds what the closed loop saw of one sample, in steps.
type sampleRecord struct {
	isGood                bool
	innovation, magnitude float32
}

// networkTrainer fits an expert's network to recorded rows by gradient descent on their code length.
type networkTrainer struct {
	*trained.Network
	layout trained.Layout
	expert *trained.Expert
	random *rand.Rand
	// inputs and samples hold the rows since the last fit.
	inputs  []float32
	samples []sampleRecord

	adam
	// batchInputs holds a batch's inputs column by column, and batchGradients its hidden layers' gradients row by row.
	batchInputs, batchGradients []float32
	// hiddens holds the hidden layer before each channel.
	hiddens, scales, row, outputGradient, rectified, mask []float32
}

func newNetworkTrainer(m *trained.Lane, expert *trained.Expert, random *rand.Rand) networkTrainer {
	n, inputCount := &expert.Network, m.GetNetworkInputCount(expert)
	n.HiddenCount = hiddenCount
	n.Offsets, n.Scales = make([]float32, inputCount), make([]float32, inputCount)
	n.Parameters = make([]float32, (inputCount+1+m.ChannelCount*trained.ChannelRowCount)*n.HiddenCount)
	allocate := func(count int) []float32 { return make([]float32, count) }
	t := networkTrainer{
		Network:        n,
		layout:         m.Layout,
		expert:         expert,
		random:         random,
		adam:           newAdam(n.Parameters),
		batchInputs:    allocate(batchSize * inputCount),
		batchGradients: allocate(batchSize * n.HiddenCount),
		hiddens:        allocate((m.ChannelCount + 1) * n.HiddenCount),
		scales:         allocate(m.Width),
		row:            allocate(inputCount),
		outputGradient: allocate(n.HiddenCount),
		rectified:      allocate(n.HiddenCount),
		mask:           allocate(n.HiddenCount),
	}
	t.setDirectWeights()
	return t
}

// setDirectWeights predicts each channel's magnitude as a geometric mean of its activities.
func (t *networkTrainer) setDirectWeights() {
	const activityScale = 0.5
	for channel := range t.layout.ChannelCount {
		direct := t.GetChannelRow(t.Parameters, channel, trained.DirectRow)
		direct[trained.ScaleBiasIndex] = 0
		for row, share := range [trained.ActivityRowCount]float32{0.05, 0.35, 0.5} {
			t.Scales[row*t.layout.Width+channel], direct[row] = activityScale, share/activityScale
			direct[trained.ScaleBiasIndex] += share * t.Offsets[row*t.layout.Width+channel]
		}
	}
}

// reserveRecords makes room for rowCount rows. Regrowing the records would be 40% of a training's garbage.
func (t *networkTrainer) reserveRecords(rowCount int) {
	t.inputs = make([]float32, 0, rowCount*len(t.Scales))
	t.samples = make([]sampleRecord, 0, rowCount*t.layout.ChannelCount)
}

func (t *networkTrainer) addRow(inputs []float32) {
	t.inputs = append(t.inputs, inputs...)
	t.samples = append(t.samples, make([]sampleRecord, t.layout.ChannelCount)...)
}

func (t *networkTrainer) addSample(channel int, sample sampleRecord) {
	t.samples[len(t.samples)-t.layout.ChannelCount+channel] = sample
}

func (t *networkTrainer) discardRecords() { t.inputs, t.samples = t.inputs[:0], t.samples[:0] }

// initialize normalizes the inputs as they are in the records, and starts the hidden layer at random.
func (t *networkTrainer) initialize(rowCount int) {
	for input := range t.Scales {
		var sum, squares float64
		for index := input; index < len(t.inputs); index += len(t.Scales) {
			sum, squares = sum+float64(t.inputs[index]), squares+float64(t.inputs[index])*float64(t.inputs[index])
		}
		mean := sum / float64(rowCount)
		variance := max(squares/float64(rowCount)-mean*mean, 0)
		t.Offsets[input], t.Scales[input] = float32(min(max(mean, -1e6), 1e6)), float32(1/math.Sqrt(variance+1))
	}
	t.setDirectWeights()
	deviation := 0.5 / math.Sqrt(float64(len(t.Scales)))
	for index := range len(t.Scales) * t.HiddenCount {
		t.Parameters[index] = float32(deviation * t.random.NormFloat64())
	}
}

// measureMagnitudes moves the expert's mean magnitudes by rate towards those in the records.
func (t *networkTrainer) measureMagnitudes(rate float32) {
	for channel := range t.expert.Magnitudes {
		sum, count := float32(0), float32(1)
		for index := channel; index < len(t.samples); index += t.layout.ChannelCount {
			sum, count = sum+t.samples[index].magnitude, count+float32(numeric.ToInt(t.samples[index].isGood))
		}
		t.expert.Magnitudes[channel] += (sum/count - t.expert.Magnitudes[channel]) * rate
	}
}

// fit learns from the records and discards them. progress runs from 0 to 1 over an expert's training.
func (t *networkTrainer) fit(progress float64) {
	rowCount := len(t.inputs) / len(t.Scales)
	if rowCount == 0 {
		return
	}
	if t.stepCount == 0 {
		t.measureMagnitudes(1)
		t.initialize(rowCount)
	} else {
		t.measureMagnitudes(float32(0.6 - 0.4*progress))
	}
	for row := range slices.Chunk(t.inputs, len(t.Scales)) {
		t.Normalize(row)
	}
	rate := learningRate * (1.05 - progress)
	for range epochCount {
		for batch := range slices.Chunk(t.random.Perm(rowCount), batchSize) {
			clear(t.batchGradients)
			for slot, row := range batch {
				t.addGradients(slot, row)
			}
			for input := range t.Scales {
				gradients := t.gradients[input*t.HiddenCount:][:t.HiddenCount]
				numeric.Accumulate(gradients, t.batchGradients, t.batchInputs[input*batchSize:][:batchSize])
			}
			t.takeStep(float32(rate))
		}
	}
	t.discardRecords()
}

// addGradients adds the gradient of a row's log-likelihood, except for the input weights, whose factors go into the
// batch at slot.
func (t *networkTrainer) addGradients(slot, row int) {
	count, width := t.layout.ChannelCount, t.HiddenCount
	inputs, samples := t.inputs[row*len(t.Scales):][:len(t.Scales)], t.samples[row*count:][:count]
	for input, number := range inputs {
		t.batchInputs[input*batchSize+slot] = number
	}
	getSampleInputs := func(channel int) [2]float32 {
		return trained.GetSampleInputs(samples[channel].innovation, samples[channel].magnitude,
			t.expert.Magnitudes[channel])
	}
	// hidden moves on only after a sample that changes it.
	start := 0
	t.StartRow(t.hiddens[:width], t.scales, inputs, count)
	for _, index := range t.expert.Order[:count-1] {
		if channel := int(index); samples[channel].innovation != 0 {
			copy(t.hiddens[start+width:], t.hiddens[start:][:width])
			start += width
			t.AddSample(t.hiddens[start:][:width], channel, getSampleInputs(channel))
		}
	}
	gradient := t.batchGradients[slot*width:][:width]
	t.rectify(t.hiddens[start:][:width])
	for position, index := range slices.Backward(t.expert.Order) {
		channel := int(index)
		if position < count-1 && samples[channel].innovation != 0 {
			t.flushOutputGradient(gradient)
			for row, input := range getSampleInputs(channel) {
				numeric.AddScaled(t.GetChannelRow(t.gradients, channel, trained.InnovationRow+row), gradient, input)
			}
			start -= width
			t.rectify(t.hiddens[start:][:width])
		}
		if samples[channel].isGood {
			t.addOutputGradients(channel, samples[channel], inputs)
		}
	}
	t.flushOutputGradient(gradient)
	numeric.AddScaled(t.gradients[len(inputs)*width:][:width], gradient, 1)
}

// rectify sets the outputs and the derivatives of the hidden layer.
func (t *networkTrainer) rectify(hidden []float32) {
	setRectifierMask(t.mask, hidden)
	numeric.Multiply(t.rectified, hidden, t.mask)
}

// setRectifierMask sets mask to the derivatives of the rectifiers of hidden.
func setRectifierMask(mask, hidden []float32) {
	for unit, number := range hidden {
		mask[unit] = float32(1 - int32(math.Float32bits(number)>>31))
	}
}

// getScaleGradient is near the gradient of a Poisson likelihood for rare corrections, and of a Laplace one for large
// residuals, by the logarithm of the expected magnitude.
func getScaleGradient(magnitude, expected float32) float32 {
	return min((magnitude-expected)/(0.7*expected+1.2), 4)
}

// flushOutputGradient passes what the outputs have collected through the rectifiers to gradient.
func (t *networkTrainer) flushOutputGradient(gradient []float32) {
	numeric.Multiply(t.outputGradient, t.outputGradient, t.mask)
	numeric.AddScaled(gradient, t.outputGradient, 1)
	clear(t.outputGradient)
}

func (t *networkTrainer) addOutputGradients(channel int, sample sampleRecord, inputs []float32) {
	direct := t.GetChannelRow(t.gradients, channel, trained.DirectRow)
	logMagnitude := min(max(t.scales[channel]+t.PredictScale(t.rectified, channel), -14), 14)
	gradient := getScaleGradient(sample.magnitude, numeric.GetExp2(logMagnitude))
	numeric.AddScaled(t.GetChannelRow(t.gradients, channel, trained.ScaleRow), t.rectified, gradient)
	numeric.AddScaled(t.outputGradient, t.GetChannelRow(t.Parameters, channel, trained.ScaleRow), gradient)
	direct[trained.ScaleBiasIndex] += gradient
	for row := range trained.ActivityRowCount {
		direct[row] += gradient * inputs[row*t.layout.Width+channel]
	}
}

// takeStep applies the gradients by Adam, with weight decay everywhere but in the direct rows, and clears them.
func (t *networkTrainer) takeStep(rate float32) {
	t.normalizeGradients()
	decay := rate * weightDecay
	t.decayWeights(decay)
	for channel := range t.layout.ChannelCount {
		direct := t.GetChannelRow(t.Parameters, channel, trained.DirectRow)
		numeric.AddScaled(direct, direct, decay/(1-decay))
		// The direct weights are few and start far from their best values.
		numeric.AddScaled(direct, t.GetChannelRow(t.gradients, channel, trained.DirectRow), 2*rate)
	}
	t.applyGradients(rate)
}

package train

import (
	"math"
	"math/rand/v2"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
	"twinsync.example/twinsync/internal/codec/internal/trained"
)

const forecastHiddenCount = trained.ForecastHiddenCount

// forecastGradients backpropagates the scans that it observes, and updates the weights of their Forecaster.
type forecastGradients struct {
	layout             trained.Layout
	weights, gradients trained.ForecastWeights
	optimizer          adam

	// These describe the last scan. hiddens holds the hidden layer before each of samples.
	inputs, trunk, hiddens []float32
	samples                []trained.ForecastSample
	// batchInputs and batchTrunks hold a batch column by column, and the gradients of its trunks and sums row by row.
	batchInputs, batchTrunks, trunkGradients, sumGradients []float32
	// magnitudeSums and sampleCounts cover each channel's recent residuals.
	magnitudeSums, sampleCounts []float32
	mask, scratch               []float32
}

// newForecastGradients starts the hidden layers of f at random, and its outputs at 0.
func newForecastGradients(layout trained.Layout, f *trained.Forecaster, random *rand.Rand) forecastGradients {
	allocate := func(count int) []float32 { return make([]float32, count) }
	inputCount, sumCount := layout.GetForecastInputCount(), layout.GetForecastSumCount()
	g := forecastGradients{
		layout: layout, weights: layout.SplitForecastWeights(f.Weights), optimizer: newAdam(f.Weights),
		hiddens:     allocate(layout.ChannelCount * forecastHiddenCount),
		batchInputs: allocate(inputCount * batchSize), batchTrunks: allocate(forecastHiddenCount * batchSize),
		trunkGradients: allocate(batchSize * forecastHiddenCount), sumGradients: allocate(batchSize * sumCount),
		magnitudeSums: allocate(layout.ChannelCount), sampleCounts: allocate(layout.ChannelCount),
		mask: allocate(forecastHiddenCount), scratch: allocate(forecastHiddenCount),
	}
	g.gradients = layout.SplitForecastWeights(g.optimizer.gradients)
	randomize := func(matrix []float32, width int, gain float64) {
		deviation := gain / math.Sqrt(float64(len(matrix)/width))
		for row := range slices.Chunk(matrix, width) {
			for unit := range forecastHiddenCount {
				row[unit] = float32(deviation * random.NormFloat64())
			}
		}
	}
	randomize(g.weights.InputToTrunk, forecastHiddenCount, 1)
	randomize(g.weights.InputToSums, sumCount, 0.5)
	randomize(g.weights.TrunkToSums, sumCount, 0.7)
	randomize(g.weights.SampleToSums, forecastHiddenCount+layout.Width, 0.7)
	return g
}

// ObserveScan implements trained.ForecastObserver.
func (g *forecastGradients) ObserveScan(inputs, trunk []float32) {
	g.inputs, g.trunk, g.samples = append(g.inputs[:0], inputs...), append(g.trunk[:0], trunk...), g.samples[:0]
}

// ObserveForecast implements trained.ForecastObserver.
func (g *forecastGradients) ObserveForecast(sample *trained.ForecastSample) {
	copy(trained.GetHiddenRow(g.hiddens, len(g.samples)), sample.Hidden)
	g.samples = append(g.samples, *sample)
	g.magnitudeSums[sample.Channel] += sample.Magnitude
	g.sampleCounts[sample.Channel]++
}

// measureMagnitudes sets each channel's recent mean magnitude.
func (g *forecastGradients) measureMagnitudes(magnitudes []float32) {
	const memory = 0.98
	for channel := range magnitudes {
		magnitudes[channel] = g.magnitudeSums[channel] / (g.sampleCounts[channel] + 1)
		g.magnitudeSums[channel] *= memory
		g.sampleCounts[channel] *= memory
	}
}

// getOutputGradients returns those of the log-likelihood by a sample's two outputs. The error has Student's
// t distribution, with a scale that the quantizer keeps above minDeviation steps.
func getOutputGradients(sample *trained.ForecastSample) (change, scale float32) {
	const degreeCount, minDeviation, maxGradient = 5, 0.45, 16
	expected := numeric.GetExp2(min(max(sample.LogScale, -14), 14))
	deviation := minDeviation + expected
	change = sample.OutputSize * (degreeCount + 1) * sample.Error /
		(degreeCount*deviation*deviation + sample.Error*sample.Error)
	return min(max(change, -maxGradient), maxGradient), getScaleGradient(sample.Magnitude, expected)
}

// propagateScan adds the gradients of the last scan, but those of the weights from the inputs and the trunk, whose
// factors go into the batch at slot.
func (g *forecastGradients) propagateScan(slot int) {
	width, sumCount := g.layout.Width, g.layout.GetForecastSumCount()
	sums := g.sumGradients[slot*sumCount:][:sumCount]
	clear(sums)
	for position := range slices.Backward(g.samples) {
		sample := &g.samples[position]
		for index, input := range sample.Inputs {
			if input != 0 {
				numeric.AddScaled(g.layout.GetSampleRow(&g.gradients, sample.Channel, index), sums, input)
			}
		}
		change, scale := getOutputGradients(sample)
		sums[forecastHiddenCount+sample.Channel], sums[forecastHiddenCount+width+sample.Channel] = change, scale
		hidden := trained.GetHiddenRow(g.hiddens, position)
		setRectifierMask(g.mask, hidden)
		numeric.Multiply(hidden, hidden, g.mask)
		numeric.AddScaled(trained.GetHiddenRow(g.gradients.HiddenToChange, sample.Channel), hidden, change)
		numeric.AddScaled(trained.GetHiddenRow(g.gradients.HiddenToScale, sample.Channel), hidden, scale)
		clear(g.scratch)
		numeric.AddScaled(g.scratch, trained.GetHiddenRow(g.weights.HiddenToChange, sample.Channel), change)
		numeric.AddScaled(g.scratch, trained.GetHiddenRow(g.weights.HiddenToScale, sample.Channel), scale)
		numeric.Multiply(g.scratch, g.scratch, g.mask)
		numeric.AddScaled(sums[:forecastHiddenCount], g.scratch, 1)
	}
	for unit, number := range g.trunk {
		var gradient float32
		if number > 0 {
			gradient = numeric.DotProduct(sums, g.weights.TrunkToSums[unit*sumCount:])
		}
		g.trunkGradients[slot*forecastHiddenCount+unit], g.batchTrunks[unit*batchSize+slot] = gradient, number
	}
	for input, number := range g.inputs {
		g.batchInputs[input*batchSize+slot] = number
	}
}

// takeStep follows the propagation of a whole batch.
func (g *forecastGradients) takeStep(rate float32) {
	addProducts := func(matrix, factors, gradients []float32) {
		width := len(gradients) / batchSize
		for row := range len(matrix) / width {
			numeric.Accumulate(matrix[row*width:][:width], gradients, factors[row*batchSize:][:batchSize])
		}
	}
	addProducts(g.gradients.InputToTrunk, g.batchInputs, g.trunkGradients)
	addProducts(g.gradients.InputToSums, g.batchInputs, g.sumGradients)
	addProducts(g.gradients.TrunkToSums, g.batchTrunks, g.sumGradients)
	g.optimizer.normalizeGradients()
	g.optimizer.decayWeights(rate * weightDecay)
	g.optimizer.applyGradients(rate)
}

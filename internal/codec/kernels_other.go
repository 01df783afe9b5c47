//go:build !amd64

package codec

func dotProduct(a, b []float32) float32 { return dotProductGeneric(a, b) }

func correlate(products, series, data []float32, starts []int32) {
	correlateGeneric(products, series, data, starts)
}

func subtractScaled(target, source []float32, factor float32) {
	subtractScaledGeneric(target, source, factor)
}

func predictBase(samples []filterSample, channels []boundedChannel, h *history, first int) {
	predictBaseGeneric(samples, channels, h, first)
}

func computeGains(samples []filterSample, mask uint32) { computeGainsGeneric(samples, mask) }

func applyGains(samples []filterSample, mask uint32) { applyGainsGeneric(samples, mask) }

func multiply(products, a, b []float32) { multiplyGeneric(products, a, b) }

func (*lane) decodeRegular(_ *channelGroup, _ *sampleRow, index, _ int) int { return index }

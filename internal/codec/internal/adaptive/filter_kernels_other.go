//go:build !amd64

package adaptive

func predictBase(samples []filterSample, channels []boundedChannel, h *history, first int) {
	predictBaseGeneric(samples, channels, h, first)
}

func computeGains(samples []filterSample, mask uint32) { computeGainsGeneric(samples, mask) }

func applyGains(samples []filterSample, mask uint32) { applyGainsGeneric(samples, mask) }

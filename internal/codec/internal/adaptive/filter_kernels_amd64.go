package adaptive

import "golang.org/x/sys/cpu"

//go:noescape
func predictBaseAVX(samples []filterSample, channels []boundedChannel, h *history, first int)

//go:noescape
func computeGainsAVX(samples []filterSample, mask uint32)

//go:noescape
func applyGainsAVX(samples []filterSample, mask uint32)

func predictBase(samples []filterSample, channels []boundedChannel, h *history, first int) {
	if cpu.X86.HasAVX {
		predictBaseAVX(samples[:len(channels)], channels, h, first)
	} else {
		predictBaseGeneric(samples, channels, h, first)
	}
}

func computeGains(samples []filterSample, mask uint32) {
	if cpu.X86.HasAVX && mask != 0 {
		computeGainsAVX(samples, mask)
	} else {
		computeGainsGeneric(samples, mask)
	}
}

func applyGains(samples []filterSample, mask uint32) {
	if cpu.X86.HasAVX && mask != 0 {
		applyGainsAVX(samples, mask)
	} else {
		applyGainsGeneric(samples, mask)
	}
}

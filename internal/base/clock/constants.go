package clock

import "time"

// The assumptions about clocks that devices, gateways, shore and clients share.
const (
	// driftDivisor bounds the rate error between any two monotonic clocks, cluster time included, to
	// 1000 ppm. The dashboard's clock.js repeats it.
	driftDivisor = 1000
	// slewDivisor limits the correction of cluster time to 400 ppm, which leaves 300 ppm of the drift
	// bound to each of two oscillators.
	slewDivisor = 2500
	// Tolerance is the largest difference at which two clocks agree.
	Tolerance = 50 * time.Millisecond
	// MaxSkew is the largest ordinary clock error. A timestamp that is further ahead of cluster time
	// never becomes live, and a clock that is further off is stepped instead of slewed.
	MaxSkew = 2 * time.Second
	// MaxClusterTimeMs keeps a cluster time in a message within the range of time.Duration.
	MaxClusterTimeMs = 1 << 43
)

// GetDriftMargin returns the most by which two clocks disagree about the length of elapsed.
func GetDriftMargin(elapsed time.Duration) time.Duration { return elapsed.Abs() / driftDivisor }

// GetMaxSlew returns the most by which cluster time may be corrected during elapsed.
func GetMaxSlew(elapsed time.Duration) time.Duration { return elapsed / slewDivisor }

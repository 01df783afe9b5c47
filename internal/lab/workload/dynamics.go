package workload

import (
	"math"
	"math/rand/v2"
)

const (
	tickMs      = 100
	tickSeconds = tickMs / 1000.0
)

// gaussMarkov is a first-order random process with unit variance.
type gaussMarkov struct{ value, retention, drive float64 }

func newGaussMarkov(timeConstant float64, random *rand.Rand) gaussMarkov {
	retention := timeConstant / (timeConstant + tickSeconds)
	return gaussMarkov{value: random.NormFloat64(), retention: retention, drive: math.Sqrt(1 - retention*retention)}
}

func (g *gaussMarkov) advance(random *rand.Rand) float64 {
	g.value = g.retention*g.value + g.drive*random.NormFloat64()
	return g.value
}

// resonator is a damped structural mode. Its position has the unit of the load that drives it.
type resonator struct{ position, velocity, acceleration, stiffness, damping float64 }

// newResonator returns a mode at rest. The integration is stable up to about 2.5 Hz.
func newResonator(frequencyHz, dampingRatio float64) resonator {
	omega := 2 * math.Pi * frequencyHz
	return resonator{stiffness: omega * omega, damping: 2 * dampingRatio * omega}
}

func (r *resonator) advance(load float64) {
	r.acceleration = r.stiffness*(load-r.position) - r.damping*r.velocity
	r.velocity += r.acceleration * tickSeconds
	r.position += r.velocity * tickSeconds
}

// applyLag moves state toward target as a first-order lag with timeConstant in seconds.
func applyLag(state *float64, target, timeConstant float64) {
	*state += (target - *state) * (tickSeconds / (timeConstant + tickSeconds))
}

func clamp(value, low, high float64) float64 {
	if value < low {
		return low
	}
	if value > high {
		return high
	}
	return value
}

// mixSeed is the SplitMix64 finalizer. It makes neighbouring seeds unrelated.
func mixSeed(seed, stream uint64) uint64 {
	mixed := seed + (stream+1)*0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	return mixed ^ mixed>>31
}

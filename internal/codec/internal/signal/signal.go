// Package signal generates test signals that are the same on every CPU.
package signal

import "math/rand/v2"

// Noise returns bell-shaped noise with standard deviation 1 that is the same on every CPU.
type Noise struct{ *rand.PCG }

// NewNoise returns the Noise of seed.
func NewNoise(seed uint64) Noise { return Noise{rand.NewPCG(seed, 1)} }

// GetNoise returns the next number.
func (n Noise) GetNoise() float64 {
	sum := int64(0)
	for range 3 {
		sum += int64(n.Uint64()>>48) - 1<<15
	}
	return float64(sum) / (1 << 15)
}

// Resonator is a noise-driven oscillator with a period of about 20 samples.
type Resonator struct{ current, previous float64 }

// Advance returns the next number.
func (r *Resonator) Advance(drive float64) float64 {
	r.current, r.previous = float64(1.88*r.current)-float64(0.98*r.previous)+drive, r.current
	return r.current
}

// GetNumbers returns count numbers with the standard deviation gain.
func (n Noise) GetNumbers(count int, gain float64) []float32 {
	numbers := make([]float32, count)
	for index := range numbers {
		numbers[index] = float32(gain * n.GetNoise())
	}
	return numbers
}

// Package wordhash hashes fields where they are, in three instructions each, without encoding them first. It detects
// faults, and resists no attacker.
package wordhash

import (
	"math"
	"math/bits"
)

// Hash is the state after a sequence of words.
type Hash uint64

// multiplier is odd. It is 2^64 divided by the golden ratio.
const multiplier = 0x9e3779b97f4a7c15

// New returns the Hash of one word.
func New(word uint64) Hash { return Hash(multiplier).Add(word) }

// Add returns h with word appended. It folds the whole product, since its low half spreads no bit downward.
func (h Hash) Add(word uint64) Hash {
	high, low := bits.Mul64(uint64(h)^word, multiplier)
	return Hash(high ^ low)
}

// AddFloat appends the IEEE 754 bits of number.
func (h Hash) AddFloat(number float64) Hash { return h.Add(math.Float64bits(number)) }

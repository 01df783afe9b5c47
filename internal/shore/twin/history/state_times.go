package history

import (
	"encoding/binary"
	"iter"
	"math"
)

const (
	// MaxStateCount limits the codes of one window. The time of any further one is in no state.
	MaxStateCount = 256
	stateTimeSize = 16
)

// stateTimes holds pairs of a code and its milliseconds, in the order of their first use. It is a string, so that a
// copy
// of a Summary stays valid while the original grows.
type stateTimes string

func (t stateTimes) getPair(offset int) (code float64, durationMs int64) {
	pair := []byte(t[offset : offset+stateTimeSize])
	return math.Float64frombits(binary.LittleEndian.Uint64(pair)), int64(binary.LittleEndian.Uint64(pair[8:]))
}

func (t stateTimes) iteratePairs() iter.Seq2[float64, int64] {
	return func(yield func(code float64, durationMs int64) bool) {
		for offset := 0; offset+stateTimeSize <= len(t); offset += stateTimeSize {
			if !yield(t.getPair(offset)) {
				return
			}
		}
	}
}

// addTime returns t with durationMs more for code.
func (t stateTimes) addTime(code float64, durationMs int64) stateTimes {
	if durationMs == 0 {
		return t
	}
	offset := 0
	for other, otherMs := range t.iteratePairs() {
		if other == code {
			durationMs += otherMs
			break
		}
		offset += stateTimeSize
	}
	if offset == MaxStateCount*stateTimeSize {
		return t
	}
	var pair [stateTimeSize]byte
	binary.LittleEndian.PutUint64(pair[:], math.Float64bits(code))
	binary.LittleEndian.PutUint64(pair[8:], uint64(durationMs))
	return t[:offset] + stateTimes(pair[:]) + t[min(offset+stateTimeSize, len(t)):]
}

// addTimes returns the sum of t and other.
func (t stateTimes) addTimes(other stateTimes) stateTimes {
	if t == "" {
		return other
	}
	for code, durationMs := range other.iteratePairs() {
		t = t.addTime(code, durationMs)
	}
	return t
}

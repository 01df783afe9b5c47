package schema

import "strconv"

// ToFloat returns v as a float64. An integer beyond 2^53 is rounded.
func (v Value) ToFloat(kind Kind) float64 {
	switch kind {
	case Int:
		return float64(int64(v))
	case Uint:
		return float64(v)
	default:
		return v.Float()
	}
}

// Format returns the shortest decimal text that parses to exactly v.
func (v Value) Format(kind Kind) string {
	switch kind {
	case Int:
		return strconv.FormatInt(int64(v), 10)
	case Uint:
		return strconv.FormatUint(uint64(v), 10)
	default:
		return strconv.FormatFloat(v.Float(), 'g', -1, 64)
	}
}

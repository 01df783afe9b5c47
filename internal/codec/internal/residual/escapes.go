package residual

import (
	"math"

	"twinsync.example/twinsync/internal/codec/internal/entropy"
	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

// Escapes is what a channel remembers of its escapes. The zero value is that of a channel without a sample.
type Escapes struct {
	// Previous is the last residual that was an escape, in units.
	Previous             float32
	HasSample, WasEscape bool
}

// CodeSample codes the residual actual of a channel whose step is stepInUnits. It also reports whether that is a jump:
// a discontinuity, which a predictor must not learn from.
func (m *Model) CodeSample(
	c *entropy.Coder, escapes *Escapes, class int, actual int64, stepInUnits float32,
) (coded int64, isJump bool) {
	if escapes.HasSample {
		if class < directClassCount && c.TryFalse(m.exceeds[class][0].GetProbability(), actual != 0) {
			m.exceeds[class][0].Adapt(false)
			escapes.WasEscape = false
			return 0, false
		}
		if coded, isRegular := m.codeDigits(c, class, actual); isRegular {
			escapes.WasEscape = false
			return coded, false
		}
	}
	previous := math.RoundToEven(float64(numeric.GetAbsolute(escapes.Previous) / stepInUnits))
	coded = m.CodeEscape(c, int64(previous), actual)
	return coded, escapes.add(coded, stepInUnits)
}

// add reports whether an escape is a jump. A second escape in a row is a change of scale instead, unless it undoes the
// first.
func (e *Escapes) add(coded int64, stepInUnits float32) (isJump bool) {
	escape := float32(float32(coded) * stepInUnits)
	previous, wasEscape := e.Previous, e.WasEscape
	isHuge := numeric.GetAbsolute(escape) > MaxChange || coded == Exact
	if !e.HasSample || isHuge {
		e.HasSample = true
		return true
	}
	e.Previous, e.WasEscape = escape, true
	return !wasEscape || float32(4*numeric.GetAbsolute(escape+previous)) < numeric.GetAbsolute(escape)
}

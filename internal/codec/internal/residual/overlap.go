package residual

import "math"

// Overlap moves every value but the prediction this many steps towards it. Cells then overlap, and an
// encoder that looks ahead has a choice.
type Overlap float32

// GetSteps returns the distance from the prediction that coded decodes to.
func (o Overlap) GetSteps(coded int64) float64 {
	if coded == 0 {
		return 0
	}
	return float64(coded) - float64(float64(o)*float64(coded>>63|1))
}

// Quantize returns planned if its cell contains reading, and otherwise the smallest residual whose cell does.
func (o Overlap) Quantize(q *Quantizer, prediction, reading float64, planned int64) int64 {
	if Contains(prediction+float64(o.GetSteps(planned)*q.Step), q.Bound, reading) {
		return planned
	}
	if Contains(prediction, q.Bound, reading) {
		return 0
	}
	steps := (reading - prediction) / q.Step
	if math.Abs(steps) < Exact/2 {
		coded := int64(math.RoundToEven(steps + math.Copysign(float64(o), steps)))
		if Contains(prediction+float64(o.GetSteps(coded)*q.Step), q.Bound, reading) {
			return coded
		}
	}
	return Exact
}

// GetCentroid returns the mean error, in steps, of the readings that have coded, which is not 0. The choices of
// an encoder that looks ahead centre them in their cell.
func (o Overlap) GetCentroid(d *Distribution, coded int64) float32 {
	if o == 0 {
		return d.GetCentroid(coded)
	}
	return float32(o.GetSteps(coded))
}

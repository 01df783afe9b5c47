package codec

import "math"

// guardModel codes on which side of a guard threshold a reading lies.
type guardModel struct {
	// Both are indexed by whether the channel's previous value was below, at or above the threshold.
	isEqual, isAbove [3]bitModel
	isExact          bitModel
}

// contains reports whether reading is within bound of value, however a client computes that.
func contains(value, bound, reading float64) bool {
	return math.Abs(value-reading) <= bound && value-bound <= reading && reading <= value+bound
}

// codeGuards narrows value ± bound, which contains reading, until it holds no threshold or is a
// single point. Every comparison with a threshold then has the same result as for reading.
func (l *lane) codeGuards(channel *boundedChannel, value, bound, reading float64) (float64, float64) {
	c, model := &l.coder, &l.guards
	override, _ := findOverride(l.parameters.current.Overrides, int(channel.index))
	low, high := max(value-bound, -math.MaxFloat64), min(value+bound, math.MaxFloat64)
	isClipped := false
	for _, threshold := range override.Guards {
		if bound == 0 || !(low <= threshold && threshold <= high) {
			continue
		}
		isClipped = true
		context := toInt(channel.guardedValue >= threshold) + toInt(channel.guardedValue > threshold)
		switch {
		case c.codeFlag(&model.isEqual[context], reading == threshold):
			channel.guardedValue = threshold
			return threshold, 0
		case c.codeFlag(&model.isAbove[context], reading > threshold):
			low = math.Nextafter(threshold, math.MaxFloat64)
		default:
			high = math.Nextafter(threshold, -math.MaxFloat64)
		}
	}
	if isClipped {
		value = float64(low*0.5) + float64(high*0.5)
		// The margin keeps the rounded ends inside [low, high]. A reading in it is sent exactly.
		bound = max(0, min(bound, float64(min(value-low, high-value)*stepMargin)))
		isInside := low <= value-bound && value+bound <= high && contains(value, bound, reading)
		if c.codeFlag(&model.isExact, !isInside) {
			value, bound = c.codeRawFloat(reading), 0
		}
	}
	channel.guardedValue = value
	return value, bound
}

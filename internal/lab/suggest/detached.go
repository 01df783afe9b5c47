package suggest

import (
	"math"
	"regexp"
	"slices"
	"strconv"
)

const (
	// A value is detached if it is further from all others than this many times their range. A fault code needs less.
	minDetachment, minFaultCodeDetachment = 10, 0.25
	// maxDetachedValueCount limits the detached values at each end. More of them are a mode of operation.
	maxDetachedValueCount = 3
	// minFloatFaultCode is below the limits of the float types, which mark faults too.
	minFloatFaultCode = 1e30
)

// faultCode matches what loggers write for a missing reading: all nines, or the limit of an integer type.
var faultCode = regexp.MustCompile(`^-?(9{3,}(\.9+)?|3276[78]|65535|214748364[78]|4294967295)$`)

// formatValue returns a text that parses to exactly value, with an exponent only if that is huge.
func formatValue(value float64) string {
	if math.Abs(value) >= minFloatFaultCode {
		return strconv.FormatFloat(value, 'g', -1, 64)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func isFaultCode(value float64) bool {
	return math.Abs(value) >= minFloatFaultCode || faultCode.MatchString(formatValue(value))
}

// listValues returns the channel's distinct good values in ascending order.
func (c *recordedChannel) listValues() (values []float64) {
	for _, samples := range c.samples {
		for _, s := range samples {
			if s.isGood {
				values = append(values, s.number.Float())
			}
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// findBody returns the narrowest part of the ascending values from which all others are detached.
func findBody(values []float64) []float64 {
	body := values
	for lowCount := range maxDetachedValueCount + 1 {
		for highCount := range maxDetachedValueCount + 1 {
			// A few values can be the codes of a state, however far apart.
			if len(values)-lowCount-highCount <= maxCodeValueCount {
				continue
			}
			inner := values[lowCount : len(values)-highCount]
			lowest, highest := inner[0], inner[len(inner)-1]
			isAttached := func(value float64) bool {
				detachment := max(lowest-value, value-highest) / (highest - lowest)
				return detachment < minFaultCodeDetachment || detachment < minDetachment && !isFaultCode(value)
			}
			if len(inner) < len(body) && !slices.ContainsFunc(values[:lowCount], isAttached) &&
				!slices.ContainsFunc(values[len(values)-highCount:], isAttached) {
				body = inner
			}
		}
	}
	return body
}

// removeDetachedValues keeps dropouts and fault codes out of the channel's statistics. Only a code becomes a fault
// value: a voltage of 0 can be true. So can any value of a status word.
func (r *Recordings) removeDetachedValues(c *recordedChannel) {
	if c.hasCodeName() {
		return
	}
	values := c.listValues()
	body := findBody(values)
	isDetached := func(value float64) bool { return value < body[0] || value > body[len(body)-1] }
	for _, value := range values {
		switch {
		case !isDetached(value):
		case isFaultCode(value):
			c.faultValues = append(c.faultValues, formatValue(value))
			r.addWarning("taking %s as a fault value of %q", formatValue(value), c.Address)
		default:
			r.addWarning("leaving %s out of the range of %q, far from all its other values; "+
				"add it to fault_values if it marks a fault", formatValue(value), c.Address)
		}
	}
	for _, samples := range c.samples {
		for index, s := range samples {
			samples[index].isGood = s.isGood && !isDetached(s.number.Float())
		}
	}
}

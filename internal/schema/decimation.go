package schema

import "slices"

// AllowsDecimation reports whether no channel of the lane forbids it.
func (l *Lane) AllowsDecimation() bool {
	return !slices.ContainsFunc(l.Channels, func(channel Channel) bool { return channel.ForbidsDecimation })
}

// QualifiedValue is a sample without its time. Value is zero unless Quality is Good.
type QualifiedValue struct {
	Quality Quality
	Value   Value
}

// IsEvent reports whether decimation must send current, the channel's next sample after previous: it
// changes the quality, changes an exact channel that is no counter, or compares differently with one
// of the thresholds in guards. previous is Absent before the first sample.
func (c *Channel) IsEvent(previous, current QualifiedValue, guards []float64) bool {
	if previous == current {
		return false
	}
	if previous.Quality != current.Quality || c.Bound == 0 && !c.IsCounter {
		return true
	}
	before, after := previous.Value.Float(), current.Value.Float()
	for _, threshold := range guards {
		if (before < threshold) != (after < threshold) || (before > threshold) != (after > threshold) {
			return true
		}
	}
	return false
}

package schema

import "slices"

// AllowsDecimation reports whether no channel of the lane forbids it.
func (l *Lane) AllowsDecimation() bool {
	return !slices.ContainsFunc(l.Channels, func(channel Channel) bool { return channel.ForbidsDecimation })
}

// QualifiedValue is a sample without its time. Value is zero unless Quality.HasValue.
type QualifiedValue struct {
	Quality Quality
	Value   Value
}

// IsEvent reports whether decimation must send current, the channel's next sample after previous: it
// changes the quality, changes an exact channel that is no counter, or compares differently with one
// of the thresholds in guards. previous is Absent before the first sample.
func (c *Channel) IsEvent(previous, current QualifiedValue, guards []float64) bool {
	if current.Quality == DisputeMark {
		return true
	}
	// A held sample repeats a measured one, so the flag alone is no event.
	previous.Quality, current.Quality = previous.Quality.GetReported(), current.Quality.GetReported()
	if previous == current {
		return false
	}
	if previous.Quality != current.Quality || c.isEveryChangeAnEvent() {
		return true
	}
	before, after := previous.Value.ToFloat(c.Kind), current.Value.ToFloat(c.Kind)
	for _, threshold := range guards {
		// Several integers beyond 2^53 convert to the threshold, so a change among them can cross it too.
		if min(before, after) <= threshold && threshold <= max(before, after) {
			return true
		}
	}
	return false
}

func (c *Channel) isEveryChangeAnEvent() bool { return c.Bound == 0 && !c.IsCounter }

// SendsCrossings reports whether decimation, with the thresholds in guards, sends every sample that
// compares differently with threshold than the one before.
func (c *Channel) SendsCrossings(threshold float64, guards []float64) bool {
	return c.isEveryChangeAnEvent() || slices.Contains(guards, threshold)
}

// NeedsGuards reports whether a bound or decimation can hide the crossing of a threshold that is no guard.
func (c *Channel) NeedsGuards() bool { return c.MaxBound > 0 || c.IsCounter }

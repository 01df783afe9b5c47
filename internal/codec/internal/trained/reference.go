package trained

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/codec/internal/numeric"
)

const (
	// ReferenceMargin is the number of reference scans before and after a scan that its prediction sees.
	ReferenceMargin = 4
	// referenceLevelsPerUnit is the resolution of a reference level.
	referenceLevelsPerUnit = 4
	maxReferenceLevel      = 1 << 29
)

// ToReferenceLevel converts a decoded value of a channel with unit.
func ToReferenceLevel(value, unit float64) int32 {
	return int32(math.RoundToEven(min(max(float64(value/unit*referenceLevelsPerUnit), -maxReferenceLevel),
		maxReferenceLevel)))
}

// GetReferenceInputCount returns the number of inputs that a reference lane gives to Dynamics: each
// channel's distance from its center, then its changes within ReferenceMargin.
func GetReferenceInputCount(channelCount int) int {
	return numeric.RoundUpToVector((1 + 2*ReferenceMargin) * channelCount)
}

// SetReferenceInputs fills inputs for a scan from levels, which starts ReferenceMargin scans before it.
func (l *Lane) SetReferenceInputs(inputs []float32, levels []int32) {
	count := len(l.ReferenceCenters)
	for channel, center := range l.ReferenceCenters {
		inputs[channel] = float32(min(max(float64(levels[ReferenceMargin*count+channel])-center, -MaxWeight),
			MaxWeight))
	}
	changes := inputs[count:][:2*ReferenceMargin*count]
	for index := range changes {
		changes[index] = float32(levels[index+count] - levels[index])
	}
	clear(inputs[count+len(changes):])
}

// setReferenceActivities sets the logarithm of each reference channel's mean change from inputs.
func (l *Lane) setReferenceActivities(activities, inputs []float32) {
	count := len(l.ReferenceCenters)
	clear(activities)
	for channel := range count {
		sum := float32(referenceLevelsPerUnit)
		for row := range 2 * ReferenceMargin {
			sum += numeric.GetAbsolute(inputs[(1+row)*count+channel])
		}
		activities[channel] = numeric.GetLog2(sum)
	}
}

// AlignScans returns the index in referenceTimes of the scan that is nearest to the first of times, and
// the number of consecutive scans from there on that are less than an interval from their partners.
func AlignScans(times, referenceTimes []int64) (first, count int) {
	if len(times) < 2 || len(referenceTimes) == 0 {
		return 0, 0
	}
	first, _ = slices.BinarySearch(referenceTimes, times[0])
	if first == len(referenceTimes) || first > 0 && times[0]-referenceTimes[first-1] <= referenceTimes[first]-times[0] {
		first--
	}
	tolerance := numeric.GetMagnitude(times[len(times)-1]-times[0]) / uint64(len(times)-1) * 3 / 4
	for count < min(len(times), len(referenceTimes)-first) &&
		numeric.GetMagnitude(times[count]-referenceTimes[first+count]) <= tolerance {
		count++
	}
	return first, count
}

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
	return int32(math.RoundToEven(min(max(float64(value/unit*referenceLevelsPerUnit), -maxReferenceLevel), maxReferenceLevel)))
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
		inputs[channel] = float32(min(max(float64(levels[ReferenceMargin*count+channel])-center, -MaxWeight), MaxWeight))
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

// AlignScans returns the index in referenceTimes of the scan that is nearest to the first of times,
// and whether the last of times is then nearest to its own reference scan too. Both ascend.
func AlignScans(times, referenceTimes []int64) (first int, isMatch bool) {
	if len(times) == 0 || len(referenceTimes) == 0 {
		return 0, false
	}
	findNearest := func(timeMs int64) int {
		index, _ := slices.BinarySearch(referenceTimes, timeMs)
		if index == len(referenceTimes) || index > 0 && timeMs-referenceTimes[index-1] <= referenceTimes[index]-timeMs {
			return index - 1
		}
		return index
	}
	first = findNearest(times[0])
	return first, findNearest(times[len(times)-1]) == min(first+len(times), len(referenceTimes))-1
}

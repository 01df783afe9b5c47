package history

import (
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// MissingTimes holds the first and the last time at which a channel can lack samples. No sample holds across it,
// however short it is.
type MissingTimes struct {
	FirstMs, LastMs int64
	// FrameMs is the longest time that one of its decimated frames covers, or 0 if it has other frames.
	FrameMs int64
	// IsLost means that the device has nothing left to send for the range.
	IsLost bool
	// IsUncertain is Gap.IsUncertain. Unless IsLost, no row is known to be missing, and none is pending.
	IsUncertain bool
	// IsLabel means that the range makes no gap, and only gives its reason to those that are there anyway.
	IsLabel bool
	// IsInTransit means that the range is pending only because of its lane's ordinary lag.
	IsInTransit bool
	// EndsAtSample means that the missing rows are consecutive, so any sample from FirstMs on is of another row and
	// ends the range.
	EndsAtSample bool
	// StartsAtSample means that only the part after the last sample in the range counts. It requires IsLabel.
	StartsAtSample bool
	// IsBetweenSamples means that the range is void if it holds a sample.
	IsBetweenSamples bool
	// HasAcceptedSamples means that history has every sample of the range whose timestamp was not refused, so only an
	// unusual distance between two of them is a gap.
	HasAcceptedSamples bool
	// Rows holds the positions of the range in the lane with Priority, or none. Only earlier releases set them, for
	// DeliveredRows.
	Rows     position.Range
	Priority schema.Priority
}

// AppendUnlessEmpty appends times if it holds a millisecond.
func AppendUnlessEmpty(dst []MissingTimes, times MissingTimes) []MissingTimes {
	if times.FirstMs > times.LastMs {
		return dst
	}
	return append(dst, times)
}

package session

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// inputValidity says whether results after a channel's latest sample may use it. Its next sample is a validInput.
type inputValidity uint8

const (
	validInput inputValidity = iota
	// unconfirmedInput can be followed by a sample that the source has lost. A repeat of it makes it valid again.
	unconfirmedInput
	// contradictedInput is followed by a skipped sample with another value, or is the result of a former definition.
	contradictedInput
)

// SkipSample takes a sample that the source cannot write, because its time is unknown. The quality Absent stands for
// one that it may have lost. It reports whether that has lowered the inputValidity of the channel's latest sample.
func (s *Sender) SkipSample(channel int, quality schema.Quality, value schema.Value) bool {
	latest, validity := s.getLatest(channel), contradictedInput
	known := latest.getValue()
	if repeated := &s.computed.repeated[channel]; known.Quality == schema.Absent || repeated.TimeMs > latest.timeMs {
		known = repeated.QualifiedValue
	}
	if quality == schema.Absent {
		validity = unconfirmedInput
	} else if quality.IsGood() && known.Quality.IsGood() && value == known.Value {
		s.confirmInput(channel)
		return false
	}
	if validity <= latest.validity {
		return false
	}
	s.setValidity(channel, validity)
	return true
}

// SkipDeviceSample calls SkipSample for a *device.Device, like SetDeviceSampledInOrder.
var SkipDeviceSample func(device any, channel int, quality schema.Quality, value schema.Value) bool

// confirmInput follows a repeat of the channel's latest sample.
func (s *Sender) confirmInput(channel int) {
	if s.getLatest(channel).validity == unconfirmedInput {
		s.setValidity(channel, validInput)
	}
}

// setValidity also reaches the channel's latest sample where that is still pending.
func (s *Sender) setValidity(channel int, validity inputValidity) {
	s.getLatest(channel).validity = validity
	for position := range s.computed.outputs {
		o := &s.computed.outputs[position]
		if index, found := slices.BinarySearch(o.Inputs, channel); found {
			o.inputs[index].findSample(math.MaxInt64).isOutdated = validity != validInput
		}
	}
}

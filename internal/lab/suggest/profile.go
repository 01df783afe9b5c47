package suggest

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// An integer channel is a status code if it changes in at most this share of its samples, or has few values.
	maxCodeChangeShare = 0.05
	maxCodeValueCount  = 8
	// maxNoiseShare limits the noise to a share of the range. More is a signal that is sampled too slowly.
	maxNoiseShare = 0.02
	// maxWidenedShare limits max_bound to a share of the range.
	maxWidenedShare = 0.25
	// outlierShare of the values at each end do not count towards the range.
	outlierShare = 0.001
)

// widening is max_bound divided by bound, by priority.
var widening = [schema.PriorityCount]float64{4, 16, 16}

// profile describes a channel's recorded values.
type profile struct {
	*recordedChannel
	// definition is complete but for the bounds.
	definition schema.Channel
	// resolution is the smallest distance between two values, and noise a standard deviation.
	resolution, noise, valueRange float64
	isExact                       bool
}

// statistics holds the good values of all devices, and their differences within each device.
type statistics struct {
	values, curvatures                     []float64
	stepsMs                                []int64
	changeCount, decreaseCount             int
	hasFraction, hasNegative, hasLargeUint bool
}

func (s *statistics) addDevice(samples []sample) {
	start := len(s.values)
	for index, current := range samples {
		if index > 0 {
			s.stepsMs = append(s.stepsMs, current.timeMs-samples[index-1].timeMs)
		}
		if current.isGood {
			s.values = append(s.values, current.number.Float())
			s.hasFraction = s.hasFraction || current.number.Kind == schema.Float
			s.hasNegative = s.hasNegative || current.number.Float() < 0
			s.hasLargeUint = s.hasLargeUint || current.number.Kind == schema.Uint
		}
	}
	values := s.values[start:]
	for index := 1; index < len(values); index++ {
		if values[index] != values[index-1] {
			s.changeCount++
		}
		if values[index] < values[index-1] {
			s.decreaseCount++
		}
		if index > 1 {
			s.curvatures = append(s.curvatures, math.Abs(values[index]-2*values[index-1]+values[index-2]))
		}
	}
}

// getQuantile sorts values, and returns 0 if there are none.
func getQuantile[T int64 | float64](values []T, share float64) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(math.Round(share*float64(len(values)-1)))]
}

func newProfile(channel *recordedChannel, priority schema.Priority) *profile {
	var s statistics
	for _, samples := range channel.samples {
		s.addDevice(samples)
	}
	p := &profile{
		recordedChannel: channel,
		definition:      schema.Channel{Name: channel.Name, Unit: channel.Unit, Priority: priority},
		// The second difference of white noise has 6 times its variance, and a median magnitude of 0.6745 sigma.
		noise:      getQuantile(s.curvatures, 0.5) / 0.6745 / math.Sqrt(6),
		valueRange: getQuantile(s.values, 1-outlierShare) - getQuantile(s.values, outlierShare),
	}
	if stepMs := getQuantile(s.stepsMs, 0.5); stepMs >= 500 {
		p.definition.Interval = time.Duration(stepMs) * time.Millisecond
	}
	sampleCount, distinct := len(s.values), slices.Compact(s.values)
	p.valueRange = cmp.Or(p.valueRange, distinct[len(distinct)-1]-distinct[0])
	for index := 1; index < len(distinct); index++ {
		if distance := distinct[index] - distinct[index-1]; index == 1 || distance < p.resolution {
			p.resolution = distance
		}
	}
	hasManyValues := len(distinct) > maxCodeValueCount
	isCounter := !s.hasFraction && hasManyValues && s.decreaseCount == 0
	isCode := !s.hasFraction && (!hasManyValues || float64(s.changeCount) <= maxCodeChangeShare*float64(sampleCount))
	p.isExact = len(distinct) == 1 || isCounter || isCode
	if channel.isExported {
		p.isExact = channel.exportBound == 0
	}
	p.definition.IsCounter = p.isExact && isCounter
	// A constant stays a float, so that a fraction in later readings is no sensor fault.
	switch {
	case !p.isExact || s.hasFraction || len(distinct) == 1 && math.Abs(distinct[0]) < 1<<53:
	case !s.hasLargeUint:
		p.definition.Kind = schema.Int
	case !s.hasNegative:
		p.definition.Kind = schema.Uint
	}
	return p
}

// getChannel returns the channel with a bound of rangeShare of its range, or the tightest that the
// recording can justify.
func (p *profile) getChannel(rangeShare float64) schema.Channel {
	channel := p.definition
	if !p.isExact {
		noise := min(p.noise, maxNoiseShare*p.valueRange)
		channel.Bound = max(roundBound(max(rangeShare*p.valueRange, noise, p.resolution/2)), p.exportBound)
		widest := min(widening[channel.Priority]*channel.Bound, maxWidenedShare*p.valueRange)
		channel.MaxBound = max(channel.Bound, roundBound(widest))
	}
	return channel
}

// roundBound rounds to two significant digits.
func roundBound(bound float64) float64 {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(bound, 'e', 1, 64), 64)
	return rounded
}

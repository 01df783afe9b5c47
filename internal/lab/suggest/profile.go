package suggest

import (
	"cmp"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// An integer channel is a status code if it changes in at most this share of its samples, or has few values.
	maxCodeChangeShare = 0.05
	maxCodeValueCount  = 8
	// A counter has at most this many resets and dropouts per increase.
	maxRestartShare = 0.1
	// maxNoiseShare limits the noise to a share of the range. More is a signal that is sampled too slowly.
	maxNoiseShare = 0.02
	// maxWidenedShare limits max_bound to a share of the range.
	maxWidenedShare = 0.25
	// outlierShare of the values at each end do not count towards the range.
	outlierShare = 0.001
)

var (
	codeName = regexp.MustCompile(`(?i)stat(e|us)|code|alarm|error|fault|mode|flag|word|mask`)
	// angleUnit marks a channel that rises and wraps without being a counter.
	angleUnit = regexp.MustCompile(`(?i)^(°|deg(rees?)?|rad)$`)
)

// hasCodeName reports whether the channel's integers would be states or bits, however often they change.
func (c *recordedChannel) hasCodeName() bool { return c.Unit == "" && codeName.MatchString(c.Name) }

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
	values, curvatures []float64
	stepsMs            []int64
	// A restart is a decrease that a counter can have: a reset, a wrap, a dropout, or the end of a spike.
	increaseCount, restartCount, decreaseCount int
	// hourlyIncrease is the largest typical increase of one device, per hour if its recording is longer.
	hourlyIncrease                         float64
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
	var increases []float64
	for index := 1; index < len(values); index++ {
		switch value, previous := values[index], values[index-1]; {
		case value > previous:
			increases = append(increases, value-previous)
		case value == previous:
		case value >= 0 && value <= previous/2 || index > 1 && value > values[index-2]:
			s.restartCount++
		default:
			s.decreaseCount++
		}
		if index > 1 {
			s.curvatures = append(s.curvatures, math.Abs(values[index]-2*values[index-1]+values[index-2]))
		}
	}
	s.increaseCount += len(increases)
	hourCount := float64(samples[len(samples)-1].timeMs-samples[0].timeMs) / float64(time.Hour.Milliseconds())
	// The median leaves out the returns from dropouts.
	s.hourlyIncrease = max(s.hourlyIncrease, getQuantile(increases, 0.5)*float64(len(increases))/max(hourCount, 1))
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
	isRising := hasManyValues && s.increaseCount > 0 && s.decreaseCount == 0 && !angleUnit.MatchString(channel.Unit) &&
		float64(s.restartCount) <= maxRestartShare*float64(s.increaseCount)
	if isRising {
		// The range of a counter grows with the recording, and with the differences between the devices' ages.
		p.valueRange = min(p.valueRange, s.hourlyIncrease)
	}
	changeShare := float64(s.increaseCount+s.restartCount+s.decreaseCount) / float64(sampleCount)
	// Decimation skips a counter's changes, and must not skip a code's.
	isCounter := !s.hasFraction && isRising && !channel.hasCodeName()
	isCode := !s.hasFraction &&
		(!hasManyValues || channel.hasCodeName() || channel.Unit == "" && changeShare <= maxCodeChangeShare)
	// An export with a bound has hidden the smaller changes. An exact one says nothing about the needed accuracy.
	p.isExact = (len(distinct) == 1 || isCounter || isCode) && channel.exportBound == 0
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

// Package schema defines channels, samples and bounds: the vocabulary that devices, gateways
// and twins share.
package schema

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Priority selects a channel's lane. A lower number is more important.
type Priority uint8

// The priorities, in the order in which the link serves them.
const (
	High Priority = iota
	Normal
	Low
	PriorityCount = 3
)

var priorityNames = [PriorityCount]string{"high", "normal", "low"}

func (p Priority) String() string {
	if p >= PriorityCount {
		return fmt.Sprintf("priority(%d)", uint8(p))
	}
	return priorityNames[p]
}

// ParsePriority accepts "high", "normal" and "low" in any letter case.
func ParsePriority(text string) (Priority, error) {
	for index, name := range priorityNames {
		if strings.EqualFold(text, name) {
			return Priority(index), nil
		}
	}
	return 0, fmt.Errorf("priority %q is not high, normal or low", text)
}

// LagLimits holds the lag limit of each priority.
type LagLimits [PriorityCount]time.Duration

// DefaultLagLimits returns promise P2's limit for High and the default for the other lanes.
func DefaultLagLimits() LagLimits {
	return LagLimits{2 * time.Second, 10 * time.Second, 10 * time.Second}
}

// Kind is the numeric type of a channel.
type Kind uint8

// Int and Uint channels are always exact. A Float channel is exact if its bound is 0.
const (
	Float Kind = iota
	Int
	Uint
)

// Limits on a device's description.
const (
	MaxChannelCount = 4096
	MaxNameLength   = 128
	// MaxTimeResolution limits Channel.TimeResolution.
	MaxTimeResolution = time.Minute
	// MaxExpressionLength and MaxStatesLength limit the bytes of Channel.Expression and Channel.States.
	MaxExpressionLength = 1024
	MaxStatesLength     = 32 << 10
)

// Channel describes one sensor channel of a device.
type Channel struct {
	Name string
	Unit string
	// Bound is the nominal absolute error bound; 0 means exact.
	Bound float64
	// MaxBound is the widest bound under overload. It is at least Bound.
	MaxBound float64
	Priority Priority
	Kind     Kind
	// Interval is the expected time between samples. 0 means well below the lag limit.
	Interval time.Duration
	// TimeResolution is the most by which a sample's time differs from the timestamp of its reading, in whole
	// milliseconds. 0 means exact. It counts toward the sample's age.
	TimeResolution time.Duration
	// Period is the distance at which a circular quantity repeats, such as 360 for a direction.
	// 0 selects the default of Unit, and NotPeriodic turns that default off. See GetPeriod.
	Period float64
	// IsCounter lets decimation skip the changes of an exact channel, which are otherwise all sent live.
	IsCounter bool
	// ForbidsDecimation keeps all channels of this priority from being decimated. Under overload they
	// are shed instead.
	ForbidsDecimation bool
	// Expression, unless empty, makes the device compute the channel from others; see docs/format/expressions.md.
	Expression string
	// States names the channel's numbers, as in "Running=1;Stopped=0". See IsCode.
	States string
}

// IsComputed reports whether the channel has an Expression.
func (c *Channel) IsComputed() bool { return c.Expression != "" }

// TrimComputed returns channels without the computed ones with which it ends. A writer's rows can omit those.
func TrimComputed(channels []Channel) []Channel {
	for len(channels) > 0 && channels[len(channels)-1].IsComputed() {
		channels = channels[:len(channels)-1]
	}
	return channels
}

// NotPeriodic is the Period of a channel that is not circular although its unit is degrees.
const NotPeriodic = -1

var degreeUnits = []string{"deg", "deg.", "degs", "degree", "degrees", "°", "º"}

// GetPeriod returns the period with which means of the channel are computed, or 0 if it has none.
// The default is 360 for a unit of degrees.
func (c *Channel) GetPeriod() float64 {
	if c.Period != 0 {
		return max(c.Period, 0)
	}
	if slices.Contains(degreeUnits, strings.ToLower(strings.TrimSpace(c.Unit))) {
		return 360
	}
	return 0
}

// HasSameMeaning reports whether the numbers of c and other can be compared and combined.
func (c *Channel) HasSameMeaning(other *Channel) bool {
	return c.Name == other.Name && c.Unit == other.Unit && c.Kind == other.Kind
}

// SharesSeries reports whether the samples of c and other can be in one series of history or of windows.
func (c *Channel) SharesSeries(other *Channel) bool {
	return c.HasSameMeaning(other) && c.TimeResolution == other.TimeResolution
}

// CanHoldValueOf reports whether a live value of previous stays right when c replaces that definition.
func (c *Channel) CanHoldValueOf(previous *Channel) bool {
	return c.Kind == previous.Kind && c.Unit == previous.Unit && c.TimeResolution >= previous.TimeResolution &&
		c.Expression == previous.Expression && c.KeepsStatesOf(previous)
}

// MaxLevel is the bound level at which every channel is at its MaxBound.
const MaxLevel = 7

// BoundAt returns the bound at a lane's bound level. Each level doubles it, up to MaxBound.
func (c *Channel) BoundAt(level uint8) float64 {
	if level >= MaxLevel {
		return c.MaxBound
	}
	return min(c.Bound*float64(uint(1)<<level), c.MaxBound)
}

// StaleAfter returns the age from which the channel's value is stale. A slow channel gets its
// own sample interval and time resolution, plus half of the lag limit for delivery.
func (c *Channel) StaleAfter(limits LagLimits) time.Duration {
	return max(limits[c.Priority], c.Interval+c.TimeResolution+limits[c.Priority]/2)
}

// Validate reports the first field that a twin would refuse.
func (c *Channel) Validate() error {
	if err := ValidateName(c.Name); err != nil {
		return fmt.Errorf("channel %w", err)
	}
	if err := ValidateTimeResolution(c.TimeResolution); err != nil {
		return fmt.Errorf("channel %q: %w", c.Name, err)
	}
	var problem string
	switch {
	case len(c.Unit) > MaxNameLength || !utf8.ValidString(c.Unit) || strings.ContainsFunc(c.Unit, unicode.IsControl):
		problem = fmt.Sprintf("unit must be printable UTF-8 text of at most %d bytes", MaxNameLength)
	case !(c.Bound >= 0) || math.IsInf(c.Bound, 0):
		problem = fmt.Sprintf("bound %v must be a finite number of at least 0", c.Bound)
	case !(c.MaxBound >= c.Bound) || math.IsInf(c.MaxBound, 0):
		problem = fmt.Sprintf("max_bound %v must be a finite number of at least bound %v", c.MaxBound, c.Bound)
	case c.Priority >= PriorityCount:
		problem = fmt.Sprintf("%v is not high, normal or low", c.Priority)
	case c.Kind > Uint:
		problem = fmt.Sprintf("kind %d is unknown", c.Kind)
	case c.Kind != Float && c.MaxBound != 0:
		problem = "an integer channel is exact, so bound and max_bound must be 0"
	case len(c.Expression) > MaxExpressionLength || !utf8.ValidString(c.Expression):
		problem = fmt.Sprintf("expression must be UTF-8 text of at most %d bytes", MaxExpressionLength)
	case len(c.States) > MaxStatesLength || !utf8.ValidString(c.States):
		problem = fmt.Sprintf("states must be UTF-8 text of at most %d bytes", MaxStatesLength)
	case c.Interval < 0:
		problem = fmt.Sprintf("interval %v is negative", c.Interval)
	case c.Period != NotPeriodic && (!(c.Period >= 0) || math.IsInf(c.Period, 0)):
		problem = fmt.Sprintf("period %v must be a finite number above 0, 0 for the default, or NotPeriodic", c.Period)
	default:
		return nil
	}
	return fmt.Errorf("channel %q: %s", c.Name, problem)
}

// ValidateTimeResolution checks a Channel.TimeResolution.
func ValidateTimeResolution(resolution time.Duration) error {
	if resolution < 0 || resolution > MaxTimeResolution || resolution%time.Millisecond != 0 {
		return fmt.Errorf("time resolution %v must be whole milliseconds from 0 to %v", resolution, MaxTimeResolution)
	}
	return nil
}

// ValidateName checks one segment of a stream name: a site, device or channel name.
func ValidateName(name string) error {
	switch {
	case name == "" || len(name) > MaxNameLength:
		return fmt.Errorf("name %q must have 1 to %d bytes", name, MaxNameLength)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("name %q must be printable UTF-8 text", name)
	case strings.ContainsAny(name, "/*") || name == "." || name == "..":
		return fmt.Errorf(`name %q must not contain "/" or "*", or be "." or ".."`, name)
	}
	return nil
}

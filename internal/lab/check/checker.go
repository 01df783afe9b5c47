// Package check compares what clients received with what devices wrote, against promises P1 to
// P5. It has no clock and no I/O, and shares no code with the codec or the twin. All times are
// Unix milliseconds on the clients' clock.
package check

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"twinsync.example/twinsync/internal/schema"
)

// Stream identifies a channel by the index of its device and its index in Truth.Channels.
type Stream struct{ Device, Channel int }

// Sample is one value as a client received it.
type Sample struct {
	AsOfMs  int64
	Value   schema.Value
	Bound   float64
	Quality schema.Quality
	// IsHeld is the flag of a number that repeats an earlier measurement.
	IsHeld bool
	// IsDecimated is the flag of a live value from a decimated lane.
	IsDecimated bool
	// FollowsInterruption is the flag of a subscription's row before which the device skipped rows.
	FollowsInterruption bool
}

// Options configure a Checker.
type Options struct {
	// LagLimits defaults to schema.DefaultLagLimits.
	LagLimits schema.LagLimits
	// Subscribers sample their lag from StartMs until EndMs.
	StartMs, EndMs int64
	// WasSpoolReplaced, if it is set, reports whether a fault replaced the device's disk from fromMs to toMs. The
	// device then cannot know that it skipped rows.
	WasSpoolReplaced func(device int, fromMs, toMs int64) bool
	// IsDeviceOffline, if it is set, reports whether a fault has stopped the device, or every link of its site.
	IsDeviceOffline func(device int, timeMs int64) bool
	// OnViolation, if it is set, gets the description of every violation.
	OnViolation func(description string)
}

// Checker collects the findings of all clients. It is safe for concurrent use.
type Checker struct {
	options Options
	devices []*Truth
	// firstStreams maps a device index to the flat index of its first stream.
	firstStreams []int
	streamCount  int
	// lanes lists the channel indexes of each lane, by laneID.
	lanes [][]int
	// staleAfterMs holds each stream's lag limit, by flat index.
	staleAfterMs []int64
	deviceLags   []deviceLag
	// epoch counts the calls of StartEpoch.
	epoch atomic.Uint32
	// checkedSkipCount counts the readings that CheckSkippedHistory has seen.
	checkedSkipCount atomic.Int64
	// interruptionCount is Report.InterruptedValues.
	interruptionCount atomic.Int64

	// pendingReleases belongs to the goroutine that calls ReleaseTruth.
	pendingReleases []pendingRelease

	mutex      sync.Mutex
	violations Violations
	examples   []string
	clients    []*Client
	conditions []*Condition
	alarms     map[Stream][]AlarmJournal
	timeline   []LagSample
	// written holds, per device, the counts of its Truth, or of the one that history was compared with.
	written []readingCounts
	log     announcementLog
	history HistoryCounts
}

// New returns a checker for devices. A Stream's Device is an index into devices.
func New(devices []*Truth, options Options) *Checker {
	if options.LagLimits == (schema.LagLimits{}) {
		options.LagLimits = schema.DefaultLagLimits()
	}
	if options.WasSpoolReplaced == nil {
		options.WasSpoolReplaced = func(int, int64, int64) bool { return false }
	}
	c := &Checker{options: options, devices: devices, lanes: make([][]int, len(devices)*schema.PriorityCount)}
	for deviceIndex, device := range devices {
		c.firstStreams = append(c.firstStreams, c.streamCount)
		c.streamCount += len(device.Channels)
		for channelIndex, channel := range device.Channels {
			lane := getLaneID(deviceIndex, channel.Priority)
			c.lanes[lane] = append(c.lanes[lane], channelIndex)
			c.staleAfterMs = append(c.staleAfterMs, channel.StaleAfter(options.LagLimits).Milliseconds())
		}
	}
	c.deviceLags = newDeviceLags(len(devices))
	for _, device := range devices {
		c.written = append(c.written, device.counts)
	}
	c.alarms = map[Stream][]AlarmJournal{}
	c.log = announcementLog{entries: map[laneID]changes[uint8]{}, uses: map[levelUse]uint8{}}
	return c
}

// StartEpoch states that the site, while it answers no client, was restored or recovered. A stream may
// then have no value until its device supplies one, whose as-of time must still not be earlier than any
// that a client holds. The announcements of the old epoch can be missing from the log, so call
// VerifyUses before that epoch ends.
func (c *Checker) StartEpoch() {
	c.epoch.Add(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.log.uses)
}

// laneID numbers the lanes of all devices.
type laneID int

func getLaneID(device int, priority schema.Priority) laneID {
	return laneID(device*schema.PriorityCount + int(priority))
}

// maxExamplesPerKind keeps the report of a badly broken run readable.
const maxExamplesPerKind = 5

// reportViolation increments counter, a field of c.violations, and keeps the first descriptions.
func (c *Checker) reportViolation(counter *int64, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	*counter++
	if c.options.OnViolation != nil {
		c.options.OnViolation(fmt.Sprintf(format, arguments...))
	}
	if *counter <= maxExamplesPerKind {
		c.examples = append(c.examples, fmt.Sprintf(format, arguments...))
	}
}

func (c *Checker) getChannel(stream Stream) *schema.Channel {
	return &c.devices[stream.Device].Channels[stream.Channel]
}

// findLane returns the lane that carried sample.
func (c *Checker) findLane(stream Stream, sample *Sample) laneID {
	return getLaneID(stream.Device, c.devices[stream.Device].findPriority(stream.Channel, sample))
}

func (c *Checker) formatStream(stream Stream) string {
	return c.devices[stream.Device].Name + "/" + c.getChannel(stream).Name
}

// Describes reports whether s is a correct statement about a reading, with no tolerance.
func (s *Sample) Describes(kind schema.Kind, quality schema.Quality, value schema.Value) bool {
	if quality == schema.Good && kind == schema.Float {
		return s.Quality == quality && math.Abs(s.Value.Float()-value.Float()) <= s.Bound
	}
	return s.Quality == quality && (quality != schema.Good || s.Value == value)
}

// matchesReading is Describes together with the held flag, which only a widened sample may add.
func (s *Sample) matchesReading(channel *schema.Channel, quality schema.Quality, value schema.Value) bool {
	return s.Describes(channel.Kind, quality.GetBase(), value) &&
		(s.IsHeld == quality.IsHeld() || s.IsHeld && s.Bound > channel.Bound)
}

func formatValue(channel *schema.Channel, quality schema.Quality, value schema.Value) string {
	switch {
	case quality != schema.Good:
		return quality.String()
	case channel.Kind == schema.Float:
		return fmt.Sprint(value.Float())
	case channel.Kind == schema.Int:
		return fmt.Sprint(int64(value))
	default:
		return fmt.Sprint(uint64(value))
	}
}

// matchReading returns the reading of rows, or else of released, that sample describes. If there is
// none it reports a P1 violation for observer and returns false. rows have the time of sample.
func (c *Checker) matchReading(
	observer string, stream Stream, sample *Sample, rows []row, released []reading,
) (reading, bool) {
	channel := c.getChannel(stream)
	var written reading
	// Of several matching readings with one timestamp, the sample can be the one that was taken last.
	for index := range slices.Backward(rows) {
		if rows[index].qualities[stream.Channel] == schema.Absent {
			continue
		}
		written = rows[index].getReading(stream.Channel)
		if sample.matchesReading(channel, written.getFlaggedQuality(), written.value) {
			return written, true
		}
	}
	for _, candidate := range slices.Backward(released) {
		if candidate.timeMs != sample.AsOfMs {
			continue
		}
		written = candidate
		if sample.matchesReading(channel, written.getFlaggedQuality(), written.value) {
			return written, true
		}
	}
	c.reportViolation(&c.violations.BoundViolations,
		"P1: %s received %s = %s ± %v (held: %v) as of %d, but the reading was %s (held: %v)",
		observer, c.formatStream(stream), formatValue(channel, sample.Quality, sample.Value), sample.Bound,
		sample.IsHeld, sample.AsOfMs, formatValue(channel, written.quality, written.value), written.isHeld)
	return written, false
}

package check

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/HdrHistogram/hdrhistogram-go"

	"twinsync.example/twinsync/internal/schema"
)

// heldValue is what a client remembers about its newest value of a stream.
type heldValue struct {
	asOfMs int64
	// sampledAtMs is when that reading was taken, by the clients' clock.
	sampledAtMs int64
	isWidened   bool
	// hasSkipped means that an update in the period of lag sample skipIndex, the latest period with
	// an update, left out a reading.
	hasSkipped bool
	// epoch is the low byte of Checker.epoch when the value was received. isWithdrawn means that a later
	// epoch has answered without a value since.
	epoch       uint8
	isWithdrawn bool
	skipIndex   int32
}

// rowCursor caches the lookups of the last value, because the next usually comes from the same row.
type rowCursor struct {
	device   int
	held     []heldValue
	channels []schema.Channel
	// row is the device's last with its time. It has no samples if there was none.
	row
	// earlierRows holds the rows before row, and previousMs the time of the last of them.
	earlierRows []row
	previousMs  int64
}

// Client checks the values that one sequential reader receives. It is not safe for concurrent use.
type Client struct {
	checker *Checker
	name    string
	// followed holds the indexes of a subscriber's devices. It is nil for a reader.
	followed []int
	held     []heldValue
	// levels holds the bound levels that this client was told, by laneID.
	levels []changes[uint8]
	modes  []laneModes
	// hasJustSkipped means that the last value skipped readings after beforeSkip, which it replaced.
	hasJustSkipped bool
	beforeSkip     heldValue
	// leases holds the tighter bounds that this client was told, and leaseCounts their number by device.
	leases      map[Stream]changes[float64]
	leaseCounts []int
	// heldTimes holds, per followed device, the as-of times at a recent lag sample. It is nil before the first.
	heldTimes []atomic.Pointer[deviceTimes]
	// blindMs holds, for each device to which the client was blind at the last lag sample, for how long.
	blindMs       map[int]int64
	sampleIndex   int
	valueCount    int64
	lagHistograms [schema.PriorityCount]*hdrhistogram.Histogram
	// liveCounts holds the number of readings received, of those for which Checker.isDueLive holds.
	liveCounts [schema.PriorityCount]int64
	// ageCounts holds, as StreamCount and FreshCount, the values given to CheckAge and those not flagged stale.
	ageCounts [schema.PriorityCount]LagCounts
	cursor    rowCursor
}

// AddReader returns a client that makes point reads. Its widened values are checked against the
// durable announcement log.
func (c *Checker) AddReader(name string) *Client { return c.addClient(name, nil) }

// AddSubscriber returns a client that follows every stream. Its lag is sampled.
func (c *Checker) AddSubscriber(name string) *Client {
	followed := make([]int, len(c.devices))
	for index := range followed {
		followed[index] = index
	}
	return c.addClient(name, followed)
}

// AddPartialSubscriber is AddSubscriber for a client that follows only the given devices.
func (c *Checker) AddPartialSubscriber(name string, deviceIndexes []int) *Client {
	return c.addClient(name, deviceIndexes)
}

func (c *Checker) addClient(name string, followed []int) *Client {
	client := &Client{
		checker:     c,
		name:        name,
		followed:    followed,
		cursor:      rowCursor{device: -1},
		held:        slices.Repeat([]heldValue{{asOfMs: never}}, c.streamCount),
		levels:      make([]changes[uint8], len(c.lanes)),
		modes:       make([]laneModes, len(c.lanes)),
		leases:      map[Stream]changes[float64]{},
		blindMs:     map[int]int64{},
		leaseCounts: make([]int, len(c.devices)),
		heldTimes:   make([]atomic.Pointer[deviceTimes], len(c.devices)),
	}
	for priority := range client.lagHistograms {
		client.lagHistograms[priority] = newLagHistogram()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients = append(c.clients, client)
	return client
}

// ObserveAnnouncement records that the client's subscription announced a lane's bound level.
// One message can hold values from before and after a change, so the effective time decides.
func (c *Client) ObserveAnnouncement(announcement Announcement) {
	lane := getLaneID(announcement.Device, announcement.Priority)
	c.levels[lane] = c.checker.appendLevel(c.levels[lane], announcement)
}

// ResetAnnouncements forgets what was announced. A snapshot restates what still holds.
func (c *Client) ResetAnnouncements() {
	clear(c.levels)
	clear(c.modes)
	clear(c.leases)
	clear(c.leaseCounts)
}

// ObserveLease records that the client's subscription announced a lease's bound for stream, or
// the lease's end if bound is 0.
func (c *Client) ObserveLease(stream Stream, bound float64, effectiveMs int64) {
	c.leases[stream] = append(c.leases[stream], change[float64]{effectiveMs, bound})
	c.leaseCounts[stream.Device]++
}

// ObserveUpdate checks a value that arrived in a subscription (P1, P4 and P5). Its bound must have
// been announced earlier in that subscription. Call SampleLag before each batch of updates.
func (c *Client) ObserveUpdate(stream Stream, sample Sample) {
	c.hasJustSkipped = false
	if c.observe(stream, &sample) || c.leaseCounts[stream.Device] > 0 {
		c.checkAnnounced(stream, sample)
	}
	if c.hasJustSkipped || sample.IsDecimated {
		c.checkDecimation(stream, &sample)
	}
}

func (c *Client) checkAnnounced(stream Stream, sample Sample) {
	channel := c.checker.getChannel(stream)
	announced := channel.BoundAt(c.levels[c.checker.findLane(stream, &sample)].getValueAt(sample.AsOfMs))
	if c.leaseCounts[stream.Device] > 0 {
		announced = min(announced, cmp.Or(c.leases[stream].getValueAt(sample.AsOfMs), announced))
	}
	if sample.Bound > announced {
		c.checker.reportViolation(&c.checker.violations.UnannouncedWidenings,
			"P5: %s received %s with bound %v as of %d, but the announced bound was %v",
			c.name, c.checker.formatStream(stream), sample.Bound, sample.AsOfMs, announced)
	}
}

// ObserveValue checks a value from a point read or a subscription's snapshot (P1, P4 and P5). Its
// bound must be in the log that LogAnnouncement builds. An Absent quality means that the stream
// has no value yet.
func (c *Client) ObserveValue(stream Stream, sample Sample) {
	if c.observe(stream, &sample) {
		c.checker.requireAnnouncement(stream, &sample)
	}
}

// ObserveHeldValue is ObserveValue for a value that a subscription holds, and whose bound was checked on arrival.
// After a rollback it can be of an epoch whose log is gone.
func (c *Client) ObserveHeldValue(stream Stream, sample Sample) {
	if c.observe(stream, &sample) && c.checker.epoch.Load() == 0 {
		c.checker.requireAnnouncement(stream, &sample)
	}
}

// observe checks P1 and P4, and reports whether the sample's bound needs an announcement.
// It runs ten million times a second, so a correct value in the cursor's row takes no call.
func (c *Client) observe(stream Stream, sample *Sample) bool {
	cursor := &c.cursor
	if sample.Quality == schema.Absent {
		sample.AsOfMs = never
	}
	if cursor.device != stream.Device || cursor.timeMs != sample.AsOfMs {
		c.moveCursor(stream.Device, sample.AsOfMs)
	}
	held, channel := &cursor.held[stream.Channel], &cursor.channels[stream.Channel]
	epoch := uint8(c.checker.epoch.Load())
	if sample.Quality == schema.Absent && held.epoch != epoch {
		held.isWithdrawn = true
		return false
	}
	held.epoch, held.isWithdrawn = epoch, false
	if sample.AsOfMs < held.asOfMs {
		c.reportRegression(stream, sample.AsOfMs, held.asOfMs)
	}
	if sample.AsOfMs > held.asOfMs && c.followed != nil {
		c.countLiveReading(stream.Channel, held)
	}
	held.asOfMs = sample.AsOfMs
	if sample.Quality == schema.Absent {
		return false
	}
	c.valueCount++
	held.sampledAtMs, held.isWidened = cursor.sampledAtMs, sample.Bound > channel.Bound
	if cursor.qualities == nil ||
		!sample.matchesReading(channel, cursor.qualities[stream.Channel], cursor.values[stream.Channel]) {
		held.sampledAtMs = c.searchTruth(stream, *sample)
	}
	return sample.Bound != channel.Bound && c.checker.checkMaxBound(c.name, stream, *sample) && held.isWidened
}

func (c *Client) moveCursor(device int, timeMs int64) {
	truth := c.checker.devices[device]
	c.cursor = rowCursor{device: device, held: c.held[c.checker.firstStreams[device]:], channels: truth.Channels}
	window := truth.window.Load()
	index := window.findIndex(timeMs)
	// Of several equal readings with one timestamp, the value can be the one that was sampled last.
	for last := index; last < len(window.rows) && window.rows[last].timeMs == timeMs; last++ {
		c.cursor.row = window.rows[last]
	}
	c.cursor.earlierRows, c.cursor.previousMs = window.rows[:index], never
	if index > 0 {
		c.cursor.previousMs = window.rows[index-1].timeMs
	}
	c.cursor.timeMs = timeMs
}

func (c *Client) reportRegression(stream Stream, asOfMs, heldAsOfMs int64) {
	c.checker.reportViolation(&c.checker.violations.AsOfRegressions, "P4: %s received %s as of %d after as of %d",
		c.name, c.checker.formatStream(stream), asOfMs, heldAsOfMs)
}

// searchTruth checks sample against every reading with its time, and returns when it was taken.
func (c *Client) searchTruth(stream Stream, sample Sample) (sampledAtMs int64) {
	window := c.checker.devices[stream.Device].window.Load()
	if written, isMatched := c.checker.matchReading(c.name, stream, &sample, window.findRows(sample.AsOfMs),
		window.released[stream.Channel]); isMatched {
		return written.sampledAtMs
	}
	return sample.AsOfMs
}

// checkMaxBound reports whether the sample's bound is a number from 0 to the channel's MaxBound.
func (c *Checker) checkMaxBound(observer string, stream Stream, sample Sample) bool {
	maxBound := c.getChannel(stream).MaxBound
	if sample.Bound >= 0 && sample.Bound <= maxBound {
		return true
	}
	c.reportViolation(&c.violations.MaxBoundViolations, "P5: %s received %s with bound %v, but max_bound is %v",
		observer, c.formatStream(stream), sample.Bound, maxBound)
	return false
}

// CheckAge checks the age and the stale flag that the client was given for its newest value of
// stream (P2). askedAtMs is a time before they were computed, such as the start of the request.
func (c *Client) CheckAge(stream Stream, ageMs int64, isStale bool, askedAtMs int64) {
	checker := c.checker
	held := &c.held[checker.firstStreams[stream.Device]+stream.Channel]
	if held.asOfMs == never || held.isWithdrawn {
		if !isStale {
			checker.reportViolation(&checker.violations.UnflaggedStale,
				"P2: %s received %s without a value and without the stale flag",
				c.name, checker.formatStream(stream))
		}
		return
	}
	trueAgeMs, channel := askedAtMs-held.sampledAtMs, checker.getChannel(stream)
	if askedAtMs <= min(checker.options.EndMs, checker.devices[stream.Device].endMs.Load()) {
		c.ageCounts[channel.Priority].addStream(ageMs, !isStale, held)
	}
	if ageMs < trueAgeMs {
		checker.reportViolation(&checker.violations.UnderestimatedAges,
			"P1: %s received %s as of %d with age %d ms, but it was at least %d ms old",
			c.name, checker.formatStream(stream), held.asOfMs, ageMs, trueAgeMs)
	}
	limit := checker.devices[stream.Device].getStaleAfter(stream.Channel, held.asOfMs, checker.options.LagLimits)
	if !isStale && trueAgeMs > limit.Milliseconds() {
		checker.reportViolation(&checker.violations.UnflaggedStale,
			"P2: %s received %s as of %d without the stale flag, but it was at least %d ms old (limit %v)",
			c.name, checker.formatStream(stream), held.asOfMs, trueAgeMs, limit)
	}
}

// Package clustertime keeps one node's copy of cluster time: Unix time that never decreases and
// that no single wall clock can move. It performs no I/O.
//
// Cluster time runs on the monotonic clock. Every message carries the sender's cluster time and
// the receiver adopts it if it is later, so connected nodes differ by one network delay at most.
// Wall clocks count only through their median.
package clustertime

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// slewDivisor limits the correction to 400 ppm, which leaves 100 ppm for the oscillator.
	slewDivisor = 2500
	// driftDivisor bounds the drift between two monotonic clocks to 1000 ppm.
	driftDivisor = 1000
	// stepThresholdMs is the largest error that is slewed. It exceeds the skew between correct
	// clocks, because a wrong third clock makes either correct one the median.
	stepThresholdMs = 2000
	// stepDelay is how long an error must last to be stepped. A step cannot be undone, so a time
	// server that briefly sets every clock ahead must not cause one.
	stepDelay = 5 * time.Minute
	// stepPeriod is how long after a start from the wall clocks a step is allowed: their time service
	// may not have run yet. Later, clocks that jump ahead together are taken to have a faulty time
	// server, because cluster time that is behind can be repaired and cluster time that is ahead cannot.
	stepPeriod = 30 * time.Minute
	// errorWindow is how long an error must last to be stored. It exceeds
	// sampleLifetime, so that faults on two nodes in turn never form a majority.
	errorWindow    = 3 * time.Second
	sampleLifetime = time.Second
	// Without a synchronized peer, the median decides once it has stayed within startToleranceMs for startDelay.
	startDelay       = 250 * time.Millisecond
	startToleranceMs = 5
	// maxStartRoundTrip bounds the age of the peer's time that a node starts from: the peer may
	// stop before a faster message corrects it.
	maxStartRoundTrip = 50 * time.Millisecond
	// Two wall clocks decide after pairStartDelay without a third, if they agree within pairToleranceMs.
	pairStartDelay  = 10 * time.Second
	pairToleranceMs = 500
)

// State is what a node stores, so that cluster time continues after every node has restarted.
type State struct {
	// FloorMs is a cluster time that has passed.
	FloorMs int64
	// LeadMs is how far cluster time was ahead of the median wall clock, and 0 if it was behind.
	LeadMs int64
}

// Reading is the time information in a message.
type Reading struct {
	// Monotonic is the sender's monotonic time, and Echo a lower bound of the receiver's at that moment.
	Monotonic, Echo time.Duration
	WallMs          int64
	// Time is cluster time since the Unix epoch, or 0 if the sender is not synchronized.
	Time time.Duration
}

// sample is a peer's latest reading.
type sample struct {
	Reading
	// sentAt is when the peer took the reading, on the local monotonic clock. It rests on the
	// fastest message so far, so a delayed message does not make a wall clock look slow.
	sentAt time.Duration
}

// Clock is not safe for concurrent use. Each now is the process's monotonic time.
type Clock struct {
	state        State
	offset       time.Duration // cluster time minus monotonic time, once synchronized
	synchronized bool
	confirmedAt  time.Duration // when a synchronized peer was last heard
	wallOffsetMs int64
	samples      map[string]sample
	sorted       []int64
	lastTick     time.Duration
	// Before synchronization, the median of stableCount wall clocks has been near stableOffsetMs since stableSince.
	stableCount    int
	stableOffsetMs int64
	stableSince    time.Duration
	// The error has been between minErrorMs and maxErrorMs since windowStart.
	minErrorMs, maxErrorMs int64
	windowStart            time.Duration
	// The error has been at least stepMs, which exceeds stepThresholdMs, for stepAge.
	stepMs  int64
	stepAge time.Duration
	// stepDeadline is the end of stepPeriod, or 0 on a node that adopted a peer's time.
	stepDeadline time.Duration
}

// New returns a clock that is not synchronized yet.
func New(state State, now time.Duration, wallMs int64) *Clock {
	return &Clock{state: state, samples: map[string]sample{}, lastTick: now, stableSince: now, wallOffsetMs: wallMs - now.Milliseconds()}
}

// IsSynchronized reports whether cluster time is known.
func (c *Clock) IsSynchronized() bool { return c.synchronized }

// GetOffset returns cluster time minus monotonic time, and the monotonic time until which the
// offset is within a millisecond of drift from the peers'.
func (c *Clock) GetOffset() (offset, validUntil time.Duration) {
	if !c.synchronized {
		return 0, -1
	}
	return c.offset, c.confirmedAt + sampleLifetime
}

// GetTimeMs returns cluster time, or its stored floor before synchronization.
func (c *Clock) GetTimeMs(now time.Duration) int64 {
	if c.synchronized {
		c.state.FloorMs = max(c.state.FloorMs, (now + c.offset).Milliseconds())
	}
	return c.state.FloorMs
}

// GetState returns what to store.
func (c *Clock) GetState(now time.Duration) State {
	return State{FloorMs: c.GetTimeMs(now), LeadMs: c.state.LeadMs}
}

// GetReading returns what to put in a message to peer.
func (c *Clock) GetReading(now time.Duration, peer string) Reading {
	reading := Reading{Monotonic: now, WallMs: now.Milliseconds() + c.wallOffsetMs}
	if sample, found := c.samples[peer]; found {
		reading.Echo = sample.Monotonic + now - sample.sentAt
	}
	if c.synchronized {
		reading.Time = now + c.offset
	}
	return reading
}

// Observe takes the reading in a message from peer.
func (c *Clock) Observe(now time.Duration, peer string, reading Reading) {
	if previous, found := c.samples[peer]; !found {
		c.samples[peer] = sample{reading, now}
	} else if elapsed := reading.Monotonic - previous.Monotonic; elapsed >= 0 {
		c.samples[peer] = sample{reading, min(now, previous.sentAt+elapsed+elapsed/driftDivisor)}
	}
	if reading.Time > 0 && (c.synchronized || reading.Echo > 0 && now-reading.Echo <= maxStartRoundTrip) {
		c.synchronize(now, reading.Time)
	}
}

// Forget discards the readings of a peer that has restarted.
func (c *Clock) Forget(peer string) { delete(c.samples, peer) }

// Advance moves cluster time up to timeMs, which is known to have passed.
func (c *Clock) Advance(now time.Duration, timeMs int64) {
	c.state.FloorMs = max(c.state.FloorMs, timeMs)
	if c.synchronized {
		c.offset = max(c.offset, time.Duration(timeMs)*time.Millisecond-now)
	}
}

func (c *Clock) synchronize(now, clusterTime time.Duration) {
	if !c.synchronized {
		c.synchronized = true
		c.startWindow(now)
		c.offset = time.Duration(c.state.FloorMs)*time.Millisecond - now
	}
	c.offset, c.confirmedAt = max(c.offset, clusterTime-now), now
}

// Tick steers cluster time toward the median wall clock. Once per stepDelay it returns how far
// ahead the wall clocks are, if it does not follow them, and otherwise 0.
func (c *Clock) Tick(now time.Duration, wallMs int64) (refusedStepMs int64) {
	elapsed := now - c.lastTick
	c.lastTick, c.wallOffsetMs = now, wallMs-now.Milliseconds()
	if c.synchronized {
		return c.correctOffset(now, elapsed)
	}
	c.start(now, elapsed)
	return 0
}

// getMedianRange returns the two middle wall clocks among the count that were read lately and not
// before since. They are the same clock if count is odd.
func (c *Clock) getMedianRange(now, since time.Duration) (lowerMs, upperMs int64, count int) {
	c.sorted = append(c.sorted[:0], c.wallOffsetMs)
	for _, sample := range c.samples {
		if sample.sentAt >= max(since, now-sampleLifetime) {
			c.sorted = append(c.sorted, sample.WallMs-sample.sentAt.Milliseconds())
		}
	}
	slices.Sort(c.sorted)
	count = len(c.sorted)
	return now.Milliseconds() + c.sorted[(count-1)/2], now.Milliseconds() + c.sorted[count/2], count
}

func (c *Clock) start(now, elapsed time.Duration) {
	isStable := func(medianMs int64) bool {
		changeMs := medianMs - now.Milliseconds() - c.stableOffsetMs
		return max(changeMs, -changeMs) <= startToleranceMs
	}
	// After a pause of this process, the first readings come from a backlog of unknown age.
	if _, upperMs, count := c.getMedianRange(now, 0); count != c.stableCount || !isStable(upperMs) || elapsed > startDelay/2 {
		c.stableCount, c.stableOffsetMs, c.stableSince = count, upperMs-now.Milliseconds(), now
	}
	// Readings from well after stableSince confirm it: an older one may predate a clock's repair.
	waited := now - c.stableSince
	lowerMs, upperMs, count := c.getMedianRange(now, max(c.stableSince, now-startDelay)+startDelay/2)
	hasMajority := count >= 3 && waited >= startDelay || count == 2 && waited >= pairStartDelay && upperMs-lowerMs <= pairToleranceMs
	if hasMajority && isStable(upperMs) {
		c.synchronize(now, time.Duration(upperMs+c.state.LeadMs)*time.Millisecond)
		c.stepDeadline = now + stepPeriod
	}
}

// correctOffset corrects only an error that both middle clocks agree on: with two nodes up, one is correct.
func (c *Clock) correctOffset(now, elapsed time.Duration) (refusedStepMs int64) {
	lowerMs, upperMs, count := c.getMedianRange(now, 0)
	timeMs := c.GetTimeMs(now)
	errorMs := min(max(timeMs, lowerMs), upperMs) - timeMs
	if count < 2 || elapsed > sampleLifetime {
		c.startWindow(now)
		return 0
	}
	// Slewing toward clocks that are far ahead would take as long to undo as their fault lasts.
	if errorMs <= stepThresholdMs {
		c.offset += time.Duration(cmp.Compare(errorMs, 0)) * elapsed / slewDivisor
	}
	c.minErrorMs, c.maxErrorMs = min(c.minErrorMs, errorMs), max(c.maxErrorMs, errorMs)
	if now-c.windowStart < errorWindow {
		return 0
	}
	if c.stepAge == 0 || c.minErrorMs < c.stepMs {
		c.stepMs = c.minErrorMs
	}
	if c.stepAge += now - c.windowStart; c.minErrorMs <= stepThresholdMs {
		c.stepAge = 0
	} else if c.stepAge >= stepDelay {
		if c.stepAge = 0; now < c.stepDeadline {
			c.Advance(now, timeMs+min(c.stepMs, errorMs))
		} else {
			refusedStepMs = c.stepMs
		}
	}
	if count >= 3 {
		c.state.LeadMs = max(0, -c.maxErrorMs)
	}
	c.startWindow(now)
	return refusedStepMs
}

func (c *Clock) startWindow(now time.Duration) {
	c.minErrorMs, c.maxErrorMs, c.windowStart = math.MaxInt64, math.MinInt64, now
}

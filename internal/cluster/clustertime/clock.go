// Package clustertime keeps one node's copy of cluster time: Unix time that never decreases and
// that no single wall clock can move. It performs no I/O.
//
// Cluster time runs on the monotonic clock. Every message carries the sender's cluster time and
// the receiver adopts it if it is later, so connected nodes differ by one network delay at most.
// Wall clocks count only through their median.
package clustertime

import (
	"slices"
	"time"
)

const (
	// slewDivisor limits the correction to 400 ppm, which leaves 100 ppm for the oscillator.
	slewDivisor = 2500
	// stepThresholdMs is the largest error that is slewed. It exceeds the skew between correct
	// clocks, because a wrong third clock makes either correct one the median.
	stepThresholdMs = 2000
	// stepDelay exceeds sampleLifetime, so that faults on two nodes in turn never form a majority.
	stepDelay      = 5 * time.Second
	sampleLifetime = time.Second
	// startDelay lets a synchronized peer be heard before the wall clocks decide.
	startDelay = 250 * time.Millisecond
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
	WallMs int64
	// Time is cluster time since the Unix epoch, or 0 if the sender is not synchronized.
	Time time.Duration
}

// sample is a wall clock as an offset from the local monotonic clock.
type sample struct {
	offsetMs   int64
	receivedAt time.Duration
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
	// sampleCount wall clocks have been known since sampleCountSince.
	sampleCount      int
	sampleCountSince time.Duration
	// inRangeAt is when the error was last within stepThresholdMs, or unknown.
	inRangeAt time.Duration
}

// New returns a clock that is not synchronized yet.
func New(state State, now time.Duration, wallMs int64) *Clock {
	return &Clock{state: state, samples: map[string]sample{}, lastTick: now, wallOffsetMs: wallMs - now.Milliseconds()}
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

// GetReading returns what to put in a message.
func (c *Clock) GetReading(now time.Duration) Reading {
	reading := Reading{WallMs: now.Milliseconds() + c.wallOffsetMs}
	if c.synchronized {
		reading.Time = now + c.offset
	}
	return reading
}

// Observe takes the reading in a message from peer.
func (c *Clock) Observe(now time.Duration, peer string, reading Reading) {
	c.samples[peer] = sample{offsetMs: reading.WallMs - now.Milliseconds(), receivedAt: now}
	if reading.Time > 0 {
		c.synchronize(now, reading.Time)
	}
}

// Advance moves cluster time up to timeMs, which is known to have passed.
func (c *Clock) Advance(now time.Duration, timeMs int64) {
	c.state.FloorMs = max(c.state.FloorMs, timeMs)
	if c.synchronized {
		c.offset = max(c.offset, time.Duration(timeMs)*time.Millisecond-now)
	}
}

func (c *Clock) synchronize(now, clusterTime time.Duration) {
	if !c.synchronized {
		c.synchronized, c.inRangeAt = true, now
		c.offset = time.Duration(c.state.FloorMs)*time.Millisecond - now
	}
	c.offset, c.confirmedAt = max(c.offset, clusterTime-now), now
}

// Tick steers cluster time toward the median wall clock.
func (c *Clock) Tick(now time.Duration, wallMs int64) {
	elapsed := now - c.lastTick
	c.lastTick, c.wallOffsetMs = now, wallMs-now.Milliseconds()
	lowerMs, upperMs := c.getMedianRange(now)
	if c.synchronized {
		c.steer(now, elapsed, lowerMs, upperMs)
		return
	}
	waited := now - c.sampleCountSince
	if c.sampleCount >= 3 && waited >= startDelay ||
		c.sampleCount == 2 && waited >= pairStartDelay && upperMs-lowerMs <= pairToleranceMs {
		c.synchronize(now, time.Duration(upperMs+c.state.LeadMs)*time.Millisecond)
	}
}

// getMedianRange returns the two middle wall clocks, which are the same one if the count is odd.
func (c *Clock) getMedianRange(now time.Duration) (lowerMs, upperMs int64) {
	c.sorted = append(c.sorted[:0], c.wallOffsetMs)
	for _, sample := range c.samples {
		if now-sample.receivedAt <= sampleLifetime {
			c.sorted = append(c.sorted, sample.offsetMs)
		}
	}
	slices.Sort(c.sorted)
	count := len(c.sorted)
	if count != c.sampleCount {
		c.sampleCount, c.sampleCountSince = count, now
	}
	return now.Milliseconds() + c.sorted[(count-1)/2], now.Milliseconds() + c.sorted[count/2]
}

// steer corrects only an error that both middle clocks agree on: with two nodes up, one is correct.
func (c *Clock) steer(now, elapsed time.Duration, lowerMs, upperMs int64) {
	if c.sampleCount < 2 {
		c.inRangeAt = now
		return
	}
	timeMs := c.GetTimeMs(now)
	errorMs := min(max(timeMs, lowerMs), upperMs) - timeMs
	if max(errorMs, -errorMs) <= stepThresholdMs {
		c.inRangeAt = now
	} else if now-c.inRangeAt < stepDelay {
		return
	}
	switch {
	case errorMs > stepThresholdMs:
		c.Advance(now, timeMs+errorMs)
	case errorMs > 0:
		c.offset += elapsed / slewDivisor
	case errorMs < 0:
		c.offset -= elapsed / slewDivisor
	}
	if c.sampleCount >= 3 {
		c.state.LeadMs = max(0, -errorMs)
	}
}

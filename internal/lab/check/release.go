package check

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// heldTimesPeriod is the number of lag samples after which a subscriber publishes its as-of times again.
const heldTimesPeriod = 10

// deviceTimes holds the as-of times of one device's values. It is immutable once published.
type deviceTimes struct {
	// laneMs is the oldest of the lanes' newest times.
	laneMs    int64
	channelMs []int64
}

// pendingRelease holds, per device, the least times of all subscribers at timeMs, or nil if they are unknown.
type pendingRelease struct {
	timeMs  int64
	devices []*deviceTimes
}

func (c *Client) publishHeldTimes(device int, laneMs int64) {
	times := &deviceTimes{laneMs, make([]int64, len(c.checker.devices[device].Channels))}
	for channel := range times.channelMs {
		times.channelMs[channel] = c.held[c.checker.firstStreams[device]+channel].asOfMs
	}
	c.heldTimes[device].Store(times)
}

// ReleaseTruth frees the readings that are older than the values which every subscriber held delayMs before nowMs, so
// a read may be in flight for that long. A reading need not reach any subscriber: its device can have missed or lost
// it. The goroutine that records the truth calls it; afterwards CheckHistory needs a Truth that was recorded again.
func (c *Checker) ReleaseTruth(nowMs, delayMs int64) {
	c.pendingReleases = append(c.pendingReleases, pendingRelease{nowMs, c.findLeastHeldTimes()})
	for len(c.pendingReleases) > 0 && c.pendingReleases[0].timeMs+delayMs <= nowMs {
		for device, times := range c.pendingReleases[0].devices {
			if times != nil && times.laneMs != never {
				c.devices[device].release(times)
			}
		}
		c.pendingReleases = slices.Delete(c.pendingReleases, 0, 1)
	}
}

func (c *Checker) findLeastHeldTimes() []*deviceTimes {
	c.mutex.Lock()
	clients := c.clients
	c.mutex.Unlock()
	least := make([]*deviceTimes, len(c.devices))
	for _, client := range clients {
		for _, device := range client.followed {
			if least[device] == nil {
				channelCount := len(c.devices[device].Channels)
				least[device] = &deviceTimes{math.MaxInt64, slices.Repeat([]int64{math.MaxInt64}, channelCount)}
			}
			held := client.heldTimes[device].Load()
			if held == nil {
				held = &deviceTimes{laneMs: never}
			}
			least[device].laneMs = min(least[device].laneMs, held.laneMs)
			for channel, asOfMs := range held.channelMs {
				least[device].channelMs[channel] = min(least[device].channelMs[channel], asOfMs)
			}
		}
	}
	return least
}

// release drops the rows before held.laneMs. Of their readings it keeps those from the channel's held time on.
func (t *Truth) release(held *deviceTimes) {
	next := *t.window.Load()
	count := next.findIndex(held.laneMs)
	next.released = slices.Clone(next.released)
	for channel, heldMs := range held.channelMs {
		kept := next.released[channel]
		for len(kept) > 0 && kept[0].timeMs < heldMs {
			kept = kept[1:]
		}
		// Clients read the former slice without a lock.
		kept = slices.Clip(kept)
		for index := next.findIndex(heldMs); index < count; index++ {
			if next.rows[index].qualities[channel] != schema.Absent {
				kept = append(kept, next.rows[index].getReading(channel))
			}
		}
		next.released[channel] = kept
	}
	next.rows = slices.Clone(next.rows[count:])
	t.window.Store(&next)
}

// ReleaseSuperseded calls Truth.ReleaseSuperseded for every device.
func (c *Checker) ReleaseSuperseded(fromMs, toMs int64) {
	for _, device := range c.devices {
		device.ReleaseSuperseded(fromMs, toMs)
	}
}

// ReleaseSuperseded frees the rows from fromMs, inclusive, to toMs, exclusive, except those with a
// channel's newest reading among them.
func (t *Truth) ReleaseSuperseded(fromMs, toMs int64) {
	next := *t.window.Load()
	start, end := next.findIndex(fromMs), next.findIndex(toMs)
	if start >= end {
		return
	}
	var kept []row
	hasReading := make([]bool, len(t.Channels))
	for _, candidate := range slices.Backward(next.rows[start:end]) {
		isNewest := false
		for channel, quality := range candidate.qualities {
			if quality != schema.Absent && !hasReading[channel] {
				hasReading[channel], isNewest = true, true
			}
		}
		if isNewest {
			kept = append(kept, candidate)
		}
	}
	slices.Reverse(kept)
	next.rows = slices.Concat(next.rows[:start], kept, next.rows[end:])
	t.window.Store(&next)
}

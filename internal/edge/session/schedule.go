package session

import (
	"hash/fnv"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"
)

// Never is the deadline of a Sender that has nothing to do until its next input.
const Never = time.Duration(math.MaxInt64)

// getPhase returns a device's offset within every frame interval, as a fraction of 2^64. A
// trailing number is multiplied by the golden ratio, which spreads any run of consecutive
// numbers more evenly than a hash does.
func getPhase(name string) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	prefix := strings.TrimRight(name, "0123456789")
	number, _ := strconv.ParseUint(name[len(prefix):], 10, 64)
	digest := fnv.New64a()
	digest.Write([]byte(prefix))
	return (digest.Sum64() + number) * goldenRatio
}

// grid places a device's slots on the timeline, which agrees with that of the other devices.
type grid struct {
	phase    uint64
	offsetMs int64
}

// getNextSlot returns the first slot after the monotonic time after, at most interval later.
func (g grid) getNextSlot(after, interval time.Duration) time.Duration {
	intervalMs := interval.Milliseconds()
	if intervalMs == 0 {
		return after
	}
	phaseMs, _ := bits.Mul64(g.phase, uint64(intervalMs))
	elapsedMs := ((after.Milliseconds()+g.offsetMs-int64(phaseMs))%intervalMs + intervalMs) % intervalMs
	return after.Truncate(time.Millisecond) + time.Duration(intervalMs-elapsedMs)*time.Millisecond
}

// schedule decides when a lane's buffered rows become a frame.
type schedule struct {
	interval time.Duration
	// due is the slot of the buffered rows, or Never. firstAt is when the first of them arrived.
	due, firstAt time.Duration
	// usedSlot is the slot of the last frame, which may have left before it.
	usedSlot time.Duration
	// period is the smoothed distance between the timestamps of consecutive rows.
	period     time.Duration
	lastTimeMs int64
}

// observeRow updates the period. A gap counts little, so that one does not make a fast lane
// look slow.
func (s *schedule) observeRow(timeMs int64) {
	distance := time.Duration(min(max(timeMs-s.lastTimeMs, 0), time.Hour.Milliseconds())) * time.Millisecond
	if s.lastTimeMs != 0 && s.period == 0 {
		s.period = distance
	} else if s.lastTimeMs != 0 {
		s.period += (min(distance, 2*s.period+time.Millisecond) - s.period) / 4
	}
	s.lastTimeMs = timeMs
}

// assignSlot gives the first buffered row a slot.
func (s *schedule) assignSlot(now time.Duration, slots grid) {
	if s.due == Never {
		// The margin keeps a small shift of the grid from yielding the used slot again.
		s.due, s.firstAt = min(slots.getNextSlot(max(now, s.usedSlot+s.interval/8), s.interval), now+s.interval), now
	}
}

// isLastRowOfSlot reports whether the next row is expected only after the slot. Waiting for the
// slot would then add lag and a timer, and gain nothing.
func (s *schedule) isLastRowOfSlot(now time.Duration) bool {
	return s.interval <= s.period+s.period/8 || now+s.period > s.due
}

// setInterval moves buffered rows to a slot of the new interval. Flushing them at once would
// make every device send at the same moment, when the link is busiest.
func (s *schedule) setInterval(now, interval time.Duration, slots grid) {
	if interval == s.interval {
		return
	}
	if s.due != Never {
		s.due = min(slots.getNextSlot(now, interval), max(s.due, s.firstAt+interval))
	}
	s.interval, s.usedSlot = interval, min(s.usedSlot, now)
}

// releaseSlot records that the buffer is empty again.
func (s *schedule) releaseSlot() {
	if s.due != Never {
		s.usedSlot, s.due = s.due, Never
	}
}

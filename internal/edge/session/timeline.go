package session

import (
	"cmp"
	"math"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// maxUnmappedOffsetCount bounds the memory of timeline.unmappedRowCounts.
	maxUnmappedOffsetCount = 4096
	// withdrawalMargin covers the rounding of a heartbeat's times to milliseconds.
	withdrawalMargin = 5 * time.Millisecond
	toleranceMs      = int64(clock.Tolerance / time.Millisecond)
)

// timeline maps the monotonic clock to timestamps and to cluster time. An offset is a Unix time
// minus the monotonic time, in milliseconds.
type timeline struct {
	// offsetMs gives the timestamps of Write. It comes from the wall clock until mapped.
	offsetMs int64
	// adjustments holds the newest small changes of offsetMs. newestSampledAt is the latest time of a WriteSampled.
	adjustments     []adjustment
	newestSampledAt time.Duration
	// cluster bounds cluster time of era, once mapped.
	mapped  bool
	era     clock.Era
	cluster clock.Interval
	// maxDelay is heard.maxDelay at the last update of cluster, which cluster time can exceed by it.
	maxDelay time.Duration
	// gatewayLeadMs is how far the wall clock of the gateway is ahead of the lower bound of cluster time.
	gatewayLeadMs int64
	// heard is what the latest heartbeats say. It becomes the mapping of a new era once it has settled.
	heard heardTime
	// isSuperseded means that a heartbeat since the mapping has named another era.
	isSuperseded bool
	// callerOffsetMs is that of the caller's last timestamp. callerWallOffsetMs is the wall clock as
	// the caller may have read it: a step of the wall clock counts only if the timestamps followed it.
	callerOffsetMs, callerWallOffsetMs int64
	// unmappedRowCounts counts the caller's rows before the first mapping by their offset, rounded
	// down to a multiple of toleranceMs.
	unmappedRowCounts map[int64]uint64
}

// heardTime bounds cluster time of era. jumpedAt is when a heartbeat last raised it by more than
// clock.Tolerance.
type heardTime struct {
	era      clock.Era
	interval clock.Interval
	jumpedAt time.Duration
	// maxDelay is the longest that the last heartbeat can have travelled, less what interval includes of that.
	maxDelay time.Duration
	// gateway is interval from the heartbeats of the present connection alone.
	gateway clock.Interval
	// leastWidth is that of the narrowest interval of the era, or 0.
	leastWidth time.Duration
}

// mappingChange is the effect of a heartbeat on a timeline.
type mappingChange struct {
	// isFirst holds for the first mapping, and isNewEra for one that replaces a mapping.
	isFirst, isNewEra bool
	// stepMs is the change of the timeline's offset, unless that was only slewed.
	stepMs int64
}

func newTimeline(now time.Duration, wallMs int64) timeline {
	offsetMs := wallMs - now.Milliseconds()
	return timeline{
		offsetMs: offsetMs, callerOffsetMs: offsetMs, callerWallOffsetMs: offsetMs,
		unmappedRowCounts: map[int64]uint64{},
	}
}

func getMagnitude(value int64) int64 { return max(value, -value) }

// isCurrent reports whether the mapping is of the era that the heartbeats name.
func (t *timeline) isCurrent() bool { return t.mapped && !t.isSuperseded }

func (t *timeline) getTimeMs(at time.Duration) int64 {
	// UnixMilli rounds down, also a negative at, which precedes the process's start.
	return time.Unix(0, int64(at)).UnixMilli() + t.offsetMs
}

// getLowerMs returns a cluster time from which the age of an event at monotonic time at is never
// underestimated.
func (t *timeline) getLowerMs(at time.Duration) int64 {
	return t.cluster.Extrapolate(at).Lower.Milliseconds()
}

// isFuture reports whether timeMs was certainly more than clock.MaxSkew ahead at monotonic time at. Until a new era
// is mapped, it must be ahead of both eras.
func (t *timeline) isFuture(timeMs int64, at time.Duration) bool {
	upper := t.cluster.Extrapolate(at).Upper + t.maxDelay
	if t.isSuperseded {
		upper = max(upper, t.heard.interval.Extrapolate(at).Upper+t.heard.maxDelay)
	}
	return t.mapped && clock.IsFuture(timeMs, upper.Milliseconds())
}

// observeHeartbeat refines the mapping, and steers the timeline toward cluster time.
func (t *timeline) observeHeartbeat(now time.Duration, wallMs int64, heartbeat *lan.Heartbeat) mappingChange {
	if heartbeat.ClusterTimeLowerMs == 0 {
		return mappingChange{}
	}
	t.isSuperseded = t.isSuperseded || t.mapped && heartbeat.Era != t.era
	change := mappingChange{isFirst: !t.mapped, isNewEra: t.isSuperseded}
	t.heard.observe(now, heartbeat)
	// Heartbeats that waited in the socket while this process was paused arrive together, oldest
	// first. A new mapping can step the timeline back, so it waits for the end of them.
	if (change.isFirst || change.isNewEra) && now-t.heard.jumpedAt < clock.Tolerance {
		return mappingChange{}
	}
	// A timeline that seems ahead may be right, and the heartbeat late.
	timeMs := t.getTimeMs(now)
	leadMs := timeMs - t.heard.interval.Upper.Milliseconds() - toleranceMs
	if heartbeat.DeviceTimeMs == 0 && (change.isFirst || change.isNewEra) && leadMs > 0 {
		return mappingChange{}
	}
	t.mapped, t.isSuperseded = true, false
	t.era, t.cluster, t.maxDelay = t.heard.era, t.heard.interval, t.heard.maxDelay
	t.gatewayLeadMs = heartbeat.WallMs - heartbeat.ClusterTimeLowerMs

	// A wall clock within the interval is more precise than the midpoint of a link's round trip.
	targetMs := t.cluster.GetMidpointMs()
	if t.cluster.Contains(wallMs) {
		targetMs = wallMs
	}
	isBehind := timeMs < targetMs && !t.cluster.Contains(timeMs)
	switch {
	case getMagnitude(targetMs-timeMs) <= toleranceMs:
	case !change.isFirst && !change.isNewEra && t.heard.hasWidened() && t.cluster.Contains(timeMs):
		// The wider interval can admit a wall clock that the narrower one has refuted.
	case 0 < leadMs && leadMs <= t.maxDelay.Milliseconds():
	case change.isFirst || isBehind || t.isFuture(timeMs, now):
		change.stepMs = targetMs - timeMs
		t.offsetMs += change.stepMs
		if !change.isFirst && !exceedsMaxSkew(change.stepMs) {
			t.recordAdjustment(now, change.stepMs)
		}
	default:
		slewMs := int64(cmp.Compare(targetMs, timeMs))
		t.offsetMs += slewMs
		t.recordAdjustment(now, slewMs)
	}
	return change
}

func (h *heardTime) observe(now time.Duration, heartbeat *lan.Heartbeat) {
	uncertainty := time.Duration(heartbeat.UncertaintyMs) * time.Millisecond
	received := clock.NewInterval(now, heartbeat.ClusterTimeLowerMs, uncertainty)
	if heartbeat.Era != h.era {
		h.era, h.interval = heartbeat.Era, clock.Interval{}
		h.gateway, h.leastWidth = h.interval, 0
	}
	if received.Lower-h.interval.Extrapolate(now).Lower > clock.Tolerance {
		h.jumpedAt = now
	}
	h.interval, h.gateway = h.interval.CompensateDelay(received), h.gateway.CompensateDelay(received)
	// A heartbeat cannot have been delayed by more than maxDelay, so the gateway has withdrawn a bound, as it does for
	// a refuted min_delay.
	maxDelay := now - time.Duration(heartbeat.DeviceTimeMs)*time.Millisecond
	if heartbeat.DeviceTimeMs != 0 && h.gateway.Lower-received.Lower > max(maxDelay, 0)+withdrawalMargin {
		h.interval, h.gateway, h.leastWidth = received, received, 0
	}
	if heartbeat.DeviceTimeMs != 0 {
		h.maxDelay = max(maxDelay-(h.interval.Lower-received.Lower), 0)
	}
	h.leastWidth = min(cmp.Or(h.leastWidth, uncertainty), uncertainty)
}

// hasWidened reports whether an earlier interval was more precise than the present one, as it is after an outage.
func (h *heardTime) hasWidened() bool {
	return h.interval.Upper-h.interval.Lower > h.leastWidth+clock.Tolerance
}

// observeCaller notes a timestamp that the caller supplied.
func (t *timeline) observeCaller(now time.Duration, wallMs, timeMs int64) {
	jumpMs := timeMs - now.Milliseconds() - t.callerOffsetMs
	stepMs := wallMs - now.Milliseconds() - t.callerWallOffsetMs
	if stepMs <= toleranceMs || getMagnitude(jumpMs-stepMs) <= getMagnitude(jumpMs) {
		t.callerWallOffsetMs += stepMs
	}
	t.callerOffsetMs += jumpMs
	if !t.mapped && len(t.unmappedRowCounts) < maxUnmappedOffsetCount {
		t.unmappedRowCounts[t.callerOffsetMs-t.callerOffsetMs%toleranceMs]++
	}
}

// takeUnmappedFutureCount returns, at the first mapping, how many of the caller's rows so far were future.
func (t *timeline) takeUnmappedFutureCount(now time.Duration) (futureCount uint64) {
	for offsetMs, rowCount := range t.unmappedRowCounts {
		if t.isFuture(now.Milliseconds()+offsetMs, now) {
			futureCount += rowCount
		}
	}
	t.unmappedRowCounts = nil
	return futureCount
}

// getLeadMs returns the ClockErrorMs that a row needs. A row is sampled no later than it is
// written, and a caller's timestamp may come from the wall clock, however wrong that is.
func (t *timeline) getLeadMs(timeMs int64, writtenAt time.Duration, isCallerTime bool) int64 {
	lowerMs := t.getLowerMs(writtenAt)
	leadMs := max(timeMs, t.getTimeMs(writtenAt)) - lowerMs
	wallLeadMs := writtenAt.Milliseconds() + t.callerWallOffsetMs - lowerMs
	if isCallerTime {
		leadMs = max(leadMs, wallLeadMs)
	}
	return max(leadMs, 0)
}

const (
	// clockErrorHeadroomMs is added at each change of ClockErrorMs, so that jitter causes no more.
	clockErrorHeadroomMs = 24
	// clockErrorWindow is how long ClockErrorMs must have been too high before it is lowered,
	// unless the excess is above clockErrorExcessMs.
	clockErrorWindow   = 30 * time.Second
	clockErrorExcessMs = 300
)

// clockError is a lane's ClockErrorMs. It changes rarely, because each change costs link bytes.
type clockError struct {
	valueMs      int64
	windowStart  time.Duration
	windowPeakMs int64
}

// getUpperBound returns a value of at least leadMs.
func (c *clockError) getUpperBound(now time.Duration, leadMs int64) uint32 {
	c.windowPeakMs = max(c.windowPeakMs, leadMs)
	if leadMs > c.valueMs || leadMs < c.valueMs-clockErrorExcessMs {
		c.valueMs = leadMs + clockErrorHeadroomMs
	}
	if now-c.windowStart >= clockErrorWindow {
		if c.windowPeakMs < c.valueMs-3*clockErrorHeadroomMs {
			c.valueMs = c.windowPeakMs + clockErrorHeadroomMs
		}
		c.windowStart, c.windowPeakMs = now, leadMs
	}
	return uint32(min(c.valueMs, math.MaxUint32))
}

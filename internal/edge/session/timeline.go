package session

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// driftPerMillion covers cluster time running 500 ppm slow and the local oscillator's error.
	driftPerMillion = 700
	// agreementToleranceMs is how far outside the measured interval of cluster time the wall
	// clock may be and still count as right.
	agreementToleranceMs = 100
	// futureToleranceMs is how far past that interval a timestamp may be and still become live.
	futureToleranceMs = 250
	// slewThresholdMs and stepThresholdMs are the errors from which the timeline is corrected by
	// 1 ms per heartbeat, and at once. It steps only forward.
	slewThresholdMs = 50
	stepThresholdMs = 1000
	// maxCallerLeadMs limits the wall clock error that is charged to a caller's timestamps. A
	// caller that used a clock any further ahead would have its timestamps refused as future.
	maxCallerLeadMs = 60_000
	// Cluster time never decreases, unless shore is reinstalled. A mapping is replaced if this many
	// consecutive heartbeats, which no socket buffer holds, fall this far below it.
	resetHeartbeatCount = 300
	resetDistanceMs     = 10_000
	// sharedWallErrorMs is how long before this start an earlier start's unmapped rows may lie and
	// still be taken to share its wall clock error.
	sharedWallErrorMs = 7 * 24 * 3600 * 1000
)

// timeline maps the monotonic clock to timestamps and to a lower bound of cluster time.
// An offset is a Unix time minus the monotonic time, in milliseconds.
type timeline struct {
	// offsetMs gives the timestamps of Write. It comes from the wall clock until mapped.
	offsetMs int64
	startMs  int64
	mapped   bool
	// mappingCount exceeds 1 once cluster time has gone back.
	mappingCount int
	// Cluster time was at least anchorClusterMs at monotonic time anchorAt.
	anchorAt          time.Duration
	anchorClusterMs   int64
	uncertaintyMs     int64
	lowHeartbeatCount int
	// callerWallOffsetMs is the wall clock as the caller of WriteAt may have read it: a step of the
	// wall clock counts only if the caller's timestamps followed it.
	callerWallOffsetMs int64
	callerOffsetMs     int64
}

func newTimeline(now time.Duration, wallMs int64) timeline {
	offsetMs := wallMs - now.Milliseconds()
	return timeline{offsetMs: offsetMs, startMs: wallMs, callerWallOffsetMs: offsetMs, callerOffsetMs: offsetMs}
}

func getMagnitude(value int64) int64 { return max(value, -value) }

func (t *timeline) getTimeMs(at time.Duration) int64 { return at.Milliseconds() + t.offsetMs }

func (t *timeline) getDriftMs(at time.Duration) int64 {
	return (at - t.anchorAt).Abs().Milliseconds() * driftPerMillion / 1e6
}

// getLowerMs returns a cluster time from which the age of an event at monotonic time at is never
// underestimated. The constant covers the rounding of both terms.
func (t *timeline) getLowerMs(at time.Duration) int64 {
	return t.anchorClusterMs + (at - t.anchorAt).Milliseconds() - t.getDriftMs(at) - 2
}

func (t *timeline) getUpperMs(at time.Duration) int64 {
	return t.getLowerMs(at) + t.uncertaintyMs + 2*t.getDriftMs(at)
}

func (t *timeline) isFuture(timeMs int64, at time.Duration) bool {
	return t.mapped && timeMs > t.getUpperMs(at)+futureToleranceMs
}

// observeHeartbeat refines the mapping. If it starts a new one, it returns the correction of the
// timestamps that were taken before.
func (t *timeline) observeHeartbeat(now time.Duration, wallMs int64, heartbeat *lan.Heartbeat) (shift spool.TimeShift, isNew bool) {
	if heartbeat.ClusterTimeLowerMs == 0 {
		return shift, false
	}
	gainMs := heartbeat.ClusterTimeLowerMs - 2 - t.getLowerMs(now)
	if t.lowHeartbeatCount++; gainMs > -resetDistanceMs {
		t.lowHeartbeatCount = 0
	}
	if isNew = !t.mapped || t.lowHeartbeatCount >= resetHeartbeatCount; isNew || gainMs > 0 {
		t.anchorAt, t.anchorClusterMs, t.lowHeartbeatCount = now, heartbeat.ClusterTimeLowerMs, 0
	}
	if isNew {
		t.mappingCount++
	}
	t.mapped, t.uncertaintyMs = true, int64(heartbeat.UncertaintyMs)

	targetMs, thresholdMs := wallMs, int64(slewThresholdMs)
	if wallMs < t.getLowerMs(now)-agreementToleranceMs || wallMs > t.getUpperMs(now)+agreementToleranceMs {
		targetMs, thresholdMs = t.getLowerMs(now)+t.uncertaintyMs/2, thresholdMs+t.uncertaintyMs/2
	}
	errorMs := targetMs - t.getTimeMs(now)
	if getMagnitude(errorMs) <= slewThresholdMs {
		errorMs = 0
	}
	shift = spool.TimeShift{FromMs: t.startMs - sharedWallErrorMs, ToMs: t.getTimeMs(now), ShiftMs: errorMs}
	if isNew || errorMs > thresholdMs+stepThresholdMs {
		t.offsetMs += errorMs
	} else if getMagnitude(errorMs) > thresholdMs {
		t.offsetMs += errorMs / getMagnitude(errorMs)
	}
	return shift, isNew
}

// observeCaller notes a timestamp that the caller supplied.
func (t *timeline) observeCaller(now time.Duration, wallMs, timeMs int64) {
	jumpMs, stepMs := timeMs-now.Milliseconds()-t.callerOffsetMs, wallMs-now.Milliseconds()-t.callerWallOffsetMs
	if stepMs <= slewThresholdMs || getMagnitude(jumpMs-stepMs) <= getMagnitude(jumpMs) {
		t.callerWallOffsetMs += stepMs
	}
	t.callerOffsetMs += jumpMs
}

// getLeadMs returns the ClockErrorMs that a row needs. A row is sampled no later than it is
// written, and a caller's timestamp may come from the wall clock, however wrong that is.
func (t *timeline) getLeadMs(timeMs int64, writtenAt time.Duration, isCallerTime bool) int64 {
	lowerMs := t.getLowerMs(writtenAt)
	leadMs := max(timeMs, t.getTimeMs(writtenAt)) - lowerMs
	if wallLeadMs := writtenAt.Milliseconds() + t.callerWallOffsetMs - lowerMs; isCallerTime && wallLeadMs <= maxCallerLeadMs {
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

// Package load turns a twin's shortage of CPU into a link.LoadLevel. It performs no I/O and reads no clock;
// journal/decisions/shore-overload.md has the measurements behind its constants.
package load

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// Interval is the time between calls of Controller.Update.
const Interval = 100 * time.Millisecond

const (
	// targetOccupancy leaves slack for bursts, and for a replica that has to catch up.
	targetOccupancy = 0.85
	// smoothingTime spreads the burst of one scan of all sources over the rest of its second.
	smoothingTime = 500 * time.Millisecond
	// occupancyGain is the stages per second by which each unit of occupancy above the target raises the level.
	occupancyGain = 10
	// Lanes give way only while entries wait for over maxDelay. The delay's error counts the further multiples of it,
	// up to maxDelayError.
	maxDelay, maxDelayError = 100 * time.Millisecond, 3
	// responseTime is how long the stages before shedding take to show: the time until each lane's next frame.
	responseTime = 8 * time.Second
	// Beyond staleDelay, High is stale until the backlog has drained. The level then rises by staleGain stages per
	// second at least, through every stage.
	staleDelay, staleGain = 1500 * time.Millisecond, 1
	// Lanes answer a falling level seconds late, so its fall can bring the overload back. Each such relapse, after a
	// fall of minRelapseFall stages, multiplies the time that further ones take by relapseFactor, up to maxSlowdown.
	// That factor halves in each slowdownHalfLife, and applies within slowdownRange stages of the relapse.
	minRelapseFall, relapseFactor, maxSlowdown = 0.25, 8, 32
	slowdownHalfLife, slowdownRange            = 30 * time.Second, 1
	// A slow fall keeps backfill stopped after the overload has ended, so it needs a delay that threatens High.
	minSlowdownDelay = 500 * time.Millisecond
)

// getDelayGain returns the stages per second by which each unit of the delay's error raises the level. Each change of a
// lane costs shore several frames' time, and shedding saves little more than the stages before it, so it comes slowly.
func getDelayGain(stage link.LoadStage) float64 {
	switch {
	case stage < link.StageDecimateLow:
		return 5
	case stage < link.StageShedLow:
		return 2
	}
	return 0.05
}

// Controller holds the level at which the occupancy stays at its target. The zero value has level 0.
type Controller struct {
	// stage is the level in stages.
	stage float64
	// occupancy and delay, in seconds, are smoothed.
	occupancy, delay float64
	// timeAtShedding is how long the level has been within a stage of link.StageShedLow, or above.
	timeAtShedding time.Duration
	// peakStage is the stage after the last rise that a delay has caused. slowdown counts from 1 on.
	peakStage, relapseStage, slowdown float64
	// hasThreatenedHigh means that a delay has exceeded minSlowdownDelay since backfill was last allowed.
	hasThreatenedHigh bool
}

// Update takes the next sample. It counts as one Interval however late it is, so a pause of the process adds nothing.
func (c *Controller) Update(sample Sample) {
	const weight = float64(Interval) / float64(smoothingTime)
	// A backlog that shrinks shows that the level is high enough already.
	isDraining := sample.Delay.Seconds() < c.delay
	c.occupancy += (sample.Occupancy - c.occupancy) * weight
	c.delay += (sample.Delay.Seconds() - c.delay) * weight
	if c.timeAtShedding += Interval; c.stage < float64(link.StageShedLow-1) {
		c.timeAtShedding = 0
	}
	c.slowdown *= math.Exp2(-float64(Interval) / float64(slowdownHalfLife))
	c.hasThreatenedHigh = c.hasThreatenedHigh || sample.Delay > minSlowdownDelay
	excess := c.occupancy - targetOccupancy
	delayError := min(float64(sample.Delay)/float64(maxDelay)-1, maxDelayError)
	rate := getDelayGain(link.LoadStage(c.stage)) * delayError
	if excess > 0 {
		c.raise(occupancyGain*excess, link.StageDecimateLow)
	}
	switch {
	case excess < 0 && (!sample.IsSaturated() || delayError <= 0):
		// The square makes the level creep up to the limit, and drop quickly once the load has gone.
		c.lower(excess * excess)
	case sample.IsCatchingUp && c.stage <= float64(link.StageDecimateLow):
		// No lane was degraded in these entries, so the whole load fits, and the backlog is that of a pause or a cut.
	case excess >= 0 && sample.Delay > staleDelay:
		c.degradeLanes(max(rate, staleGain), link.LoadStageCount)
	case delayError <= 0 || isDraining:
	case excess < 0:
		// This may be the start of an overload, which the smoothing would show a second late, or only a burst.
		c.raise(rate, link.StageDecimateLow)
	case c.timeAtShedding < responseTime:
		c.degradeLanes(rate, link.StageShedLow)
	default:
		c.degradeLanes(rate, link.LoadStageCount)
	}
}

// degradeLanes is raise for an overload that delays entries.
func (c *Controller) degradeLanes(rate float64, limit link.LoadStage) {
	if c.stage < c.peakStage-minRelapseFall {
		c.relapseStage, c.slowdown = c.stage, min(max(c.slowdown, 1)*relapseFactor, maxSlowdown)
	}
	c.raise(rate, limit)
	c.peakStage = c.stage
}

// lower subtracts one Interval at rate stages per second.
func (c *Controller) lower(rate float64) {
	isNearRelapse := c.stage > float64(link.StageDecimateLow) && math.Abs(c.stage-c.relapseStage) < slowdownRange
	if isNearRelapse && c.hasThreatenedHigh {
		rate /= max(c.slowdown, 1)
	} else if c.stage < float64(link.StageLengthenFrames) {
		c.peakStage, c.hasThreatenedHigh = 0, false
	}
	c.stage = max(c.stage-rate*Interval.Seconds(), 0)
}

// raise adds one Interval at rate stages per second, up to the start of limit.
func (c *Controller) raise(rate float64, limit link.LoadStage) {
	c.stage = max(c.stage, min(c.stage+rate*Interval.Seconds(), float64(limit)))
}

// GetLevel returns the level as of the last Update.
func (c *Controller) GetLevel() link.LoadLevel { return link.LoadLevel(c.stage * link.LevelsPerStage) }

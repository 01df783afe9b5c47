package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// Times are in seconds.
const (
	// High may wait for batchShare of its rows' period, which changes its lag little, or for meteredBatchShare.
	batchShare, meteredBatchShare = 1.0 / 6, 1.0 / 3
	// The lag limit shortens that wait to no less than minSlackDelay, which is also the least on a metered link.
	minSlackDelay = 0.1
	// maxRowPeriod is the period from which the wait no longer grows.
	maxRowPeriod = 1.0
	// From a wait of slowBatchDelay on, Normal and Low have frames of at least slowOtherShare of their lag limits.
	slowBatchDelay, slowOtherShare = 50 * time.Millisecond, 0.2
	// batchResolution is that of the link's timer.
	batchResolution = 10 * time.Millisecond
)

// getRowPeriod returns the time between the rows of a lane, at the mean rate of the highest priority that has rows. It
// is 0 without any.
func (p *plan) getRowPeriod() float64 {
	for _, lanes := range p.input.Lanes {
		var laneCount, rowRate float64
		for _, lane := range lanes {
			if lane.Report.RowRate > 0 {
				laneCount, rowRate = laneCount+1, rowRate+lane.Report.RowRate
			}
		}
		if laneCount > 0 {
			return laneCount / rowRate
		}
	}
	return 0
}

// getSparseBatchDelay returns how long High may wait for a packet to fill while the link has room. On a free link the
// lag limit covers two such waits, because a lost packet's copy travels with the next.
func (p *plan) getSparseBatchDelay() time.Duration {
	period := min(p.getRowPeriod(), maxRowPeriod)
	if period == 0 || p.tierIndex == len(tiers)-1 {
		return 0
	}
	slack := p.deadlines[schema.High] - p.input.AgeExcess.Seconds() - period
	delay := min(period*batchShare, max(slack/2, minSlackDelay))
	if p.input.IsMetered {
		delay = max(min(period*meteredBatchShare, slack), minSlackDelay)
	}
	return convertSeconds(delay).Truncate(batchResolution)
}

// allowForBatching shortens High's interval by what batching adds to a frame and to the detection of its loss.
func (p *plan) allowForBatching(interval float64, delay time.Duration) float64 {
	if delay < slowBatchDelay {
		return interval
	}
	shortest := p.limits[schema.High].Seconds() / shortIntervalRange
	return min(interval, max(p.maxIntervals[schema.High]-2*delay.Seconds(), shortest))
}

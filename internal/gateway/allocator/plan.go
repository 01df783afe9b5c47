package allocator

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// reportTimeout is the age from which a report counts as no demand, because its device has stopped.
const reportTimeout = 2 * lan.IdleReportInterval

// sourceDelayWindow exceeds a pause of the devices' writers plus the time until their next reports. The rows of such a
// pause are late, but shorter frames and parity would only burden the punctual rows after them.
const sourceDelayWindow = 1500 * time.Millisecond

const (
	// MinSharingInterval is the interval of High's frames from which the link is short, and all frames of a block share
	// a checksum. Shore then decodes one block at a time.
	MinSharingInterval = 250 * time.Millisecond
	// maxSharingLossRate is the loss up to which High's shorter frames share one too. Each loss then delays many blocks
	// until its copy arrives.
	maxSharingLossRate = 0.025
)

// plan is one allocation in progress. Its times are in seconds, except now.
type plan struct {
	*Allocator
	now   time.Duration
	input *Input
	// maxIntervals holds the longest interval that leaves time for a repair, and deadlines the age at which a
	// lane becomes stale even without a loss.
	maxIntervals, deadlines [schema.PriorityCount]float64
	// repairSlacks holds what a repair leaves of the lag limit, which can be negative.
	repairSlacks [schema.PriorityCount]float64
	demands      [schema.PriorityCount]demand
	horizons     []horizon
	// rate is what the link carries of new frames, and copyRate of High's redundancy, in bytes per second. parityRate
	// is
	// a part of that.
	rate, copyRate, parityRate float64
	// keyframeSize is the sum over the live lanes.
	keyframeSize float64
	hasChanged   bool
}

func newPlan(now time.Duration, allocator *Allocator, input *Input) *plan {
	p := &plan{Allocator: allocator, now: now, input: input}
	for priority, lanes := range input.Lanes {
		limit := p.limits[priority]
		var totalDelay time.Duration
		for _, lane := range lanes {
			totalDelay += min(lane.Report.SourceDelay, limit)
			if !lane.Shed && !p.isSilent(lane) {
				p.keyframeSize += lane.Report.KeyframeSize
			}
		}
		remaining := limit
		if len(lanes) > 0 {
			p.sourceDelays[priority].Record(now, totalDelay/time.Duration(len(lanes)), sourceDelayWindow)
			remaining -= p.sourceDelays[priority].GetValue()
		}
		p.maxIntervals[priority] = input.getMaxInterval(limit, remaining)
		p.repairSlacks[priority] = (remaining - input.RepairTime).Seconds()
		p.deadlines[priority] = max((remaining - input.TransitTime).Seconds(), p.maxIntervals[priority])
	}
	p.horizons = p.listHorizons()
	p.shortenHighInterval()
	p.allowForAgeExcess()
	for priority, lanes := range input.Lanes {
		for _, lane := range lanes {
			p.demands[priority].addLane(p.getDemand(schema.Priority(priority), lane, lane.Step), 1)
		}
	}
	p.copyRate = p.reserveCopies()
	p.rate = input.Rate - p.copyRate
	return p
}

func (p *plan) getDemand(priority schema.Priority, lane *Lane, step lan.Step) (result laneDemand) {
	if step.Shed || p.isSilent(lane) {
		return result
	}
	interval, age := p.maxIntervals[priority], max(p.now-lane.SentTime, time.Millisecond).Seconds()
	result.bucketIndex = min(int(max(1-age/interval, 0)*bucketCount), bucketCount-1)
	result.rate = p.getRate(priority, lane, step)
	var rows lan.LevelCost
	if step.Decimated {
		result.frames.decimatedSize = result.rate * interval
	} else {
		rows = p.getLevelCost(lane, step.Level)
		result.frames = frameCost{
			overhead: (result.rate - rows.Rate) * interval, pastRate: rows.Backlog / age, rate: rows.Rate,
		}
	}
	result.frames.firstSize = lane.Report.KeyframeSize + result.frames.pastRate*max(age-interval, 0)
	// A late frame has the same overhead as a punctual one, and a decimated one the same size.
	result.backlog = lane.Report.KeyframeSize + rows.Backlog + (result.rate-rows.Rate)*min(age, interval)
	return result
}

// getRate returns the bytes per second of a lane at step, with frames of the longest interval.
func (p *plan) getRate(priority schema.Priority, lane *Lane, step lan.Step) float64 {
	if step.Shed || p.isSilent(lane) {
		return 0
	}
	interval := p.maxIntervals[priority]
	if step.Decimated {
		return p.getOverheadRate(priority, lane, interval) + lane.Report.DecimatedSize*getFrameRate(lane, interval)
	}
	return p.getOverheadRate(priority, lane, interval) + lane.Report.Levels[min(step.Level, lane.Report.TopLevel)].Rate
}

func (p *plan) isSilent(lane *Lane) bool { return p.now-lane.ReportTime >= reportTimeout }

// getSpareRate returns the bytes per second that are left below the margin with High at its nominal bounds and the
// other lanes at max_bound. Queued frames and keyframes must leave within the longest interval.
func (p *plan) getSpareRate(decimates bool) float64 {
	rate, size := p.input.Rate*(1-margin), p.keyframeSize
	for priority := range schema.Priority(schema.PriorityCount) {
		size += p.input.Queued[priority]
		for _, lane := range p.input.Lanes[priority] {
			step := getWidenedStep(priority, lane)
			step.Decimated = decimates && lane.AllowsDecimation && priority != schema.High
			rate -= p.getRate(priority, lane, step)
		}
	}
	return rate - size/p.getLongestInterval()
}

// getWidenedStep returns nominal bounds for High, and max_bound for the other priorities.
func getWidenedStep(priority schema.Priority, lane *Lane) lan.Step {
	if priority == schema.High {
		return lan.Step{}
	}
	return lan.Step{Level: lane.Report.TopLevel}
}

// getLevelCost returns the lane's report for level, with the rows that it has written since.
func (p *plan) getLevelCost(lane *Lane, level uint8) lan.LevelCost {
	if p.isSilent(lane) {
		return lan.LevelCost{}
	}
	cost := lane.Report.Levels[min(level, lane.Report.TopLevel)]
	cost.Backlog += cost.Rate * (p.now - lane.ReportTime).Seconds()
	return cost
}

// getOverheadRate returns the bytes per second of a lane's frames that do not depend on their rows.
func (p *plan) getOverheadRate(priority schema.Priority, lane *Lane, interval float64) float64 {
	size := lane.Report.FrameOverhead + p.input.ChunkOverhead
	if p.sharesChecksum(priority, interval) {
		size = max(size-lane.SharedSize, 0)
	}
	return size * getFrameRate(lane, interval)
}

// sharesChecksum reports whether the frames of priority share checksums at an interval of High's frames, in seconds.
func (p *plan) sharesChecksum(priority schema.Priority, interval float64) bool {
	return interval >= MinSharingInterval.Seconds() || priority == schema.High && p.input.LossRate <= maxSharingLossRate
}

// getFrameRate returns a lane's frames per second. A frame holds the whole rows that fit the interval, at least one.
func getFrameRate(lane *Lane, interval float64) float64 {
	const tolerance = 0.1 // of a row, for the error of RowRate
	return lane.Report.RowRate / max(math.Floor(lane.Report.RowRate*interval+tolerance), 1)
}

package allocator

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// reportTimeout is the age from which a report counts as no demand, because its device has stopped.
const reportTimeout = 2 * lan.IdleReportInterval

// MinSharingInterval is the shortest frame interval at which a block's frames share a checksum. With shorter ones the
// link has room, and each loss would delay many blocks.
const MinSharingInterval = 250 * time.Millisecond

// usualBacklogShare is the mean age of Normal and Low lanes, as a share of their longest interval, beyond which they
// use their buffer. Whole frames at that interval would give a half.
const usualBacklogShare = 1.0 / 3

// demand is what lanes of one priority need with frames of the longest interval. It is additive.
type demand struct {
	// rate is in bytes per second. splittableRate is the part that shorter frames can carry as well.
	rate, splittableRate float64
	// backlog is the bytes that have accrued since the lanes' last frames, without keyframeSize.
	backlog, keyframeSize float64
	// nextSizes holds the lanes' shortest next frames by the bucket of their deadline. High's count only once late.
	// followingSizes holds the frames that follow one in the first reliefBucketCount buckets.
	nextSizes, followingSizes [deadlineBucketCount]float64
}

func (d *demand) add(other *demand, sign float64) {
	d.rate += sign * other.rate
	d.splittableRate += sign * other.splittableRate
	d.backlog += sign * other.backlog
	d.keyframeSize += sign * other.keyframeSize
	for index := range deadlineBucketCount {
		d.nextSizes[index] += sign * other.nextSizes[index]
		d.followingSizes[index] += sign * other.followingSizes[index]
	}
}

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
	// demands holds the sum over each priority's lanes at their present steps.
	demands [schema.PriorityCount]demand
	// rate is what the link carries of new frames, and copyRate of High's copies, in bytes per second.
	rate, copyRate float64
	// leastHighRate is what High needs at its cheapest step short of shedding.
	leastHighRate float64
	hasChanged    bool
}

func newPlan(now time.Duration, allocator *Allocator, input *Input) *plan {
	p := &plan{Allocator: allocator, now: now, input: input}
	for priority, lanes := range input.Lanes {
		limit := p.limits[priority]
		var totalDelay time.Duration
		for _, lane := range lanes {
			totalDelay += min(lane.Report.SourceDelay, limit)
		}
		remaining := limit - totalDelay/time.Duration(max(len(lanes), 1))
		p.maxIntervals[priority] = input.getMaxInterval(limit, remaining)
		p.repairSlacks[priority] = (remaining - input.RepairTime).Seconds()
		p.deadlines[priority] = max((remaining - input.TransitTime).Seconds(), p.maxIntervals[priority])
	}
	p.shortenHighInterval()
	for priority, lanes := range input.Lanes {
		for _, lane := range lanes {
			current := p.getDemand(schema.Priority(priority), lane, lane.Step)
			p.demands[priority].add(&current, 1)
		}
	}
	for _, lane := range input.Lanes[schema.High] {
		widest := lan.Step{Level: lane.Report.TopLevel}
		cheapest := p.getNextStep(stage{action: decimate, priority: schema.High}, lane, widest)
		p.leastHighRate += p.getRate(schema.High, lane, cheapest)
	}
	p.copyRate = p.reserveCopies()
	p.rate = input.Rate - p.copyRate
	return p
}

func (p *plan) isSilent(lane *Lane) bool { return p.now-lane.ReportTime >= reportTimeout }

// getLeastRate returns the bytes per second of High at its nominal bounds and of the other lanes at max_bound.
func (p *plan) getLeastRate(decimates bool) (rate float64) {
	for priority := range schema.Priority(schema.PriorityCount) {
		for _, lane := range p.input.Lanes[priority] {
			var step lan.Step
			if priority != schema.High {
				step = lan.Step{Level: lane.Report.TopLevel, Decimated: decimates && lane.AllowsDecimation}
			}
			rate += p.getRate(priority, lane, step)
		}
	}
	return rate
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
func (p *plan) getOverheadRate(lane *Lane, interval float64) float64 {
	size := lane.Report.FrameOverhead + p.input.ChunkOverhead
	if interval >= MinSharingInterval.Seconds() {
		size = max(size-lane.SharedSize, 0)
	}
	return size * getFrameRate(lane, interval)
}

// getFrameRate returns a lane's frames per second. A frame holds the whole rows that fit the interval, at least one.
func getFrameRate(lane *Lane, interval float64) float64 {
	const tolerance = 0.1 // of a row, for the error of RowRate
	return lane.Report.RowRate / max(math.Floor(lane.Report.RowRate*interval+tolerance), 1)
}

func (p *plan) getDemand(priority schema.Priority, lane *Lane, step lan.Step) demand {
	if step.Shed || p.isSilent(lane) {
		return demand{}
	}
	interval := p.maxIntervals[priority]
	frameRate := p.getOverheadRate(lane, interval)
	var rows lan.LevelCost
	if step.Decimated {
		frameRate += lane.Report.DecimatedSize * getFrameRate(lane, interval)
	} else {
		rows = p.getLevelCost(lane, step.Level)
	}
	age := (p.now - lane.SentTime).Seconds()
	result := demand{
		rate:           frameRate + rows.Rate,
		splittableRate: rows.Rate,
		keyframeSize:   lane.Report.KeyframeSize,
		// A late frame has the same overhead as a punctual one, and a decimated one the same size.
		backlog: frameRate*min(age, interval) + rows.Backlog,
	}
	if priority != schema.High || age > (interval+p.deadlines[priority])/2 {
		p.addDueFrames(&result, priority, age, frameRate*interval, rows.Backlog)
	}
	return result
}

// getRateLoad returns the load without the backlog.
func (p *plan) getRateLoad() float64 {
	return (p.demands[schema.High].rate + p.demands[schema.Normal].rate + p.demands[schema.Low].rate) / p.rate
}

// getDueBytes returns the bytes that the link must send within seconds for the lanes of priority. A frame is due when
// its first row is one interval old, and takes along the rows of half its span, on average, that are not due yet.
func (p *plan) getDueBytes(priority schema.Priority, seconds float64) float64 {
	total, interval := &p.demands[priority], p.maxIntervals[priority]
	due := total.backlog + total.keyframeSize + total.rate*(seconds-interval/2)
	if priority != schema.High {
		due -= total.splittableRate * (interval - interval/intervalRange) / 2
	}
	return p.input.Queued[priority] + max(due, 0)
}

// getHighLoad returns High's load if its rate lasts for a lag limit. Over a shorter time the burst of a repair would
// count as an overload. High is served first, so the other lanes do not matter.
func (p *plan) getHighLoad() float64 {
	seconds := p.maxIntervals[schema.High] + p.limits[schema.High].Seconds()
	return p.getDueBytes(schema.High, seconds) / (p.rate * seconds)
}

// getBacklogLoad is at most 1 if Normal and Low, in the shortest frames, can meet the deadlines of all their unsent
// rows, and of those that they add at their present rates during one such frame.
func (p *plan) getBacklogLoad() (load float64) {
	for _, interval := range p.maxIntervals[schema.Normal:] {
		seconds := interval + interval/intervalRange
		due := p.getDueBytes(schema.High, seconds) + p.getDueBytes(schema.Normal, seconds) +
			p.getDueBytes(schema.Low, seconds)
		load = max(load, due/(p.rate*seconds))
	}
	return load
}

// getDrainRate returns the bytes per second that send what total holds beyond its usual backlog, within the time
// of a shortest frame. The usual backlog is that of one interval for High, and of usualBacklogShare for the others.
func (p *plan) getDrainRate(priority schema.Priority, total demand) float64 {
	usual := total.rate * p.maxIntervals[priority]
	if priority != schema.High {
		usual *= usualBacklogShare
	}
	return (total.keyframeSize + max(total.backlog-usual, 0)) / (p.getLongestInterval() / intervalRange)
}

func (p *plan) getLongestInterval() float64 {
	return max(p.maxIntervals[schema.Normal], p.maxIntervals[schema.Low])
}

// getFeasibleLoad is at most 1 if the present steps could last and meet every deadline.
func (p *plan) getFeasibleLoad(stepPriority schema.Priority) float64 {
	_, followingLoad := p.getDeadlineLoads(stepPriority)
	return max(p.getRateLoad(), p.getHighLoad(), followingLoad)
}

// getSustainedLoad is at most 1 if the present steps also free the buffer for the next peak.
func (p *plan) getSustainedLoad() float64 {
	var drainRate float64
	for priority, total := range p.demands {
		drainRate += p.getDrainRate(schema.Priority(priority), total) + p.input.Queued[priority]/p.getLongestInterval()
	}
	return max(p.getRateLoad()+drainRate/p.rate, p.getBacklogLoad(), p.getFeasibleLoad(schema.Normal))
}

// isOverdue reports whether a lane of a priority up to last has waited so long that it is about to become stale.
func (p *plan) isOverdue(last schema.Priority) bool {
	for priority, wait := range p.input.Waits[:last+1] {
		if wait.Seconds() > p.deadlines[priority] {
			return true
		}
	}
	return false
}

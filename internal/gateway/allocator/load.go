package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// reportTimeout is the age from which a report counts as no demand, because its device has stopped.
const reportTimeout = 2 * lan.IdleReportInterval

// demand is what lanes of one priority need with frames of the longest interval. It is additive.
type demand struct {
	// rate is in bytes per second. splittableRate is the part that shorter frames can carry as well.
	rate, splittableRate float64
	// pastRate replaces splittableRate in rate by the mean over the unsent rows.
	pastRate float64
	// backlog is the bytes that have accrued since the lanes' last frames.
	backlog float64
}

func (d *demand) add(other demand, sign float64) {
	d.rate += sign * other.rate
	d.splittableRate += sign * other.splittableRate
	d.pastRate += sign * other.pastRate
	d.backlog += sign * other.backlog
}

// plan is one allocation in progress. Its times are in seconds, except now.
type plan struct {
	*Allocator
	now   time.Duration
	input *Input
	// maxIntervals holds the longest interval that leaves time for a repair, and deadlines the age at which a
	// lane becomes stale even without a loss.
	maxIntervals, deadlines [schema.PriorityCount]float64
	// demands holds the sum over each priority's lanes at their present steps.
	demands    [schema.PriorityCount]demand
	hasChanged bool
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
		p.maxIntervals[priority] = max(remaining-input.RepairTime, limit/intervalRange).Seconds()
		p.deadlines[priority] = max((remaining - input.TransitTime).Seconds(), p.maxIntervals[priority])
		for _, lane := range lanes {
			p.demands[priority].add(p.getDemand(schema.Priority(priority), lane, lane.Step), 1)
		}
	}
	return p
}

func (p *plan) isSilent(lane *Lane) bool { return p.now-lane.ReportTime >= reportTimeout }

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
	return (lane.Report.FrameOverhead + p.input.ChunkOverhead) * min(lane.Report.RowRate, 1/interval)
}

func (p *plan) getDemand(priority schema.Priority, lane *Lane, step lan.Step) demand {
	if step.Shed || p.isSilent(lane) {
		return demand{}
	}
	interval := p.maxIntervals[priority]
	frameRate := p.getOverheadRate(lane, interval)
	var rows lan.LevelCost
	if step.Decimated {
		frameRate += lane.Report.DecimatedSize / interval
	} else {
		rows = p.getLevelCost(lane, step.Level)
	}
	age := (p.now - lane.SentTime).Seconds()
	return demand{
		rate: frameRate + rows.Rate, splittableRate: rows.Rate,
		pastRate: frameRate + rows.Backlog/max(age, interval/intervalRange),
		// A late frame has the same overhead as a punctual one, and a decimated one the same size.
		backlog: frameRate*min(age, interval) + rows.Backlog + lane.Report.KeyframeSize,
	}
}

// getPastLoad returns the load at which the unsent rows were written.
func (p *plan) getPastLoad() float64 {
	var total float64
	for _, item := range p.demands {
		total += max(item.rate, item.pastRate)
	}
	return total / p.input.Rate
}

// getRateLoad returns the load without the backlog.
func (p *plan) getRateLoad() float64 {
	return (p.demands[schema.High].rate + p.demands[schema.Normal].rate + p.demands[schema.Low].rate) / p.input.Rate
}

// getDueBytes returns the bytes that the link must send within seconds for the lanes of priority, in frames that
// cover spanShare of the longest interval. A frame is due when its first row is one interval old, and so
// takes along the rows of half a span, on average, that are not due yet.
func (p *plan) getDueBytes(priority schema.Priority, seconds, spanShare float64) float64 {
	total, interval := &p.demands[priority], p.maxIntervals[priority]
	due := total.backlog + total.rate*(seconds-interval/2) - total.splittableRate*interval*(1-spanShare)/2
	return p.input.Queued[priority] + max(due, 0)
}

// getDeadlineLoad returns the load until the deadline of the rows of priority that are written horizon seconds
// from now, if the present rates last. Above 1 those rows are late. High is served first, and the other
// two by deadline.
func (p *plan) getDeadlineLoad(priority schema.Priority, horizon, spanShare float64) float64 {
	seconds := p.maxIntervals[priority] + horizon
	due := p.getDueBytes(schema.High, seconds, 1)
	if priority != schema.High {
		due += p.getDueBytes(schema.Normal, seconds, spanShare) + p.getDueBytes(schema.Low, seconds, spanShare)
	}
	return due / (p.input.Rate * seconds)
}

// getWorstLoad returns the highest deadline load of any priority, with a horizon of horizonShare times its lag
// limit. High always has the whole limit, because the burst of a repair is not worth its precision.
func (p *plan) getWorstLoad(horizonShare, spanShare float64) float64 {
	load := p.getDeadlineLoad(schema.High, p.limits[schema.High].Seconds(), 1)
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		load = max(load, p.getDeadlineLoad(priority, horizonShare*p.limits[priority].Seconds(), spanShare))
	}
	return load
}

// getBufferedLoad is at most 1 while the unsent rows can still meet their deadlines.
func (p *plan) getBufferedLoad() float64 { return p.getWorstLoad(0, 1.0/intervalRange) }

// getSustainedLoad is at most 1 if the present steps could last, and the backlog drains within a lag limit.
func (p *plan) getSustainedLoad() float64 {
	return max(p.getRateLoad(), p.getBufferedLoad(), p.getWorstLoad(1, 1))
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

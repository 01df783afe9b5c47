package allocator

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

// tier is a trade of latency for bytes that leaves every bound and every lag limit intact.
type tier struct {
	// highShare and otherShare are the frame intervals as shares of the lag limits.
	highShare, otherShare float64
	copyCount             int
	batchDelay            time.Duration
}

// tiers runs from the lowest latency to the fewest bytes. Normal and Low never plan for their longest interval,
// because an idle link would use up their buffer for a peak. A full link lengthens their frames by itself.
var tiers = []tier{
	{0, 0.1, 1, 0},
	{0, 0.2, 1, 0},
	{0.1, 0.2, 1, 20 * time.Millisecond},
	{0.2, 0.2, 0, 30 * time.Millisecond},
	{1, 0.2, 0, 30 * time.Millisecond},
}

// savingTier replaces the chosen tier during Input.SavesBytes. Longer frames of Normal and Low gain almost
// nothing, and leave less buffer for the next peak (journal/decisions/record-recovery.md).
var savingTier = tier{1, 0.4, 0, 30 * time.Millisecond}

// holdingHighShare is the least highShare during Input.IsHolding. Frames of single rows are mostly overhead, which a
// collapsed link would drop and then have to repair.
const holdingHighShare = 0.1

func (p *plan) getInterval(item tier, priority schema.Priority) float64 {
	share := item.otherShare
	if priority == schema.High {
		share = item.highShare
	}
	return min(share*p.limits[priority].Seconds(), p.maxIntervals[priority])
}

// roundToRows shortens High's interval to just after its last whole row. Waiting longer adds lag and no row.
func (p *plan) roundToRows(interval float64) float64 {
	const jitterShare = 0.125 // of a row's period
	var rowRate float64
	for _, lane := range p.input.Lanes[schema.High] {
		rowRate += lane.Report.RowRate / float64(len(p.input.Lanes[schema.High]))
	}
	rowCount := math.Floor(rowRate * interval)
	if rowCount < 1 {
		return interval
	}
	return min(interval, (rowCount+jitterShare)/rowRate)
}

// getTierLoad returns the load of drained plus that of the tier's extra frames and copies.
func (p *plan) getTierLoad(item tier) float64 {
	var extraRates [schema.PriorityCount]float64
	for priority := range schema.Priority(schema.PriorityCount) {
		interval := p.getInterval(item, priority)
		for _, lane := range p.input.Lanes[priority] {
			extraRates[priority] += p.getOverheadRate(priority, lane, interval) -
				p.getOverheadRate(priority, lane, p.maxIntervals[priority])
			if interval == 0 && p.sharesChecksum(priority, 0) && lane.Report.RowRate*p.input.QueueTime.Seconds() > 1 {
				// An unrequested frame can meet its predecessor in the queue, and then has its own checksum.
				extraRates[priority] += lane.SharedSize * lane.Report.RowRate
			}
		}
	}
	copyCount := float64(max(item.copyCount, p.getReservedCopyCount()))
	copyRate := max((p.demands[schema.High].rate+extraRates[schema.High])*copyCount-(p.copyRate-p.parityRate), 0)
	extraRate := extraRates[schema.High] + extraRates[schema.Normal] + extraRates[schema.Low] + copyRate
	return (p.getLoad(drained) + extraRate/p.rate) / (1 - p.input.UnusedShare)
}

// usualBacklogShare is the mean age of Normal and Low lanes, as a share of their longest interval, beyond which they
// use their buffer. Whole frames at that interval would give a half.
const usualBacklogShare = 1.0 / 3

// isBufferInUse reports whether rows have piled up, whatever the load. A gateway that is short of CPU sends less than
// the link could carry, and fewer frames relieve it too.
func (p *plan) isBufferInUse() bool {
	// Bindings, registrations and keyframes come before any lane reports a demand.
	if p.input.Queued[schema.Normal]+p.input.Queued[schema.Low]+p.keyframeSize > p.rate*p.maxIntervals[schema.High] {
		return true
	}
	if p.input.ShoreLoad > link.StageUseLagLimits.GetStart() {
		return false // The rows wait on purpose, and High must keep its short frames and copies.
	}
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		total, interval := &p.demands[priority], p.maxIntervals[priority]
		if p.input.Waits[priority].Seconds() > interval/2 && total.backlog > total.rate*interval*usualBacklogShare {
			return true
		}
	}
	return false
}

// chooseTier selects the lowest latency that leaves the margin free.
func (p *plan) chooseTier(isDegraded bool) tier {
	last := len(tiers) - 1
	switch {
	case isDegraded || p.isBufferInUse():
		p.tierIndex = last
	case p.tierIndex > p.firstTier && p.getTierLoad(tiers[p.tierIndex-1]) < 1-2*margin:
		p.tierIndex--
	default:
		for p.tierIndex < last && p.getTierLoad(tiers[p.tierIndex]) > 1-margin {
			p.tierIndex++
		}
	}
	return tiers[p.tierIndex]
}

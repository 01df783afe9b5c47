// Package allocator divides a link among lanes. From the devices' reports, the capacity and the lag
// limits it chooses how often frames are requested, and which lanes are widened, decimated or shed.
// It has no I/O and no clock. docs/overload.md describes the behavior, and
// journal/decisions/overload-feasibility.md the measurements.
package allocator

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// A load is demand divided by what the link carries in the same time.
const (
	// margin is the hysteresis. Lanes are degraded above a load of 1, down to targetLoad, and restored below 1-margin,
	// never past targetLoad. Half of it must exceed the noise of a site's reports.
	margin     = 0.1
	targetLoad = 1 - margin/2
	// intervalRange is the ratio of a lag limit to the shortest frame interval that a shortage may force.
	// Shorter frames lose more to their overhead than they gain in time.
	intervalRange = 4
	minSpan       = 1.0 / intervalRange
)

// Lane is one lane of one device. The caller sets the fields up to SentTime, and may set Step and Reason
// before the lane's first allocation.
type Lane struct {
	AllowsDecimation bool
	// IsTrainingSource keeps a lane of Normal or Low at its nominal bounds while widening the others is enough.
	IsTrainingSource bool
	// SharedSize is the bytes that the link saves of each frame, from MinSharingInterval on.
	SharedSize float64
	// Rank, from 0 to below 1, is the lane's place in each stage of Input.ShoreLoad. It must be spread evenly over the
	// lanes of all sites.
	Rank float64
	// Report arrived at ReportTime.
	Report     lan.LaneReport
	ReportTime time.Duration
	// SentTime is when the newest row in a frame was written.
	SentTime time.Duration

	// Step was last changed for Reason, by the allocation with the number Decision.
	lan.Step
	Reason   schema.Reason
	Decision uint16
	// turnStart is when Shed last changed.
	turnStart time.Duration
	// leastStep is what Input.ShoreLoad needs of the lane.
	leastStep lan.Step
}

// Input is the state of the link and the lanes. Sizes are in bytes, and include ChunkOverhead.
type Input struct {
	// Rate is the bytes per second that frames can get.
	Rate float64
	// UnusedShare is the share of Rate, below 1, that late ticks have lately left unused. It can be gone at the next
	// tick, so it lengthens frames and degrades no lane.
	UnusedShare float64
	// ChunkOverhead is what the link adds to each frame.
	ChunkOverhead float64
	LossRate      float64
	IsFaded       bool
	// IsHolding means that the link's queue may be growing, so Rate can be far too high.
	IsHolding bool
	// SavesBytes spends no spare capacity on short frames and copies, because backfill needs it or bytes cost money.
	// Leases stay.
	SavesBytes bool
	// IsMetered means that bytes cost money, so High may wait longer for a packet to fill.
	IsMetered bool
	// ShoreLoad applies whatever the link can carry.
	ShoreLoad link.LoadLevel
	// TransitTime is the time from a request until its frame is saved. RepairTime includes the repair of a loss.
	TransitTime, RepairTime time.Duration
	// QueueTime is the part of TransitTime for which a frame can wait for its packet.
	QueueTime time.Duration
	// AgeExcess is by how much the age that clients see exceeds the lag.
	AgeExcess time.Duration
	// Queued holds the encoded frames that wait for the link, lost ones included.
	Queued [schema.PriorityCount]float64
	// SizeError is the share by which the latest frames of Normal and Low exceeded their reports, and HighSizeError
	// that of High. Both can be negative.
	SizeError, HighSizeError float64
	// Waits holds the greatest age of a lane whose frame has not been requested.
	Waits [schema.PriorityCount]time.Duration
	Lanes [schema.PriorityCount][]*Lane
}

// Schedule says how to request the frames of one priority.
type Schedule struct {
	// Interval is the time between a lane's frames while the link has room. At 0 each row is sent at once.
	Interval time.Duration
	// MaxInterval is the longest time between frames that keeps the lag limit.
	MaxInterval time.Duration
	// Span limits a frame to the oldest rows that were written within it.
	Span time.Duration
	// SharesChecksum means that a block carries one checksum for its frames.
	SharesChecksum bool
}

// Result holds the decisions that concern the whole site.
type Result struct {
	Schedules [schema.PriorityCount]Schedule
	// CopyCount is the redundancy of High that fits, and BatchDelay how long it may wait for a packet to fill.
	CopyCount  int
	BatchDelay time.Duration
	// HighPeriod is the time between a High lane's frames, which slow rows make longer than its Interval.
	HighPeriod time.Duration
	// ParityDelay is 0, or the time from a block of High until its parity.
	ParityDelay  time.Duration
	AllowsLeases bool
	// IsDegraded means that a lane is widened, decimated or shed.
	IsDegraded bool
	// Demand is in bytes per second. Backlog is the bytes of the unsent rows that are older than Interval.
	Demand, Backlog float64
	// NominalDemand is the Demand if no lane were degraded, and WidenedDemand that with all but High at max_bound.
	NominalDemand, WidenedDemand float64
}

// Allocator holds the hysteresis state. Everything else follows from the Input.
type Allocator struct {
	limits schema.LagLimits
	// stageCount is the number of stages in use. All but the last of them apply to every lane.
	stageCount int
	// tierIndex is an index into tiers, from firstTier on.
	tierIndex, firstTier int
	// restorableLoad is the load that restoration may add, as of allocationTime.
	restorableLoad float64
	allocationTime time.Duration
	// leaseTime is when leases may be granted again, and copyEndTime when High stops needing a copy.
	leaseTime, copyEndTime time.Duration
	decision               uint16
	changes                []change
	// sourceDelays filters the mean lan.LaneReport.SourceDelay of each priority.
	sourceDelays [schema.PriorityCount]capacity.WindowedMinimum
}

// New returns an Allocator. With batchRows it never has High send each row at once.
func New(limits schema.LagLimits, batchRows bool) *Allocator {
	a := &Allocator{}
	a.Configure(limits, batchRows)
	return a
}

// Configure replaces the arguments of New.
func (a *Allocator) Configure(limits schema.LagLimits, batchRows bool) {
	a.limits, a.firstTier = limits, 0
	if batchRows {
		a.firstTier = slices.IndexFunc(tiers, func(item tier) bool { return item.highShare > 0 })
	}
	a.tierIndex = max(a.tierIndex, a.firstTier)
}

// GetInitialResult returns the schedules that hold until the link has been measured.
func (a *Allocator) GetInitialResult() Result { return a.Allocate(0, &Input{Rate: 1}) }

// Allocate updates the Step of each lane in input.
func (a *Allocator) Allocate(now time.Duration, input *Input) Result {
	p := newPlan(now, a, input)
	p.followShoreLoad()
	p.adoptSteps()
	p.narrowTrainingSources()
	if p.degrade() {
		a.restorableLoad = 0
	} else {
		p.restore((now - a.allocationTime).Seconds())
	}
	a.allocationTime = now
	p.rotateShedLanes()
	if p.hasChanged {
		a.decision++
	}
	return p.buildResult()
}

func (p *plan) buildResult() Result {
	result, isLinkShort := Result{Demand: p.getTotalRate()}, false
	for _, lanes := range p.input.Lanes {
		for _, lane := range lanes {
			result.IsDegraded = result.IsDegraded || lane.Step != lan.Step{}
			isLinkShort = isLinkShort || lane.Step != lane.leastStep
		}
	}
	chosen := p.chooseTier(isLinkShort)
	// Leases raise demand, so they must not return as soon as their own end has made room.
	if chosen.copyCount == 0 || p.input.ShoreLoad > link.StageDecimateLow.GetStart() {
		p.leaseTime = p.now + p.getHoldTime()
	}
	result.AllowsLeases = p.now >= p.leaseTime
	if p.input.SavesBytes && !result.IsDegraded {
		chosen = savingTier
	}
	chosen = p.lengthenFrames(chosen)
	if p.input.IsHolding {
		chosen.highShare = max(chosen.highShare, holdingHighShare)
	}
	result.CopyCount, result.BatchDelay = max(chosen.copyCount, p.getReservedCopyCount()), chosen.batchDelay
	if p.parityRate > 0 {
		result.ParityDelay = p.limits[schema.High] / parityDelayDivisor
	}
	sparseDelay := p.getSparseBatchDelay()
	result.BatchDelay = max(result.BatchDelay, sparseDelay)
	// Slow rows make small frames, which shore decodes quickly and which are mostly overhead.
	isSlow := sparseDelay >= slowBatchDelay
	if isSlow {
		chosen.otherShare = max(chosen.otherShare, slowOtherShare)
	}
	span := p.chooseSpan()
	for priority := range schema.Priority(schema.PriorityCount) {
		interval := p.getInterval(chosen, priority)
		if priority == schema.High {
			interval = p.roundToRows(p.allowForBatching(interval, sparseDelay))
			result.HighPeriod = convertSeconds(min(max(interval, p.getRowPeriod()), p.deadlines[priority]))
		}
		result.Schedules[priority] = Schedule{
			Interval: convertSeconds(interval), MaxInterval: convertSeconds(p.maxIntervals[priority]),
			Span: p.convertSpan(priority, span),
		}
		result.Schedules[priority].SharesChecksum = isSlow && p.input.LossRate <= maxSharingLossRate ||
			p.sharesChecksum(priority,
				result.Schedules[schema.High].Interval.Seconds())
		for _, lane := range p.input.Lanes[priority] {
			result.NominalDemand += p.getRate(priority, lane, lan.Step{})
			result.WidenedDemand += p.getRate(priority, lane, getWidenedStep(priority, lane))
			if cost := p.getLevelCost(lane, lane.Level); !lane.Decimated && !lane.Shed {
				result.Backlog += max(cost.Backlog-cost.Rate*interval, 0)
			}
		}
	}
	return result
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)
}

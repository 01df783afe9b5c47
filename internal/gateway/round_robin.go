package gateway

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// minRoundRobinLaneCount and minRoundRobinRowCount, per frame, are the least from which the saved handles outweigh
	// the additional frames.
	minRoundRobinLaneCount, minRoundRobinRowCount = 64, 3
	// A request comes up to a row period after the lane's newest row. A round is therefore shorter than the
	// longest interval by roundRobinLeadShare of a row period, which leaves repairs as punctual on average.
	roundRobinLeadShare = 0.7
	// Neighbors are in phase if their last sent rows are within 1/phaseDivisor of a row period.
	phaseDivisor = 8
)

// roundRobin requests High's lanes in the order of their handles, while the link is short and the devices write at
// different instants. A block then names its frames as a run. In the order of deadlines, each would take 5 bits. See
// journal/decisions/round-robin-requests.md.
type roundRobin struct {
	// period is the time of one round, or 0 while the order of deadlines applies. A lane is requested out of turn from
	// overdueAge on.
	period, overdueAge time.Duration
	// lanes ascends by handle. nextIndex is the lane whose turn is next, and credit the number of turns that are due.
	lanes     []*lane
	nextIndex int
	credit    float64
}

// updateLanes follows an allocation, whose schedule for High is schedule.
func (r *roundRobin) updateLanes(devices []*device, schedule allocator.Schedule) {
	wasActive := r.period > 0
	clear(r.lanes)
	r.period, r.lanes = 0, r.lanes[:0]
	if schedule.Interval == 0 {
		return
	}
	var rowRate float64
	for _, d := range devices {
		if item := &d.lanes[schema.High]; item.state == laneWaiting || item.state == laneRequested {
			r.lanes, rowRate = append(r.lanes, item), rowRate+item.Report.RowRate
		}
	}
	laneCount := len(r.lanes)
	if laneCount < minRoundRobinLaneCount ||
		rowRate*schedule.MaxInterval.Seconds() < minRoundRobinRowCount*float64(laneCount) {
		return
	}
	rowPeriod := time.Duration(float64(laneCount) / rowRate * float64(time.Second))
	if schedule.Interval+rowPeriod < schedule.MaxInterval {
		return // The link has room for shorter frames.
	}
	slices.SortStableFunc(r.lanes, func(a, b *lane) int { return cmp.Compare(a.handle, b.handle) })
	outOfPhaseCount := 0
	for index, item := range r.lanes[1:] {
		if (item.SentTime - r.lanes[index].SentTime).Abs() > rowPeriod/phaseDivisor {
			outOfPhaseCount++
		}
	}
	if outOfPhaseCount > laneCount/2 || wasActive && outOfPhaseCount > laneCount/4 {
		r.period = schedule.MaxInterval - time.Duration(roundRobinLeadShare*float64(rowPeriod))
		r.overdueAge, r.nextIndex = r.period+rowPeriod+TickInterval, r.nextIndex%laneCount
	}
}

func (r *roundRobin) addCredit(elapsed float64) {
	if laneCount := float64(len(r.lanes)); r.period > 0 {
		r.credit = min(r.credit+laneCount*elapsed/r.period.Seconds(), laneCount/4)
	}
}

// findNextLane returns the lane of queue that may be requested now, or nil. It passes the lanes that need no request.
func (r *roundRobin) findNextLane(now time.Duration, queue *laneQueue) *lane {
	if queue.getWait(now) >= r.overdueAge {
		return queue.lanes[0]
	}
	for ; r.credit >= 1; r.credit, r.nextIndex = r.credit-1, (r.nextIndex+1)%len(r.lanes) {
		if next := r.lanes[r.nextIndex]; next.state == laneWaiting && now-next.requestTime >= r.period/2 {
			return next
		}
	}
	return nil
}

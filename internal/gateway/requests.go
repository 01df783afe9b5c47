package gateway

import (
	"cmp"
	"container/heap"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// largeFrameTime is the time on the link from which a frame delays others noticeably.
const largeFrameTime = 500 * time.Millisecond

type schedules = [schema.PriorityCount]allocator.Schedule

// requester asks devices for frames in deadline order, just before the link has room for them.
type requester struct {
	queues [schema.PriorityCount]laneQueue
	// pendingBytes estimates the frames that are requested and have not arrived. It also drains at the link's
	// rate, because a lane without rows answers late or never.
	pendingBytes [schema.PriorityCount]float64
	// rate is in bytes per second, as of updateTime.
	rate       float64
	updateTime time.Duration
	// tickTime is the decaying maximum of the time between updates, which a gateway that is short of CPU lengthens.
	tickTime time.Duration
	// sizeMeter measures the frames of Normal and Low.
	sizeMeter, highSizeMeter sizeMeter
	roundRobin               roundRobin
	// laneCount counts the lanes that were ever created.
	laneCount uint64
}

// update accounts for the time since its last call, in which the link has carried rate bytes per second.
func (r *requester) update(now time.Duration, schedules *schedules, rate float64) {
	elapsed := (now - r.updateTime).Seconds()
	r.tickTime = max(min(now-r.updateTime, lan.HeartbeatInterval), r.tickTime-r.tickTime/8)
	r.updateTime, r.rate = now, rate
	r.roundRobin.addCredit(elapsed)
	for priority := range r.queues {
		r.queues[priority].addCredit(elapsed, schedules[priority].Interval)
		r.pendingBytes[priority] = max(r.pendingBytes[priority]-rate*elapsed, 0)
	}
}

func (r *requester) getSizeMeter(priority schema.Priority) *sizeMeter {
	if priority == schema.High {
		return &r.highSizeMeter
	}
	return &r.sizeMeter
}

// getResponseTime returns the time from a request until its frame can be in a packet: one tick to arrive, one to be
// sent.
func (r *requester) getResponseTime() time.Duration { return 2 * max(r.tickTime, TickInterval) }

// requestFrames requests lanes of priorities until their pending frames fill room bytes, and returns what is left.
func (r *requester) requestFrames(
	now time.Duration, schedules *schedules, room float64, priorities ...schema.Priority,
) float64 {
	for _, priority := range priorities {
		room -= r.pendingBytes[priority]
	}
	for hasRequested := false; room > 0; {
		next := r.findEarliestDeadline(now, schedules, priorities)
		if next == nil {
			break
		}
		schedule := &schedules[next.priority]
		if next.priority == schema.High && schedule.SharesChecksum && next.flow != nil && next.flow.IsSharingBlocked() {
			// A second queued frame could share no checksum. The allocator does not plan for that overhead, which can
			// be several times a small frame, and would keep the queue full.
			break
		}
		// A late lane's frame is longer by its lateness, or it would be stale on arrival.
		span := schedule.Span + max(now-next.SentTime-schedule.MaxInterval, 0)
		if hasRequested && next.priority != schema.High &&
			next.predictSize(now, span) > r.rate*largeFrameTime.Seconds() {
			// The frames with earlier deadlines must enter the link's queue first.
			break
		}
		next.request(now, span)
		hasRequested = true
		r.queues[next.priority].credit--
		r.pendingBytes[next.priority] += next.requestedBytes
		room -= next.requestedBytes
	}
	return room
}

// findEarliestDeadline returns the most urgent lane of priorities that may be requested now, or nil.
func (r *requester) findEarliestDeadline(now time.Duration, schedules *schedules, priorities []schema.Priority) *lane {
	if priorities[0] == schema.High && r.roundRobin.period > 0 {
		return r.roundRobin.findNextLane(now, &r.queues[schema.High])
	}
	var earliest *lane
	shortest := min(schedules[schema.Normal].MaxInterval, schedules[schema.Low].MaxInterval)
	getDeadline := func(l *lane) time.Duration {
		interval := schedules[l.priority].MaxInterval
		if interval > shortest+shortest/4 && !l.Decimated {
			// However late, a lane with the longer lag limit yields to one that its long frame could make late too.
			return max(l.SentTime+interval, now+shortest/2)
		}
		return l.SentTime + interval
	}
	// Equal deadlines go device by device, so that neither priority bears all of a delay.
	compare := func(a, b *lane) int {
		return cmp.Or(cmp.Compare(getDeadline(a), getDeadline(b)), cmp.Compare(a.serial, b.serial))
	}
	for _, priority := range priorities {
		queue, interval := &r.queues[priority], schedules[priority].Interval
		if interval == 0 || queue.getWait(now) < interval && queue.credit < 1 || len(queue.lanes) == 0 {
			continue
		}
		if first := queue.lanes[0]; earliest == nil || compare(first, earliest) < 0 {
			earliest = first
		}
	}
	return earliest
}

// laneQueue holds the lanes of one priority that are in laneWaiting, as a heap with the oldest first.
type laneQueue struct {
	lanes []*lane
	// credit counts the requests that an even pace would have made, less those that were made. It lets lanes go
	// early that would otherwise all be due at once, as after a start or a change of the interval.
	credit float64
}

func (q *laneQueue) addCredit(elapsed float64, interval time.Duration) {
	if interval == 0 {
		q.credit = 0
		return
	}
	// Lanes whose rows are written at the same instants are due in groups, and the debt of one group must be kept.
	laneCount := float64(len(q.lanes))
	q.credit = max(min(q.credit, 1), -laneCount/4) + laneCount*elapsed/interval.Seconds()
}

// getWait returns the age of the oldest lane, or 0.
func (q *laneQueue) getWait(now time.Duration) time.Duration {
	if len(q.lanes) == 0 {
		return 0
	}
	return now - q.lanes[0].SentTime
}

var _ heap.Interface = (*laneQueue)(nil)

func (q *laneQueue) Len() int { return len(q.lanes) }

// Less breaks ties in a fixed order, so that a block holds neighboring handles, which cost fewer bits.
func (q *laneQueue) Less(i, j int) bool {
	a, b := q.lanes[i], q.lanes[j]
	return a.SentTime < b.SentTime || a.SentTime == b.SentTime && a.serial < b.serial
}

func (q *laneQueue) Swap(i, j int) {
	q.lanes[i], q.lanes[j] = q.lanes[j], q.lanes[i]
	q.lanes[i].queueIndex, q.lanes[j].queueIndex = i, j
}

func (q *laneQueue) Push(item any) {
	added := item.(*lane)
	added.queueIndex = len(q.lanes)
	q.lanes = append(q.lanes, added)
}

func (q *laneQueue) Pop() any {
	last := len(q.lanes) - 1
	removed := q.lanes[last]
	q.lanes[last], q.lanes = nil, q.lanes[:last]
	return removed
}

package gateway

import (
	"container/heap"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/link/send"
	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

type laneState uint8

const (
	// laneInactive has no channels, has not reported yet, or is disconnected.
	laneInactive laneState = iota
	// laneEmpty has had no row for its segment, and laneStarting waits for the allocation after its first. Neither
	// may send, or a site that starts would encode all its first rows at once, long before the link has room.
	laneEmpty
	laneStarting
	// laneWaiting is in its priority's laneQueue.
	laneWaiting
	// laneRequested sends a frame as soon as it has a row.
	laneRequested
	laneShed
)

// lane is the gateway's view of one lane of one device.
type lane struct {
	allocator.Lane
	requester    *requester
	priority     schema.Priority
	channelCount float64
	// serial is the order of creation.
	serial uint64
	// flow has its last frame, and is nil before the first. handle is that of flow.
	flow   *send.Flow
	handle uint16

	state laneState
	// queueIndex is valid in laneWaiting. requestTime and requestedBytes, the expected size of the frame, are valid in
	// laneRequested.
	queueIndex     int
	requestTime    time.Duration
	requestedBytes float64
	// requestedSpan is that of a request that no heartbeat has carried yet, or 0.
	requestedSpan time.Duration
}

func newLane(requester *requester, priority schema.Priority, hello *lan.Hello) lane {
	requester.laneCount++
	return lane{
		Lane: allocator.Lane{
			AllowsDecimation: hello.AllowsDecimation[priority], Step: hello.Steps[priority],
			Reason: schema.ReasonOverload,
		},
		requester: requester, serial: requester.laneCount,
		priority: priority, channelCount: float64(hello.ChannelCounts[priority]),
	}
}

// setChannels follows a change of the device's channel list.
func (l *lane) setChannels(hello *lan.Hello) {
	l.channelCount, l.AllowsDecimation = float64(hello.ChannelCounts[l.priority]), hello.AllowsDecimation[l.priority]
	l.Decimated = l.Decimated && l.AllowsDecimation
	if l.channelCount == 0 {
		l.setState(laneInactive)
	}
}

func (l *lane) setState(state laneState) {
	queue, pendingBytes := &l.requester.queues[l.priority], &l.requester.pendingBytes[l.priority]
	switch l.state {
	case laneWaiting:
		heap.Remove(queue, l.queueIndex)
	case laneRequested:
		*pendingBytes = max(*pendingBytes-l.requestedBytes, 0)
	case laneInactive, laneEmpty, laneStarting, laneShed:
	}
	l.state = state
	if state == laneWaiting {
		heap.Push(queue, l)
	}
}

func (l *lane) setSentTime(sentTime time.Duration) {
	l.SentTime = sentTime
	if l.state == laneWaiting {
		heap.Fix(&l.requester.queues[l.priority], l.queueIndex)
	}
}

func (l *lane) handleReport(now time.Duration, report *lan.LaneReport) {
	l.Report, l.ReportTime = *report, now
	l.setSentTime(now - report.Age)
	switch {
	case l.channelCount == 0:
	case report.IsEmpty:
		l.setState(laneEmpty)
	case l.state == laneEmpty:
		l.setState(laneStarting)
	case l.state == laneInactive:
		l.setState(laneStarting)
		l.followAllocation()
	}
}

// isAllocated reports whether the allocator takes the lane into account.
func (l *lane) isAllocated() bool { return l.state != laneInactive && l.state != laneEmpty }

func (l *lane) waitsForRequest(schedule allocator.Schedule) bool {
	return schedule.Interval > 0 || l.state == laneEmpty || l.state == laneStarting
}

// handleFrame assumes that the frame has the newest row. Otherwise a report follows it.
func (l *lane) handleFrame(now time.Duration, size int) {
	l.setSentTime(now)
	if l.state == laneRequested {
		// A decimated frame is reported for the longest interval, and is smaller whenever it is requested earlier.
		// A lane that answers late had no row, so its frame has a scan that no report could have predicted.
		if (!l.Decimated || l.Report.KeyframeSize > 0) && now-l.requestTime <= lan.HeartbeatInterval {
			l.requester.getSizeMeter(l.priority).recordFrame(l.requestedBytes, float64(size+send.ChunkOverhead))
		}
		l.setState(laneWaiting)
	}
}

// followAllocation ends laneStarting, and starts or ends laneShed.
func (l *lane) followAllocation() {
	switch {
	case !l.isAllocated():
	case l.Shed:
		l.setState(laneShed)
	case l.state == laneShed || l.state == laneStarting:
		l.setState(laneWaiting)
	}
}

func (l *lane) request(now, span time.Duration) {
	l.setState(laneRequested)
	l.requestTime, l.requestedSpan, l.requestedBytes = now, span, l.predictSize(now, span)
}

// predictSize returns the bytes that a request for span would add to the link's queue.
func (l *lane) predictSize(now, span time.Duration) float64 {
	size := l.Report.DecimatedSize
	if !l.Decimated {
		cost := l.Report.Levels[min(l.Level, l.Report.TopLevel)]
		size = cost.Backlog + cost.Rate*min(now-l.ReportTime, lan.IdleReportInterval).Seconds()
		size *= span.Seconds() / max(now-l.SentTime, span).Seconds()
	}
	return size + l.Report.KeyframeSize + l.Report.FrameOverhead + send.ChunkOverhead
}

// takeAllocation returns the lane's part of a heartbeat.
func (l *lane) takeAllocation(schedule allocator.Schedule) lan.Allocation {
	allocation := lan.Allocation{
		Step: l.Step, Reason: l.Reason, Decision: l.Decision,
		MaxInterval: schedule.MaxInterval, WaitsForRequest: l.waitsForRequest(schedule), RequestedSpan: l.requestedSpan,
	}
	l.requestedSpan = 0
	return allocation
}

// needsHeartbeat reports whether the allocation cannot wait for the next periodic heartbeat. A waiting lane learns
// its step from its next request.
func (l *lane) needsHeartbeat(schedule allocator.Schedule, sent *lan.Allocation) bool {
	waitsForRequest := l.waitsForRequest(schedule)
	if l.requestedSpan > 0 || l.Shed != sent.Shed || waitsForRequest != sent.WaitsForRequest {
		return true
	}
	return l.Step != sent.Step && (!waitsForRequest || l.state == laneRequested)
}

package source

import (
	"slices"
	"time"
)

const (
	// A request's timeout is responseTimeFactor times the slowest recent response, and at least one interval. It is at
	// least maxResponseDelay unless the request has timed out before.
	responseTimeFactor = 4
	// responseMemory is how long the slowest response counts unless a similar one follows.
	responseMemory = time.Minute
	// An isolated address gets maxResponseDelay, in case it is only slow, after delays that double in this range.
	minFullRetryDelay, maxFullRetryDelay = time.Minute, time.Hour
	// After maxUnansweredCount requests in a row, the server is busy or down, and gets the whole timeout.
	maxUnansweredCount = 4
	// unansweredPartCount is the number of parts of a suspect request without a response. Each split costs the
	// neighbours of a silent address a timeout.
	unansweredPartCount = 5
	// maxHalvingTime is how long the timeouts that isolate an address may hold the others without a pause.
	maxHalvingTime = 800 * time.Millisecond
)

// responseTimes is what a server's recent responses show about its speed.
type responseTimes struct {
	// slowestAt is zero before the first response.
	slowestResponse time.Duration
	slowestAt       time.Time
	// unansweredCount counts the requests since the last response.
	unansweredCount int
}

func (r *responseTimes) observeResponse(sentAt time.Time, responseTime time.Duration) {
	if r.unansweredCount = 0; sentAt.Sub(r.slowestAt) > responseMemory {
		r.slowestResponse = 0
	}
	if responseTime >= r.slowestResponse/2 {
		r.slowestResponse, r.slowestAt = max(r.slowestResponse, responseTime), sentAt
	}
}

// chooseTimeout keeps a request that may be dead from holding the others until they are stale.
func (p *modbusPoller) chooseTimeout(request *modbusRequest) time.Duration {
	timeout := max(p.interval, responseTimeFactor*p.slowestResponse)
	switch {
	case p.unansweredCount >= maxUnansweredCount && (request.state == healthy || !p.hasHealthyRequest()):
		return p.timeout
	case !request.isUnanswered, p.slowestAt.IsZero():
		timeout = max(timeout, maxResponseDelay)
	case request.state == failed && !request.sentAt.Before(request.fullRetryAt) && p.hasHealthyRequest():
		if p.takeUnitRetry(request) {
			timeout = max(timeout, maxResponseDelay)
		}
		request.fullRetryDelay = min(max(2*request.fullRetryDelay, minFullRetryDelay), maxFullRetryDelay)
		request.fullRetryAt = request.sentAt.Add(request.fullRetryDelay)
	}
	return min(timeout, p.timeout)
}

// takeUnitRetry reports whether request may wait for maxResponseDelay. If its unit answers nothing, one address does so
// for all of them.
func (p *modbusPoller) takeUnitRetry(request *modbusRequest) bool {
	if slices.ContainsFunc(p.requests, func(other modbusRequest) bool {
		return other.unitID == request.unitID && other.state == healthy
	}) {
		return true
	} else if request.sentAt.Before(p.unitRetryAt[request.unitID]) {
		return false
	}
	p.unitRetryAt[request.unitID] = request.sentAt.Add(minFullRetryDelay)
	return true
}

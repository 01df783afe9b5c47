package source

import (
	"math"
	"time"
)

// sizeLimitDuration is how long requests stay within the size beyond which a unit has not answered.
const sizeLimitDuration = time.Hour

// sizeKey selects the requests whose sizes are comparable.
type sizeKey struct {
	unitID  uint8
	hasBits bool
}

// requestSize has the most addresses that a unit has answered at once, and the limit that holds until limitedUntil.
type requestSize struct {
	answeredCount, limit int
	limitedUntil         time.Time
}

// requestSizes finds the limit of a server that ignores large requests, instead of answering with an exception.
type requestSizes map[sizeKey]requestSize

func (r *modbusRequest) getSizeKey() sizeKey { return sizeKey{r.unitID, r.table < inputRegisters} }

func (s requestSizes) observeAnswer(request *modbusRequest) {
	size := s[request.getSizeKey()]
	size.answeredCount = max(size.answeredCount, request.end-request.start)
	s[request.getSizeKey()] = size
}

// observeTimeout sets the limit if request is larger than any answered one, although all of its parts were answered.
// The parts may have been single points, so the limit is at least half of request, and falls again if that is ignored.
func (s requestSizes) observeTimeout(request *modbusRequest) {
	size, count := s[request.getSizeKey()], request.end-request.start
	if request.isMerged && count > size.answeredCount {
		size.limit, size.limitedUntil = max(size.answeredCount, (count+1)/2), request.sentAt.Add(sizeLimitDuration)
		s[request.getSizeKey()] = size
	}
}

// getLimit returns the most addresses that request may have at now.
func (s requestSizes) getLimit(request *modbusRequest, now time.Time) int {
	if size := s[request.getSizeKey()]; now.Before(size.limitedUntil) {
		return size.limit
	}
	return math.MaxInt
}

// limitRequest returns the parts of request within the limit, or nil if it needs or allows no split.
func (s requestSizes) limitRequest(request *modbusRequest, now time.Time) (parts []modbusRequest) {
	limit := s.getLimit(request, now)
	if request.end-request.start <= limit {
		return nil
	}
	for _, point := range request.points {
		if len(parts) == 0 || point.getEnd()-parts[len(parts)-1].start > limit {
			parts = append(parts, modbusRequest{
				unitID: point.unitID, table: point.table, start: point.address, state: request.state,
				isMerged: request.isMerged,
			})
		}
		last := &parts[len(parts)-1]
		last.end, last.points = max(last.end, point.getEnd()), append(last.points, point)
	}
	if len(parts) == 1 {
		return nil
	}
	return parts
}

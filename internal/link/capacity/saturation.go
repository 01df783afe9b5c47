package capacity

import "math"

const (
	// partCount is the number of consecutive parts of a window that must each show saturation. A step
	// of the delay or a burst of loss touches at most two.
	partCount = 4
	// maxGroupSize makes the longest window 16 s, in which a queue that grows by 0.3% shows.
	maxGroupSize = 32
	// maxJitter, in seconds, is the most that a delay varies without a queue.
	maxJitter = 0.3
	// minQueueDelay, in seconds, is the least growth of the delay that is not the pacer's own burst.
	minQueueDelay = 0.03
	// minGrowthToScatter is half as much again as the ratio that a single step of the delay gives.
	minGrowthToScatter = 6
	// timeResolution, in seconds, covers the rounding of two timestamps.
	timeResolution = 0.002
	// maxRandomLoss is the most that the link loses at random.
	maxRandomLoss = 0.25
	// minOverflow is the least deficit that is worth a test. Below it, repair costs less than the test.
	minOverflow = 0.03
	// testRunCount runs of loss beyond the expected ones are no chance, and can be told from a quarter as many.
	testRunCount = 12
)

// span is the difference between two points, or between the means of two groups of points.
type span struct {
	sendTime, arrivalTime, growth float64
	// sentBytes were sent, and of them crossedBytes passed the bottleneck if the loss beyond the
	// random loss was at its queue.
	sentBytes, crossedBytes float64
	counts                  packetCounts
}

// getDeficit returns the share by which the rate of arrival is below that of sending.
func (s *span) getDeficit() float64 {
	return 1 - s.crossedBytes/s.sentBytes*s.sendTime/s.arrivalTime
}

// measureSpan returns the span from the first to the last of points.
func measureSpan(points []point, loss Loss) span {
	first, last := &points[0], &points[len(points)-1]
	s := span{
		arrivalTime: last.arrivalTime - first.arrivalTime, sentBytes: last.sentTotal - first.sentTotal,
		counts: sumCounts(points),
	}
	s.setCrossedBytes(loss)
	return s
}

func (s *span) add(other span) {
	s.sendTime += other.sendTime
	s.arrivalTime += other.arrivalTime
	s.growth += other.growth
	s.sentBytes += other.sentBytes
	s.counts.add(other.counts)
}

func (s *span) setCrossedBytes(loss Loss) {
	s.crossedBytes = s.sentBytes * loss.getCrossedShare(s.counts)
}

// window divides the latest points into groups of equal size. Its parts lie between their means.
type window struct {
	first, last point
	points      []point
	parts       []span
	total       span
	// noise is the standard deviation of a span's arrivalTime and growth.
	noise float64
	// standingDelay is the least delay in the second half.
	standingDelay float64
}

// newWindow returns false if h has too few points, or if a part took no time, which no saturated link allows.
func newWindow(h *history, parts, groupSize int) (window, bool) {
	if len(h.points) < (parts+1)*groupSize {
		return window{}, false
	}
	points := h.points[len(h.points)-(parts+1)*groupSize:]
	w := window{
		first: points[0], points: points, last: h.getLast(), parts: make([]span, parts),
		noise: h.noise * math.Sqrt(2/float64(groupSize)),
	}
	w.standingDelay = math.Inf(1)
	for _, item := range points[len(points)/2:] {
		w.standingDelay = min(w.standingDelay, item.delay)
	}
	weight := 1 / float64(groupSize)
	for index := range w.parts {
		part, start := &w.parts[index], index*groupSize
		for offset := start; offset < start+groupSize; offset++ {
			from, to := &points[offset], &points[offset+groupSize]
			part.add(span{
				sendTime:    weight * (to.sendTime - from.sendTime),
				arrivalTime: weight * (to.arrivalTime - from.arrivalTime),
				growth:      weight * (to.delay - from.delay),
				sentBytes:   weight * (to.sentTotal - from.sentTotal),
			})
		}
		if part.arrivalTime <= 0 {
			return window{}, false
		}
		part.counts = sumCounts(points[start+groupSize/2:][:groupSize+1])
		part.setCrossedBytes(w.first.loss)
		w.total.add(*part)
	}
	w.total.setCrossedBytes(w.first.loss)
	return w, true
}

// hasGrowingQueue reports whether the delay grew in every part, by at least minGrowth in all, while bytes
// arrived at one constant rate. A queue that grows drops nothing, so any loss meanwhile is random.
func (w *window) hasGrowingQueue(minGrowth float64) bool {
	tolerance := w.total.growth/float64(2*len(w.parts)) + w.noise + timeResolution
	for _, part := range w.parts {
		expectedTime := w.total.arrivalTime * part.sentBytes / w.total.sentBytes
		if part.growth <= w.noise || math.Abs(part.arrivalTime-expectedTime) > tolerance {
			return false
		}
	}
	return w.total.growth >= max(minGrowth, minGrowthToScatter*w.getScatter())
}

// getScatter returns the standard deviation of the arrival times around those of one constant rate. It
// shows jitter that has only just begun, which the history's noise does not.
func (w *window) getScatter() float64 {
	var sum, squareSum float64
	for _, item := range w.points {
		residual := item.arrivalTime - w.first.arrivalTime -
			(item.sentTotal-w.first.sentTotal)*w.total.arrivalTime/w.total.sentBytes
		sum, squareSum = sum+residual, squareSum+residual*residual
	}
	count := float64(len(w.points))
	return math.Sqrt(max(squareSum-sum*sum/count, 0) / (count - 1))
}

// hasSteadyDeficit reports whether every part lacks at least a third of the window's deficit.
func (w *window) hasSteadyDeficit() bool {
	deficit := w.total.getDeficit()
	for _, part := range w.parts {
		if !(part.getDeficit() > deficit/3) {
			return false
		}
	}
	return deficit > 0
}

// verdict says what the latest points show.
type verdict uint8

const (
	unsaturated verdict = iota
	// queueGrows and queueOverflows prove that the link is saturated.
	queueGrows
	queueOverflows
)

// finding is a verdict with its evidence.
type finding struct {
	verdict verdict
	window  window
	// rate is that of the bottleneck if it is saturated, in bytes per second, with a standard deviation of
	// rateError times itself.
	rate, rateError float64
}

// findSaturation returns the strongest verdict of the shortest window that gives one. minDelay is the
// delay without a queue.
func findSaturation(h *history, minDelay float64) finding {
	// Jitter cannot imitate growth beyond its limit, so two parts suffice.
	if w, found := newWindow(h, 2, 1); found && w.hasGrowingQueue(maxJitter) {
		return newFinding(queueGrows, w)
	}
	// Nor does it often raise the delay three times alike, and almost as fast as time passes.
	if w, found := newWindow(h, 3, 1); found && w.hasGrowingQueue(max(w.total.arrivalTime, maxJitter)*2/3) {
		return newFinding(queueGrows, w)
	}
	for groupSize := 1; groupSize <= maxGroupSize; groupSize *= 2 {
		w, found := newWindow(h, partCount, groupSize)
		if !found {
			continue
		}
		if w.hasGrowingQueue(minQueueDelay) {
			return newFinding(queueGrows, w)
		}
		if !w.hasSteadyDeficit() {
			continue
		}
		counts, loss := w.total.counts, &w.first.loss
		isCollapse := w.total.getDeficit() > 2*maxRandomLoss && loss.isExceeded(counts, partCount/2)
		isQueueVisible := w.standingDelay-minDelay > 2*minQueueDelay+2*h.noise
		if isQueueVisible && (isCollapse || loss.isExceeded(counts, partCount)) ||
			isCollapse && counts.lostCount >= testRunCount && counts.runCount >= partCount {
			return newFinding(queueOverflows, w)
		}
	}
	return finding{}
}

func newFinding(verdict verdict, w window) finding {
	// The first part may have begun before the saturation.
	var measured span
	for _, part := range w.parts[1:] {
		measured.add(part)
	}
	measured.setCrossedBytes(w.first.loss)
	f := finding{verdict: verdict, window: w, rate: measured.sentBytes / measured.arrivalTime}
	f.rateError = (w.noise + timeResolution) / measured.arrivalTime
	if verdict != queueGrows {
		f.rate = measured.crossedBytes / measured.arrivalTime
		// The count of received packets is off by about one, and by the random losses.
		receivedCount := float64(max(measured.counts.packetCount-measured.counts.lostCount, 1))
		f.rateError = math.Hypot(f.rateError, math.Sqrt(0.25+w.first.loss.rate*receivedCount)/receivedCount)
	}
	return f
}

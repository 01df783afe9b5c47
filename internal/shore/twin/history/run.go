package history

import (
	"math"
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// Point is a good sample as a float64.
type Point struct {
	TimeMs       int64
	Value, Bound float64
}

// NewPoint converts a good sample.
func NewPoint(sample Sample) Point {
	point := Point{sample.TimeMs, sample.Value.Float(), sample.Bound}
	if sample.Kind != schema.Float {
		point.Value, point.Bound = convertInteger(sample.Value, sample.Kind)
	}
	return point
}

// IsResetAfter reports whether a counter's reading at p is certainly below the one at previous. A
// value alone can decrease within the bounds while the readings rise.
func (p Point) IsResetAfter(previous Point) bool {
	return p.Value+p.Bound < previous.Value-previous.Bound
}

// run holds the unweighted statistics of a stream's consecutive good samples. It is empty if count is 0.
type run struct {
	count       uint64
	first, last Point
	// sum is scaled by sumScale. resetSum adds the values that precede a counter reset, and resetBound is its error.
	sum, resetSum, resetBound float64
	minimum, maximum          float64
	minBound, maxBound        float64
}

func newRun(p Point) run {
	return run{
		count: 1, first: p, last: p, sum: p.Value * sumScale,
		minimum: p.Value, maximum: p.Value, minBound: p.Bound, maxBound: p.Bound,
	}
}

// addPoint is add for one sample. It runs for every live reading, so it builds no second run.
func (r *run) addPoint(p Point) {
	if r.count == 0 {
		*r = newRun(p)
		return
	}
	r.count++
	r.sum += float64(p.Value * sumScale)
	r.addReset(p)
	r.last = p
	widenInterval(&r.minimum, &r.maximum, p.Value, p.Value)
	widenInterval(&r.minBound, &r.maxBound, p.Bound, p.Bound)
}

// add includes the samples of next, which is not empty and follows r.
func (r *run) add(next *run) {
	if r.count == 0 {
		*r = *next
		return
	}
	r.count += next.count
	r.sum += next.sum
	r.addReset(next.first)
	r.resetSum += next.resetSum
	r.resetBound += next.resetBound
	r.last = next.last
	widenInterval(&r.minimum, &r.maximum, next.minimum, next.maximum)
	widenInterval(&r.minBound, &r.maxBound, next.minBound, next.maxBound)
}

// addReset includes the counter reset, if there is one, between the last sample and next.
func (r *run) addReset(next Point) {
	if next.IsResetAfter(r.last) {
		r.resetSum += r.last.Value
		r.resetBound += r.last.Bound
	} else {
		r.resetBound += getHiddenResetBound(r.last, next)
	}
}

// getHiddenResetBound covers a reset that the bounds of consecutive samples can hide next to 0.
func getHiddenResetBound(previous, next Point) float64 {
	if next.Bound > 0 && math.Abs(next.Value) <= 2*next.Bound {
		return max(previous.getHigh(), 0)
	}
	return 0
}

func widenInterval(low, high *float64, otherLow, otherHigh float64) {
	if otherLow < *low {
		*low = otherLow
	}
	if otherHigh > *high {
		*high = otherHigh
	}
}

// getBoundRun returns the run of the samples' bounds, which must all be equal.
func (r *run) getBoundRun() run {
	bounds := newRun(Point{TimeMs: r.first.TimeMs, Value: r.maxBound})
	bounds.count, bounds.last.TimeMs = r.count, r.last.TimeMs
	bounds.sum *= float64(r.count)
	return bounds
}

// runQueue is a queue of consecutive runs whose total takes constant amortized time.
type runQueue struct {
	// front is in reverse order, and each element includes the later ones of front. back follows it.
	front, back []run
	backTotal   run
	// frontLastMs[i] is the time of the last sample of front[i] by itself.
	frontLastMs []int64
}

// push appends next. It is merged with the last run if no drop can separate them, which isInseparable states.
func (q *runQueue) push(next *run, isInseparable bool) {
	if isInseparable && len(q.back) > 0 {
		q.back[len(q.back)-1].add(next)
	} else {
		q.back = append(q.back, *next)
	}
	q.backTotal.add(next)
}

// dropUntil removes the runs that end at or before timeMs.
func (q *runQueue) dropUntil(timeMs int64) {
	for {
		if top := len(q.front) - 1; top >= 0 {
			if q.frontLastMs[top] > timeMs {
				return
			}
			q.front, q.frontLastMs = q.front[:top], q.frontLastMs[:top]
		} else if len(q.back) > 0 && q.back[0].last.TimeMs <= timeMs {
			q.moveToFront()
		} else {
			return
		}
	}
}

func (q *runQueue) moveToFront() {
	for index, suffix := range slices.Backward(q.back) {
		if len(q.front) > 0 {
			suffix.add(&q.front[len(q.front)-1])
		}
		q.front, q.frontLastMs = append(q.front, suffix), append(q.frontLastMs, q.back[index].last.TimeMs)
	}
	q.back, q.backTotal = q.back[:0], run{}
}

func (q *runQueue) getTotal() (total run) {
	if len(q.front) > 0 {
		total = q.front[len(q.front)-1]
	}
	if q.backTotal.count > 0 {
		total.add(&q.backTotal)
	}
	return total
}

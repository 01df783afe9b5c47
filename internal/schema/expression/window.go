package expression

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// MaxWindow limits the time of a rate or a mean, and so the device's memory for its samples.
const MaxWindow = time.Hour

// point is a sample in a window.
type point struct {
	timeMs int64
	number number
	// laterArea is the integral from this point to the last one of window.older.
	laterArea float64
}

// window holds the good samples of one operand since its last interruption, from the newest one that is lengthMs old.
// It is a queue of two stacks, so that no sum needs a subtraction, after which one outlier would leave its error.
type window struct {
	lengthMs int64
	// maxDistanceMs is the longest time for which a sample applies.
	maxDistanceMs int64
	isCounter     bool
	// older descends by time, and newer ascends. newerArea is the integral from the newest of older to the last point.
	older, newer []point
	newerArea    float64
	last         point
	// heldMs is the time of the last held sample, or 0.
	heldMs int64
	// problem is the quality of the last interruption.
	problem schema.Quality
}

func (w *window) reset(problem schema.Quality) {
	w.older, w.newer, w.newerArea, w.heldMs, w.problem = w.older[:0], w.newer[:0], 0, 0, problem
}

func getArea(from point, toMs int64) float64 { return from.number.float * float64(toMs-from.timeMs) }

// addSample takes the operand's present result, which can be the same sample as in the last call.
func (w *window) addSample(sample result) {
	isEmpty, next := len(w.older) == 0, point{timeMs: sample.timeMs, number: sample.number}
	switch distanceMs := next.timeMs - w.last.timeMs; {
	case !sample.quality.IsGood():
		w.reset(sample.quality)
		return
	case isEmpty:
		w.older = append(w.older, next)
	case distanceMs < 0 || distanceMs > w.maxDistanceMs || w.isCounter && compare(next.number, w.last.number) < 0:
		w.reset(schema.NoData)
		w.older = append(w.older, next)
	case distanceMs > 0:
		w.newer, w.newerArea = append(w.newer, next), w.newerArea+getArea(w.last, next.timeMs)
	case len(w.newer) > 0: // Another channel of the operand has arrived late.
		w.newer[len(w.newer)-1] = next
	default:
		w.older[0] = next
	}
	if w.last = next; sample.quality == schema.Held {
		w.heldMs = next.timeMs
	}
	for len(w.older)+len(w.newer) > 1 && w.getSecond().timeMs <= next.timeMs-w.lengthMs {
		w.older = w.older[:len(w.older)-1]
	}
}

// getSecond returns the second oldest point, and makes it the second last of older.
func (w *window) getSecond() point {
	if len(w.older) == 1 {
		oldest := w.older[0]
		w.older = append(w.older[:0], w.last)
		for index := len(w.newer) - 2; index >= -1; index-- {
			earlier, later := oldest, w.older[len(w.older)-1]
			if index >= 0 {
				earlier = w.newer[index]
			}
			earlier.laterArea = later.laterArea + getArea(earlier, later.timeMs)
			w.older = append(w.older, earlier)
		}
		w.newer, w.newerArea = w.newer[:0], 0
	}
	return w.older[len(w.older)-2]
}

// computeRate returns the change per second since the oldest point.
func (w *window) computeRate() number {
	oldest := w.older[len(w.older)-1]
	return newFloat(add(w.last.number, negate(oldest.number)).float * 1000 / float64(w.last.timeMs-oldest.timeMs))
}

// computeMean weights each sample by the time until the next.
func (w *window) computeMean() number {
	second := w.getSecond()
	first := w.older[len(w.older)-1]
	first.timeMs = w.last.timeMs - w.lengthMs
	return newFloat((getArea(first, second.timeMs) + second.laterArea + w.newerArea) / float64(w.lengthMs))
}

// newStatistic is not good until the operand has been good for the whole length of w.
func newStatistic(w *window, compute func(*window) number, operand node) node {
	return func(scan Scan, timeMs int64) result {
		sample := operand(scan, timeMs)
		w.addSample(sample)
		if len(w.older) == 0 || w.older[len(w.older)-1].timeMs > w.last.timeMs-w.lengthMs {
			return result{quality: w.problem, timeMs: sample.timeMs}
		}
		if sample.quality = schema.Good; w.heldMs >= w.older[len(w.older)-1].timeMs {
			sample.quality = schema.Held
		}
		return sample.withNumber(compute(w))
	}
}

package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// When the median of at least minSurpriseCount new frames is off by more than surgeRatio, the
	// whole site's demand has changed.
	minSurpriseCount = 8
	surgeRatio       = 1.3
	// shedDecay lowers the estimates at each allocation while no lane is live, so that one is tried again.
	shedDecay = 0.95
	// minRowSize, in bytes, keeps the noise of nearly idle lanes from counting as growth.
	minRowSize = 0.1
)

// updateEstimates measures the live lanes, and reports whether most devices' demand is rising.
//
// A shed lane sends nothing, so it follows the trend of the first priority that has live lanes, whose
// frames are the most recent.
func updateEstimates(now time.Duration, lanes [schema.PriorityCount][]*lane, maxIntervals [schema.PriorityCount]time.Duration) (isSurging bool) {
	var trend float64
	for priority := range lanes {
		var before, after float64
		surge := measureSurge(lanes[priority])
		isSurging = isSurging || surge.factor > 1
		for _, item := range lanes[priority] {
			if item.isShed {
				continue
			}
			// Converting a level is costly, and only one priority sets the trend.
			var previous float64
			if trend == 0 {
				previous = item.getNominalRate()
			}
			if item.updateEstimate(now, maxIntervals[priority], surge); previous > 0 {
				before, after = before+previous, after+item.getNominalRate()
			}
		}
		if before > 0 {
			trend = after / before
		}
	}
	trend = cmp.Or(trend, shedDecay)
	for priority := range lanes {
		for _, item := range lanes[priority] {
			if item.isShed {
				item.setNominalRate(item.getNominalRate() * trend)
			}
		}
	}
	return isSurging
}

// measureSampleSize returns the median of the lanes' bytes per sample, converted to level 0.
func measureSampleSize(lanes []*lane) float64 {
	var sizes []float64
	for _, item := range lanes {
		if item.rowRate > 0 {
			sizes = append(sizes, item.getNominalRate()/item.getSampleRate())
		}
	}
	if len(sizes) == 0 {
		return 0
	}
	slices.Sort(sizes)
	return sizes[len(sizes)/2]
}

// surge is a change by factor, within period, that most of a priority's new frames show. It
// corrects the lanes whose next frame may be seconds away. It is never folded into their sums, where
// an error would echo with the frame interval.
type surge struct {
	factor float64
	period time.Duration
}

// measureSurge takes the median, so that one noisy device does not raise the others' estimates.
func measureSurge(lanes []*lane) surge {
	var surprises []surge
	for _, item := range lanes {
		if item.surprise.factor > 0 {
			surprises, item.surprise = append(surprises, item.surprise), surge{}
		}
	}
	if len(surprises) >= minSurpriseCount {
		slices.SortFunc(surprises, func(a, b surge) int { return cmp.Compare(a.factor, b.factor) })
		if median := surprises[len(surprises)/2]; median.factor > surgeRatio || median.factor < 1/surgeRatio {
			return median
		}
	}
	return surge{factor: 1}
}

// getFactor returns the correction of an estimate that is age old.
func (s surge) getFactor(age time.Duration) float64 {
	if age >= s.period {
		return s.factor
	}
	return math.Pow(s.factor, age.Seconds()/s.period.Seconds())
}

// growthEstimator measures how fast the size of a row is rising. A size is independent of the number
// of devices, and High's shows a storm seconds before the other lanes' frames do.
type growthEstimator struct {
	// averageSizes holds the moving averages, over trendMemory, of the bytes per row at level 0.
	averageSizes [schema.PriorityCount]float64
	// factor is the largest ratio of a current size to its average, and at least 1.
	factor float64
}

func (g *growthEstimator) update(lanes [schema.PriorityCount][]*lane) {
	g.factor = 1
	for priority := range lanes {
		var byteCount, rowCount float64
		for _, item := range lanes[priority] {
			byteCount, rowCount = byteCount+item.convertSize(item.byteCount, item.rowCount, item.level, 0), rowCount+item.rowCount
		}
		if rowCount == 0 {
			continue
		}
		size := byteCount/rowCount + minRowSize
		average := cmp.Or(g.averageSizes[priority], size)
		average += (size - average) * allocationInterval.Seconds() / trendMemory.Seconds()
		g.averageSizes[priority], g.factor = average, max(g.factor, size/average)
	}
}

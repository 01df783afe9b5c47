package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

const (
	// bucketsPerSpan resolves deadlines to half of the shortest frame.
	bucketsPerSpan      = 2
	deadlineBucketCount = bucketsPerSpan * intervalRange
	// reliefBucketCount is the time until decimation saves anything. A decimated frame is about as large as a shortest
	// one, so it saves only the frame after that.
	reliefBucketCount = 2 * bucketsPerSpan
)

func (p *plan) getBucketLength() float64 { return p.getLongestInterval() / deadlineBucketCount }

// getBucket returns the bucket of the time that is left of the longest interval for a lane of age seconds.
func (p *plan) getBucket(priority schema.Priority, age float64) int {
	return min(int(max(p.maxIntervals[priority]-age, 0)/p.getBucketLength()), deadlineBucketCount-1)
}

// addDueFrames adds the shortest frames of a lane of age seconds to its demand. Each has fixedSize bytes and its part
// of rowSize, which is 0 if the lane is decimated.
func (p *plan) addDueFrames(lane *demand, priority schema.Priority, age, fixedSize, rowSize float64) {
	interval, bucket := p.maxIntervals[priority], p.getBucket(priority, age)
	sizePerSecond := rowSize / max(age, time.Millisecond.Seconds())
	size := fixedSize + sizePerSecond*min(interval/intervalRange, age)
	// A late lane's frame is longer by its lateness. So the loads also rise if the link carries less than Input.Rate.
	lane.nextSizes[bucket] = lane.keyframeSize + size + sizePerSecond*max(age-interval, 0)
	for priority != schema.High && rowSize > 0 && bucket < reliefBucketCount {
		bucket += bucketsPerSpan
		lane.followingSizes[bucket] = size
	}
}

// getDeadlineLoads returns loads that are at most 1 if the frames of nextSizes, and those of followingSizes as well,
// meet their deadlines. The other loads take the deadlines for evenly spread, which they are not after a start or a
// stall. The first buckets are not tested by themselves: no step relieves them, so every stage would be taken in vain.
// For a step of High, its cheapest rate counts after those buckets, so that it waits while it could still be in time.
func (p *plan) getDeadlineLoads(stepPriority schema.Priority) (nextLoad, followingLoad float64) {
	seconds, highRate := p.deadlines[schema.Normal]-p.maxIntervals[schema.Normal], p.demands[schema.High].rate
	nextSize, followingSize := highRate*seconds, 0.0
	for _, size := range p.input.Queued {
		nextSize += size
	}
	for index := range deadlineBucketCount {
		if index == reliefBucketCount && stepPriority == schema.High {
			highRate = min(highRate, p.leastHighRate)
		}
		seconds += p.getBucketLength()
		nextSize += highRate * p.getBucketLength()
		for priority := range p.demands {
			nextSize += p.demands[priority].nextSizes[index]
			followingSize += p.demands[priority].followingSizes[index]
		}
		if index+1 >= reliefBucketCount {
			nextLoad = max(nextLoad, nextSize/(p.rate*seconds))
			followingLoad = max(followingLoad, (nextSize+followingSize)/(p.rate*seconds))
		}
	}
	return nextLoad, followingLoad
}

// isDecimationCheaper reports whether a decimated frame is smaller than the lane's rows at level. A lane with a single
// row per frame has nothing to skip, and events or a quiet signal can leave no saving.
func (p *plan) isDecimationCheaper(priority schema.Priority, lane *Lane, level uint8) bool {
	// A keyframe is always smaller with one row, and its lane has no measured costs yet.
	if lane.Report.KeyframeSize > 0 {
		return true
	}
	seconds := p.maxIntervals[priority]
	// Near its deadline a lane must save at once, or its larger frame would make the lanes behind it late.
	if priority != schema.High && p.getBucket(priority, (p.now-lane.SentTime).Seconds()) < bucketsPerSpan {
		seconds *= float64(reliefBucketCount) / deadlineBucketCount
	}
	return lane.Report.RowRate*seconds > 1 && lane.Report.DecimatedSize < p.getLevelCost(lane, level).Rate*seconds
}

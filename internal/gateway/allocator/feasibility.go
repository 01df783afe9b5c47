package allocator

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// bucketCount is the resolution of deadlines within a lane's longest interval: half of the shortest frame.
const bucketCount = 2 * intervalRange

// criterion selects the deadlines that a load covers. Its times are shares of each horizon's interval.
type criterion struct {
	// The times from start to end are tested. Earlier deadlines count at start, because no step relieves them.
	start, end float64
	// slack is how long before its deadline every frame must leave.
	slack float64
	// span limits the rows of a frame. Long frames are cheaper, but delay other lanes' more urgent rows.
	span float64
	// tolerance is the excess that is accepted one interval after start. It grows from 0, as a prediction's error does.
	tolerance float64
	// isLasting also requires that the present rates could continue indefinitely.
	isLasting bool
	// ignoresQueue leaves out the encoded frames of Normal and Low while the rates fit the link. One large frame or a
	// collapse can make those late whatever High sends.
	ignoresQueue bool
	// hasAllHorizons also tests the priority with the shorter lag limit by itself. That load varies with each frame, so
	// it must not degrade High; see journal/bugs/link/link-unequal-lag-limits-degrade-high-repeatedly.md.
	hasAllHorizons bool
	// extrapolatesHighError applies Input.HighSizeError to High's rate as well as its backlog. That is wrong for a cost
	// that each lane has once, such as the hash of a new model.
	extrapolatesHighError bool
}

// horizon is an interval, in seconds, over which the priorities with a lag limit up to limit are tested.
type horizon struct {
	interval float64
	limit    time.Duration
}

// listHorizons returns one horizon for each distinct lag limit of Normal and Low, the shortest last.
func (p *plan) listHorizons() []horizon {
	horizons := []horizon{{p.getLongestInterval(), p.getLongestLimit()}}
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		if p.limits[priority] < max(p.limits[schema.Normal], p.limits[schema.Low]) {
			horizons = append(horizons, horizon{p.maxIntervals[priority], p.limits[priority]})
		}
	}
	return horizons
}

// frameCost describes the frames of the lanes whose next deadlines fall into one bucket. Sizes are in bytes.
type frameCost struct {
	// firstSize is added to the next frame only: a keyframe, and the rows by which a lane is late.
	firstSize float64
	// Decimated lanes send decimatedSize in each longest interval.
	decimatedSize float64
	// The others send overhead per frame, pastRate per second of their unsent rows, and rate per second of new ones.
	overhead, pastRate, rate float64
}

// demand is what the lanes of one priority need at their present steps.
type demand struct {
	// rate is in bytes per second, with frames of the longest interval. backlog is the bytes that have accrued.
	rate, backlog float64
	buckets       [bucketCount]frameCost
}

// laneDemand is one lane's part of a demand.
type laneDemand struct {
	rate, backlog float64
	bucketIndex   int
	frames        frameCost
}

// addLane removes lane instead if sign is -1.
func (d *demand) addLane(lane laneDemand, sign float64) {
	d.rate += sign * lane.rate
	d.backlog += sign * lane.backlog
	bucket := &d.buckets[lane.bucketIndex]
	bucket.firstSize += sign * lane.frames.firstSize
	bucket.decimatedSize += sign * lane.frames.decimatedSize
	bucket.overhead += sign * lane.frames.overhead
	bucket.pastRate += sign * lane.frames.pastRate
	bucket.rate += sign * lane.frames.rate
}

// getDueSize returns the bytes of the frames that must leave within seconds, if each holds span seconds of rows and is
// due when the first of them is interval seconds old. sizeError is that of Input.
func (d *demand) getDueSize(seconds, interval, span, sizeError float64) (size float64) {
	for index := range d.buckets {
		bucket, deadline := &d.buckets[index], (float64(index)+0.5)*interval/bucketCount
		if deadline > seconds {
			break
		}
		age, frameCount := interval-deadline, 1+math.Floor((seconds-deadline)/span)
		reportedSize := bucket.firstSize + bucket.overhead*frameCount +
			bucket.pastRate*min(frameCount*span, age) + bucket.rate*max(seconds-interval, 0)
		// A device corrects its estimate after each frame, so a young lane has little of the error. One beyond
		// maxEstimateError shows that no such correction takes place.
		if 1+sizeError > maxEstimateError {
			size += reportedSize * (1 + sizeError)
		} else {
			size += reportedSize * (1 + sizeError*age/interval)
		}
		size += bucket.decimatedSize * (1 + math.Floor((seconds-deadline)/interval))
	}
	return size
}

// getLoad is the feasibility function. It returns the greatest ratio of the bytes that are due by some time to those
// that the link carries until then. Serving the earliest deadline first meets c if that is at most 1.
func (p *plan) getLoad(c criterion) (load float64) {
	if c.isLasting {
		load = p.getTotalRate() / p.rate
	}
	if c.end == 0 {
		return load
	}
	// High is served first, and its frames are so short that they count as a rate and a backlog beyond the usual one.
	high, queued, meanAge := &p.demands[schema.High], &p.input.Queued, p.maxIntervals[schema.High]/2
	highBacklog := high.backlog * (1 + max(p.input.HighSizeError, 0))
	getHighSize := func(seconds float64) float64 {
		return max(highBacklog-high.rate*meanAge, 0) + high.rate*seconds
	}
	highSeconds := p.deadlines[schema.High] - meanAge
	var surplusSize float64
	if c.extrapolatesHighError {
		surplusSize = high.rate * highSeconds * max(p.input.HighSizeError, 0)
	}
	// No step shrinks the burst of a repair, so queued frames get a lag limit more.
	load = max(load, (getHighSize(highSeconds)+surplusSize)/(p.rate*highSeconds)+
		queued[schema.High]/(p.rate*(highSeconds+p.limits[schema.High].Seconds())))
	horizons := p.horizons
	if !c.hasAllHorizons {
		horizons = horizons[:1]
	}
	for _, horizon := range horizons {
		for share := c.start; share <= c.end; share += 1.0 / bucketCount {
			seconds := share * horizon.interval
			size := queued[schema.High] + getHighSize(seconds)
			for priority := schema.Normal; priority <= schema.Low; priority++ {
				interval := p.maxIntervals[priority]
				// A late lane shows that the link carries less than Input.Rate, so its lateness is added to the slack.
				slack := c.slack*interval + max(p.input.Waits[priority].Seconds()-interval, 0)
				if p.limits[priority] > horizon.limit {
					continue
				}
				size += p.demands[priority].getDueSize(seconds+slack, interval, c.span*interval, p.input.SizeError)
				if !c.ignoresQueue || p.getTotalRate() > p.rate {
					size += queued[priority]
				}
			}
			load = max(load, size/(p.rate*seconds*(1+c.tolerance*(share-c.start))))
		}
	}
	return load
}

func (p *plan) getTotalRate() float64 {
	return p.demands[schema.High].rate + p.demands[schema.Normal].rate + p.demands[schema.Low].rate
}

func (p *plan) getLongestInterval() float64 {
	return max(p.maxIntervals[schema.Normal], p.maxIntervals[schema.Low])
}

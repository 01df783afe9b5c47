package allocator

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// deadlineBucket sums the next frames of the lanes with similar deadlines.
type deadlineBucket struct {
	// fixedSize is in bytes, and sizePerSecond in bytes per second of the span.
	fixedSize, sizePerSecond float64
}

// chooseSpan returns the seconds of rows that the next frame of every lane of Normal and Low can hold, so that all
// meet their deadlines. Long frames are cheaper, but send rows that could wait ahead of other lanes' rows that cannot.
func (p *plan) chooseSpan() float64 {
	longest := p.getLongestInterval()
	var buckets [deadlineBucketCount]deadlineBucket
	for priority := schema.Normal; priority <= schema.Low; priority++ {
		for _, lane := range p.input.Lanes[priority] {
			age := (p.now - lane.SentTime).Seconds()
			if lane.Shed || age <= 0 || p.isSilent(lane) {
				continue
			}
			bucket := &buckets[p.getBucket(priority, age)]
			bucket.fixedSize += lane.Report.KeyframeSize + p.getOverheadRate(lane, age)*age
			if lane.Decimated {
				bucket.fixedSize += lane.Report.DecimatedSize
			} else {
				bucket.sizePerSecond += p.getLevelCost(lane, lane.Level).Backlog / age
			}
		}
	}
	span, due := longest, deadlineBucket{fixedSize: p.input.Queued[schema.Normal] + p.input.Queued[schema.Low]}
	for index, bucket := range buckets {
		due = deadlineBucket{due.fixedSize + bucket.fixedSize, due.sizePerSecond + bucket.sizePerSecond}
		available := (p.rate - p.demands[schema.High].rate) * float64(index+1) * p.getBucketLength()
		if available < due.fixedSize {
			return 0
		}
		if due.sizePerSecond > 0 {
			span = min(span, (available-due.fixedSize)/due.sizePerSecond)
		}
	}
	return span
}

// limitSpan converts the result of chooseSpan for one priority.
func (p *plan) limitSpan(priority schema.Priority, span float64) time.Duration {
	if priority == schema.High || span >= p.maxIntervals[priority] {
		return lan.MaxDuration
	}
	return convertSeconds(max(span, p.maxIntervals[priority]/intervalRange))
}

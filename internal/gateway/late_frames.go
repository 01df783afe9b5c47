package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// A keyframe with one sample per channel takes at most about maxKeyframeOverhead bytes, and maxKeyframeSampleSize for
// each channel.
const maxKeyframeOverhead, maxKeyframeSampleSize = 160, 12

// abandonLateFrames rejects the live segments whose encoded frames would make other lanes stale. No step changes such
// frames, and they precede all newer ones. Their devices resume with the latest samples, and leave the rest to
// backfill. See journal/decisions/late-frames.md.
func (c *Core) abandonLateFrames(now time.Duration) {
	queued, rate := c.measureQueues(now), c.getPayloadRate()
	limits := &c.options.LagLimits
	// Normal and Low share the link in the order of their arrival.
	otherLimit := min(limits[schema.Normal], limits[schema.Low])
	otherBacklog := float64(c.sender.GetBacklog(now, linkClasses[schema.Normal])) + queued[schema.Low]
	for priority := range schema.Priority(schema.PriorityCount) {
		backlog, maxBacklog := otherBacklog, rate*otherLimit.Seconds()
		if priority == schema.High {
			backlog, maxBacklog = queued[schema.High], rate*limits[schema.High].Seconds()
		}
		maxLaneBacklog := maxBacklog / 2
		if len(c.devices) == 1 {
			// Its lanes may use the whole buffer, as after a short outage.
			maxLaneBacklog = maxBacklog
		}
		if backlog <= maxLaneBacklog {
			continue
		}
		// A new segment of High would restart the other lanes too, so only its own size ends one.
		isQueueLate := backlog > maxBacklog && priority != schema.High
		for _, d := range c.devices {
			item := &d.lanes[priority]
			if size := item.getAvoidableBacklog(); size > maxLaneBacklog || size > 0 && isQueueLate {
				item.IsOversized = size > maxLaneBacklog
				item.flow.Abandon()
				d.sendRejection(item.flow)
			}
		}
	}
}

// getAvoidableBacklog returns the lane's bytes that wait for the link, or 0 if a keyframe may be as large.
func (l *lane) getAvoidableBacklog() float64 {
	if l.flow == nil {
		return 0
	}
	if size := float64(l.flow.GetBacklog()); size > maxKeyframeOverhead+maxKeyframeSampleSize*l.channelCount {
		return size
	}
	return 0
}

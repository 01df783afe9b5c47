package gateway

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A keyframe with one sample per channel takes at most about maxKeyframeOverhead bytes, and maxKeyframeSampleSize
	// for each channel.
	maxKeyframeOverhead, maxKeyframeSampleSize = 160, 12
	// nominalMemory covers the time from a burst's report, which can degrade lanes, until its frames.
	nominalMemory = 10 * time.Second
)

// abandonLateFrames rejects the live segments whose encoded frames alone would make other lanes stale. No step changes
// such frames, and they precede all newer ones. Their devices resume with the latest samples, and leave the rest to
// backfill. Frames stay if that may not follow soon, or if they can cross a guard. See
// journal/decisions/late-frames.md.
func (c *Core) abandonLateFrames(now time.Duration) {
	if !c.allocation.IsDegraded {
		c.nominalTime = now
	}
	if now-c.nominalTime > nominalMemory || c.sender.IsFaded() || !c.sender.AllowsBackfill() ||
		c.sender.GetShoreLoad(now).BackfillShare == 0 {
		return
	}
	limits := c.options.LagLimits
	// Normal and Low share the link in the order of their arrival.
	otherLimit := min(limits[schema.Normal], limits[schema.Low])
	limits[schema.Normal], limits[schema.Low] = otherLimit, otherLimit
	for priority, limit := range limits {
		maxBacklog := c.getPayloadRate() * limit.Seconds()
		if float64(c.sender.GetBacklog(now, linkClasses[priority])) <= maxBacklog {
			continue
		}
		for _, d := range c.devices {
			if item := &d.lanes[priority]; d.isUnguarded && item.getAvoidableBacklog() > maxBacklog {
				item.IsOversized = true
				item.flow.Abandon()
				d.sendRejection(item.flow)
			}
		}
	}
}

// isUnguarded reports whether payload is a directive without a guard.
func isUnguarded(payload []byte) bool {
	directive, err := protocol.ParseDirective(payload)
	return err == nil && !slices.ContainsFunc(directive.Controls, func(control protocol.ChannelControl) bool {
		return len(control.Guards) > 0
	})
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

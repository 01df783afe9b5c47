package gateway

import (
	"cmp"
	"math"
	"time"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
)

const (
	// minBackfillChannelCount lets a small site backfill at a rate that one core still carries easily.
	minBackfillChannelCount = 20_000
	// minRowRate is the rows per second that every lane counts with at least.
	minRowRate = 10
	// priorSampleSize is the bytes per sample that are assumed before the first frame.
	priorSampleSize = 0.1
	// backfillMeterBytes is how much recent backfill the size of a sample is averaged over.
	backfillMeterBytes = 64 << 10
)

// getBackfillSampleRate returns the most samples per second that backfill may carry. CPU time on
// devices and shore follows samples, not bytes, and the link sees neither a device host's delay
// nor a subscriber's; see journal/measurements/backfill.md. A lane that has stopped still has rows to backfill.
func (c *Core) getBackfillSampleRate() float64 {
	liveRate := 0.0
	for _, d := range c.devices {
		for priority := range d.lanes {
			liveRate += d.lanes[priority].channelCount * max(d.lanes[priority].Report.RowRate, minRowRate)
		}
	}
	return c.getBackfillSpeed() * max(liveRate, minBackfillChannelCount*minRowRate)
}

func (c *Core) getBackfillSpeed() float64 {
	return cmp.Or(c.options.BackfillSpeed, config.DefaultBackfillSpeed)
}

// isBackfillLimitedByLink reports whether backfill waits for the link, and longer live frames would make room for
// it. A link that carries backfill at its full speed keeps its low lag, and so does one whose spare capacity carries
// all pending samples within backfillWindow, as after a divergence. See journal/decisions/record-recovery.md.
func (c *Core) isBackfillLimitedByLink() bool {
	var pendingSampleCount float64
	for _, d := range c.devices {
		pendingSampleCount += float64(d.status.PendingSampleCount)
	}
	spareRate := max(c.getPayloadRate()-c.allocation.Demand, 0)
	return c.getBackfillSpeed()*c.allocation.Demand > spareRate &&
		pendingSampleCount*c.backfillMeter.getSampleSize() > spareRate*backfillWindow.Seconds()
}

// Backfill starts at initialBackfillShare of its greatest speed, and doubles in each backfillDoublingTime. That exceeds
// the time in which shore's link.LoadLevel answers, so many sites that start together overshoot by little. Frames that
// are encoded already leave at minBackfillShare at least.
const (
	initialBackfillShare, minBackfillShare = 1.0 / 16, 1.0 / 1024
	backfillDoublingTime                   = 1500 * time.Millisecond
)

// backfillRamp holds the share of getBackfillSampleRate that backfill has as of updateTime.
type backfillRamp struct {
	share      float64
	updateTime time.Duration
}

// update returns the share, which falls to maxShare at once. While backfill is not active, it decays as it has grown.
func (r *backfillRamp) update(now time.Duration, maxShare float64, isActive bool) float64 {
	elapsed := now - r.updateTime
	// The allocation pauses while the link is down.
	if factor := math.Exp2(elapsed.Seconds() / backfillDoublingTime.Seconds()); isActive && elapsed < backfillWindow {
		r.share *= factor
	} else {
		r.share /= factor
	}
	r.share, r.updateTime = max(min(max(r.share, initialBackfillShare), maxShare), minBackfillShare), now
	return r.share
}

// backfillMeter holds decaying sums over the site's backfill frames.
type backfillMeter struct {
	byteCount, sampleCount float64
}

func (m *backfillMeter) recordFrame(frame *lan.Frame, channelCount float64) {
	size := float64(len(frame.Payload))
	decay := backfillMeterBytes / (backfillMeterBytes + size)
	m.byteCount, m.sampleCount = m.byteCount*decay+size, m.sampleCount*decay+float64(frame.RowCount)*channelCount
}

// getSampleSize returns bytes per sample.
func (m *backfillMeter) getSampleSize() float64 {
	return (m.byteCount + priorSampleSize) / (m.sampleCount + 1)
}

// getChannelCount returns the width of the segment whose first frame on this connection is frame.
// One that began at another gateway does not name its lane, and gets the mean width.
func (d *device) getChannelCount(frame *lan.Frame) float64 {
	if header, _, err := protocol.ParseSegmentHeader(frame.Payload); err == nil && frame.Sequence == 0 {
		return d.lanes[header.Priority].channelCount
	}
	var total, laneCount float64
	for priority := range d.lanes {
		total, laneCount = total+d.lanes[priority].channelCount, laneCount+min(d.lanes[priority].channelCount, 1)
	}
	return total / max(laneCount, 1)
}

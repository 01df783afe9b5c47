package session

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// reportInterval is the time after which a write reports although no frame leaves. Each costs the gateway a
	// read. It gives one between two frames of High at their longest interval, and none at their usual one.
	reportInterval = 550 * time.Millisecond
	// surgeRatio is the rise of a device's demand that is reported at once.
	surgeRatio = 1.5
	// A keyframe takes about segmentOverhead bytes for the segment's identity and header, and keyframeSampleSize
	// for each value that it cannot predict. Its first row takes firstRowOverhead for the time and the step.
	segmentOverhead, keyframeSampleSize, firstRowOverhead = 32, 2, 6
)

// reporter decides when a connection's next lan.Report is due.
type reporter struct {
	hasReported, isReportDue bool
	reportAt                 time.Duration
	// reportedBits is what getRecentBits returned at reportAt.
	reportedBits float64
}

// getRecentBits returns a measure of the device's demand that is cheap enough for every row.
func (s *Sender) getRecentBits() (total float64) {
	for priority := range s.lanes {
		total += s.lanes[priority].cost.recent.logSum
	}
	return total
}

// reportCosts sends a report if one is due, or if the last one is older than interval.
func (s *Sender) reportCosts(now, interval time.Duration) {
	recentBits := s.getRecentBits()
	// The added byte keeps the noise of a nearly idle device from counting as a surge.
	isSurge := recentBits > surgeRatio*s.reportedBits+8
	isDue := !s.hasReported || s.isReportDue || isSurge || now-s.reportAt >= interval
	if !s.isReady || !isDue {
		return
	}
	s.reporter = reporter{hasReported: true, reportAt: now, reportedBits: recentBits}
	for priority := range schema.Priority(schema.PriorityCount) {
		l, report := &s.lanes[priority], &s.report.Lanes[priority]
		*report = lan.LaneReport{Age: now - l.sentAt, SourceDelay: l.sourceDelay, TopLevel: l.topLevel}
		if !l.hasSentRow {
			report.IsEmpty = l.isLive && l.buffer.getRowCount() == 0 && !l.sent.Shed && !l.sent.Decimated
			report.KeyframeSize = firstRowOverhead + keyframeSampleSize*float64(len(l.Channels))
		}
		if l.live == nil {
			report.KeyframeSize += segmentOverhead
		}
		if !l.isLive {
			report.Age = l.allocation.MaxInterval
		} else if l.buffer.getRowCount() == 0 || !s.mayEncode(l) {
			// The gateway takes a greater age for lateness, and so for a sign that the link is too slow.
			report.Age = min(report.Age, l.allocation.MaxInterval)
		}
		l.cost.estimate(report, now, l.allocation.MaxInterval, l.buffer.activity)
	}
	s.send(&s.report)
}

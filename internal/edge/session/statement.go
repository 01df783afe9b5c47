package session

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// refusedRowsInterval is how long backfill has to deliver rows with refused timestamps before their times are stated.
const refusedRowsInterval = 2 * time.Second

// The first SpoolEnd waits for spoolEndDelay, so that occasional refused rows need none.
const spoolEndDelay, spoolEndInterval = 30 * time.Second, 10 * time.Second

// statements decides when the control segment states extents. A plain live stream needs none: its frames imply them.
type statements struct {
	// statedEnd follows the rows of the last protocol.Extents.
	statedEnd uint64
	// waitingRows get a statement at refusedDue if they then have a refused sample that is pending.
	waitingRows rangeset.Range
	refusedDue  time.Duration
	// lossReport is nil unless one is unsaved. lostEndIndex follows the last row of the saved ones.
	lossReport   *lossReport
	lostEndIndex uint64
	// spoolEndDue is the time of the next SpoolEnd.
	spoolEndDue time.Duration
}

// lossReport is the content of the control messages before the sequence number endSequence.
type lossReport struct {
	extents     []protocol.Extent
	times       []protocol.LostRange
	endSequence uint64
}

// stateExtents returns the extents of the rows from startIndex on, which the caller sends.
func (s *Sender) stateExtents(startIndex uint64) protocol.Extents {
	s.control.statedEnd = s.spool.EndIndex()
	return s.spool.StateExtents(startIndex)
}

// sendLosses reports all losses, and restates the pending rows, so that the boundary between the two is exact.
func (s *Sender) sendLosses(now time.Duration) {
	c := &s.control
	if c.lossReport != nil || !s.spool.HasUnreportedLosses() {
		return
	}
	extents := s.stateExtents(0)
	s.sendControl(now, &extents)
	times := s.spool.ListLostTimes()
	times = slices.Clone(times[:min(len(times), maxUnsavedControlCount/2)])
	for _, lost := range times {
		s.sendControl(now, &lost)
	}
	c.lossReport = &lossReport{extents: extents.List, times: times, endSequence: c.segment.nextSequence}
}

// confirmLosses follows an acknowledgement of the control segment.
func (s *Sender) confirmLosses() {
	c := &s.control
	if c.lossReport == nil || c.segment.getSavedCount() < c.lossReport.endSequence {
		return
	}
	s.spool.ConfirmLosses(c.lossReport.extents, c.lossReport.times)
	for _, stated := range c.lossReport.extents {
		if stated.IsLost {
			c.lostEndIndex = max(c.lostEndIndex, stated.GetRows().End)
		}
	}
	c.lossReport = nil
}

// sendRefusedExtents states the times of the refused samples that wait for backfill, which no frame implies.
func (s *Sender) sendRefusedExtents(now time.Duration) {
	c := &s.control
	if now < c.refusedDue {
		return
	}
	if s.spool.HasPendingRefusedSample(rangeset.Range{
		Start: max(c.waitingRows.Start, c.statedEnd), End: c.waitingRows.End,
	}) {
		s.sendControl(now, new(s.stateExtents(c.statedEnd)))
	}
	c.waitingRows, c.refusedDue = rangeset.Range{Start: c.waitingRows.End, End: s.spool.EndIndex()},
		now+refusedRowsInterval
}

// sendSkippedExtents precedes a live frame of l with rows. If that has a channel's first live sample of the run, no
// earlier one limits the times of the channel's skipped samples. It reports whether there is such a sample.
func (s *Sender) sendSkippedExtents(now time.Duration, l *lane, rows *schema.RowTable, mayHaveSkipped bool) bool {
	hasFirstSample := false
	for column, isLive := range l.hasLiveSample {
		if !isLive && hasSample(rows, column) {
			l.hasLiveSample[column], hasFirstSample = true, true
		}
	}
	if hasFirstSample && mayHaveSkipped && s.control.statedEnd < l.claimedEnd {
		s.sendControl(now, new(s.stateExtents(s.control.statedEnd)))
	}
	return hasFirstSample
}

// sendSpoolEnd relates positions to cluster time, for as long as no live row follows a lane's refused ones.
func (s *Sender) sendSpoolEnd(now time.Duration) {
	c, isNeeded := &s.control, false
	for priority := range s.lanes {
		isNeeded = isNeeded || s.lanes[priority].refusedEnd > s.lanes[priority].sent.Rows.End
	}
	if !isNeeded {
		c.spoolEndDue = now + spoolEndDelay
	} else if now >= max(c.spoolEndDue, spoolEndDelay) && s.timeline.mapped {
		c.spoolEndDue = now + spoolEndInterval
		s.sendControl(now, &protocol.SpoolEnd{
			End:    protocol.RowPosition{BootCount: s.spool.Identity().RunNumber, Index: s.spool.EndIndex()},
			TimeMs: s.timeline.getLowerMs(now),
		})
	}
}

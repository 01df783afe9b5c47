package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// refusedRowsInterval is how long backfill has to deliver rows with refused timestamps before their times are stated.
const refusedRowsInterval = 2 * time.Second

// The first SpoolEnd waits for spoolEndDelay, so that occasional refused rows need none.
const spoolEndDelay, spoolEndInterval = 30 * time.Second, 10 * time.Second

// refusedRowsState holds spool indexes. The rows before statedEnd need no statement any more, and those before
// sealedEnd get one at dueAt.
type refusedRowsState struct {
	statedEnd, sealedEnd uint64
	dueAt                time.Duration
}

// sendRefusedRows states the times of the refused samples that wait for backfill, or are lost. It precedes the report
// of a loss, for which shore needs them.
func (s *Sender) sendRefusedRows(now time.Duration) {
	r := &s.control.refused
	if r.dueAt == 0 || len(s.spool.ListUnreportedLosses()) > len(s.control.losses) {
		r.sealedEnd = s.spool.SealRefusedRows()
	} else if now < r.dueAt {
		return
	}
	for _, rows := range s.spool.ListRefusedRows(rangeset.Range{Start: r.statedEnd, End: r.sealedEnd}) {
		s.sendControl(now, &rows)
	}
	r.statedEnd, r.sealedEnd, r.dueAt = r.sealedEnd, s.spool.SealRefusedRows(), now+refusedRowsInterval
}

// sendSpoolEnd relates positions to cluster time, for as long as no live row follows a lane's refused ones.
func (s *Sender) sendSpoolEnd(now time.Duration) {
	c, isNeeded := &s.control, false
	for priority := range s.lanes {
		isNeeded = isNeeded || s.lanes[priority].refusedEnd > s.lanes[priority].sent.Rows.End
	}
	if !isNeeded {
		c.spoolEndAt = now + spoolEndDelay
	} else if now >= max(c.spoolEndAt, spoolEndDelay) && s.timeline.mapped {
		c.spoolEndAt = now + spoolEndInterval
		s.sendControl(now, &protocol.SpoolEnd{
			End:    protocol.RowPosition{BootCount: s.spool.Identity().BootCount, Index: s.spool.EndIndex()},
			TimeMs: s.timeline.getLowerMs(now),
		})
	}
}

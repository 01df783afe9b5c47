package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
)

// refusedRowsInterval is how long backfill has to deliver rows with refused timestamps before their times are stated.
const refusedRowsInterval = 2 * time.Second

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

package session

import (
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// BeginScan holds back the frames of rows, which are written in order until EndScan, so that they share one.
func (s *Sender) BeginScan(rows *schema.RowTable) {
	s.isInScan = true
	s.computed.planScan(rows)
}

// EndScan sends the frames that are due.
func (s *Sender) EndScan(now time.Duration) {
	s.isInScan, s.computed.isAwaited = false, s.computed.isAwaited[:0]
	s.writeComputedRows(now, now)
	s.updateLanes(now)
	s.reportCosts(now, reportInterval)
}

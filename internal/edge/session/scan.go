package session

import "time"

// BeginScan holds back the frames of the rows that are written until EndScan, so that they share one.
func (s *Sender) BeginScan() { s.isInScan = true }

// EndScan sends the frames that are due.
func (s *Sender) EndScan(now time.Duration) {
	s.isInScan = false
	s.updateLanes(now)
	s.reportCosts(now, reportInterval)
}

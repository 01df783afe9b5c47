package send

import (
	"time"
)

// StallTimeout is how long a link that is up may save no report, of which there is one a second, before it
// counts as stalled. It exceeds five repairs in a row.
const StallTimeout = 10 * time.Second

// updateStall detects a link on which replicas answer and yet nothing is saved. Reports depend on every
// stage that data does, so they stand for it. A standby's reports may wait long for its small share.
func (s *Sender) updateStall(now time.Duration) {
	reports := s.session.reportFlow
	isWaiting := reports.savedCount < reports.writtenCount && reports.savedCount == s.savedReportCount
	if !isWaiting || !s.IsUp(now) || s.deviceCount == 0 {
		s.savedReportCount, s.reportProgressTime = reports.savedCount, now
	}
	s.isStalled = now-s.reportProgressTime >= StallTimeout
}

// IsStalled reports whether the link has been up for StallTimeout without saving a report.
func (s *Sender) IsStalled() bool { return s.isStalled }

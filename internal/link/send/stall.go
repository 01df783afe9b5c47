package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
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

// GetPacketSize returns the bytes that a packet holds within the path MTU as known so far.
func (s *Sender) GetPacketSize() int { return s.mtu.confirmedSize }

// GetMTU returns the largest IP packet that is known to arrive, and whether the search for a larger one has ended.
func (s *Sender) GetMTU() (size int, isFinal bool) {
	return s.mtu.confirmedSize + link.PacketOverhead, s.mtu.state == mtuSearchComplete
}

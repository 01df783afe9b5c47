package session

import (
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/edge/spool"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// statusInterval is the least time between two status messages to a gateway.
const statusInterval = time.Second

// Counters count events since the start.
type Counters struct {
	// ReadingCount counts written samples, and CorrectionCount the live ones that were not suppressed.
	ReadingCount, CorrectionCount uint64
	// KeyframeCount counts live segments, and RejectionCount the segments that shore rejected.
	KeyframeCount, RejectionCount uint64
	// InterruptionCount counts the times that a lane left rows to backfill because shore was unreachable.
	InterruptionCount uint64
	// RefusedTimestampCount counts rows with a backward or future timestamp.
	RefusedTimestampCount uint64
}

// Status is the state of a Sender.
type Status struct {
	Counters
	spool.Usage
	// Connected means that a gateway answers, and LinkUp that the gateway reaches shore.
	Connected, LinkUp bool
	// Accepted means that shore has registered this start and that cluster time is known.
	Accepted bool
	// Refusal is why a gateway or shore refuses this device, or empty.
	Refusal string
	// RowsWritten counts this start's rows. The first RowsSaved of them are saved at nominal bounds
	// or were lost from the spool.
	RowsWritten, RowsSaved uint64
	// BackfillPending counts the rows, of earlier starts too, that backfill has yet to save.
	BackfillPending uint64
	// Model names the model that the lanes may use, or is 0.
	Model codec.ModelHash
}

// GetStatus returns the current state.
func (s *Sender) GetStatus(now time.Duration) Status {
	status := Status{
		Counters:    s.counters,
		Usage:       s.spool.GetUsage(),
		Connected:   s.hasHeartbeat && now-s.heartbeatAt < readinessTimeout,
		Accepted:    s.control.isAccepted() && s.timeline.mapped,
		Refusal:     s.refusal,
		RowsWritten: s.spool.EndIndex() - s.firstIndex,
	}
	if model := s.control.model; model != nil {
		status.Model = model.GetHash()
	}
	_, status.BackfillPending = s.countBackfillRows()
	status.LinkUp, status.RowsSaved = status.Connected && s.isLinkUp, status.RowsWritten
	for priority := range s.lanes {
		if rows, found := s.spool.GetPending(s.lanes[priority].priority).FindFirstOutside(
			rangeset.Set{{End: s.firstIndex}}); found {
			status.RowsSaved = min(status.RowsSaved, rows.Start-s.firstIndex)
		}
	}
	return status
}

// IsMapped reports whether this start has measured cluster time, so that timestamps are final.
func (s *Sender) IsMapped() bool { return s.timeline.mapped }

// GetRefusal returns Status.Refusal.
func (s *Sender) GetRefusal() string { return s.refusal }

// reportStatus tells the gateway of changed counters. The need for backfill credit is urgent. So is the end of a
// backlog, after which the device can exit.
func (s *Sender) reportStatus(now time.Duration) {
	status := lan.Status{SpoolLost: s.spool.GetLostRowCount(), TimestampsRefused: s.counters.RefusedTimestampCount}
	status.Health = s.health.Health
	if s.control.isAccepted() {
		status.BackfillPending, _ = s.countBackfillRows()
		status.PendingSampleCount = s.countBackfillSamples()
		status.IsTrainingSource = s.control.directive.IsTrainingSource
		saving := s.control.savingMeter.last
		status.CodedBits, status.AdaptiveBits = uint64(saving.CodedBits), uint64(saving.AdaptiveBits)
	}
	isUrgent := s.reported.BackfillPending == 0 && status.BackfillPending > 0 ||
		s.reported.Health.RowsPending > 0 && status.Health.RowsPending == 0
	if status != s.reported && (now-s.reportedAt >= statusInterval || isUrgent) {
		s.reported, s.reportedAt = status, now
		s.send(&s.reported)
	}
}

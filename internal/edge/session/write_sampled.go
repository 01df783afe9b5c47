package session

import (
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// GetTimeMs returns the timestamp that a row sampled at monotonic time at would get now.
func (s *Sender) GetTimeMs(at time.Duration) int64 { return s.timeline.getSampleTimeMs(at) }

// WriteSampled is Write for a row that was sampled at monotonic time sampledAt.
func (s *Sender) WriteSampled(now, sampledAt time.Duration, qualities []schema.Quality, values []schema.Value) error {
	if err := s.loadRow(qualities, values); err != nil {
		return err
	}
	s.timeline.newestSampledAt = max(s.timeline.newestSampledAt, sampledAt)
	s.row.TimeMs, s.row.Provisional = s.timeline.getSampleTimeMs(sampledAt), !s.timeline.mapped
	return s.acceptRow(now, false)
}

// WriteCorrection is WriteSampled for samples that replace, in history, those of this run with their timestamp.
func (s *Sender) WriteCorrection(
	now, sampledAt time.Duration, qualities []schema.Quality, values []schema.Value,
) error {
	if !s.timeline.hasAdjustmentsSince(sampledAt) {
		return fmt.Errorf("%w: the timestamp of the corrected sample is unknown after %d adjustments of the clock",
			ErrInvalidRow, maxAdjustmentCount)
	}
	s.row.IsCorrection = true
	defer func() { s.row.IsCorrection = false }()
	return s.WriteSampled(now, sampledAt, qualities, values)
}

package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// maxDisputeMs keeps the range of a schema.DisputeMark within a Duration. It is 35 years.
const maxDisputeMs = 1 << 40

// GetTimeMs returns the timestamp that a row sampled at monotonic time at would get now.
func (s *Sender) GetTimeMs(at time.Duration) int64 { return s.timeline.getSampleTimeMs(at) }

// WriteSampled is Write for a row that was sampled at monotonic time sampledAt.
func (s *Sender) WriteSampled(now, sampledAt time.Duration, qualities []schema.Quality, values []schema.Value) error {
	if err := s.loadRow(qualities, values); err != nil {
		return err
	}
	s.timeline.newestSampledAt = max(s.timeline.newestSampledAt, sampledAt)
	for channel, quality := range qualities {
		if quality != schema.Absent {
			s.steps.newestSampledAt[channel] = max(s.steps.newestSampledAt[channel], sampledAt)
		}
	}
	s.row.TimeMs, s.row.Provisional = s.timeline.getSampleTimeMs(sampledAt), !s.timeline.mapped
	for channel, quality := range qualities {
		if quality == schema.DisputeMark { // The range also covers its samples if the clock has stepped since.
			startAt := sampledAt - time.Duration(min(values[channel], maxDisputeMs))*time.Millisecond
			startMs := s.timeline.getSampleTimeMs(startAt) - max(s.steps.findLaterSteps(channel, startAt).sumMs, 0)
			s.row.Values[channel] = max(values[channel], schema.Value(max(s.row.TimeMs-startMs, 0)))
		}
	}
	return s.acceptRow(now, sampledTime)
}

// WriteCorrection is WriteSampled for samples that replace, in history, those of this run with their timestamp.
func (s *Sender) WriteCorrection(
	now, sampledAt time.Duration, qualities []schema.Quality, values []schema.Value,
) error {
	if !s.timeline.hasAdjustmentsSince(sampledAt) {
		return fmt.Errorf("%w: the timestamp of the corrected sample is unknown after %d adjustments of the clock",
			ErrInvalidRow, maxAdjustmentCount)
	}
	if err := s.loadRow(qualities, values); err != nil {
		return err
	}
	// A step can lie between the writes of two channels' samples, which then need a row each.
	var groups []laterSteps
	for channel, quality := range qualities {
		switch later := s.steps.findLaterSteps(channel, sampledAt); {
		case quality == schema.Absent || slices.Contains(groups, later):
		case later.isUnknown:
			return fmt.Errorf("%w: the timestamp of the corrected sample is unknown after %d steps of the clock",
				ErrInvalidRow, maxStepCount)
		default:
			groups = append(groups, later)
		}
	}
	s.timeline.newestSampledAt = max(s.timeline.newestSampledAt, sampledAt)
	var result error
	for _, group := range groups {
		_ = s.loadRow(qualities, values) // It has succeeded above.
		result = errors.Join(result, s.acceptCorrection(now, sampledAt, group))
	}
	return result
}

// acceptCorrection takes those samples of s.row whose originals later describes.
func (s *Sender) acceptCorrection(now, sampledAt time.Duration, later laterSteps) error {
	for channel := range s.row.Qualities {
		if s.steps.findLaterSteps(channel, sampledAt) != later {
			s.row.Qualities[channel], s.row.Values[channel] = schema.Absent, 0
		}
	}
	s.row.TimeMs, s.row.Provisional = s.timeline.getSampleTimeMs(sampledAt)-later.sumMs, !s.timeline.mapped
	isStated := s.dispute.isStatedByCaller
	s.row.IsCorrection, s.dispute.isStatedByCaller = true, isStated || later.wasDisputed
	defer func() { s.row.IsCorrection, s.dispute.isStatedByCaller = false, isStated }()
	return s.acceptRow(now, sampledTime)
}

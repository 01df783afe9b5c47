package session

import (
	"errors"
	"fmt"
	"time"

	"twinsync.example/twinsync/internal/base/build"
	"twinsync.example/twinsync/internal/base/duration"
	"twinsync.example/twinsync/internal/protocol"
)

// ErrBeyondRetention is a warning of WriteAt.
var ErrBeyondRetention = errors.New("timestamp is older than the site's retention: its clock may be wrong")

// healthState holds the device's health as of measuredAt, and the oldest timestamp that was not yet compared with
// the site's retention, or 0.
type healthState struct {
	protocol.Health
	measuredAt        time.Duration
	oldestUncheckedMs int64
}

func newHealthState(now time.Duration) healthState {
	return healthState{
		Health:     protocol.Health{Version: protocol.LimitHealthText(build.GetVersion())},
		measuredAt: now - statusInterval,
	}
}

// SetSourceError sets the text that tells shore why the device has no readings. Empty clears it.
func (s *Sender) SetSourceError(text string) { s.health.SourceError = protocol.LimitHealthText(text) }

// AddCorrectedSamples counts samples of a held value that the source has contradicted afterwards.
func (s *Sender) AddCorrectedSamples(count uint64) { s.health.CorrectedSampleCount += count }

// AddSourceLosses counts messages and overflows of the source whose readings did not reach the spool.
func (s *Sender) AddSourceLosses(count uint64) { s.health.SourceLossCount += count }

// SetResolutionAdvice tells shore that a time resolution would save savingPercent of the payload. Zeros clear it.
func (s *Sender) SetResolutionAdvice(resolution time.Duration, savingPercent uint64) {
	s.health.AdvisedResolutionMs, s.health.ResolutionSavingPercent = uint64(resolution.Milliseconds()), savingPercent
}

// measureHealth updates s.health once per statusInterval, and at the end of a backlog. wallMs is the wall clock.
func (s *Sender) measureHealth(now time.Duration, wallMs int64) {
	h := &s.health
	if now-h.measuredAt < statusInterval && (h.RowsPending == 0 || s.spool.GetFirstPending() < s.spool.EndIndex()) {
		return
	}
	h.measuredAt, h.ClockSkewS = now, 0
	h.SpoolFillPercent, h.RowsLost = s.spool.GetFillPercent(), s.spool.GetLostRowCount()
	_, h.RowsPending = s.countBackfillRows()
	if cluster := s.timeline.cluster.Extrapolate(now); s.timeline.mapped && !cluster.Contains(wallMs) {
		skew := time.Duration(wallMs-cluster.GetMidpointMs()) * time.Millisecond
		h.ClockSkewS = int64(skew.Round(time.Second) / time.Second)
	}
}

// noteCallerTime notes a timestamp for TakeRetentionWarning.
func (h *healthState) noteCallerTime(timeMs int64) {
	if h.oldestUncheckedMs == 0 || timeMs < h.oldestUncheckedMs {
		h.oldestUncheckedMs = timeMs
	}
}

// TakeRetentionWarning returns an ErrBeyondRetention if a row that WriteAt took since the last call is older than
// the site's retention. Rows from before shore has stated it are checked by the first call after that.
func (s *Sender) TakeRetentionWarning(now time.Duration) error {
	retentionMs, oldestMs := s.control.directive.RetentionMs, s.health.oldestUncheckedMs
	if retentionMs == 0 || oldestMs == 0 || !s.timeline.mapped {
		return nil
	}
	s.health.oldestUncheckedMs = 0
	if oldestMs >= s.timeline.getLowerMs(now)-retentionMs {
		return nil
	}
	return newRowWarning(oldestMs,
		fmt.Errorf("%w (%s)", ErrBeyondRetention, duration.Format(time.Duration(retentionMs)*time.Millisecond)))
}

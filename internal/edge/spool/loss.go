package spool

import (
	"cmp"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// lostMergeDistanceMs joins lost ranges that are about a sample interval apart.
const lostMergeDistanceMs = 1000

// getStartTime returns a time at or before that of f's first row. A damaged header leaves only an
// earlier one. That is enough for a lost range, which history shows only where it has no samples.
func (s *Spool) getStartTime(f *file) int64 {
	for _, earlier := range slices.Backward(s.files[:slices.Index(s.files, f)+1]) {
		if timeMs := cmp.Or(earlier.firstTimeMs, earlier.previousTimeMs); timeMs != 0 {
			return timeMs
		}
	}
	return s.originMs
}

// getEndTime returns a time at or after that of f's last row, or 0 if there is none.
func (s *Spool) getEndTime(f *file) int64 {
	for _, later := range s.files[slices.Index(s.files, f):] {
		if later.lastTimeMs != 0 {
			return later.lastTimeMs
		}
	}
	return 0
}

// recordMissingRows reports rows as lost that a Reader does not find.
func (s *Spool) recordMissingRows(rows rangeset.Range, fromMs, toMs int64) {
	switch {
	case s.unwrittenRows.CountWithin(rows) > 0:
		s.recordLoss(rows, fromMs, toMs, ErrWrite)
	case s.refilledRows.Overlaps(rows):
		s.recordLoss(rows, fromMs, toMs, errNotRefilled)
	default:
		s.recordLoss(rows, fromMs, toMs, ErrDamaged)
	}
}

// recordLoss removes rows from every lane. Their times lie between fromMs and toMs, either of
// which is 0 if it is unknown.
func (s *Spool) recordLoss(rows rangeset.Range, fromMs, toMs int64, cause error) {
	var count uint64
	for lane := range s.pending {
		count = max(count, s.pending[lane].CountWithin(rows))
		s.pending[lane].Remove(rows)
		s.pending[lane].LimitLength(maxPendingRangeCount)
	}
	if count == 0 {
		return
	}
	s.discardDigests(rows)
	s.lostRowCount += count
	s.lossCause, s.hasUntakenLoss = cause, true
	s.addLostRange(cmp.Or(fromMs, s.checkpoint.TimeMs, s.originMs), toMs)
}

// addLostRange queues the range between two times, either of which is 0 if it is unknown, for shore.
func (s *Spool) addLostRange(fromMs, toMs int64) {
	s.progressChanged = true
	fromMs, toMs = cmp.Or(fromMs, toMs), cmp.Or(toMs, fromMs)
	if fromMs == 0 {
		return
	}
	lost := protocol.LostRange{FromMs: min(fromMs, toMs), ToMs: max(fromMs, toMs)}
	if length := len(s.lost); length > 0 {
		last := &s.lost[length-1]
		if length == maxListLength || lost.FromMs-lostMergeDistanceMs <= last.ToMs && last.FromMs <= lost.ToMs {
			*last = protocol.LostRange{FromMs: min(last.FromMs, lost.FromMs), ToMs: max(last.ToMs, lost.ToMs)}
			return
		}
	}
	s.lost = append(s.lost, lost)
}

// GetLostRowCount returns the number of unsaved rows that the spool has lost since it was created.
func (s *Spool) GetLostRowCount() uint64 { return s.lostRowCount }

// GetLossCause returns an error that wraps ErrFull, ErrWrite or ErrDamaged, for the last loss since
// Open, or nil.
func (s *Spool) GetLossCause() error { return s.lossCause }

// TakeLossError describes, once, a loss that no call has returned: one that Open, a Reader or
// StartEpoch found.
func (s *Spool) TakeLossError() error {
	if !s.hasUntakenLoss {
		return nil
	}
	s.hasUntakenLoss = false
	return fmt.Errorf("rows were lost: %w", s.lossCause)
}

// GetUnreportedLoss returns a lost range that ConfirmLoss has not been called for.
func (s *Spool) GetUnreportedLoss() (protocol.LostRange, bool) {
	if len(s.lost) == 0 {
		return protocol.LostRange{}, false
	}
	return s.lost[0], true
}

// HasUnreportedLoss reports whether a lost range that ConfirmLoss has not been called for lies between two times.
func (s *Spool) HasUnreportedLoss(afterMs, beforeMs int64) bool {
	return slices.ContainsFunc(s.lost, func(lost protocol.LostRange) bool {
		return lost.ToMs > afterMs && lost.FromMs < beforeMs
	})
}

// ConfirmLoss records that shore has saved lost. A range that has grown since stays unreported.
func (s *Spool) ConfirmLoss(lost protocol.LostRange) {
	s.lost = slices.DeleteFunc(s.lost, func(other protocol.LostRange) bool { return other == lost })
	s.progressChanged = true
}

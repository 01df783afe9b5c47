package spool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// getStartTime returns a time at or before that of f's first row. A damaged header leaves only an
// earlier one. That is enough for a lost range, which history shows only where it has no samples.
func (s *Spool) getStartTime(f *file) int64 {
	for _, earlier := range slices.Backward(s.files[:slices.Index(s.files, f)+1]) {
		if earlier.firstTimeMs != 0 {
			return earlier.firstTimeMs
		} else if earlier.previousTimeMs != 0 {
			return earlier.previousTimeMs + 1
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
	if !s.hasPending(rows) {
		return
	}
	if count := s.removeLostRows(rows); count > 0 {
		s.discardDigests(rows)
		s.lostRowCount += count
		s.run.lostRowCount += count
		s.lossCause, s.hasUntakenLoss = cause, true
	}
	lost := protocol.LostRange{
		FromMs: cmp.Or(fromMs, s.checkpoint.TimeMs, s.originMs), ToMs: toMs, End: s.locateRow(rows.End),
	}
	// In a spool of the first release, originMs is the time of the first row after the upgrade.
	if lost.FromMs == s.originMs && 0 < toMs && toMs < s.originMs {
		lost.FromMs = 0
	}
	if len(s.files) > 0 && rows.Start >= s.files[0].rows.Start {
		lost.Start = s.locateRow(rows.Start)
	}
	s.addLostRange(lost)
}

// removeLostRows removes rows from every lane, and returns how many of them any lane has not delivered.
func (s *Spool) removeLostRows(rows rangeset.Range) uint64 {
	var undelivered rangeset.Set
	for lane := range s.pending {
		lost := slices.Clone(s.pending[lane])
		for _, delivered := range s.deliveredRows[lane] {
			lost.Remove(delivered)
		}
		for _, pending := range lost {
			undelivered.Add(pending)
		}
		s.deliveredRows[lane].Remove(rows)
		s.pending[lane].Remove(rows)
		s.pending[lane].LimitLength(maxPendingRangeCount)
	}
	return undelivered.CountWithin(rows)
}

// locateRow returns the position of the row at index, which is at most EndIndex. A row whose file is gone gets the
// boot count of a neighbour.
func (s *Spool) locateRow(index uint64) protocol.RowPosition {
	if index == s.endIndex {
		return protocol.RowPosition{BootCount: s.identity.BootCount, Index: index}
	}
	return protocol.RowPosition{BootCount: s.GetBootCountAt(index), Index: index}
}

// addLostRange queues lost for shore. Either of its times is 0 if it is unknown.
func (s *Spool) addLostRange(lost protocol.LostRange) {
	s.progressChanged = true
	fromMs, toMs := cmp.Or(lost.FromMs, lost.ToMs), cmp.Or(lost.ToMs, lost.FromMs)
	lost.FromMs, lost.ToMs = min(fromMs, toMs), max(fromMs, toMs)
	length := len(s.lost)
	if length == 0 {
		s.lost = append(s.lost, lost)
		return
	}
	last := &s.lost[length-1]
	isAdjacent := last.HasPositions() && lost.Start.Compare(last.End) <= 0 && last.Start.Compare(lost.End) <= 0
	if !isAdjacent && length < maxListLength {
		s.lost = append(s.lost, lost)
		return
	}
	joinLostRange(last, lost)
}

// joinLostRange widens target to include other.
func joinLostRange(target *protocol.LostRange, other protocol.LostRange) {
	target.FromMs = min(cmp.Or(target.FromMs, target.ToMs), cmp.Or(other.FromMs, other.ToMs))
	target.ToMs = max(target.ToMs, other.ToMs)
	if other.Start.Compare(target.Start) < 0 || !target.HasPositions() {
		target.Start = other.Start
	}
	if other.End.Compare(target.End) > 0 {
		target.End = other.End
	}
}

// GetLostRowCount returns the number of unsaved rows that the spool has lost since it was created.
func (s *Spool) GetLostRowCount() uint64 { return s.lostRowCount }

// GetRunLoss returns the number of unsaved rows that were lost since Open, and an error that wraps the last cause:
// ErrFull, ErrWrite or ErrDamaged. Losses that an earlier run left unreported give an error without a count.
func (s *Spool) GetRunLoss() (rowCount uint64, err error) {
	if s.run.lostRowCount > 0 {
		err = fmt.Errorf("%d rows were lost: %w", s.run.lostRowCount, s.lossCause)
	} else if s.run.hasEarlierLoss {
		err = errors.New("rows were lost from the spool before this start")
	}
	return s.run.lostRowCount, err
}

// CheckPendingRowsWritten returns an ErrWrite if the disk has refused a row that is still pending.
func (s *Spool) CheckPendingRowsWritten() error {
	if slices.ContainsFunc(s.unwrittenRows, s.hasPending) {
		return fmt.Errorf("unsaved rows are not on disk: %w", ErrWrite)
	}
	return nil
}

// IsUnwritten reports whether the disk can have refused the row at index since Open.
func (s *Spool) IsUnwritten(index uint64) bool { return s.unwrittenRows.Contains(index) }

// IsSettledBefore reports whether shore has saved each row below endIndex, or the report of its loss.
func (s *Spool) IsSettledBefore(endIndex uint64) bool {
	return s.GetFirstPending() >= endIndex && !s.HasUnreportedLoss(rangeset.Range{End: endIndex})
}

// TakeLossError describes, once, a loss that no call has returned: one that Open, a Reader or
// StartEpoch found.
func (s *Spool) TakeLossError() error {
	if !s.hasUntakenLoss {
		return nil
	}
	s.hasUntakenLoss = false
	return fmt.Errorf("rows were lost: %w", s.lossCause)
}

// ListUnreportedLosses returns the lost ranges that ConfirmLoss has not been called for. The result is valid until the
// next change of the spool.
func (s *Spool) ListUnreportedLosses() []protocol.LostRange { return s.lost }

// HasUnreportedLoss reports whether one of ListUnreportedLosses overlaps or touches rows.
func (s *Spool) HasUnreportedLoss(rows rangeset.Range) bool {
	return slices.ContainsFunc(s.lost, func(lost protocol.LostRange) bool {
		return lost.HasPositions() && lost.End.Index >= rows.Start && lost.Start.Index <= rows.End
	})
}

// HasManyUnreportedLosses reports whether a Reader should wait. Further losses would soon have to be joined, with the
// intact rows between them.
func (s *Spool) HasManyUnreportedLosses() bool { return len(s.lost) >= maxListLength/2 }

// ConfirmLoss records that shore has saved lost. A range that has grown since stays unreported.
func (s *Spool) ConfirmLoss(lost protocol.LostRange) {
	s.lost = slices.DeleteFunc(s.lost, func(other protocol.LostRange) bool { return other == lost })
	s.progressChanged = true
}

package spool

import (
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// recordMissingRows reports rows as lost that a Reader does not find.
func (s *Spool) recordMissingRows(rows rangeset.Range) {
	if !s.hasPending(rows) {
		return
	}
	cause := ErrDamaged
	if s.log.unwrittenRows.CountWithin(rows) > 0 || s.start.followsFailedWrite && rows.End <= s.start.firstIndex {
		cause = ErrWrite
	} else if s.refilledRows.Overlaps(rows) {
		cause = errNotRefilled
	}
	s.recordLoss(rows, s.describeMissingRows(rows), cause)
}

// recordLoss removes rows, which extents describe, from every lane.
func (s *Spool) recordLoss(rows rangeset.Range, extents []extent, cause error) {
	// A source that waits for a sync sends such rows again, and nothing tells which of them it still has.
	for index := range extents {
		extents[index].IsUncertain = extents[index].IsUncertain || s.options.SkipRepeats && errors.Is(cause, ErrWrite)
	}
	if s.markLost(rows, extents, cause) > 0 {
		s.repeats.discardDigests(rows)
	}
}

// describeMissingRows returns the narrowest known extents of rows, none of which is intact.
func (s *Spool) describeMissingRows(rows rangeset.Range) (list []extent) {
	for whole := range s.log.listExtents(rows) {
		part, _ := whole.cut(rows, nil)
		if whole.emptyRows.CountWithin(part.GetRows()) == part.GetRows().Count() {
			continue
		}
		isWhole := part.GetRows() == whole.GetRows()
		if isWhole && len(part.Channels) > 0 {
			part.sparseChannels = nil
		}
		if isWhole || s.narrowExtent(&part, whole) {
			list = append(list, part)
		}
	}
	return list
}

// narrowExtent limits the times of part by those of the intact rows of whole around it. It returns false if they are
// all the rows that whole has.
func (s *Spool) narrowExtent(part, whole *extent) (hasMissingRow bool) {
	wholeRows, intactCount, otherCount := whole.GetRows(), uint64(0), uint64(0)
	hasMin, hasMax := part.Start == whole.Start, part.GetRows().End == wholeRows.End
	if len(s.log.files) > 0 {
		for index, row := range s.log.readRows(s.log.findFile(part.Start)) {
			if index < wholeRows.Start || index >= wholeRows.End {
				continue
			}
			if !row.hasSample(whole.IsRefused) {
				otherCount++
				continue
			}
			intactCount++
			timeMs := row.TimeMs
			if row.Provisional && !whole.isProvisional {
				timeMs, _ = s.shifts.resolveTime(index, timeMs)
			}
			switch {
			case whole.isUnordered || timeMs < part.MinMs || timeMs > part.MaxMs:
			case index < part.Start:
				part.MinMs, hasMin = timeMs, true
			case index >= part.GetRows().End:
				part.MaxMs, hasMax = timeMs, true
			}
		}
	}
	// If rows without a sample of whole are missing too, part can consist of those.
	otherCount = max(otherCount, whole.emptyRows.CountWithin(wholeRows))
	mayBeEmpty := whole.rowCount > 0 && whole.rowCount+otherCount < wholeRows.Count() &&
		whole.Start < part.Start && part.GetRows().End < wholeRows.End
	// Shore narrows an accepted extent by the samples that it has.
	part.IsUncertain = part.IsUncertain || part.IsRefused && mayBeEmpty ||
		part.IsRefused && (!hasMin || !hasMax) && part.MaxMs-part.MinMs > protocol.MaxExtentDistanceMs
	return whole.rowCount == 0 || intactCount < whole.rowCount
}

// dropPending reports the pending rows of f as lost, with the times of exactly their samples.
func (s *Spool) dropPending(f *file) {
	var extents []extent
	missing := rangeset.Set{f.rows}
	for index, row := range s.log.readRows(f) {
		missing.Remove(rangeset.Range{Start: index, End: index + 1})
		for lane := range f.schema.Lanes {
			if !s.pending[lane].Contains(index) {
				for _, channel := range f.schema.Lanes[lane].Indexes {
					row.Qualities[channel] = schema.Absent
				}
			}
		}
		extents = addRowExtents(extents, f, index, row, maxListLength/2)
	}
	for index := range extents {
		extents[index].sparseChannels = nil
	}
	s.shifts.resolveExtents(extents)
	missing.LimitLength(maxFileExtentCount)
	for _, rows := range missing {
		if s.hasPending(rows) {
			extents = append(extents, s.describeMissingRows(rows)...)
		}
	}
	s.recordLoss(f.rows, extents, ErrFull)
	s.losses.isUntaken = false // The caller returns ErrFull.
}

// CheckPendingRowsWritten returns an ErrWrite if the disk has refused a row that is still pending.
func (s *Spool) CheckPendingRowsWritten() error {
	if slices.ContainsFunc(s.log.unwrittenRows, s.hasPending) {
		return fmt.Errorf("unsaved rows are not on disk: %w", ErrWrite)
	}
	return nil
}

// IsUnwritten reports whether the disk can have refused the row at index since Open.
func (s *Spool) IsUnwritten(index uint64) bool { return s.log.unwrittenRows.Contains(index) }

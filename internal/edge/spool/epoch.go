package spool

import (
	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// notRefilledError is an ErrFull for rows that were saved, evicted, and then lost on shore.
type notRefilledError struct{}

func (notRefilledError) Error() string {
	return "shore was restored to a state before the rows that the spool has kept"
}

func (notRefilledError) Unwrap() error { return ErrFull }

var errNotRefilled error = notRefilledError{}

// GetCheckpoint returns how far the rows are saved, or reported as lost, in the spool's epoch. It is
// the zero value if that is not known yet.
func (s *Spool) GetCheckpoint() protocol.Checkpoint {
	endIndex := s.GetFirstPending()
	if f := s.log.findFile(endIndex); !s.HasUnreportedLosses() && endIndex >= f.rows.Start {
		s.checkpoint = protocol.Checkpoint{
			InstallationID: s.log.installationID, TimestampScope: s.GetTimestampScope(), EndIndex: endIndex,
			BootCount: f.run.Number, TimeMs: s.log.getStartTime(endIndex),
		}
	}
	return s.checkpoint
}

// StartEpoch makes every row pending that epoch may lack. held is the last checkpoint that epoch has of
// the device, or the zero value. What the spool cannot supply is reported as lost.
func (s *Spool) StartEpoch(epoch protocol.Epoch, held protocol.Checkpoint) error {
	oldest, hasSavedRows := s.log.files[0], s.epoch != 0
	s.epoch, s.checkpoint, s.acceptedRunNumber = epoch, protocol.Checkpoint{}, 0
	s.live.earlierEpochsMs = s.live.newestMs
	clear(s.deliveredRows[:])
	if !hasSavedRows && held == (protocol.Checkpoint{}) {
		return s.writeProgress()
	}
	s.refilledRows = rangeset.Range{End: s.log.endIndex}
	if held.InstallationID == s.log.installationID {
		s.refilledRows.Start = s.findHeldEnd(held)
	} else if held.InstallationID == 0 && held.TimeMs != 0 {
		// The backup of an earlier release can have only a time.
		s.refilledRows.Start = s.log.findEvictedRowAfter(held.TimeMs)
	}
	// Without an epoch, no row was saved that is still kept.
	if !hasSavedRows {
		s.refilledRows.Start = max(s.refilledRows.Start, oldest.rows.Start)
	}
	s.markAllLanesPending(s.refilledRows)
	if evicted := (rangeset.Range{Start: s.refilledRows.Start, End: oldest.rows.Start}); evicted.Count() > 0 {
		s.recordLoss(evicted, s.describeEvictedRows(evicted, &held), errNotRefilled)
	}
	return s.writeProgress()
}

// findEvictedRowAfter returns the start of the first evicted extent with a time after timeMs, or that of the oldest
// file if it is lower.
func (l *rowLog) findEvictedRowAfter(timeMs int64) uint64 {
	index := l.files[0].rows.Start
	for _, e := range l.evictedExtents {
		if e.MaxMs > timeMs {
			index = min(index, e.Start)
		}
	}
	return index
}

// describeEvictedRows returns the extents of rows, which start at held or after it.
func (s *Spool) describeEvictedRows(rows rangeset.Range, held *protocol.Checkpoint) (list []extent) {
	for whole := range s.log.listExtents(rows) {
		part, _ := whole.cut(rows, nil)
		switch isCut := part.GetRows() != whole.GetRows(); {
		case isCut && part.IsRefused:
			part.IsUncertain = part.IsUncertain || part.MaxMs-part.MinMs > protocol.MaxExtentDistanceMs
		case isCut && !part.IsUncertain && held.EndIndex == rows.Start && held.TimeMs <= part.MaxMs:
			part.MinMs = max(part.MinMs, held.TimeMs)
		case part.IsUncertain && !part.IsRefused && !part.isProvisional && part.Start == rows.Start && held.TimeMs != 0:
			part.MinMs = min(part.MinMs, held.TimeMs) // Its own start is a guess, and the backup ends there.
		}
		list = append(list, part)
	}
	return list
}

// findHeldEnd returns the index below which a checkpoint of this installation covers the present rows.
// A power loss, or a rollback of the disk, can have taken the last rows of its scope, and a later
// scope has then used their indexes again.
func (s *Spool) findHeldEnd(held protocol.Checkpoint) uint64 {
	scopeEnd := s.log.files[0].rows.Start
	for _, f := range s.log.files {
		if f.scope == held.TimestampScope {
			scopeEnd = f.rows.End
		}
	}
	return min(held.EndIndex, scopeEnd)
}

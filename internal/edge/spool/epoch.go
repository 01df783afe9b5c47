package spool

import (
	"cmp"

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

// GetEpoch returns the epoch in which the rows that are not pending are saved, or 0 if there is none yet.
func (s *Spool) GetEpoch() protocol.Epoch { return s.epoch }

// GetCheckpoint returns how far the rows are saved, or reported as lost, in the spool's epoch. It is
// the zero value if that is not known yet.
func (s *Spool) GetCheckpoint() protocol.Checkpoint {
	if len(s.lost) > 0 {
		return s.checkpoint
	}
	endIndex := s.GetFirstPending()
	f := s.findFile(endIndex)
	if endIndex < f.rows.Start {
		return s.checkpoint
	}
	s.checkpoint = protocol.Checkpoint{
		InstallationID: s.identity.InstallationID, TimestampScope: s.GetTimestampScope(), EndIndex: endIndex,
		BootCount: f.bootCount, TimeMs: s.getStartTime(f),
	}
	return s.checkpoint
}

// StartEpoch makes every row pending that epoch may lack. held is the last checkpoint that epoch has of
// the device, or the zero value. What the spool cannot supply is reported as lost. nowMs is cluster time.
func (s *Spool) StartEpoch(epoch protocol.Epoch, held protocol.Checkpoint, nowMs int64) error {
	oldest, hasSavedRows := s.files[0], s.epoch != 0
	s.epoch, s.checkpoint = epoch, protocol.Checkpoint{}
	s.earlierEpochsLiveMs = s.newestLiveMs
	clear(s.deliveredRows[:])
	if !hasSavedRows && held == (protocol.Checkpoint{}) {
		return s.writeProgress()
	}
	isOwn := held.InstallationID == s.identity.InstallationID
	s.refilledRows = rangeset.Range{End: s.endIndex}
	if isOwn {
		s.refilledRows.Start = s.findHeldEnd(held)
	}
	// Without an epoch, no row was saved that is still kept. Shore's checkpoint from a backup of format
	// version 1 has only a time, so the number of evicted rows that it lacks is unknown.
	isCountKnown := held.InstallationID != 0 || held.TimeMs == 0
	if !hasSavedRows || !isCountKnown {
		s.refilledRows.Start = max(s.refilledRows.Start, oldest.rows.Start)
	}
	for lane := range s.pending {
		s.pending[lane].Add(s.refilledRows)
	}
	fromMs := held.TimeMs
	if isOwn && held.EndIndex == 0 {
		fromMs = s.originMs
	}
	s.recordLoss(rangeset.Range{Start: s.refilledRows.Start, End: oldest.rows.Start}, fromMs, oldest.previousTimeMs,
		errNotRefilled)
	// The rows that followed the checkpoint of another spool are gone with it.
	if untilMs := cmp.Or(s.getStartTime(oldest), nowMs); !isOwn && held.TimeMs != 0 && held.TimeMs < untilMs {
		s.addLostRange(protocol.LostRange{FromMs: held.TimeMs, ToMs: untilMs, End: s.locateRow(oldest.rows.Start)})
	}
	// The epoch that could have said which rows it had received is gone.
	for _, lost := range s.unsynced {
		s.sentOnly = appendOrJoin(s.sentOnly, lost)
	}
	s.unsynced = nil
	for _, lost := range s.sentOnly {
		s.addLostRange(lost)
	}
	return s.writeProgress()
}

// findHeldEnd returns the index below which a checkpoint of this installation covers the present rows.
// A power loss, or a rollback of the disk, can have taken the last rows of its scope, and a later
// scope has then used their indexes again.
func (s *Spool) findHeldEnd(held protocol.Checkpoint) uint64 {
	scopeEnd := s.files[0].rows.Start
	for _, f := range s.files {
		if f.scope == held.TimestampScope {
			scopeEnd = f.rows.End
		}
	}
	return min(held.EndIndex, scopeEnd)
}

package spool

import (
	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
)

// closeStampName is an empty file that exists from Close to the next Open. A closed end mark does not prove that no row
// follows it, since the directory can have been rolled back to it. The stamp's ID does, within one boot of the host.
const closeStampName = "close.stamp"

// createCloseStamp returns the EndMark.close_id of a new stamp, or 0 if the disk refuses it.
func (s *Spool) createCloseStamp() uint64 {
	stamp, err := s.log.directory.Create(closeStampName)
	if err != nil || stamp.Close() != nil {
		return 0
	}
	closeID := s.getCloseID()
	if createCloseWitness(s.options.CloseWitnessPath, closeID) != nil {
		return 0
	}
	return closeID
}

// takeCloseStamp deletes the stamp and its witness, and reports whether both had closeID.
func (s *Spool) takeCloseStamp(closeID uint64) bool {
	isEqual := takeCloseWitness(s.options.CloseWitnessPath, closeID) && closeID != 0 && closeID == s.getCloseID()
	_ = s.log.directory.Remove(closeStampName) // The next Close changes the ID of a stamp that remains.
	return isEqual
}

// getCloseID returns 0 if the stamp is missing. It includes the boot ID, because an image of the disk keeps file IDs.
func (s *Spool) getCloseID() uint64 {
	fileID, err := s.log.directory.GetFileID(closeStampName)
	if err != nil {
		return 0
	}
	return xxhash.Sum64(wire.AppendUint64(wire.AppendUint64(nil, fileID), uint64(s.options.HostBootID)))
}

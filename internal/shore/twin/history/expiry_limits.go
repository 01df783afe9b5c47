package history

import (
	"encoding/binary"
	"errors"

	"twinsync.example/twinsync/internal/base/wire"
)

// RestoredRetention is the revision and the retention of readings that a restored site had in its backup.
type RestoredRetention struct {
	Revision    uint64
	RetentionMs int64
	// PlannedMs is the retention of the last plan that the site has committed since the restore, or 0 if it is unknown.
	PlannedMs int64
}

// IsEndedBy reports whether the plan of a later revision, with plannedMs, changes the retention.
func (r RestoredRetention) IsEndedBy(revision uint64, plannedMs int64) bool {
	return revision > r.Revision && r.PlannedMs != 0 && plannedMs != r.PlannedMs
}

// ExpiryLimits holds what keeps a replica from expiring history. Replicas may differ in it.
type ExpiryLimits struct {
	// Restored is zero unless the site's revision may have been made without knowledge of the backup's.
	Restored RestoredRetention
	// Sealed keeps frames until their rollups are in files.
	Sealed SealedMark
}

// SealedMark means that the files of rollups have every row that was saved before UptimeMs with a time before TimeMs,
// as far as they ever can.
type SealedMark struct{ UptimeMs, TimeMs int64 }

// ReadExpiryLimits returns zeros for what the Store lacks.
func (a *Archive) ReadExpiryLimits() (limits ExpiryLimits, err error) {
	err = iterate(a.store.DB.NewIter, getPrefixRange(a.newKey(tableRestoredRetention)),
		func(_ []byte, value *wire.Reader) error {
			limits.Restored = RestoredRetention{value.ReadUvarint(), value.ReadVarint(), value.ReadVarint()}
			return nil
		})
	markErr := iterate(a.store.DB.NewIter, getPrefixRange(a.newKey(tableSealedMark)),
		func(_ []byte, value *wire.Reader) error {
			limits.Sealed = SealedMark{value.ReadVarint(), value.ReadVarint()}
			return nil
		})
	return limits, errors.Join(err, markErr)
}

// WriteRestoredRetention replaces ExpiryLimits.Restored.
func (a *Archive) WriteRestoredRetention(restored RestoredRetention) error {
	writer, key := a.NewWriter(), a.newKey(tableRestoredRetention)
	if restored.Revision == 0 {
		writer.deleteKey(key)
	} else {
		value := binary.AppendVarint(binary.AppendUvarint(nil, restored.Revision), restored.RetentionMs)
		writer.setLocalValue(key, binary.AppendVarint(value, restored.PlannedMs))
	}
	return writer.Commit()
}

// writeSealedMark stores mark, so that a log that is applied again moves the horizon as far as it did before.
func (s *rollupSealer) writeSealedMark(mark SealedMark, generation uint64) error {
	writer := s.archive.NewWriter()
	writer.setLocalValue(s.archive.newKey(tableSealedMark),
		binary.AppendVarint(binary.AppendVarint(nil, mark.UptimeMs), mark.TimeMs))
	err := writer.commitInGeneration(generation)
	if err == nil {
		s.devices.SetSealedMark(mark, generation)
	}
	return err
}

package history

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// RestoredRetention is the revision and the retention of readings that a restored site had in its backup.
type RestoredRetention struct {
	Revision    uint64
	RetentionMs int64
}

// ExpiryLimits holds what keeps a replica from expiring history. Replicas may differ in it.
type ExpiryLimits struct {
	// Restored is zero unless the site's revision may have been made without knowledge of the backup's.
	Restored RestoredRetention
}

// ReadExpiryLimits returns zeros for what the Store lacks.
func (a *Archive) ReadExpiryLimits() (limits ExpiryLimits, err error) {
	err = iterate(a.store.DB.NewIter, getPrefixRange(a.newKey(tableRestoredRetention)),
		func(_ []byte, value *wire.Reader) error {
			limits.Restored = RestoredRetention{value.ReadUvarint(), value.ReadVarint()}
			return nil
		})
	return limits, err
}

// WriteRestoredRetention replaces ExpiryLimits.Restored.
func (a *Archive) WriteRestoredRetention(restored RestoredRetention) error {
	writer, key := a.NewWriter(), a.newKey(tableRestoredRetention)
	if restored.Revision == 0 {
		writer.deleteKey(key)
	} else {
		writer.setLocalValue(key, binary.AppendVarint(binary.AppendUvarint(nil, restored.Revision), restored.RetentionMs))
	}
	return writer.Commit()
}

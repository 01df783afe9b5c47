package twin

import (
	"encoding/binary"
	"io"
)

// ReadSnapshotEpoch returns the epoch in what Site.Snapshot has written, or 0 if that has none.
func ReadSnapshotEpoch(snapshot io.Reader) (uint64, error) {
	var start struct {
		RecordBytes uint32
		Version     uint8
		Epoch       uint64
	}
	if err := binary.Read(snapshot, binary.LittleEndian, &start); err != nil || start.Version == versionWithoutEpoch {
		return 0, err
	}
	return start.Epoch, nil
}

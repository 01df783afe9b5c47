package shore

import (
	"encoding/binary"
	"fmt"
	"io"

	"twinsync.example/twinsync/internal/shore/twin"
)

// ReadSnapshotEpoch returns the epoch in what Machine.Snapshot has written, or 0 if that has none.
func ReadSnapshotEpoch(snapshot io.Reader) (uint64, error) {
	var header struct {
		Version    uint8
		DemuxBytes uint32
	}
	err := binary.Read(snapshot, binary.LittleEndian, &header)
	if err == nil {
		_, err = io.CopyN(io.Discard, snapshot, int64(header.DemuxBytes))
	}
	if err != nil {
		return 0, fmt.Errorf("read site snapshot: %w", err)
	}
	return twin.ReadSnapshotEpoch(snapshot)
}

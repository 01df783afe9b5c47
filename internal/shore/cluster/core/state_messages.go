package core

import (
	"encoding/binary"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
)

// stateCancelled is the stateRequest.receivedBytes that ends a transfer.
const stateCancelled = math.MaxUint64

// stateRequest is the payload of an itemStateRequest. It asks for a storage.StateUpdate, or acknowledges a part of it.
type stateRequest struct {
	// snapshotIndex is that of the requester's snapshot, and storedIndex its storage.Log.GetStoredIndex.
	transferID, snapshotIndex, storedIndex uint64
	// receivedBytes is 0 in the request itself.
	receivedBytes uint64
}

func (m stateRequest) appendTo(dst []byte) []byte {
	for _, value := range []uint64{m.transferID, m.snapshotIndex, m.storedIndex, m.receivedBytes} {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

func parseStateRequest(payload []byte) (stateRequest, error) {
	reader := wire.NewReader(payload)
	m := stateRequest{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
	return m, reader.Finish()
}

// statePart is the payload of an itemStatePart. That of an itemStateRefusal has only a transferID.
type statePart struct {
	// index is that of the update's last entry.
	transferID, index  uint64
	totalBytes, offset uint64
	data               []byte
}

func (m statePart) appendTo(dst []byte) []byte {
	for _, value := range []uint64{m.transferID, m.index, m.totalBytes, m.offset} {
		dst = binary.AppendUvarint(dst, value)
	}
	return append(dst, m.data...)
}

func parseStatePart(payload []byte) (statePart, error) {
	reader := wire.NewReader(payload)
	m := statePart{
		reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadRest(),
	}
	return m, reader.Err()
}

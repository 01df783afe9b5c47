package core

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// transferMessage is a chunk or its acknowledgement. One chunk is in flight, which bounds the
// memory on both ends and lets the slower disk set the pace.
type transferMessage struct {
	transferID, from, to, term, sequence uint64
	// sendCount is the number of times that the sender has sent a chunk of the transfer.
	sendCount uint64
	// isQuery marks a message that follows the chunk on its connection and asks for the acknowledgement. The
	// receiver returns it if the chunk was lost. Repeating the chunk instead would congest a slow path.
	isQuery bool
	// data is the chunk. In an acknowledgement it is empty, or the reason for a refusal.
	data []byte
}

func (m transferMessage) appendTo(dst []byte) []byte {
	for _, value := range []uint64{m.transferID, m.from, m.to, m.term, m.sequence, m.sendCount} {
		dst = binary.AppendUvarint(dst, value)
	}
	return append(wire.AppendBool(dst, m.isQuery), m.data...)
}

func parseTransferMessage(payload []byte) (transferMessage, error) {
	reader := wire.NewReader(payload)
	m := transferMessage{
		transferID: reader.ReadUvarint(), from: reader.ReadUvarint(), to: reader.ReadUvarint(),
		term: reader.ReadUvarint(), sequence: reader.ReadUvarint(), sendCount: reader.ReadUvarint(),
		isQuery: reader.ReadBool(), data: reader.ReadRest(),
	}
	return m, reader.Err()
}

package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// ModelRequest asks for one ModelPart, and replaces the connection's unanswered request. A Hash of 0
// only cancels that one.
type ModelRequest struct {
	Hash   uint64
	Offset uint32
}

func (m *ModelRequest) appendBody(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendUint64(append(dst, kindModelRequest), m.Hash), uint64(m.Offset))
}

func (m *ModelRequest) readBody(reader *wire.Reader) {
	m.Hash, m.Offset = reader.ReadUint64(), reader.ReadUvarint32()
}

// ModelPart answers a ModelRequest with the bytes from its Offset. Size is that of the whole model.
type ModelPart struct {
	ModelRequest
	Size uint32
	Data []byte
}

func (m *ModelPart) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendUint64(append(dst, kindModelPart), m.Hash), uint64(m.Offset))
	return append(binary.AppendUvarint(dst, uint64(m.Size)), m.Data...)
}

func (m *ModelPart) readBody(reader *wire.Reader) {
	m.ModelRequest.readBody(reader)
	m.Size, m.Data = reader.ReadUvarint32(), reader.ReadRest()
}

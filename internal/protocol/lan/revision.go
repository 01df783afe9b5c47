package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// RevisionStatus follows a connection's first Hello, and each change of what it says.
type RevisionStatus struct {
	State protocol.RevisionState
	// HeldObjects holds the hashes of the objects that a Revision may leave out.
	HeldObjects []string
}

func (m *RevisionStatus) appendBody(dst []byte) []byte {
	dst = m.State.Append(append(dst, kindRevisionStatus))
	dst = binary.AppendUvarint(dst, uint64(len(m.HeldObjects)))
	for _, hash := range m.HeldObjects {
		dst = wire.AppendString(dst, hash)
	}
	return dst
}

func (m *RevisionStatus) readBody(reader *wire.Reader) {
	m.State = protocol.ReadRevisionState(reader)
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		m.HeldObjects = append(m.HeldObjects, reader.ReadString())
	}
	reader.ReadRest() // A later release can add fields.
}

// Revision offers a device its part of a revision, which the device verifies.
type Revision struct {
	// AssignsUpload makes the device upload the channel list with its registration, which saves a round trip.
	AssignsUpload bool
	Data          []byte
}

func (m *Revision) appendBody(dst []byte) []byte {
	return append(wire.AppendBool(append(dst, kindRevision), m.AssignsUpload), m.Data...)
}

func (m *Revision) readBody(reader *wire.Reader) {
	m.AssignsUpload, m.Data = reader.ReadBool(), reader.ReadRest()
}

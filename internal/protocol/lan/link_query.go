package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// LinkQuery asks a gateway whether it reaches shore, and how many devices it serves. It is the only message
// that a device sends on a standby connection.
type LinkQuery struct{}

func (*LinkQuery) appendBody(dst []byte) []byte { return append(dst, kindLinkQuery) }

func (*LinkQuery) readBody(*wire.Reader) {}

// LinkAnswer answers a LinkQuery.
type LinkAnswer struct {
	LinkUp bool
	// DeviceCount is that of a Heartbeat, or 0 if another connection holds the device's name at this gateway.
	DeviceCount uint32
}

func (m *LinkAnswer) appendBody(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendBool(append(dst, kindLinkAnswer), m.LinkUp), uint64(m.DeviceCount))
}

func (m *LinkAnswer) readBody(reader *wire.Reader) {
	m.LinkUp, m.DeviceCount = reader.ReadBool(), reader.ReadUvarint32()
}

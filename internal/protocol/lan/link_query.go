package lan

import (
	"encoding/binary"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// LinkQuery asks a gateway how well it reaches shore, and how many devices it serves. It is the only message
// that a device sends on a standby connection.
type LinkQuery struct {
	// RequestsTrial asks the gateway to test its path to shore with a burst of full packets.
	RequestsTrial bool
}

func (m *LinkQuery) appendBody(dst []byte) []byte {
	return wire.AppendBool(append(dst, kindLinkQuery), m.RequestsTrial)
}

func (m *LinkQuery) readBody(reader *wire.Reader) { m.RequestsTrial = reader.ReadBool() }

// LinkAnswer answers a LinkQuery.
type LinkAnswer struct {
	LinkUp bool
	// DeviceCount is that of a Heartbeat, or 0 if another connection holds the device's name at this gateway.
	DeviceCount uint32
	// SaveDelay is how long the gateway's own messages take until it knows that they are saved. IsDisturbed means that
	// its packets have recently met a queue, repeated loss or an outage. Both are zero unless LinkUp.
	SaveDelay   time.Duration
	IsDisturbed bool
	// HasPassedTrial means that the burst of a recent trial has arrived.
	HasPassedTrial bool
}

func (m *LinkAnswer) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(append(dst, kindLinkAnswer), m.LinkUp), uint64(m.DeviceCount))
	return wire.AppendBool(wire.AppendBool(appendDuration(dst, m.SaveDelay), m.IsDisturbed), m.HasPassedTrial)
}

func (m *LinkAnswer) readBody(reader *wire.Reader) {
	m.LinkUp, m.DeviceCount = reader.ReadBool(), reader.ReadUvarint32()
	m.SaveDelay, m.IsDisturbed, m.HasPassedTrial = readDuration(reader), reader.ReadBool(), reader.ReadBool()
}

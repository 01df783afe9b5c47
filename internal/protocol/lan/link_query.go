package lan

import (
	"encoding/binary"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// LinkQuery asks a gateway how well it reaches shore, and how many devices it serves. It is the only message
// that a device sends on a standby connection.
type LinkQuery struct {
	// These ask the gateway to test its path to shore with a burst of packets: because frames are saved late, or
	// because the active gateway has too little capacity to request them in time.
	HasLateFrames, IsStarved bool
}

func (m *LinkQuery) appendBody(dst []byte) []byte {
	return wire.AppendBool(wire.AppendBool(append(dst, kindLinkQuery), m.HasLateFrames), m.IsStarved)
}

func (m *LinkQuery) readBody(reader *wire.Reader) {
	m.HasLateFrames, m.IsStarved = reader.ReadBool(), reader.ReadBool()
}

// LinkAnswer answers a LinkQuery.
type LinkAnswer struct {
	LinkUp bool
	// DeviceCount is that of a Heartbeat, or 0 if another connection holds the device's name at this gateway.
	DeviceCount uint32
	// SaveDelay is how long the gateway's own messages can take, with repairs, until it knows that they are saved.
	// IsDisturbed means that its packets have recently met a queue or an outage. Both are zero unless LinkUp.
	SaveDelay   time.Duration
	IsDisturbed bool
	// HasPassedTrial means that the burst of a recent trial has arrived, and IsFaster that it did so at twice the rate
	// that the active gateway estimates.
	HasPassedTrial, IsFaster bool
	// LinkRank is the greatest index, in the order of preference, of a link that has recently been the active one.
	LinkRank uint8
}

func (m *LinkAnswer) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(append(dst, kindLinkAnswer), m.LinkUp), uint64(m.DeviceCount))
	dst = wire.AppendBool(appendDuration(dst, m.SaveDelay), m.IsDisturbed)
	return append(wire.AppendBool(wire.AppendBool(dst, m.HasPassedTrial), m.IsFaster), m.LinkRank)
}

func (m *LinkAnswer) readBody(reader *wire.Reader) {
	m.LinkUp, m.DeviceCount = reader.ReadBool(), reader.ReadUvarint32()
	m.SaveDelay, m.IsDisturbed = readDuration(reader), reader.ReadBool()
	m.HasPassedTrial, m.IsFaster, m.LinkRank = reader.ReadBool(), reader.ReadBool(), reader.ReadUint8()
}

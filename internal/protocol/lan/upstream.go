package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

// Class selects the gateway queue of a Frame. The first three equal the schema.Priority of a
// live lane.
type Class uint8

// The frame classes.
const (
	ClassHigh Class = iota
	ClassNormal
	ClassLow
	ClassBackfill
	ClassControl
	ClassCount
)

// Hello activates a connection. A connection that has sent nothing since its TLS handshake is a
// standby: the gateway keeps it open, sends nothing on it and does not count it as a device.
// The device's name comes from its certificate. A repeated Hello states a new channel list, and its Steps are ignored.
type Hello struct {
	Incarnation uint64
	// ChannelCounts holds the number of channels of each lane. An empty lane sends no frames.
	ChannelCounts [schema.PriorityCount]uint32
	// AllowsDecimation follows the channel list.
	AllowsDecimation [schema.PriorityCount]bool
	// Steps holds what the previous gateway decided, which knew the link's capacity.
	Steps [schema.PriorityCount]Step
	// Capabilities holds those of the device's build. A gateway sends a later message only to a device that has it.
	Capabilities capability.Set
}

func (m *Hello) appendBody(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, kindHello, Version), m.Incarnation)
	for lane, count := range m.ChannelCounts {
		dst = wire.AppendBool(binary.AppendUvarint(dst, uint64(count)), m.AllowsDecimation[lane])
		dst = m.Steps[lane].append(dst)
	}
	return m.Capabilities.AppendTail(dst)
}

func (m *Hello) readBody(reader *wire.Reader) {
	reader.ExpectVersion("LAN protocol", Version)
	m.Incarnation = reader.ReadUint64()
	for lane := range m.ChannelCounts {
		m.ChannelCounts[lane] = uint32(reader.ReadUvarintMax(schema.MaxChannelCount))
		m.AllowsDecimation[lane], m.Steps[lane] = reader.ReadBool(), readStep(reader)
	}
	m.Capabilities = capability.ReadTail(reader)
}

// Frame carries one payload of a segment. On one connection a segment's frames have consecutive
// sequence numbers, starting with the first that the device does not know to be saved.
type Frame struct {
	Class    Class
	Segment  uint32
	Sequence uint64
	// RowCount is the number of rows in a live or backfill frame.
	RowCount uint32
	// IsOneWay answers Heartbeat.RequestsOneWayFrame. The frame is sent once, and never reported as saved.
	IsOneWay bool
	Payload  []byte
}

func (m *Frame) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindFrame, byte(m.Class)), uint64(m.Segment))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.Sequence), uint64(m.RowCount))
	return append(wire.AppendBool(dst, m.IsOneWay), m.Payload...)
}

func (m *Frame) readBody(reader *wire.Reader) {
	*m = Frame{
		Class: Class(reader.ReadUvarintMax(uint64(ClassCount - 1))), Segment: reader.ReadUvarint32(),
		Sequence: reader.ReadUvarint(), RowCount: reader.ReadUvarint32(), IsOneWay: reader.ReadBool(),
		Payload: reader.ReadRest(),
	}
}

// Close ends a segment: the device sends no more of its frames and expects no more reports of
// it, either because all are saved or because it gave the rest up to the spool. The gateway
// drops whatever it still holds of the segment.
type Close struct {
	Segment uint32
}

func (m *Close) appendBody(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, kindClose), uint64(m.Segment))
}

func (m *Close) readBody(reader *wire.Reader) { m.Segment = reader.ReadUvarint32() }

// Status reports the device's counters, in rows, and its health. It is sent after Hello and when one changes,
// at most once a second, and at once when BackfillPending leaves 0.
type Status struct {
	// BackfillPending is positive while the device has use for backfill credit.
	BackfillPending   uint64
	SpoolLost         uint64
	TimestampsRefused uint64
	// PendingSampleCount sums the lanes' rows that backfill has yet to save, each times the lane's channels.
	PendingSampleCount uint64
	// IsTrainingSource repeats the directive's field, so that a gateway that takes over knows it too.
	IsTrainingSource bool
	// CodedBits and AdaptiveBits are the codec.Saving of its recent live frames.
	CodedBits, AdaptiveBits uint64
	// Health has no Version until the device has measured it.
	Health protocol.Health
}

func (m *Status) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindStatus), m.BackfillPending)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.SpoolLost), m.TimestampsRefused)
	dst = binary.AppendUvarint(dst, m.PendingSampleCount)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, m.CodedBits), m.AdaptiveBits)
	return m.Health.AppendFields(wire.AppendBool(dst, m.IsTrainingSource), protocol.AllHealthFields)
}

func (m *Status) readBody(reader *wire.Reader) {
	*m = Status{
		BackfillPending: reader.ReadUvarint(), SpoolLost: reader.ReadUvarint(), TimestampsRefused: reader.ReadUvarint(),
		PendingSampleCount: reader.ReadUvarint(),
	}
	m.CodedBits, m.AdaptiveBits, m.IsTrainingSource = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadBool()
	m.Health.ReadFields(reader, protocol.AllHealthFields)
}

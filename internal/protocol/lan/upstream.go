package lan

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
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
// The device's name comes from its certificate.
type Hello struct {
	Incarnation uint64
	// ChannelCounts holds the number of channels of each lane. An empty lane sends no frames.
	ChannelCounts [schema.PriorityCount]uint32
	// TopLevels holds each lane's lowest bound level at which all its channels are at max_bound.
	TopLevels [schema.PriorityCount]uint8
}

func (m *Hello) appendBody(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, kindHello, Version), m.Incarnation)
	for lane, count := range m.ChannelCounts {
		dst = append(binary.AppendUvarint(dst, uint64(count)), m.TopLevels[lane])
	}
	return dst
}

func (m *Hello) readBody(reader *wire.Reader) {
	reader.ExpectVersion("LAN protocol", Version)
	m.Incarnation = reader.ReadUint64()
	for lane := range m.ChannelCounts {
		m.ChannelCounts[lane] = uint32(reader.ReadUvarintMax(schema.MaxChannelCount))
		m.TopLevels[lane] = uint8(reader.ReadUvarintMax(schema.MaxLevel))
	}
}

// Frame carries one payload of a segment. On one connection a segment's frames have consecutive
// sequence numbers, starting with the first that the device does not know to be saved.
type Frame struct {
	Class    Class
	Segment  uint32
	Sequence uint64
	// Level is the bound level at which a live frame was encoded.
	Level uint8
	// RowCount is the number of rows in a live or backfill frame.
	RowCount uint32
	// Resent means that the frame was sent on an earlier connection, so it is not new demand.
	Resent  bool
	Payload []byte
}

func (m *Frame) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindFrame, byte(m.Class)), uint64(m.Segment))
	dst = binary.AppendUvarint(append(binary.AppendUvarint(dst, m.Sequence), m.Level), uint64(m.RowCount))
	return append(wire.AppendBool(dst, m.Resent), m.Payload...)
}

func (m *Frame) readBody(reader *wire.Reader) {
	*m = Frame{
		Class: Class(reader.ReadUvarintMax(uint64(ClassCount - 1))), Segment: reader.ReadUvarint32(),
		Sequence: reader.ReadUvarint(), Level: uint8(reader.ReadUvarintMax(schema.MaxLevel)),
		RowCount: reader.ReadUvarint32(), Resent: reader.ReadBool(), Payload: reader.ReadRest(),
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

// Status reports the device's counters, in rows. It is sent after Hello and when one changes,
// at most once a second, and at once when BackfillPending leaves 0.
type Status struct {
	// BackfillPending is positive while the device has use for backfill credit.
	BackfillPending   uint64
	SpoolLost         uint64
	TimestampsRefused uint64
}

func (m *Status) appendBody(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, kindStatus), m.BackfillPending)
	return binary.AppendUvarint(binary.AppendUvarint(dst, m.SpoolLost), m.TimestampsRefused)
}

func (m *Status) readBody(reader *wire.Reader) {
	*m = Status{BackfillPending: reader.ReadUvarint(), SpoolLost: reader.ReadUvarint(), TimestampsRefused: reader.ReadUvarint()}
}

// Package protocol defines the messages that devices, gateways and twins exchange end to end.
// The link carries them as opaque payloads.
package protocol

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Version is the version of the formats in this package.
const Version = 5

// The log of an upgraded twin can hold Control messages of these versions.
const versionWithoutEpoch, versionWithoutPositions, versionWithoutCleanCount, versionWithoutRuns = 1, 2, 3, 4

// MaxPayloadSize limits the payload of one Message.
const MaxPayloadSize = 1 << 20

// ControlSegment is the number of the segment that carries an incarnation's Control messages.
const ControlSegment = 0

// SegmentID identifies a chain of payloads with consecutive sequence numbers from 0.
type SegmentID struct {
	Device string
	// Incarnation is drawn at random at each device start, so an ID is never reused, even after
	// the device's disk is wiped or rolled back.
	Incarnation uint64
	Number      uint32
}

// Hash returns the identity that seeds the segment's chained checksum.
func (id SegmentID) Hash() uint64 {
	digest := fnv.New64a()
	digest.Write(wire.AppendUint64(wire.AppendUint64([]byte(id.Device), id.Incarnation), uint64(id.Number)))
	return digest.Sum64()
}

// Message is one payload of a segment, from a device to its twin.
type Message struct {
	Segment  SegmentID
	Sequence uint64
	Payload  []byte
	// Route is opaque to the twin. The link sets it to find the gateway of a rejected message.
	Route uint64
}

// Reply is an encoded Directive from the twin to one incarnation of a device.
type Reply struct {
	Device      string
	Incarnation uint64
	Payload     []byte
}

// SegmentHeader precedes the keyframe in the payload with sequence number 0.
type SegmentHeader struct {
	Priority schema.Priority
	// Backfill means that the segment's readings enter history only.
	Backfill bool
	// SchemaHash is sent for backfill only, whose readings can predate a change of the channel
	// list. A live segment uses the schema that its incarnation registered.
	SchemaHash schema.Hash
	// TimestampScope identifies a set of rows from one run of the device. Within it, no two untagged
	// readings of a channel have one timestamp. No device sends 0, but a stored segment can have it.
	TimestampScope uint32
	// Era is that of the cluster time to which a live segment's ClockErrorMs refers.
	Era clock.Era
	// BootCount is the Run.Number of its rows. A live segment of an earlier release states 0.
	BootCount uint64
	// BootNonce and CleanFromCount are those of a LegacyStart. Only the backfill in a log of 23608a3 states them.
	BootNonce      uint32
	CleanFromCount uint64
}

// The first byte of a header is the priority plus any of these.
const (
	backfillOffset = schema.PriorityCount
	scopeOffset    = 2 * schema.PriorityCount
	eraOffset      = 4 * schema.PriorityCount
	bootOffset     = 8 * schema.PriorityCount
	nonceOffset    = 16 * schema.PriorityCount
)

// HasRowTags reports whether each frame of the segment follows a list of RowTag.
func (h SegmentHeader) HasRowTags() bool { return h.Backfill && h.TimestampScope != 0 }

// Append appends the header to dst.
func (h SegmentHeader) Append(dst []byte) []byte {
	class := len(dst)
	dst = append(dst, byte(h.Priority))
	if h.Backfill {
		dst[class] += backfillOffset
		dst = append(dst, h.SchemaHash[:]...)
	}
	if h.TimestampScope != 0 {
		dst[class] += scopeOffset
		dst = binary.LittleEndian.AppendUint32(dst, h.TimestampScope)
	}
	if h.Era != 0 {
		dst[class] += eraOffset
		dst = binary.LittleEndian.AppendUint32(dst, uint32(h.Era))
	}
	if h.BootCount != 0 {
		dst[class] += bootOffset
		dst = binary.AppendUvarint(dst, h.BootCount)
	}
	if h.BootNonce != 0 || h.CleanFromCount != 0 {
		dst[class] += nonceOffset
		dst = binary.AppendUvarint(binary.LittleEndian.AppendUint32(dst, h.BootNonce), h.CleanFromCount)
	}
	return dst
}

// ParseSegmentHeader splits a segment's first payload into its header and its keyframe.
func ParseSegmentHeader(payload []byte) (SegmentHeader, []byte, error) {
	reader := wire.NewReader(payload)
	class := reader.ReadUvarintMax(2*nonceOffset - 1)
	header := SegmentHeader{
		Priority: schema.Priority(class % schema.PriorityCount), Backfill: class%scopeOffset >= backfillOffset,
	}
	if header.Backfill {
		header.SchemaHash = schema.ReadHash(reader)
	}
	if class%eraOffset >= scopeOffset {
		header.TimestampScope = reader.ReadUint32()
	}
	if class%bootOffset >= eraOffset {
		header.Era = clock.Era(reader.ReadUint32())
	}
	if class%nonceOffset >= bootOffset {
		header.BootCount = reader.ReadUvarint()
	}
	if class >= nonceOffset {
		header.BootNonce, header.CleanFromCount = reader.ReadUint32(), reader.ReadUvarint()
	}
	if err := reader.Err(); err != nil {
		return SegmentHeader{}, nil, fmt.Errorf("parse segment header: %w", err)
	}
	return header, reader.ReadRest(), nil
}

// Package repair delivers one node's messages to another in order, without waiting for TCP's retransmission timeout.
//
// Every message goes out on a stream. The sender also asks by datagram what has arrived, and repeats as datagrams the
// segments that a later probe has overtaken. Without loss only probes and statuses are sent, and without datagrams the
// stream works alone. The package performs no I/O, and docs/format/cluster.md has its formats.
package repair

import (
	"encoding/binary"
	"time"

	"twinsync.example/twinsync/internal/base/wire"
)

// TickInterval is how often the caller should call Sender.Tick.
const TickInterval = 10 * time.Millisecond

// MaxHeaderBytes is the most that a stream's frame has before its message.
const MaxHeaderBytes = 9 + 2*binary.MaxVarintLen64

const (
	// segmentBytes keeps a datagram below the 1,280 bytes of any IPv6 path.
	segmentBytes = 1100
	// windowLength is the number of segments that a status describes.
	windowLength = 4096
	// maxRetainedBytes bounds the messages that have not been acknowledged.
	maxRetainedBytes = 32 << 20
)

// The first byte of a packet.
const (
	kindMessage = iota + 1
	kindSegment
	kindLastSegment
	kindProbe
)

// header starts each packet of the sender.
type header struct {
	kind uint8
	// senderID is new for each Sender.
	senderID uint64
	// first is the sequence number of the oldest segment that the sender retains. It starts a message.
	first uint64
	// value is the sequence number of the packet's first segment, or a probe's time.
	value uint64
}

func (h header) appendTo(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, h.kind), h.senderID)
	return binary.AppendUvarint(binary.AppendUvarint(dst, h.first), h.value)
}

func parsePacket(packet []byte) (h header, payload []byte, err error) {
	reader := wire.NewReader(packet)
	h = header{reader.ReadUint8(), reader.ReadUint64(), reader.ReadUvarint(), reader.ReadUvarint()}
	payload = reader.ReadRest()
	return h, payload, reader.Err()
}

// status answers the probe of probeTime.
type status struct {
	senderID, probeTime uint64
	// next is the first missing segment. Bit i of bitmap means that segment next+i has arrived.
	next   uint64
	bitmap []byte
	// receivedCount counts the distinct segments that have arrived.
	receivedCount uint64
}

func (s status) appendTo(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendUint64(dst, s.senderID), s.probeTime)
	return append(binary.AppendUvarint(binary.AppendUvarint(dst, s.next), s.receivedCount), s.bitmap...)
}

func parseStatus(datagram []byte) (s status, err error) {
	reader := wire.NewReader(datagram)
	s.senderID, s.probeTime = reader.ReadUint64(), reader.ReadUvarint()
	s.next, s.receivedCount, s.bitmap = reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadRest()
	return s, reader.Err()
}

func (s status) hasSegment(sequence uint64) bool {
	offset := sequence - s.next
	return sequence < s.next || offset/8 < uint64(len(s.bitmap)) && s.bitmap[offset/8]>>(offset%8)&1 != 0
}

func countSegments(message []byte) int { return max((len(message)+segmentBytes-1)/segmentBytes, 1) }

// getSegment returns segment index of message, and whether it is the last.
func getSegment(message []byte, index int) (data []byte, isLast bool) {
	end := min((index+1)*segmentBytes, len(message))
	return message[index*segmentBytes : end : end], end == len(message)
}

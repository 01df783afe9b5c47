package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// A packet's first byte holds the version and these flags. With ackModeFlag, the two bits above it hold the AckMode
// less 1 in place of their flags.
const (
	longHeaderFlag = 0x80
	stalledFlag    = 0x40
	unansweredFlag = 0x20
	ackModeFlag    = 0x10
	ackModeShift   = 5
)

// IsSecondary reports whether packet has the mode AckSecondary.
func IsSecondary(packet []byte) bool { return len(packet) > 0 && getAckMode(packet[0]) == AckSecondary }

func getAckMode(first byte) AckMode {
	if first&ackModeFlag == 0 {
		return AckPrompt
	}
	return AckMode(first&^longHeaderFlag>>ackModeShift + 1)
}

// ShortNumberWidth is the number of packet number bits in a short header.
const ShortNumberWidth = 16

// These take the position of a block's first byte, where their class bits name no class.
const (
	parityMarker  = 0xf6
	oneWayMarker  = 0xf5
	sliceMarker   = 0xfd
	requestMarker = 0xfe
	// paddingMarker makes the rest of the packet padding.
	paddingMarker = 0xff
)

// Identity names the state that a Demux keeps for one Sender.
type Identity struct {
	// Incarnation is drawn at random, and again whenever the Demux has dropped the session.
	Incarnation uint64
	// SessionID is the cluster time at which the Demux created the state, or 0 until the Sender
	// has learned it. It keeps old blocks out of state that was dropped and created again.
	SessionID int64
}

// Append appends the identity to dst.
func (id Identity) Append(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendUint64(dst, id.Incarnation), uint64(id.SessionID))
}

// ReadIdentity reads what Identity.Append wrote.
func ReadIdentity(reader *wire.Reader) Identity {
	return Identity{Incarnation: reader.ReadUint64(), SessionID: int64(reader.ReadUvarintMax(MaxNumber))}
}

// PacketHeader precedes a packet's body. A short header truncates Number and leaves out the
// Identity, which the Receiver has confirmed.
type PacketHeader struct {
	IsLong bool
	// IsStalled means that the link is up and yet saves nothing. It is here because a report would stall too.
	IsStalled bool
	// IsUnanswered means that this replica's acknowledgements have stopped arriving.
	IsUnanswered bool
	// AckMode, unless it is AckPrompt, excludes IsStalled and IsUnanswered.
	AckMode  AckMode
	Number   uint64
	Identity Identity
}

// Append appends the header to dst.
func (h PacketHeader) Append(dst []byte) []byte {
	first := byte(Version)
	if h.IsStalled {
		first |= stalledFlag
	}
	if h.IsUnanswered {
		first |= unansweredFlag
	}
	if h.AckMode != AckPrompt {
		first = Version | ackModeFlag | byte(h.AckMode-1)<<ackModeShift
	}
	if h.IsLong {
		return h.Identity.Append(binary.AppendUvarint(append(dst, first|longHeaderFlag), h.Number))
	}
	return binary.LittleEndian.AppendUint16(append(dst, first), uint16(h.Number))
}

// HasOtherVersion reports whether packet is of another version of the protocol than Version.
func HasOtherVersion(packet []byte) bool {
	return len(packet) > 0 && getPacketVersion(packet[0]) != Version
}

func getPacketVersion(first byte) byte {
	return first &^ (longHeaderFlag | stalledFlag | unansweredFlag | ackModeFlag)
}

// ReadPacketHeader reads what PacketHeader.Append wrote.
func ReadPacketHeader(reader *wire.Reader) PacketHeader {
	first := reader.ReadUint8()
	if version := getPacketVersion(first); version != Version {
		reader.Fail(fmt.Errorf("link protocol version %d is not supported: this build reads version %d", version,
			Version))
	}
	h := PacketHeader{IsLong: first&longHeaderFlag != 0, AckMode: getAckMode(first)}
	if h.AckMode == AckPrompt {
		h.IsStalled, h.IsUnanswered = first&stalledFlag != 0, first&unansweredFlag != 0
	} else if h.AckMode > AckRare {
		reader.Fail(fmt.Errorf("acknowledgement mode %d is unknown", h.AckMode))
	}
	if h.IsLong {
		h.Number, h.Identity = reader.ReadUvarintMax(MaxNumber), ReadIdentity(reader)
	} else {
		h.Number = uint64(reader.ReadUint8()) | uint64(reader.ReadUint8())<<8
	}
	return h
}

// AppendPadding extends packet to size bytes.
func AppendPadding(packet []byte, size int) []byte {
	if len(packet) >= size {
		return packet
	}
	return append(append(packet, paddingMarker), make([]byte, size-len(packet)-1)...)
}

// EncodedBlock is a parsed block with the bytes that it was parsed from.
type EncodedBlock struct {
	Block
	Data []byte
}

// Body is what follows the header of a packet. That of a command has only blocks and one-way frames.
type Body struct {
	Blocks       []EncodedBlock
	Slices       []Slice
	Requests     []Request
	OneWayFrames []OneWayFrame
	Parity       *Parity
}

// ParseBody parses data, which the result aliases.
func ParseBody(data []byte) (Body, error) { return parseBody(data, readBlock) }

func parseBody(data []byte, readBlock func(first byte, reader *wire.Reader) Block) (Body, error) {
	if len(data) > MaxCommandSize {
		return Body{}, fmt.Errorf("%d bytes of blocks exceed the limit of %d", len(data), MaxCommandSize)
	}
	var body Body
	for len(data) > 0 && data[0] != paddingMarker {
		reader := wire.NewReader(data[1:])
		switch data[0] {
		case sliceMarker:
			body.Slices = append(body.Slices, readSlice(reader))
		case oneWayMarker:
			body.OneWayFrames = append(body.OneWayFrames, readOneWayFrame(reader))
		case parityMarker:
			body.Parity = readParity(reader)
		case requestMarker:
			body.Requests = append(body.Requests, readRequest(reader))
		default:
			block := readBlock(data[0], reader)
			body.Blocks = append(body.Blocks, EncodedBlock{block, data[:len(data)-reader.Len()]})
		}
		if err := reader.Err(); err != nil {
			return Body{}, fmt.Errorf("parse packet body: %w", err)
		}
		data = reader.ReadRest()
	}
	return body, nil
}

package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// longHeaderFlag shares a packet's first byte with the version.
	longHeaderFlag = 0x80
	// ShortNumberWidth is the number of packet number bits in a short header.
	ShortNumberWidth = 16
	// PaddingMarker, in the position of a block, makes the rest of the packet padding.
	PaddingMarker = 0xff
)

// Identity names the state that a Demux keeps for one Sender.
type Identity struct {
	// Incarnation is drawn at random, and again whenever the Demux has forgotten the Sender.
	Incarnation uint64
	// SessionID is the cluster time at which the Demux created the state, or 0 until the Sender
	// has learned it. It keeps old blocks out of state that was dropped and created again.
	SessionID int64
}

func (id Identity) Append(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendUint64(dst, id.Incarnation), uint64(id.SessionID))
}

func ReadIdentity(reader *wire.Reader) Identity {
	return Identity{Incarnation: reader.ReadUint64(), SessionID: int64(reader.ReadUvarintMax(MaxNumber))}
}

// PacketHeader precedes a packet's blocks. A short header truncates number and leaves out the
// identity, which the Receiver has confirmed.
type PacketHeader struct {
	IsLong   bool
	Number   uint64
	Identity Identity
}

func (h PacketHeader) Append(dst []byte) []byte {
	if h.IsLong {
		return h.Identity.Append(binary.AppendUvarint(append(dst, Version|longHeaderFlag), h.Number))
	}
	return append(dst, Version, byte(h.Number), byte(h.Number>>8))
}

func ReadPacketHeader(reader *wire.Reader) PacketHeader {
	first := reader.ReadUint8()
	if version := first &^ longHeaderFlag; version != Version {
		reader.Fail(fmt.Errorf("link protocol version %d is not supported: this build reads version %d", version, Version))
	}
	if first&longHeaderFlag != 0 {
		return PacketHeader{IsLong: true, Number: reader.ReadUvarintMax(MaxNumber), Identity: ReadIdentity(reader)}
	}
	return PacketHeader{Number: uint64(reader.ReadUint8()) | uint64(reader.ReadUint8())<<8}
}

// EncodedBlock is a parsed block with the bytes that it was parsed from.
type EncodedBlock struct {
	Block
	Data []byte
}

// ParseBlocks parses the body of a packet or a command.
func ParseBlocks(body []byte) ([]EncodedBlock, error) {
	if len(body) > 2*MaxPacketSize {
		return nil, fmt.Errorf("%d bytes of blocks exceed the limit of %d", len(body), 2*MaxPacketSize)
	}
	var blocks []EncodedBlock
	for len(body) > 0 && body[0] != PaddingMarker {
		reader := wire.NewReader(body)
		parsed := readBlock(reader)
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("parse block: %w", err)
		}
		size := len(body) - reader.Len()
		blocks, body = append(blocks, EncodedBlock{parsed, body[:size]}), body[size:]
	}
	return blocks, nil
}

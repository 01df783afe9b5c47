package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

const (
	// longHeaderFlag shares a packet's first byte with the version.
	longHeaderFlag = 0x80
	// shortNumberWidth is the number of packet number bits in a short header.
	shortNumberWidth = 16
	// paddingMarker, in the position of a block, makes the rest of the packet padding.
	paddingMarker = 0xff
)

// identity names the state that a Demux keeps for one Sender.
type identity struct {
	// incarnation is drawn at random, and again whenever the Demux has forgotten the Sender.
	incarnation uint64
	// sessionID is the cluster time at which the Demux created the state, or 0 until the Sender
	// has learned it. It keeps old blocks out of state that was dropped and created again.
	sessionID int64
}

func (id identity) append(dst []byte) []byte {
	return binary.AppendUvarint(wire.AppendUint64(dst, id.incarnation), uint64(id.sessionID))
}

func readIdentity(reader *wire.Reader) identity {
	return identity{incarnation: reader.ReadUint64(), sessionID: int64(reader.ReadUvarintMax(maxNumber))}
}

// packetHeader precedes a packet's blocks. A short header truncates number and leaves out the
// identity, which the Receiver has confirmed.
type packetHeader struct {
	isLong   bool
	number   uint64
	identity identity
}

func (h packetHeader) append(dst []byte) []byte {
	if h.isLong {
		return h.identity.append(binary.AppendUvarint(append(dst, Version|longHeaderFlag), h.number))
	}
	return append(dst, Version, byte(h.number), byte(h.number>>8))
}

func readPacketHeader(reader *wire.Reader) packetHeader {
	first := reader.ReadUint8()
	if version := first &^ longHeaderFlag; version != Version {
		reader.Fail(fmt.Errorf("link protocol version %d is not supported: this build reads version %d", version, Version))
	}
	if first&longHeaderFlag != 0 {
		return packetHeader{isLong: true, number: reader.ReadUvarintMax(maxNumber), identity: readIdentity(reader)}
	}
	return packetHeader{number: uint64(reader.ReadUint8()) | uint64(reader.ReadUint8())<<8}
}

// encodedBlock is a parsed block with the bytes that it was parsed from.
type encodedBlock struct {
	block
	data []byte
}

// parseBlocks parses the body of a packet or a command.
func parseBlocks(body []byte) ([]encodedBlock, error) {
	if len(body) > 2*MaxPacketSize {
		return nil, fmt.Errorf("%d bytes of blocks exceed the limit of %d", len(body), 2*MaxPacketSize)
	}
	var blocks []encodedBlock
	for len(body) > 0 && body[0] != paddingMarker {
		reader := wire.NewReader(body)
		parsed := readBlock(reader)
		if err := reader.Err(); err != nil {
			return nil, fmt.Errorf("parse block: %w", err)
		}
		size := len(body) - reader.Len()
		blocks, body = append(blocks, encodedBlock{parsed, body[:size]}), body[size:]
	}
	return blocks, nil
}

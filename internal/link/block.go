package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// The first byte of a block: the class, the fragment flag and the index width.
const (
	classMask    = 0x07
	fragmentFlag = 0x08
	widthShift   = 4
)

// Chunk is a message of a flow, or a fragment of one.
type Chunk struct {
	Handle uint16
	// Index counts the flow's chunks from 0. Only its low block.indexWidth bits are sent.
	Index uint64
	// IsFragment means that the flow's next chunk continues the message.
	IsFragment bool
	Payload    []byte
}

// Block is the unit of repair and of commitment. A chunk is in exactly one block and the Demux
// applies a block once. However late a block arrives, each of its chunks is therefore at or after
// its flow's next undelivered one, which makes a truncated index unambiguous.
type Block struct {
	Class      Class
	Number     uint64
	IndexWidth int
	// Chunks is ordered by handle and holds at most one fragment.
	Chunks []Chunk
}

// Append appends the block to dst.
func (b *Block) Append(dst []byte) []byte {
	gaps, lengths := make([]uint32, len(b.Chunks)), make([]uint32, len(b.Chunks))
	fragmentPosition := -1
	var previous uint16
	for position, item := range b.Chunks {
		gaps[position] = uint32(item.Handle - previous)
		lengths[position] = uint32(len(item.Payload))
		previous = item.Handle
		if item.IsFragment {
			fragmentPosition = position
		}
	}
	gapParameter, lengthParameter := chooseRiceParameter(gaps), chooseRiceParameter(lengths)
	start := len(dst)
	dst = append(dst, byte(b.Class)|byte(b.IndexWidth)<<widthShift, byte(gapParameter|lengthParameter<<4))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, b.Number), uint64(len(b.Chunks)))
	if fragmentPosition >= 0 {
		dst[start] |= fragmentFlag
		dst = binary.AppendUvarint(dst, uint64(fragmentPosition))
	}
	table := bitWriter{data: dst}
	for position, item := range b.Chunks {
		table.writeRice(gaps[position], gapParameter)
		table.writeBits(uint32(item.Index), b.IndexWidth)
		table.writeRice(lengths[position], lengthParameter)
	}
	dst = table.finish()
	for _, item := range b.Chunks {
		dst = append(dst, item.Payload...)
	}
	return dst
}

// readBlock reads what Block.Append wrote after its first byte. The payloads alias the reader's input.
func readBlock(first byte, reader *wire.Reader) Block {
	parameters := reader.ReadUint8()
	b := Block{
		Class: Class(first & classMask), IndexWidth: int(first >> widthShift), Number: reader.ReadUvarintMax(MaxNumber),
	}
	if b.Class >= ClassCount {
		reader.Fail(fmt.Errorf("block class %d is unknown", b.Class))
	}
	b.Chunks = make([]Chunk, reader.ReadUvarintMax(MaxPacketSize))
	if first&fragmentFlag != 0 && len(b.Chunks) > 0 {
		b.Chunks[reader.ReadUvarintMax(uint64(len(b.Chunks)-1))].IsFragment = true
	}
	table := bitReader{source: reader}
	lengths := make([]uint32, len(b.Chunks))
	var handle uint32
	for position := range b.Chunks {
		handle += table.readRice(int(parameters&0x0f), MaxFlowCount-1-handle)
		b.Chunks[position].Handle, b.Chunks[position].Index = uint16(handle), uint64(table.readBits(b.IndexWidth))
		lengths[position] = table.readRice(int(parameters>>4), MaxPacketSize)
	}
	for position, length := range lengths {
		b.Chunks[position].Payload = reader.ReadRaw(int(length))
	}
	return b
}

// ExpandNumber returns the lowest number from lowest on whose low width bits are truncated.
func ExpandNumber(truncated uint64, width int, lowest uint64) uint64 {
	return lowest + (truncated-lowest)&(1<<width-1)
}

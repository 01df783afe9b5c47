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

// chunk is a message of a flow, or a fragment of one.
type chunk struct {
	handle uint16
	// index counts the flow's chunks from 0. Only its low block.indexWidth bits are sent.
	index uint64
	// isFragment means that the flow's next chunk continues the message.
	isFragment bool
	payload    []byte
}

// block is the unit of repair and of commitment. A chunk is in exactly one block and the Demux
// applies a block once. However late a block arrives, each of its chunks is therefore at or after
// its flow's next undelivered one, which makes a truncated index unambiguous.
type block struct {
	class      Class
	number     uint64
	indexWidth int
	// chunks is ordered by handle and holds at most one fragment.
	chunks []chunk
}

func (b *block) append(dst []byte) []byte {
	gaps, lengths := make([]uint32, len(b.chunks)), make([]uint32, len(b.chunks))
	fragmentPosition := -1
	var previous uint16
	for position, item := range b.chunks {
		gaps[position], lengths[position], previous = uint32(item.handle-previous), uint32(len(item.payload)), item.handle
		if item.isFragment {
			fragmentPosition = position
		}
	}
	gapParameter, lengthParameter := chooseRiceParameter(gaps), chooseRiceParameter(lengths)
	start := len(dst)
	dst = append(dst, byte(b.class)|byte(b.indexWidth)<<widthShift, byte(gapParameter|lengthParameter<<4))
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, b.number), uint64(len(b.chunks)))
	if fragmentPosition >= 0 {
		dst[start] |= fragmentFlag
		dst = binary.AppendUvarint(dst, uint64(fragmentPosition))
	}
	table := bitWriter{data: dst}
	for position, item := range b.chunks {
		table.writeRice(gaps[position], gapParameter)
		table.writeBits(uint32(item.index), b.indexWidth)
		table.writeRice(lengths[position], lengthParameter)
	}
	dst = table.finish()
	for _, item := range b.chunks {
		dst = append(dst, item.payload...)
	}
	return dst
}

// readBlock reads what block.append wrote. The payloads alias the reader's input.
func readBlock(reader *wire.Reader) block {
	first, parameters := reader.ReadUint8(), reader.ReadUint8()
	b := block{class: Class(first & classMask), indexWidth: int(first >> widthShift), number: reader.ReadUvarintMax(maxNumber)}
	if b.class >= ClassCount {
		reader.Fail(fmt.Errorf("block class %d is unknown", b.class))
	}
	b.chunks = make([]chunk, reader.ReadUvarintMax(maxBlockSize))
	if first&fragmentFlag != 0 && len(b.chunks) > 0 {
		b.chunks[reader.ReadUvarintMax(uint64(len(b.chunks)-1))].isFragment = true
	}
	table := bitReader{source: reader}
	lengths := make([]uint32, len(b.chunks))
	var handle uint32
	for position := range b.chunks {
		handle += table.readRice(int(parameters&0x0f), maxFlowCount-1-handle)
		b.chunks[position].handle, b.chunks[position].index = uint16(handle), uint64(table.readBits(b.indexWidth))
		lengths[position] = table.readRice(int(parameters>>4), maxBlockSize)
	}
	for position, length := range lengths {
		b.chunks[position].payload = reader.ReadRaw(int(length))
	}
	return b
}

// expandNumber returns the lowest number from lowest on whose low width bits are truncated.
func expandNumber(truncated uint64, width int, lowest uint64) uint64 {
	return lowest + (truncated-lowest)&(1<<width-1)
}

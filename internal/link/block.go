package link

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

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
	// IsShared means that the chunk is a frame without its checksum, and that Index is not sent; see Sharing.
	IsShared bool
	Payload  []byte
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
	// Sharing is nil unless a chunk is shared.
	Sharing *Sharing
}

// The parameters of the two numbers that a table has once.
const (
	countParameter = 4
	baseParameter  = 3
)

// listHandleRuns divides the chunks into runs of consecutive handles. It returns each run's distance from
// the previous handle, or from 0, and its length minus 1. A gateway asks its devices for frames in turn,
// so runs are long.
func listHandleRuns(chunks []Chunk) (gaps, runLengths []uint32) {
	var previous uint32
	for position, item := range chunks {
		gap := uint32(item.Handle) - previous
		if position > 0 && gap == 1 {
			runLengths[len(runLengths)-1]++
		} else {
			gaps, runLengths = append(gaps, gap), append(runLengths, 0)
		}
		previous = uint32(item.Handle)
	}
	return gaps, runLengths
}

// lengthCode codes the payloads' lengths by their distance from base.
type lengthCode struct {
	// isCentered means that base is the median, and distances are zigzag-encoded. Otherwise it is the minimum.
	isCentered bool
	base       uint32
	parameter  int
}

// chooseLengthCode returns the shorter code for the lengths of chunks, and their distances.
func chooseLengthCode(chunks []Chunk) (lengthCode, []uint32) {
	lengths := make([]uint32, len(chunks))
	for position, item := range chunks {
		lengths[position] = uint32(len(item.Payload))
	}
	sorted := slices.Sorted(slices.Values(lengths))
	plain, centered := lengthCode{base: sorted[0]}, lengthCode{isCentered: true, base: sorted[len(sorted)/2]}
	zigzags := make([]uint32, len(lengths))
	for position, length := range lengths {
		distance := int32(length - centered.base)
		zigzags[position], lengths[position] = uint32(distance<<1^distance>>31), length-plain.base
	}
	var plainWidth, centeredWidth int
	plain.parameter, plainWidth = chooseParameter(lengths)
	centered.parameter, centeredWidth = chooseParameter(zigzags)
	if centeredWidth < plainWidth {
		return centered, zigzags
	}
	return plain, lengths
}

// readLength returns a length, which may be negative in a malformed table.
func (c lengthCode) readLength(table *bitReader) int {
	distance := int(table.readNumber(c.parameter, 2*MaxPacketSize))
	if c.isCentered {
		distance = distance>>1 ^ -(distance & 1)
	}
	return int(c.base) + distance
}

// Append appends the block to dst.
func (b *Block) Append(dst []byte) []byte {
	first := byte(b.Class) | byte(b.IndexWidth)<<widthShift
	fragmentPosition := slices.IndexFunc(b.Chunks, func(item Chunk) bool { return item.IsFragment })
	if fragmentPosition >= 0 {
		first |= fragmentFlag
	}
	table := bitWriter{data: binary.AppendUvarint(append(dst, first), b.Number)}
	table.writeNumber(uint32(len(b.Chunks)), countParameter)
	if len(b.Chunks) == 0 {
		return table.finish()
	}
	if fragmentPosition >= 0 {
		table.writeBits(uint32(fragmentPosition), bits.Len(uint(len(b.Chunks)-1)))
	}
	b.writeSharing(&table)
	gaps, runLengths := listHandleRuns(b.Chunks)
	gapParameter, _ := chooseParameter(gaps)
	runParameter, _ := chooseParameter(runLengths)
	table.writeBits(uint32(gapParameter|runParameter<<parameterWidth), 2*parameterWidth)
	for run := range gaps {
		table.writeNumber(gaps[run], gapParameter)
		table.writeNumber(runLengths[run], runParameter)
	}
	b.writePayloadTable(&table)
	dst = table.finish()
	for _, item := range b.Chunks {
		dst = append(dst, item.Payload...)
	}
	if b.Sharing != nil {
		dst = append(dst, b.Sharing.Codes...)
	}
	return dst
}

// writePayloadTable writes the lengths and the indexes of the chunks that have a payload.
func (b *Block) writePayloadTable(table *bitWriter) {
	chunks := slices.DeleteFunc(slices.Clone(b.Chunks), func(item Chunk) bool { return !b.hasPayload(item) })
	if len(chunks) == 0 {
		return
	}
	code, distances := chooseLengthCode(chunks)
	table.writeFlag(code.isCentered)
	table.writeBits(uint32(code.parameter), parameterWidth)
	table.writeNumber(code.base, baseParameter)
	for position, item := range chunks {
		if !item.IsShared {
			table.writeBits(uint32(item.Index), b.IndexWidth)
		}
		table.writeNumber(distances[position], code.parameter)
	}
}

// readBlock reads what Block.Append wrote after its first byte. The payloads alias the reader's input.
func readBlock(first byte, reader *wire.Reader) Block {
	b := newBlock(first, reader)
	table := &bitReader{source: reader}
	b.Chunks = make([]Chunk, table.readNumber(countParameter, MaxPacketSize))
	if len(b.Chunks) == 0 {
		return b
	}
	if first&fragmentFlag != 0 {
		position := int(table.readBits(bits.Len(uint(len(b.Chunks) - 1))))
		if position >= len(b.Chunks) {
			reader.Fail(fmt.Errorf("fragment %d is not among the block's %d chunks", position, len(b.Chunks)))
			return b
		}
		b.Chunks[position].IsFragment = true
	}
	codesSize := b.readSharing(table)
	readHandles(table, b.Chunks)
	b.readPayloads(table)
	if codesSize > 0 {
		b.Sharing.Codes = reader.ReadRaw(codesSize)
	}
	return b
}

// readPayloads reads what writePayloadTable wrote, and the payloads that follow it.
func (b *Block) readPayloads(table *bitReader) {
	if !slices.ContainsFunc(b.Chunks, b.hasPayload) {
		return
	}
	code := lengthCode{
		isCentered: table.readBits(1) == 1, parameter: int(table.readBits(parameterWidth)),
		base: table.readNumber(baseParameter, MaxPacketSize),
	}
	lengths := make([]int, len(b.Chunks))
	for position, item := range b.Chunks {
		if !item.IsShared {
			b.Chunks[position].Index = uint64(table.readBits(b.IndexWidth))
		}
		if b.hasPayload(item) {
			lengths[position] = code.readLength(table)
		}
	}
	for position, item := range b.Chunks {
		if b.hasPayload(item) {
			b.Chunks[position].Payload = table.source.ReadRaw(lengths[position])
		}
	}
}

// newBlock reads a block's number.
func newBlock(first byte, reader *wire.Reader) Block {
	b := Block{Class: Class(first & classMask), IndexWidth: int(first >> widthShift)}
	if b.Class >= ClassCount {
		reader.Fail(fmt.Errorf("block class %d is unknown", b.Class))
	}
	b.Number = reader.ReadUvarintMax(MaxNumber)
	return b
}

func readHandles(table *bitReader, chunks []Chunk) {
	gapParameter, runParameter := int(table.readBits(parameterWidth)), int(table.readBits(parameterWidth))
	var handle uint32
	for len(chunks) > 0 {
		handle += table.readNumber(gapParameter, MaxFlowCount-1-handle)
		runLength := table.readNumber(runParameter, min(uint32(len(chunks)-1), MaxFlowCount-1-handle))
		for offset := range runLength + 1 {
			chunks[offset].Handle = uint16(handle + offset)
		}
		handle, chunks = handle+runLength, chunks[runLength+1:]
	}
}

// ExpandNumber returns the lowest number from lowest on whose low width bits are truncated.
func ExpandNumber(truncated uint64, width int, lowest uint64) uint64 {
	return lowest + (truncated-lowest)&(1<<width-1)
}

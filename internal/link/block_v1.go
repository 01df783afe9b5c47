package link

import (
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
)

// ParseVersion1Blocks parses the body of a command in the first release's log. Its table had one plain
// Rice code each for the gaps between handles and for the lengths.
func ParseVersion1Blocks(data []byte) (Body, error) { return parseBody(data, readVersion1Block) }

// readVersion1Block reads a block after its first byte. The payloads alias the reader's input.
func readVersion1Block(first byte, reader *wire.Reader) Block {
	parameters := reader.ReadUint8()
	b := newBlock(first, reader)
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

// readRice reads a value and fails if it exceeds limit.
func (r *bitReader) readRice(parameter int, limit uint32) uint32 {
	var value uint32
	for value <= limit && r.readBits(1) == 1 {
		value += 1 << parameter
	}
	value += r.readBits(parameter)
	if value > limit {
		r.source.Fail(fmt.Errorf("coded value %d exceeds the limit %d", value, limit))
		return 0
	}
	return value
}

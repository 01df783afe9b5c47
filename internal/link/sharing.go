package link

import (
	"fmt"
	"math/bits"
	"slices"

	"twinsync.example/twinsync/internal/codec"
)

// indexSumWidthBits is the number of bits that state Sharing.IndexSumWidth.
const indexSumWidthBits = 5

// longChecksumMarker follows the low half of a 32-bit checksum. In a block of an earlier release, which a log or a
// snapshot can hold, IndexSumWidth has its position.
const longChecksumMarker = 1<<indexSumWidthBits - 1

// codesSizeBits is the number of bits that state the length of Sharing.Codes, which fit a packet.
const codesSizeBits = 11

// MaxIndexSumWidth limits Sharing.IndexSumWidth.
const MaxIndexSumWidth = 24

// Sharing holds what the shared chunks of a block carry once, in place of a checksum and an index each.
type Sharing struct {
	// Checksum is that of their frames, in the block's order.
	Checksum codec.SharedChecksum
	// IndexSum is the sum of their indexes, of which the low IndexSumWidth bits are sent. No flow's next undelivered
	// index exceeds that of its chunk, and the differences add up to less than 2^IndexSumWidth. The sums of both
	// therefore agree only if every shared chunk is its flow's next.
	IndexSum      uint64
	IndexSumWidth int
	// Codes is the codec.CodeString of the frames in a High block, whose shared chunks have no Payload.
	Codes []byte
}

// GetSharedForm returns b in the form that is sent, given whole frames as the payloads of its shared chunks.
// getSavedIndex returns an index that the Demux has reached in a flow.
func (b *Block) GetSharedForm(getSavedIndex func(handle uint16) uint64) Block {
	if !slices.ContainsFunc(b.Chunks, func(item Chunk) bool { return item.IsShared }) {
		return *b
	}
	shared := Block{Class: b.Class, Number: b.Number, Chunks: slices.Clone(b.Chunks)}
	var checksum codec.SharedChecksum
	var codes codec.CodeString
	var indexSum, unsavedSum uint64
	for position, item := range b.Chunks {
		unsavedCount := item.Index - getSavedIndex(item.Handle)
		if !item.IsShared {
			shared.IndexWidth = max(shared.IndexWidth, bits.Len64(unsavedCount))
			continue
		}
		indexSum, unsavedSum = indexSum+item.Index, unsavedSum+unsavedCount
		shared.Chunks[position].Payload = checksum.AddFrame(item.Payload)
		if !b.hasPayload(item) {
			codes.AddFrame(item.Payload)
			shared.Chunks[position].Payload = nil
		}
	}
	shared.Sharing = &Sharing{
		Checksum: checksum, IndexSum: indexSum, IndexSumWidth: bits.Len64(unsavedSum), Codes: codes.Data,
	}
	return shared
}

// hasPayload reports whether a chunk of the block has a length and a payload.
func (b *Block) hasPayload(item Chunk) bool { return !item.IsShared || b.Class != High }

// MatchesIndexSum reports whether each shared chunk is next in its flow, given the sum of the flows' next indexes.
func (s *Sharing) MatchesIndexSum(nextIndexSum uint64) bool {
	return ExpandNumber(s.IndexSum, s.IndexSumWidth, nextIndexSum) == nextIndexSum
}

// writeSharing writes which of the block's chunks are shared, and b.Sharing.
func (b *Block) writeSharing(table *bitWriter) {
	table.writeFlag(b.Sharing != nil)
	if b.Sharing == nil {
		return
	}
	// gaps holds, for each chunk that is not shared, the number of shared ones since the previous such chunk.
	var gaps []uint32
	var gap uint32
	for _, item := range b.Chunks {
		if item.IsShared {
			gap++
		} else {
			gaps, gap = append(gaps, gap), 0
		}
	}
	table.writeNumber(uint32(len(gaps)), 0)
	if len(gaps) > 0 {
		parameter, _ := chooseParameter(gaps)
		table.writeBits(uint32(parameter), parameterWidth)
		for _, gap := range gaps {
			table.writeNumber(gap, parameter)
		}
	}
	table.writeBits(b.Sharing.Checksum.Value, 16)
	if !b.Sharing.Checksum.IsShort {
		table.writeBits(longChecksumMarker, indexSumWidthBits)
		table.writeBits(b.Sharing.Checksum.Value>>16, 16)
	}
	table.writeBits(uint32(b.Sharing.IndexSumWidth), indexSumWidthBits)
	table.writeBits(uint32(b.Sharing.IndexSum), b.Sharing.IndexSumWidth)
	if b.Class == High {
		table.writeBits(uint32(len(b.Sharing.Codes)), codesSizeBits)
	}
}

// readSharing reads what writeSharing wrote, for a block with at least one chunk.
func (b *Block) readSharing(table *bitReader) (codesSize int) {
	if table.readBits(1) == 0 {
		return 0
	}
	for position := range b.Chunks {
		b.Chunks[position].IsShared = true
	}
	if unsharedCount := int(table.readNumber(0, uint32(len(b.Chunks)-1))); unsharedCount > 0 {
		parameter, rest := int(table.readBits(parameterWidth)), b.Chunks
		for ; unsharedCount > 0; unsharedCount-- {
			gap := table.readNumber(parameter, uint32(len(rest)-unsharedCount))
			rest[gap].IsShared, rest = false, rest[gap+1:]
		}
	}
	checksum := codec.SharedChecksum{Value: table.readBits(16), IsShort: true}
	width := table.readBits(indexSumWidthBits)
	if width == longChecksumMarker {
		checksum = codec.SharedChecksum{Value: checksum.Value | table.readBits(16)<<16}
		width = table.readBits(indexSumWidthBits)
	}
	b.Sharing = &Sharing{Checksum: checksum, IndexSumWidth: int(width)}
	if width > MaxIndexSumWidth {
		table.source.Fail(fmt.Errorf("index sum width %d exceeds the limit %d", width, MaxIndexSumWidth))
		return 0
	}
	b.Sharing.IndexSum = uint64(table.readBits(b.Sharing.IndexSumWidth))
	if b.Class == High {
		return int(table.readBits(codesSizeBits))
	}
	return 0
}

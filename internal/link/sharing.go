package link

import "fmt"

// indexSumWidthBits is the number of bits that state Sharing.IndexSumWidth.
const indexSumWidthBits = 5

// MaxIndexSumWidth limits Sharing.IndexSumWidth.
const MaxIndexSumWidth = 24

// Sharing holds what the shared chunks of a block carry once, in place of a checksum and an index each.
type Sharing struct {
	// Checksum is the codec.SharedChecksum of their frames, in the block's order.
	Checksum uint16
	// IndexSum is the sum of their indexes, of which the low IndexSumWidth bits are sent. No flow's next undelivered
	// index exceeds that of its chunk, and the differences add up to less than 2^IndexSumWidth. The sums of both
	// therefore agree only if every shared chunk is its flow's next.
	IndexSum      uint64
	IndexSumWidth int
}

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
	table.writeBits(uint32(b.Sharing.Checksum), 16)
	table.writeBits(uint32(b.Sharing.IndexSumWidth), indexSumWidthBits)
	table.writeBits(uint32(b.Sharing.IndexSum), b.Sharing.IndexSumWidth)
}

// readSharing reads what writeSharing wrote, for a block with at least one chunk.
func (b *Block) readSharing(table *bitReader) {
	if table.readBits(1) == 0 {
		return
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
	b.Sharing = &Sharing{Checksum: uint16(table.readBits(16)), IndexSumWidth: int(table.readBits(indexSumWidthBits))}
	if width := b.Sharing.IndexSumWidth; width > MaxIndexSumWidth {
		table.source.Fail(fmt.Errorf("index sum width %d exceeds the limit %d", width, MaxIndexSumWidth))
		return
	}
	b.Sharing.IndexSum = uint64(table.readBits(b.Sharing.IndexSumWidth))
}

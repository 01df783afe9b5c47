package eval

import (
	"bytes"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

// blockNumber and firstHandle have the lengths that are usual on a site of 600 devices, in its first day.
const blockNumber, firstHandle = 1 << 20, 300

// blockMeter measures a lane's frames in the link's blocks, with their headers, tables and checksums. The lane's
// consecutive frames stand for those of its neighbors, on a site that fills blocks of the smallest packet's size.
type blockMeter struct {
	block link.Block
	// size is the length of the encoded block.
	size                        int
	sharesChecksum, hasKeyframe bool
}

func newBlockMeter(priority schema.Priority, interval time.Duration) blockMeter {
	return blockMeter{
		block:          link.Block{Class: link.High + link.Class(priority), Number: blockNumber, IndexWidth: 1},
		sharesChecksum: interval >= allocator.MinSharingInterval,
	}
}

// addFrame returns the number of bytes that frame adds to the blocks.
func (m *blockMeter) addFrame(frame []byte) int {
	if m.size >= link.BasePacketSize {
		m.block.Chunks, m.size = m.block.Chunks[:0], 0
	}
	// Each flow has one unsaved frame.
	m.block.Chunks = append(m.block.Chunks, link.Chunk{
		Handle: uint16(firstHandle + len(m.block.Chunks)), Index: 1, IsShared: m.sharesChecksum && m.hasKeyframe,
		Payload: bytes.Clone(frame),
	})
	m.hasKeyframe = true
	sent, previousSize := m.block.GetSharedForm(func(uint16) uint64 { return 0 }), m.size
	m.size = len(sent.Append(nil))
	return m.size - previousSize
}

package send

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/link"
)

// maxSharedUnsavedCount limits the unsaved chunks before a shared one, which keeps a block's index sum narrow.
const maxSharedUnsavedCount = 16

// GetSharedSize returns the bytes that a frame of class typically saves by Flow.WriteShared. One of High also loses its
// length, its end mark and its padding.
func (s *Sender) GetSharedSize(class link.Class) float64 {
	if class == link.High {
		return codec.ChecksumSize + ChunkOverhead + 0.5 - s.session.queues[class].tableMeter.getChunkSize()
	}
	return codec.ChecksumSize
}

// tableMeter measures by how much blocks exceed their expected size. Handles are nearly free if devices answer in the
// order of the requests, and take 5 bits each if their rows have different phases.
type tableMeter struct{ excessBytes, chunkCount float64 }

// tableMeterChunkCount is the meter's memory.
const tableMeterChunkCount = 1024

func (m *tableMeter) recordBlock(excessBytes, chunkCount int) {
	decay := max(1-float64(chunkCount)/tableMeterChunkCount, 0)
	m.excessBytes, m.chunkCount = m.excessBytes*decay+float64(excessBytes), m.chunkCount*decay+float64(chunkCount)
}

// getChunkSize returns the excess per chunk, in bytes.
func (m *tableMeter) getChunkSize() float64 {
	return min(max(m.excessBytes/max(m.chunkCount, 1), 0), ChunkOverhead)
}

// canShare reports whether the twin can be expected to decode the flow's next frame. Until a payload is saved, the
// next can be one that another gateway has delivered. A queued predecessor could enter the same block, and one that
// needed a repair can be late or about to be rejected.
func (f *Flow) canShare() bool { return f.queuedCount == 0 && f.canShareOnceSent() }

// IsSharingBlocked reports whether only a queued predecessor keeps the flow's next frame from sharing a checksum.
func (f *Flow) IsSharingBlocked() bool {
	return f.queuedCount > 0 && !f.isStopped && f.canShareOnceSent()
}

func (f *Flow) canShareOnceSent() bool {
	return f.savedCount > 1 && len(f.unsaved) < maxSharedUnsavedCount &&
		!slices.ContainsFunc(f.unsaved, func(item sentChunk) bool { return item.block.hasFailed })
}

// useFullForm makes all further transmissions of the block carry each frame's own checksum.
func (b *sentBlock) useFullForm() {
	if b.fullForm != nil {
		b.data, b.fullForm = b.fullForm.Append(nil), nil
	}
}

// repeatRefused has the blocks in refused sent again in their full form, once.
func (q *classQueue) repeatRefused(refused rangeset.Set) {
	if len(refused) == 0 {
		return
	}
	for _, sent := range q.blocks {
		if sent.fullForm != nil && refused.Contains(sent.number) {
			sent.useFullForm()
			sent.recordRefusal()
		}
	}
}

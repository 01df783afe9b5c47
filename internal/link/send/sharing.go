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
func GetSharedSize(class link.Class) float64 {
	if class == link.High {
		return codec.ChecksumSize + ChunkOverhead + 0.5
	}
	return codec.ChecksumSize
}

// canShare reports whether the twin can be expected to decode the flow's next frame. Until a payload is saved, the
// next can be one that another gateway has delivered. A queued predecessor could enter the same block, and one that
// needed a repair can be late or about to be rejected.
func (f *Flow) canShare() bool {
	return f.savedCount > 1 && f.queuedCount == 0 && len(f.unsaved) < maxSharedUnsavedCount &&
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

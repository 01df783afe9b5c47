package send

import (
	"math/bits"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/link"
)

// maxSharedUnsavedCount limits the unsaved chunks before a shared one, which keeps a block's index sum narrow.
const maxSharedUnsavedCount = 16

// canShare reports whether the twin can be expected to decode the flow's next frame. Until a payload is saved, the
// next can be one that another gateway has delivered. A queued predecessor could enter the same block, and one that
// needed a repair can be late or about to be rejected.
func (f *Flow) canShare() bool {
	return f.savedCount > 1 && f.queuedCount == 0 && len(f.unsaved) < maxSharedUnsavedCount &&
		!slices.ContainsFunc(f.unsaved, func(item sentChunk) bool { return item.block.hasFailed })
}

// shareChecksums returns the form of full in which the chunks with IsShared have no checksum and no index. It clears
// IsShared in full. ok is false if no chunk has it.
func (q *classQueue) shareChecksums(full *link.Block) (shared link.Block, ok bool) {
	shared = link.Block{Class: full.Class, Number: full.Number, Chunks: slices.Clone(full.Chunks)}
	var checksum codec.SharedChecksum
	var indexSum, unsavedSum uint64
	for position := range shared.Chunks {
		item := &shared.Chunks[position]
		unsavedCount := item.Index - q.flows[item.Handle].savedIndex
		if !item.IsShared {
			shared.IndexWidth = max(shared.IndexWidth, bits.Len64(unsavedCount))
			continue
		}
		item.Payload = checksum.AddFrame(item.Payload)
		indexSum, unsavedSum = indexSum+item.Index, unsavedSum+unsavedCount
		full.Chunks[position].IsShared, ok = false, true
	}
	shared.Sharing = &link.Sharing{
		Checksum: uint16(checksum), IndexSum: indexSum, IndexSumWidth: bits.Len64(unsavedSum),
	}
	return shared, ok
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

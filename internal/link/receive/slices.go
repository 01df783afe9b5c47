package receive

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/link"
)

// maxPartialBlockCount exceeds the full blocks that 4 Mbps send until a smaller MTU is detected. The
// oldest is dropped beyond it, and the Sender repeats its slices after the commit timeout.
const maxPartialBlockCount = 1024

// partialBlock is a block of which some slices have arrived.
type partialBlock struct {
	class    link.Class
	number   uint64
	data     []byte
	received rangeset.Set
}

// sliceJoiner holds the partial blocks of one Sender incarnation, oldest first.
type sliceJoiner []*partialBlock

// addSlice returns the encoded block if slice completes it, and nil otherwise.
func (j *sliceJoiner) addSlice(slice link.Slice) []byte {
	index := slices.IndexFunc(*j, func(block *partialBlock) bool {
		return block.class == slice.Class && block.number == slice.Number && len(block.data) == slice.BlockSize
	})
	if index < 0 {
		if len(*j) == maxPartialBlockCount {
			*j = slices.Delete(*j, 0, 1)
		}
		index = len(*j)
		*j = append(*j, &partialBlock{class: slice.Class, number: slice.Number, data: make([]byte, slice.BlockSize)})
	}
	block := (*j)[index]
	copy(block.data[slice.Offset:], slice.Data)
	block.received.Add(rangeset.Range{Start: uint64(slice.Offset), End: uint64(slice.Offset + len(slice.Data))})
	if block.received.GetFirstMissing() < uint64(len(block.data)) {
		return nil
	}
	*j = slices.Delete(*j, index, index+1)
	return block.data
}

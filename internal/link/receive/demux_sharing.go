package receive

import (
	"bytes"
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// A block with shared chunks is applied only if the twin verifies all of them together. It is deferred while one of
// them has a predecessor missing. Otherwise it is refused, and the Sender repeats it with every frame's own checksum.

// maxDeferredBlockCount limits the deferred blocks of a class. A further one is refused.
const maxDeferredBlockCount = 1024

// applySharedBlock applies, defers or refuses b, which is none of the three yet. It reports whether b is applied.
func (d *delivery) applySharedBlock(b link.EncodedBlock) bool {
	session, verify := d.session, d.demux.verify
	frames, isInOrder := d.listSharedFrames(&b.Block)
	switch {
	// Behind a refused block, deferring would add a second round trip to the one of a refusal.
	case frames != nil && !isInOrder && len(session.refused[b.Class]) == 0 &&
		len(session.deferred[b.Class]) < maxDeferredBlockCount:
		session.deferBlock(b.Data)
		return false
	case !isInOrder || verify == nil ||
		!verify(d.messages, frames, b.Sharing.Codes, b.Sharing.Checksum.Value, b.Sharing.Checksum.IsShort):
		session.refuseBlock(b.Class, b.Number)
		return false
	}
	var unshared []link.Chunk
	for _, item := range b.Chunks {
		if !item.IsShared {
			unshared = append(unshared, item)
			continue
		}
		// An index of width 0 expands to the flow's next one.
		d.applyChunks(b.Class, 0, link.Chunk{Handle: item.Handle, Payload: frames[0].Payload})
		frames = frames[1:]
	}
	d.applyChunks(b.Class, b.IndexWidth, unshared...)
	return true
}

// listSharedFrames returns the shared chunks of b as messages, which are right only if isInOrder. It returns nil if
// one of them can never be delivered.
func (d *delivery) listSharedFrames(b *link.Block) (frames []protocol.Message, isInOrder bool) {
	frames = make([]protocol.Message, 0, len(b.Chunks))
	var nextIndexSum uint64
	hasPartial := false
	for _, item := range b.Chunks {
		if !item.IsShared {
			continue
		}
		flow := d.session.flows[link.FlowID{Class: b.Class, Handle: item.Handle}]
		if flow == nil || !flow.isBound || flow.isRejected || item.IsFragment {
			return nil, false
		}
		nextIndexSum, hasPartial = nextIndexSum+flow.nextIndex, hasPartial || len(flow.partial) > 0
		frames = append(frames, protocol.Message{
			Segment: flow.binding.Segment, Sequence: flow.binding.Sequence, Payload: item.Payload,
		})
	}
	return frames, !hasPartial && b.Sharing.MatchesIndexSum(nextIndexSum)
}

// retryDeferredBlocks follows the application of block number of class. A block waits only for lower numbers, so one
// pass in ascending order suffices.
func (d *delivery) retryDeferredBlocks(class link.Class, number uint64) {
	deferred := &d.session.deferred[class]
	position, _ := d.session.findDeferredBlock(class, number)
	for position < len(*deferred) {
		b := (*deferred)[position]
		if frames, isInOrder := d.listSharedFrames(&b.Block); frames != nil && !isInOrder {
			position++
			continue
		}
		*deferred = slices.Delete(*deferred, position, position+1)
		if d.applySharedBlock(b) {
			d.session.markApplied(class, b.Number)
		}
	}
}

func (s *demuxSession) findDeferredBlock(class link.Class, number uint64) (position int, found bool) {
	return slices.BinarySearchFunc(s.deferred[class], number, func(b link.EncodedBlock, number uint64) int {
		return cmp.Compare(b.Number, number)
	})
}

// deferBlock keeps a copy of the encoded block data. It reports whether data is one block with shared chunks.
func (s *demuxSession) deferBlock(data []byte) bool {
	body, _ := link.ParseBody(bytes.Clone(data))
	if len(body.Blocks) != 1 || body.Blocks[0].Sharing == nil {
		return false
	}
	b := body.Blocks[0]
	position, _ := s.findDeferredBlock(b.Class, b.Number)
	s.deferred[b.Class] = slices.Insert(s.deferred[b.Class], position, b)
	return true
}

// refuseBlock refuses a block, and the deferred ones of its class, which may wait for it.
func (s *demuxSession) refuseBlock(class link.Class, number uint64) {
	s.refused[class].AddIndex(number)
	for _, b := range s.deferred[class] {
		s.refused[class].AddIndex(b.Number)
	}
	s.deferred[class] = nil
}

// markApplied records a block as applied, in whichever form.
func (s *demuxSession) markApplied(class link.Class, number uint64) {
	s.applied[class].AddIndex(number)
	s.refused[class].Remove(rangeset.Range{Start: number, End: number + 1})
	if position, found := s.findDeferredBlock(class, number); found {
		s.deferred[class] = slices.Delete(s.deferred[class], position, position+1)
	}
}

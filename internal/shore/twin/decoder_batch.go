package twin

import (
	"cmp"

	"twinsync.example/twinsync/internal/codec"
)

// These bound the serialized states that Restore holds. Restoring maxBatchStateBytes takes about 30 ms of CPU time.
const maxBatchStateBytes, maxBatchDecoderCount = 4 << 20, 128

// decoderBatch collects the decoders' states of a snapshot. They take over 80% of a Restore, and are independent.
type decoderBatch struct {
	segments []*segment
	// The state of segments[index] is states[index], a part of buffer.
	states [][]byte
	buffer []byte
}

// addSegment copies state.
func (b *decoderBatch) addSegment(target *segment, state []byte) {
	start := len(b.buffer)
	b.buffer = append(b.buffer, state...)
	b.segments, b.states = append(b.segments, target), append(b.states, b.buffer[start:])
}

func (b *decoderBatch) isFull() bool {
	return len(b.buffer) >= maxBatchStateBytes || len(b.segments) >= maxBatchDecoderCount
}

// restoreDecoders gives each segment of batch its decoder, in parallel, and empties batch.
func (s *Site) restoreDecoders(batch *decoderBatch) error {
	defer s.BeginTurn()()
	errs := make([]error, len(batch.segments))
	s.ingester.runParallel(len(batch.segments), len(s.ingester.workers), func(_ *worker, index int) {
		target := batch.segments[index]
		target.decoder, errs[index] = codec.RestoreDecoder(target.span.GetChannels(), batch.states[index])
	})
	*batch = decoderBatch{buffer: batch.buffer[:0]}
	return cmp.Or(errs...)
}

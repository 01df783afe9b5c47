package history

import (
	"bytes"
	"cmp"
	"errors"

	"twinsync.example/twinsync/internal/codec"
)

// RebuildAudited returns a decoder that has decoded all frames of span, when no next frame can confirm its state. It
// steps back to earlier checkpoints until the stored frames have audited the state or two checkpoints agree, and
// replaces the span's checkpoint if it was bad.
func (w *Writer) RebuildAudited(span *Span) (*codec.Decoder, error) {
	if err := w.Commit(); err != nil {
		return nil, err
	}
	replay := replayer{archive: w.archive, source: w.archive.store.DB.NewIter}
	var candidate *codec.Decoder
	var candidateStart []byte
	var firstErr error
	for stepCount := range maxStepCount + 1 {
		decoder, err := replay.seekStart(span, stepCount)
		var start []byte
		if err == nil {
			start = decoder.AppendState(nil)
			err = replay.decodeSpan(span, decoder, nil)
		}
		switch {
		case errors.Is(err, errCorrupt):
			firstErr = cmp.Or(firstErr, err)
		case err != nil:
			return nil, err
		case span.hasCheckpoint && !decoder.IsAudited() && !bytes.Equal(start, candidateStart):
			candidate, candidateStart = decoder, start
		case stepCount > 0:
			return decoder, w.replaceCheckpoint(&replay, span, start)
		default:
			return decoder, nil
		}
	}
	// Retention can have deleted the earlier spans.
	if candidate != nil {
		return candidate, nil
	}
	return nil, firstErr
}

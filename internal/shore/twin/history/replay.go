package history

import (
	"bytes"
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// maxStepCount limits how many checkpoints a replay steps back over. A checkpoint is bad if the
// decoder had diverged, unnoticed, when it was written.
const maxStepCount = 3

// errCorrupt marks stored data that is missing or does not decode, as opposed to a failed read.
var errCorrupt = errors.New("stored history is damaged")

// ErrFrameInvalid means that a frame does not decode against a verified state either.
var ErrFrameInvalid = errors.New("frame does not decode against the stored frames")

// replayer decodes stored spans.
type replayer struct {
	archive *Archive
	source  iteratorSource
	rows    schema.RowTable
	// resolveNextModel serves the frame next of verifySpan.
	resolveNextModel codec.ModelResolver
	// device is the spans'. It is empty in Apply, which must not depend on sealed files.
	device string
	// chain is the sealed chain that was read last. Unless resumed is nil, it has decoded the spans before
	// resumedIndex.
	chain        *chain
	resumed      *codec.Decoder
	resumedIndex int
}

// readCheckpoint returns the span before span, and the decoder state between the two.
func (r *replayer) readCheckpoint(span *Span) (previous Span, state []byte, err error) {
	err = iterate(r.source, getPrefixRange(r.archive.getPartKey(span.id, 0)), func(_ []byte, value *wire.Reader) error {
		previous, state = ReadSpan(value, []*schema.Schema{span.Schema}), bytes.Clone(value.ReadRest())
		return nil
	})
	if err == nil && previous.Schema == nil {
		err = fmt.Errorf("%w: span %v has no checkpoint", errCorrupt, span.id)
	}
	return previous, state, err
}

// seekStart returns a decoder for the first frame of span. It starts stepCount checkpoints
// before the span's own, or at the keyframe if that is nearer.
func (r *replayer) seekStart(span *Span, stepCount int) (*codec.Decoder, error) {
	if index, err := r.findSealedSpan(span); err != nil {
		return nil, err
	} else if index >= 0 {
		return r.seekSealedStart(span, index)
	}
	if !span.hasCheckpoint {
		return codec.NewDecoder(span.GetChannels(), span.identity), nil
	}
	previous, state, err := r.readCheckpoint(span)
	if err != nil {
		return nil, err
	}
	if stepCount > 0 {
		decoder, err := r.seekStart(&previous, stepCount-1)
		if err != nil {
			return nil, err
		}
		return decoder, r.decodeSpan(&previous, decoder, nil)
	}
	decoder, err := codec.RestoreDecoder(span.GetChannels(), state)
	if err != nil {
		return nil, fmt.Errorf("%w: checkpoint of span %v: %w", errCorrupt, span.id, err)
	}
	return decoder, nil
}

// decodedFrame is what a stored frame holds. isTimeEstimated applies to all of rows.
type decodedFrame struct {
	rows            *schema.RowTable
	tags            []protocol.RowTag
	isTimeEstimated bool
}

// frameVisitor receives the payload of a stored frame. Most sealed frames lack their checksum.
type frameVisitor func(payload []byte, hasChecksum bool) error

// decodeSpan passes the frames of span to decoder, and their rows to visit unless that is nil. It stops decoding when
// visit returns false. After an error, the rows can be wrong.
func (r *replayer) decodeSpan(span *Span, decoder *codec.Decoder, visit func(decodedFrame) bool) error {
	r.resumed = nil
	index, err := r.findSealedSpan(span)
	if err != nil {
		return err
	} else if index < 0 {
		visitFrames := func(visit frameVisitor) error { return r.visitUnsealedFrames(span, visit) }
		_, err := r.decodeFrames(span, decoder, visitFrames, visit)
		return err
	}
	isComplete, err := r.decodeFrames(span, decoder, r.chain.spans[index].visitFrames, visit)
	if next := index + 1; isComplete && next < len(r.chain.spans) && r.chain.findRunStart(next) < next {
		r.resumed, r.resumedIndex = decoder, next
	}
	return err
}

// errDecodedEnough ends the frames of decodeFrames.
var errDecodedEnough = errors.New("no more frames are needed")

// decodeFrames is decodeSpan for the frames of visitFrames, which are of span's segment. It stops only at a checksum,
// which verifies all frames so far.
func (r *replayer) decodeFrames(
	span *Span, decoder *codec.Decoder, visitFrames func(frameVisitor) error, visit func(decodedFrame) bool,
) (isComplete bool, _ error) {
	decoder.SetModelResolver(r.resolveStoredModel)
	needsMore := true
	err := visitFrames(func(payload []byte, hasChecksum bool) error {
		tags, frame, err := span.SplitPayload(payload)
		var parameters schema.Parameters
		if err == nil && hasChecksum {
			parameters, err = decoder.Decode(frame, &r.rows)
		} else if err == nil {
			parameters, _, err = decoder.DecodeBody(frame, &r.rows)
		}
		if err != nil {
			return classifyDecodeError(errCorrupt, fmt.Errorf("frame of span %v: %w", span.id, err))
		}
		needsMore = needsMore && (visit == nil || visit(decodedFrame{&r.rows, tags, parameters.IsTimeEstimated}))
		if hasChecksum && !needsMore {
			return errDecodedEnough
		}
		return nil
	})
	if errors.Is(err, errDecodedEnough) {
		return false, nil
	}
	return err == nil, err
}

// visitUnsealedFrames passes the frames that Pebble and span have to visit, until that returns an error.
func (r *replayer) visitUnsealedFrames(span *Span, visit frameVisitor) error {
	visitChunk := func(frames *wire.Reader) (err error) {
		for frames.Len() > 0 && err == nil {
			err = visit(frames.ReadBytes(), true)
		}
		return err
	}
	// While the log is applied again, the Store can hold more chunks than span counts.
	chunks := keyRange{lower: r.archive.getPartKey(span.id, 1), upper: r.archive.getPartKey(span.id, span.chunkCount+1)}
	var chunkCount uint64
	err := iterate(r.source, chunks, func(key []byte, value *wire.Reader) error {
		if chunkCount++; !bytes.Equal(key, r.archive.getPartKey(span.id, chunkCount)) {
			return fmt.Errorf("%w: span %v lacks chunk %d", errCorrupt, span.id, chunkCount)
		}
		return visitChunk(value)
	})
	if err != nil {
		return err
	}
	if chunkCount != span.chunkCount {
		return fmt.Errorf("%w: span %v has %d of %d chunks", errCorrupt, span.id, chunkCount, span.chunkCount)
	}
	return visitChunk(wire.NewReader(span.tail))
}

// FrameInputs holds what a frame that is not stored yet can refer to.
type FrameInputs struct {
	Reference *codec.Decoder
	GuardSets []codec.GuardSet
}

// Apply gives the inputs to the next frame of decoder.
func (i FrameInputs) Apply(decoder *codec.Decoder) {
	decoder.SetReference(i.Reference)
	decoder.SetGuardSets(i.GuardSets)
}

// Rebuild returns a decoder that has decoded all frames of span and accepts the frame next. It
// steps back to earlier checkpoints while that gives a different state, and replaces the span's
// checkpoint if it was bad. next may be nil, and may refer to inputs.
//
// The error is ErrFrameInvalid if only next fails. Every replica then has the same result.
func (w *Writer) Rebuild(span *Span, next []byte, inputs FrameInputs) (*codec.Decoder, error) {
	if err := w.Commit(); err != nil {
		return nil, err
	}
	replay := replayer{archive: w.archive, source: w.archive.store.DB.NewIter, resolveNextModel: w.ResolveModel}
	var lastStart []byte
	var result error
	for stepCount := range maxStepCount + 1 {
		decoder, err := replay.seekStart(span, stepCount)
		if err == nil {
			start := decoder.AppendState(nil)
			if bytes.Equal(start, lastStart) && errors.Is(result, ErrFrameInvalid) {
				break
			}
			lastStart = start
			decoder, err = replay.verifySpan(span, decoder, next, inputs)
		}
		switch {
		case err == nil && stepCount > 0:
			return decoder, w.replaceCheckpoint(&replay, span, lastStart)
		case err == nil:
			return decoder, nil
		case !errors.Is(err, errCorrupt) && !errors.Is(err, ErrFrameInvalid):
			return nil, err
		case !errors.Is(result, ErrFrameInvalid):
			result = err
		}
	}
	return nil, result
}

// verifySpan returns decoder at the end of span, if a copy of it decodes next.
func (r *replayer) verifySpan(
	span *Span, decoder *codec.Decoder, next []byte, inputs FrameInputs,
) (*codec.Decoder, error) {
	if err := r.decodeSpan(span, decoder, nil); err != nil {
		return nil, err
	}
	if next == nil {
		return decoder, nil
	}
	trial, err := codec.RestoreDecoder(span.GetChannels(), decoder.AppendState(nil))
	if err != nil {
		return nil, fmt.Errorf("%w: state after span %v: %w", errCorrupt, span.id, err)
	}
	inputs.Apply(trial)
	trial.SetModelResolver(r.resolveNextModel)
	if _, err := trial.Decode(next, &r.rows); err != nil {
		return nil, classifyDecodeError(ErrFrameInvalid, err)
	}
	return decoder, nil
}

func (w *Writer) replaceCheckpoint(replay *replayer, span *Span, state []byte) error {
	previous, _, err := replay.readCheckpoint(span)
	if err == nil {
		w.writeCheckpoint(span.id, &previous, state)
	}
	return err
}

package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/codec"
)

// journal/decisions/sealed-history.md has the costs of these limits.
const (
	// maxRunSpanCount limits the spans that a read decodes to reach a sealed one, itself included.
	maxRunSpanCount = 3
	// maxChainSpanCount limits what a read decompresses.
	maxChainSpanCount = 12
	// checksumInterval is the number of frames of which the last keeps its checksum. That covers the earlier ones.
	checksumInterval = 256
)

// chainBuilder turns the spans of one segment, in ascending order, into chains. It decodes every frame, so that it
// drops no checkpoint or checksum before it has confirmed what remains.
type chainBuilder struct {
	replay replayer
	add    func(key, value []byte) error
	chain  chain
	// last is the span that was added last, and endState the decoder's state after it.
	last     *Span
	endState []byte
	// runModels holds the models that the spans of the last run need.
	runModels []codec.ModelHash
}

// decodedSpan is a span that has decoded from the state in its sectionState.
type decodedSpan struct {
	sealedSpan
	endState []byte
	// startModels holds the model that is in use before its first frame, and models those after each frame.
	startModels, models []codec.ModelHash
}

// addSpan changes nothing if span does not decode.
func (b *chainBuilder) addSpan(span *Span) error {
	decoded, isContinuation, err := b.decodeFromBestState(span)
	if err != nil {
		return err
	}
	if !isContinuation || len(b.chain.spans) == maxChainSpanCount {
		if err := b.flush(); err != nil {
			return err
		}
	}
	// Retention deletes a model with the last span that uses it, so a span can only continue a run without other
	// models.
	needsOtherModel := slices.ContainsFunc(b.runModels, func(hash codec.ModelHash) bool {
		return !slices.Contains(decoded.models, hash)
	})
	count := len(b.chain.spans)
	if count > 0 && count-b.chain.findRunStart(count-1) < maxRunSpanCount && !needsOtherModel {
		decoded.sections[sectionState] = nil
	}
	b.chain.spans = append(b.chain.spans, decoded.sealedSpan)
	b.last, b.endState, b.runModels = span, decoded.endState, slices.Concat(decoded.startModels, decoded.models)
	return nil
}

// decodeFromBestState prefers the state after the last span, if span is its continuation. Otherwise it steps back over
// bad checkpoints as a read does.
func (b *chainBuilder) decodeFromBestState(span *Span) (_ *decodedSpan, isContinuation bool, _ error) {
	if !span.hasCheckpoint {
		decoded, err := b.decodeFrom(span, nil)
		return decoded, false, err
	}
	if previous, _, err := b.replay.readCheckpoint(span); err == nil && b.last != nil && previous.id == b.last.id {
		if decoded, err := b.decodeFrom(span, b.endState); !errors.Is(err, errCorrupt) {
			return decoded, true, err
		}
	}
	for stepCount := 0; ; stepCount++ {
		var decoded *decodedSpan
		decoder, err := b.replay.seekStart(span, stepCount)
		if err == nil {
			decoded, err = b.decodeFrom(span, decoder.AppendState(nil))
		}
		if !errors.Is(err, errCorrupt) || stepCount == maxStepCount {
			return decoded, false, err
		}
	}
}

// decodeFrom decodes the frames that Pebble has of span. state is nil at a keyframe.
func (b *chainBuilder) decodeFrom(span *Span, state []byte) (_ *decodedSpan, err error) {
	var decoder *codec.Decoder
	if state == nil {
		decoder = codec.NewDecoder(span.GetChannels(), span.identity)
	} else if decoder, err = codec.RestoreDecoder(span.GetChannels(), state); err != nil {
		return nil, fmt.Errorf("%w: state before span %v: %w", errCorrupt, span.id, err)
	}
	result := &decodedSpan{sealedSpan: sealedSpan{id: span.id}, startModels: addModel(nil, decoder)}
	result.sections[sectionState] = state
	var payloads [][]byte
	_, err = b.replay.decodeFrames(span, decoder, func(visit frameVisitor) error {
		return b.replay.visitUnsealedFrames(span, func(payload []byte, hasChecksum bool) error {
			payloads = append(payloads, bytes.Clone(payload))
			return visit(payload, hasChecksum)
		})
	}, func(decodedFrame) bool {
		result.models = addModel(result.models, decoder)
		return true
	})
	if err != nil {
		return nil, err
	}
	checksumSize := decoder.GetSeparateChecksumSize()
	for index, payload := range payloads {
		isKeyframe := index == 0 && state == nil
		if checksumSize == 0 || isKeyframe || (index+1)%checksumInterval == 0 || index == len(payloads)-1 {
			result.addFrame(payload, true)
		} else {
			result.addFrame(payload[:len(payload)-checksumSize], false)
		}
	}
	result.endState = decoder.AppendState(nil)
	return result, nil
}

// addModel adds the model that decoder has in use, if any, to a set.
func addModel(models []codec.ModelHash, decoder *codec.Decoder) []codec.ModelHash {
	if hash, isUsed := decoder.GetModelHash(); isUsed && !slices.Contains(models, hash) {
		return append(models, hash)
	}
	return models
}

// flush writes the spans that were added since its last call.
func (b *chainBuilder) flush() error {
	if len(b.chain.spans) == 0 {
		return nil
	}
	value, err := b.chain.encode()
	if err != nil {
		return err
	}
	b.chain = chain{}
	return b.add(getChainKey(b.replay.device, b.last), value)
}

package twin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// Frames that share a checksum are decoded before any of them is applied. Decoding changes only their decoders. If
// the checksum matches, each frame waits in segment.verified for its message, which then takes the usual path.
// Otherwise every decoder is rebuilt from the Store, so the result depends on no replica's memory.
// While rebuildLimiter pauses that, each decoder is copied before its frame, and a mismatch restores the copies.

// sharedFrame is one of the frames that share a checksum.
type sharedFrame struct {
	device *deviceState
	target *segment
	// body is nil in a high lane, whose frame is the next of a codec.CodeString.
	body []byte
	// reference is the decoder of the device's high lane, or nil.
	reference *codec.Decoder

	// decodeSharedFrame sets the rest. payload is the whole frame, or nil if it did not decode.
	payload         []byte
	rows            *schema.RowTable
	parameters      schema.Parameters
	correctionCount uint64
	// previous is a copy of the decoder from before the frame. It exists if the span is full or no rebuild follows.
	previous *codec.Decoder
}

var rowTables = sync.Pool{New: func() any { return new(schema.RowTable) }}

// verifyFrames is the protocol.FrameVerifier of the present entry.
func (i *ingester) verifyFrames(
	delivered, messages []protocol.Message, codes []byte, value uint32, isShort bool,
) bool {
	checksum := codec.SharedChecksum{Value: value, IsShort: isShort}
	i.routeMessages(delivered)
	frames := i.locateFrames(messages)
	if frames == nil {
		return false
	}
	isFinal := i.rebuilds.isPaused(i.uptimeMs)
	i.decodeSharedFrames(frames, codes, isFinal)
	isVerified := matchesChecksum(frames, checksum)
	if !isVerified && !isFinal {
		i.commitWriters()
		i.runParallel(len(frames), len(frames), func(w *worker, index int) { w.rebuildDecoders(&frames[index]) })
		i.commitWriters()
		i.decodeSharedFrames(frames, codes, true)
		if isVerified = matchesChecksum(frames, checksum); isVerified {
			i.localRepairs++
		} else {
			i.rebuilds.recordFruitless(i.uptimeMs, len(frames))
		}
	}
	if !isVerified {
		for index := range frames {
			frames[index].target.decoder = frames[index].previous
		}
		return false
	}
	for index := range frames {
		frames[index].target.verified, messages[index].Payload = &frames[index], frames[index].payload
	}
	return true
}

// locateFrames applies what precedes messages on their devices, and returns their frames. It returns nil unless each
// is the next frame of a running decoder, and the only one of its device.
func (i *ingester) locateFrames(messages []protocol.Message) []sharedFrame {
	frames := takeSlice(&i.workers[0].getArena().frames, len(messages))[:len(messages)]
	i.sharedGroupCount++
	for index, message := range messages {
		device := i.deviceByName[message.Segment.Device]
		if device == nil || device.sharedGroup == i.sharedGroupCount {
			return nil
		}
		device.sharedGroup = i.sharedGroupCount
		frames[index] = sharedFrame{device: device, body: message.Payload}
	}
	if slices.ContainsFunc(frames, func(frame sharedFrame) bool { return len(frame.device.queue) > 0 }) {
		i.applyQueues()
		i.commitWriters()
	}
	for index, message := range messages {
		target := frames[index].device.findSegment(message.Segment)
		if target == nil || target.decoder == nil || target.span.IsBackfill || target.nextSequence != message.Sequence {
			return nil
		}
		target.decoder.PrefetchHeader()
		frames[index].target = target
		_, frames[index].reference = frames[index].device.findReference(target)
	}
	return frames
}

// decodeSharedFrames decodes frames: from codes in order if there are any, and otherwise from their bodies in parallel.
func (i *ingester) decodeSharedFrames(frames []sharedFrame, codes []byte, isFinal bool) {
	var codeString *codec.CodeString
	workBytes := 0
	if len(codes) > 0 {
		codeString = &codec.CodeString{Data: codes}
	} else {
		for index := range frames {
			workBytes += frameOverheadBytes + len(frames[index].body)
		}
	}
	i.runParallel(len(frames), 1+workBytes/i.workerBytes, func(w *worker, index int) {
		frame := &frames[index]
		err := w.decodeSharedFrame(frame, codeString, isFinal || frame.target.span.IsFull())
		// Before a rebuild, any error may be that of a corrupt decoder.
		if isFinal && (errors.Is(err, history.ErrModelUnreadable) || errors.Is(err, errStateInvalid)) {
			w.recordRebuildError(frame.device, frame.target, err)
		}
	})
}

func matchesChecksum(frames []sharedFrame, expected codec.SharedChecksum) bool {
	actual := codec.SharedChecksum{IsShort: expected.IsShort}
	for index := range frames {
		if frames[index].payload == nil || frames[index].target.decoder.HasShortChecksum() != expected.IsShort {
			return false
		}
		actual.AddFrame(frames[index].payload)
	}
	return actual == expected
}

// decodeSharedFrame decodes frame, from codes unless that is nil. If needsPrevious, it first sets frame.previous.
func (w *worker) decodeSharedFrame(frame *sharedFrame, codes *codec.CodeString, needsPrevious bool) (err error) {
	frame.payload = nil
	frame.target.finishCapture()
	decoder := frame.target.decoder
	if needsPrevious {
		frame.previous, err = codec.RestoreDecoder(frame.target.span.GetChannels(), decoder.AppendState(nil))
		if err != nil {
			return errors.Join(errStateInvalid, err)
		}
	}
	if frame.rows == nil {
		frame.rows = rowTables.Get().(*schema.RowTable)
	}
	decoder.SetReference(frame.reference)
	decoder.SetGuardSets(frame.device.lanes[frame.target.span.Priority].guardSets)
	decoder.SetModelResolver(w.writer.ResolveModel)
	correctionCount := decoder.CorrectionCount()
	var payload []byte
	if codes != nil {
		frame.parameters, payload, err = decoder.DecodeNextCode(codes, frame.rows)
	} else {
		frame.parameters, payload, err = decoder.DecodeBody(frame.body, frame.rows)
	}
	if hash, isUsed := decoder.GetModelHash(); err == nil && isUsed {
		err = w.ingester.models.checkUsable(hash)
	}
	if err != nil {
		return err
	}
	frame.payload, frame.correctionCount = payload, decoder.CorrectionCount()-correctionCount
	return nil
}

// errStateInvalid means that a decoder's state cannot be restored.
var errStateInvalid = errors.New("the decoder's state is invalid")

// rebuildDecoders replaces the decoder and the reference of frame by those from the Store.
func (w *worker) rebuildDecoders(frame *sharedFrame) {
	decoder, err := w.writer.RebuildAudited(&frame.target.span)
	if high, _ := frame.device.findReference(frame.target); err == nil && high != nil {
		frame.reference, err = w.writer.RebuildAudited(&high.span)
	}
	if err != nil {
		w.recordRebuildError(frame.device, frame.target, err)
		return
	}
	frame.target.decoder = decoder
}

// recordRebuildError stops the Site at the end of the entry, because it cannot know what its peers decide.
func (w *worker) recordRebuildError(device *deviceState, target *segment, err error) {
	w.err = cmp.Or(w.err,
		fmt.Errorf("rebuild the decoder of device %q, segment %d: %w", device.name, target.number, err))
}

// takeVerifiedFrame does for target.verified what decodeFrame does for another frame.
func (w *worker) takeVerifiedFrame(
	device *deviceState, target *segment, spanID history.SpanID,
) (schema.Parameters, error) {
	frame := target.verified
	target.verified = nil
	if target.span.IsFull() {
		w.closeSpan(device, target)
		w.continueSpan(target, spanID, frame.previous)
	}
	w.rows, *frame.rows = *frame.rows, w.rows
	rowTables.Put(frame.rows)
	w.counters.Corrections += frame.correctionCount
	return frame.parameters, w.recordModel(target)
}

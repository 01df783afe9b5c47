package twin

import (
	"cmp"
	"encoding/binary"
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

// sharedFrame is one of the frames that share a checksum.
type sharedFrame struct {
	device *deviceState
	target *segment
	body   []byte

	// decodeBody sets the rest. payload is the whole frame, or nil if body did not decode.
	payload         []byte
	rows            *schema.RowTable
	parameters      schema.Parameters
	correctionCount uint64
	// previous is a copy of the decoder from before the frame. It exists if the span is full, or after a rebuild.
	previous *codec.Decoder
}

var rowTables = sync.Pool{New: func() any { return new(schema.RowTable) }}

// verifyFrames is the protocol.FrameVerifier of the present entry.
func (s *Site) verifyFrames(delivered, messages []protocol.Message, checksum uint16) bool {
	s.routeMessages(delivered)
	frames := s.locateFrames(messages)
	if frames == nil {
		return false
	}
	s.runOnFrames(frames, false, func(w *worker, frame *sharedFrame) {
		_, reference := frame.device.findReference(frame.target)
		// rebuildAndDecode reports an error of the Store, if it lasts.
		_ = w.decodeBody(frame, reference, frame.target.span.IsFull())
	})
	if !matchesChecksum(frames, checksum) {
		s.commitWriters()
		s.runOnFrames(frames, true, (*worker).rebuildAndDecode)
		s.commitWriters()
		if !matchesChecksum(frames, checksum) {
			for index := range frames {
				frames[index].target.decoder = frames[index].previous
			}
			return false
		}
		s.localRepairs++
	}
	for index := range frames {
		frames[index].target.verified, messages[index].Payload = &frames[index], frames[index].payload
	}
	return true
}

// locateFrames applies what precedes messages on their devices, and returns their frames. It returns nil unless each
// is the next frame of a running decoder, and the only one of its device.
func (s *Site) locateFrames(messages []protocol.Message) []sharedFrame {
	frames := make([]sharedFrame, len(messages))
	s.sharedGroupCount++
	for index, message := range messages {
		device := s.deviceByName[message.Segment.Device]
		if device == nil || device.sharedGroup == s.sharedGroupCount {
			return nil
		}
		device.sharedGroup = s.sharedGroupCount
		frames[index] = sharedFrame{device: device, body: message.Payload}
	}
	if slices.ContainsFunc(frames, func(frame sharedFrame) bool { return len(frame.device.queue) > 0 }) {
		s.applyQueues()
		s.commitWriters()
	}
	for index, message := range messages {
		target := frames[index].device.findSegment(message.Segment)
		if target == nil || target.decoder == nil || target.span.IsBackfill || target.nextSequence != message.Sequence {
			return nil
		}
		target.decoder.PrefetchHeader()
		frames[index].target = target
	}
	return frames
}

// runOnFrames calls task for each of frames, in parallel. isSlow means that each call is worth a worker.
func (s *Site) runOnFrames(frames []sharedFrame, isSlow bool, task func(w *worker, frame *sharedFrame)) {
	workerCount := len(frames)
	if !isSlow {
		workBytes := 0
		for index := range frames {
			workBytes += frameOverheadBytes + len(frames[index].body)
		}
		workerCount = 1 + workBytes/s.workerBytes
	}
	s.runParallel(len(frames), workerCount, func(w *worker, index int) { task(w, &frames[index]) })
}

func matchesChecksum(frames []sharedFrame, expected uint16) bool {
	var actual codec.SharedChecksum
	for index := range frames {
		if frames[index].payload == nil {
			return false
		}
		actual.AddFrame(frames[index].payload)
	}
	return uint16(actual) == expected
}

// decodeBody decodes frame with its segment's decoder, which it first copies to frame.previous if needsPrevious.
func (w *worker) decodeBody(frame *sharedFrame, reference *codec.Decoder, needsPrevious bool) (err error) {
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
	decoder.SetReference(reference)
	decoder.SetGuardSets(frame.device.lanes[frame.target.span.Priority].guardSets)
	decoder.SetModelResolver(w.writer.ResolveModel)
	correctionCount := decoder.CorrectionCount()
	parameters, checksum, err := decoder.DecodeBody(frame.body, frame.rows)
	if hash, isUsed := decoder.GetModelHash(); err == nil && isUsed {
		err = w.site.models.checkUsable(hash)
	}
	if err != nil {
		return err
	}
	frame.parameters, frame.correctionCount = parameters, decoder.CorrectionCount()-correctionCount
	frame.payload = binary.LittleEndian.AppendUint16(slices.Clip(frame.body), checksum)
	return nil
}

// errStateInvalid means that a decoder's state cannot be restored.
var errStateInvalid = errors.New("the decoder's state is invalid")

// rebuildAndDecode decodes frame again, with its decoder and its reference from the Store.
func (w *worker) rebuildAndDecode(frame *sharedFrame) {
	target := frame.target
	frame.payload = nil
	decoder, err := w.writer.RebuildAudited(&target.span)
	high, reference := frame.device.findReference(target)
	if err == nil && high != nil {
		reference, err = w.writer.RebuildAudited(&high.span)
	}
	if err == nil {
		target.decoder = decoder
		err = w.decodeBody(frame, reference, true)
		if !errors.Is(err, history.ErrModelUnreadable) && !errors.Is(err, errStateInvalid) {
			return
		}
	}
	w.err = cmp.Or(w.err,
		fmt.Errorf("rebuild the decoder of device %q, segment %d: %w", frame.device.name, target.number, err))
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

package twin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Limits on segments other than the lanes' live ones, which stay through any outage or shedding.
// The times are uptime.
const (
	// decoderTimeoutMs is the idle time after which a segment's decoder is freed.
	decoderTimeoutMs = 20_000
	// segmentTimeoutMs is the idle time after which a segment is forgotten, and cannot continue.
	segmentTimeoutMs = 10 * 60_000
	maxSegmentCount  = 32
)

// segment is the decoding state of one live or backfill segment.
type segment struct {
	incarnation  uint64
	number       uint32
	nextSequence uint64
	// boot is the position of index 0 in the run of its rows.
	boot position.Position
	// cleanFromCount is the protocol.Register.CleanFromCount of a start of an earlier release.
	cleanFromCount uint64
	// activeMs is the uptime of its last saved frame.
	activeMs int64
	// span holds the newest frames. If decoder is nil the segment is idle: span is closed, and
	// the next frame rebuilds the decoder from it.
	span    history.Span
	decoder *codec.Decoder
	// models holds the hashes of the models that span needs.
	models []codec.ModelHash
	// getCapturedState is set from a snapshot until the decoder next changes; see captureDecoder.
	getCapturedState func() []byte
	// verified is the next frame if decoder has decoded it ahead of its message, within one log entry.
	verified *sharedFrame
}

// worker applies the frames of one device at a time.
type worker struct {
	ingester *ingester
	writer   *history.Writer
	// rows, parameters and positions are those of the frame that is being applied.
	rows       schema.RowTable
	parameters schema.Parameters
	positions  position.Frame
	// arena is nil until the worker needs it in an entry.
	arena  *arena
	buffer []byte
	// irregularParts is the result of applyRegularSamples.
	irregularParts []columnPart
	// controls and thresholds are the storage of encodeControls.
	controls   []protocol.ChannelControl
	thresholds [][]float64
	// frameDigest sums the results of hashLiveFrame until computeDigest.
	frameDigest uint64
	// The rest accumulates until finishEntry.
	counters     Counters
	localRepairs uint64
	modelUses    []modelUse
	err          error
}

// finishEntry commits the worker's writes and counts.
func (w *worker) finishEntry() error {
	w.ingester.counters.add(&w.counters)
	w.ingester.localRepairs += w.localRepairs
	w.commitModelUses()
	err := errors.Join(w.err, w.writer.Commit())
	w.counters = Counters{}
	w.localRepairs = 0
	w.err = nil
	return err
}

func (w *worker) applyQueue(device *deviceState) {
	for _, index := range device.queue {
		w.ingester.entry.outcomes[index].isRejected = !w.applyMessage(device, index)
	}
	device.queue = device.queue[:0]
}

// applyMessage reports whether the frame of the message at index is saved, now or before.
func (w *worker) applyMessage(device *deviceState, index int) bool {
	message := &w.ingester.entry.Messages[index]
	spanID := history.SpanID{Index: w.ingester.index, Message: uint64(index)}
	frame, target := message.Payload, device.findSegment(message.Segment)
	if target == nil {
		target, frame = w.startSegment(device, message, spanID)
		if target == nil {
			return false
		}
	}
	if message.Sequence != target.nextSequence {
		return w.refuseOutOfSequence(device, target, message.Sequence)
	}
	if device.isLive(target) {
		device.prefetchStreams(target.span.Priority)
	}
	var err error
	if w.parameters, err = w.decodeFrame(device, target, frame, spanID); err != nil {
		if !errors.Is(err, history.ErrFrameInvalid) {
			w.err = cmp.Or(w.err,
				fmt.Errorf("rebuild the decoder of device %q, segment %d: %w", device.name, target.number, err))
		}
		// A second gateway can deliver a rejected live segment again, which is no new divergence.
		// Nor is a frame that has outlasted the high segment or the guards that it refers to.
		isOutdated := errors.Is(err, codec.ErrReferenceUnavailable) || errors.Is(err, codec.ErrGuardSetUnavailable)
		if (target.span.IsBackfill || device.isLive(target)) && !isOutdated {
			w.counters.Divergences++
		}
		w.removeSegment(device, target)
		return false
	}
	if w.lacksGuards(device, target, &w.parameters) {
		w.removeSegment(device, target)
		return false
	}
	target.nextSequence++
	target.activeMs = w.ingester.uptimeMs
	w.counters.Frames++
	w.counters.FrameBytes += uint64(len(frame))
	frame = device.markRepeatedRows(target, frame)
	w.writer.AppendFrame(&target.span, target.decoder.MakeSelfContained(frame), w.rows.Times)
	w.writer.WriteDisputes(device.name, spanID, target.span.GetChannels(), &w.rows)
	target.span.RecordArrival(w.rows.Times, w.ingester.timeMs)
	w.countExpiredReadings(device)
	awaited := device.findAwaitedRows(target, &w.parameters)
	w.positions = w.countRows(device, target, frame, &w.parameters)
	if device.alarms != nil {
		w.evaluateAlarms(device, target, frame, &w.parameters, awaited)
	}
	if device.isLive(target) {
		w.applyLiveRows(device, target, &w.parameters, &w.ingester.entry.outcomes[index])
		if w.ingester.capabilities.Has(capability.FrameDigests) {
			w.hashLiveFrame(device, target.span.Priority, index)
		}
	} else {
		w.applyHistoricRows(target)
		w.ingester.entry.outcomes[index].expired = w.expireSupersededValues(device, target, frame)
	}
	return true
}

// refuseOutOfSequence drops a duplicate, which is saved, and ends the segment at a gap.
func (w *worker) refuseOutOfSequence(device *deviceState, target *segment, sequence uint64) (isSaved bool) {
	if sequence < target.nextSequence {
		w.counters.DuplicateFrames++
		return true
	}
	w.removeSegment(device, target)
	return false
}

func (d *deviceState) findSegment(id protocol.SegmentID) *segment {
	for _, candidate := range d.segments {
		if candidate.number == id.Number && candidate.incarnation == id.Incarnation {
			return candidate
		}
	}
	return nil
}

// findReference returns the segment that the frames of target may refer to, and its decoder: the
// newest one of the same incarnation's high lane. Both are nil if there is none.
func (d *deviceState) findReference(target *segment) (high *segment, decoder *codec.Decoder) {
	if target.span.IsBackfill || target.span.Priority == schema.High {
		return nil, nil
	}
	for _, other := range d.segments {
		if other.span.Priority == schema.High && !other.span.IsBackfill && other.incarnation == target.incarnation &&
			other.decoder != nil && (high == nil || other.number > high.number) {
			high, decoder = other, other.decoder
		}
	}
	return high, decoder
}

// isLive reports whether the frames of candidate update live values. A segment outlasts a change of the channel list
// that leaves its lane the same.
func (d *deviceState) isLive(candidate *segment) bool {
	span := &candidate.span
	return !span.IsBackfill && d.isOwner(candidate.incarnation) &&
		uint64(candidate.number) >= d.lanes[span.Priority].minSegment && (span.Schema == d.info.Schema ||
		span.Schema.Lanes[span.Priority].HasSameChannels(&d.info.Schema.Lanes[span.Priority]))
}

// startSegment returns the segment that message starts and its keyframe, or nil if it cannot start one.
func (w *worker) startSegment(
	device *deviceState, message *protocol.Message, spanID history.SpanID,
) (*segment, []byte) {
	sender := device.findRegistration(message.Segment.Incarnation)
	header, keyframe, err := protocol.ParseSegmentHeader(message.Payload)
	if message.Sequence != 0 || sender == nil || err != nil {
		return nil, nil
	}
	if !header.Backfill && header.Era != w.ingester.era {
		return nil, nil
	}
	if !header.Backfill {
		header.SchemaHash, header.BootCount = sender.SchemaHash, cmp.Or(header.BootCount, sender.BootCount)
		header.CleanFromCount = sender.CleanFromCount
	}
	// The keyframe has overtaken the registration of its run.
	if device.legacy == nil && header.BootCount > sender.BootCount {
		return nil, nil
	}
	channels := w.ingester.schemas[header.SchemaHash]
	if channels == nil || len(channels.Lanes[header.Priority].Channels) == 0 || !device.addSchema(channels) {
		return nil, nil
	}
	identity := message.Segment.Hash()
	started := &segment{
		incarnation:    sender.incarnation,
		number:         message.Segment.Number,
		boot:           device.locateBoot(sender, &header),
		cleanFromCount: header.CleanFromCount,
		span:           history.NewSpan(spanID, identity, channels, header.Priority),
		decoder:        device.newDecoder(channels, header.Priority, identity),
	}
	started.span.IsBackfill, started.span.TimestampScope = header.Backfill, header.TimestampScope
	if !header.Backfill {
		w.counters.Keyframes++
	}
	if device.isLive(started) {
		device.lanes[header.Priority].minSegment = uint64(started.number)
	}
	w.retireSegments(device, started)
	device.segments = append(device.segments, started)
	return started, keyframe
}

// retireSegments releases the decoders of the segments that started succeeds, and forgets the least recently active
// segment of a device that has too many.
func (w *worker) retireSegments(device *deviceState, started *segment) {
	var oldest *segment
	for _, other := range device.segments {
		if device.isLive(other) {
			continue
		}
		if other.span.IsBackfill == started.span.IsBackfill && other.span.Priority == started.span.Priority {
			w.releaseDecoder(device, other)
		}
		if oldest == nil || other.activeMs < oldest.activeMs {
			oldest = other
		}
	}
	if len(device.segments) >= maxSegmentCount && oldest != nil {
		w.removeSegment(device, oldest)
	}
}

// decodeFrame decodes payload into w.rows. If it fails, the decoder is rebuilt from the Store and
// tried again: success then shows that only this replica had diverged.
func (w *worker) decodeFrame(
	device *deviceState, target *segment, payload []byte, spanID history.SpanID,
) (schema.Parameters, error) {
	if target.verified != nil {
		return w.takeVerifiedFrame(device, target, spanID)
	}
	_, frame, err := target.span.SplitPayload(payload)
	if err != nil {
		return schema.Parameters{}, errors.Join(history.ErrFrameInvalid, err)
	}
	high, reference := device.findReference(target)
	next := history.FrameInputs{Reference: reference, GuardSets: device.lanes[target.span.Priority].guardSets}
	if target.decoder != nil && target.span.IsFull() {
		w.closeSpan(device, target)
		w.continueSpan(target, spanID, target.decoder)
	}
	if target.decoder != nil {
		parameters, err := w.decodeAndCount(target, frame, next)
		if err == nil {
			return parameters, nil
		}
		if w.ingester.rebuilds.isPaused(w.ingester.uptimeMs) && !errors.Is(err, history.ErrModelUnreadable) {
			return parameters, errors.Join(history.ErrFrameInvalid, err)
		}
	}
	return w.decodeAfterRebuild(target, high, frame, next, spanID)
}

// decodeAfterRebuild decodes frame with a decoder from the Store. high is the segment of next.Reference, or nil.
func (w *worker) decodeAfterRebuild(
	target, high *segment, frame []byte, next history.FrameInputs, spanID history.SpanID,
) (_ schema.Parameters, err error) {
	// This replica's copy of the reference can be what has diverged.
	if high != nil && target.decoder != nil {
		next.Reference, err = w.writer.Rebuild(&high.span, nil, history.FrameInputs{})
		if err != nil {
			return schema.Parameters{}, err
		}
	}
	decoder, err := w.writer.Rebuild(&target.span, frame, next)
	if errors.Is(err, history.ErrFrameInvalid) {
		w.ingester.rebuilds.recordFruitless(w.ingester.uptimeMs, 1)
	}
	if err != nil {
		return schema.Parameters{}, err
	}
	if target.decoder == nil {
		w.continueSpan(target, spanID, decoder)
	} else {
		w.localRepairs++
	}
	target.decoder = decoder
	return w.decodeAndCount(target, frame, next)
}

func (w *worker) decodeAndCount(target *segment, frame []byte, inputs history.FrameInputs) (schema.Parameters, error) {
	target.finishCapture()
	inputs.Apply(target.decoder)
	target.decoder.SetModelResolver(w.writer.ResolveModel)
	correctionCount := target.decoder.CorrectionCount()
	parameters, err := target.decoder.Decode(frame, &w.rows)
	if err == nil {
		err = w.recordModel(target)
	}
	if err == nil && !target.span.IsBackfill {
		w.counters.Corrections += target.decoder.CorrectionCount() - correctionCount
	}
	return parameters, err
}

// closeSpan ends the segment's span. If it made the open rollup window stale, the lane's live summaries are
// stored too. Later live samples then start new ones, and leave the rebuilt part valid.
func (w *worker) closeSpan(device *deviceState, target *segment) {
	span := &target.span
	w.recordModelUses(target)
	w.writer.CloseSpan(device.name, span, w.ingester.uptimeMs)
	summaries := device.lanes[span.Priority].summaries
	for column := range summaries {
		if span.SharesRollup(&summaries[column]) {
			w.writer.AddRollup(device.getHistoryLane(span.Priority), column, &summaries[column])
		}
	}
	w.writer.FlushRollups()
}

func (w *worker) releaseDecoder(device *deviceState, target *segment) {
	if target.decoder != nil {
		w.closeSpan(device, target)
		target.decoder, target.getCapturedState = nil, nil
	}
}

// removeSegment ends a segment. Its saved frames stay in history, and later ones are rejected.
func (w *worker) removeSegment(device *deviceState, target *segment) {
	if device.isLive(target) {
		device.lanes[target.span.Priority].minSegment = uint64(target.number) + 1
	}
	w.releaseDecoder(device, target)
	device.segments = slices.DeleteFunc(device.segments, func(other *segment) bool { return other == target })
}

// expireSegments releases the decoders of the device's idle segments, and later forgets the segments.
func (w *worker) expireSegments(device *deviceState) {
	for _, target := range slices.Backward(device.segments) {
		switch idleMs := w.ingester.uptimeMs - target.activeMs; {
		case idleMs < decoderTimeoutMs || device.isLive(target):
		case idleMs < segmentTimeoutMs:
			w.releaseDecoder(device, target)
		default:
			w.removeSegment(device, target)
		}
	}
}

// InjectDivergence corrupts this replica's decoder of one of the device's live segments, as a
// memory fault would. It is for fault tests.
func (s *Site) InjectDivergence(deviceName string) error {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if device := s.deviceByName[deviceName]; device != nil {
		for _, target := range device.segments {
			if device.isLive(target) && target.decoder != nil {
				target.finishCapture()
				target.decoder.InjectDivergence()
				return nil
			}
		}
	}
	return fmt.Errorf("device %q has no live segment", deviceName)
}

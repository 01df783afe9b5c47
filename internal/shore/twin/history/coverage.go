package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxUndeclaredIntervalMs is the longest interval at which a channel need not declare one.
const maxUndeclaredIntervalMs = 1000

// hole is a range in which readings are known to be missing, for GapLost or GapPending. With GapNoData it
// spans a crash if isUncertain. Otherwise it is the last millisecond before a run of an earlier release after one.
type hole struct {
	timeRange
	reason GapReason
	// isSkipped means that the hole is MissingTimes of the stream, so samples can be missing between any two inside
	// it. frameMs is then its FrameMs.
	isSkipped bool
	frameMs   int64
	// The rest are those of MissingTimes.
	startsAtSample, endsAtSample, isBetweenSamples, isUncertain, isLabel, isInTransit bool
	// isVoid means that a sample outside the read has ended the hole, and hasNoSample that none has.
	isVoid, hasNoSample bool
	// horizonMs is 0 unless the samples have expired. The hole then gives no gap its reason, and leaves the time from
	// horizonMs on as it is.
	horizonMs int64
}

func newHole(missing *MissingTimes) hole {
	reason := GapPending
	if missing.IsLost {
		reason = GapLost
	} else if missing.IsUncertain {
		reason = GapNoData
	}
	// Shore knows the rows that decimation has skipped, but not whether they had a sample of the channel.
	isUncertain := missing.IsUncertain || missing.IsLost && missing.FrameMs > 0
	return hole{
		timeRange: timeRange{missing.FirstMs, missing.LastMs}.limit(), reason: reason,
		isSkipped: !missing.HasAcceptedSamples, frameMs: missing.FrameMs, endsAtSample: missing.EndsAtSample,
		isBetweenSamples: missing.IsBetweenSamples, isUncertain: isUncertain, isLabel: missing.IsLabel,
		isInTransit: missing.IsInTransit, startsAtSample: missing.StartsAtSample,
	}
}

func sortHoles(holes []hole) {
	slices.SortStableFunc(holes, func(a, b hole) int { return compareStarts(a.timeRange, b.timeRange) })
}

// getStartMs returns when readings can first be missing between consecutive samples at lastMs and nextMs. A frame has
// each channel's last sample, so what a slow channel skipped is within one frame of nextMs.
func (h *hole) getStartMs(lastMs, nextMs, intervalMs int64) int64 {
	if h.reason == GapNoData {
		return lastMs + max(intervalMs, 1)
	}
	startMs := max(h.minMs, lastMs+1)
	if h.frameMs > 0 && intervalMs > h.frameMs {
		return max(startMs, min(nextMs, h.maxMs+1)-h.frameMs)
	}
	return startMs
}

// interrupts reports whether h takes readings from between consecutive samples at lastMs and nextMs.
// Earlier releases stored a lost range for a whole device, without positions. It can hold samples, so a distance
// between them counts only if it is too long for the channel.
func (h *hole) interrupts(lastMs, nextMs int64, definition *Definition) bool {
	distanceMs, endsBetween := nextMs-lastMs, h.maxMs < nextMs
	switch {
	case !h.overlaps(lastMs+1, nextMs) || distanceMs <= 1 || h.isLabel:
		return false
	case h.reason == GapNoData:
		// A longer distance is a gap anyway, but without an interval that starts too late for a reading before a crash.
		isDueAtOnce := definition.intervalMs == 0 && h.isUncertain && lastMs < h.minMs &&
			h.minMs <= lastMs+sampleJitterMs
		return (distanceMs <= definition.gapThresholdMs || isDueAtOnce) &&
			h.hasDowntime(lastMs, nextMs, definition.intervalMs)
	case h.isUncertain && h.endsAtSample && !endsBetween:
		// The sample that ends h early can be the next one, from a copy of the disk that has returned.
		return distanceMs > cmp.Or(definition.intervalMs*3/2, sampleJitterMs)
	case h.isSkipped || h.minMs > lastMs && endsBetween:
		return true
	case definition.intervalMs == 0:
		// The range's last row is lost, and the channel can have had a sample in it.
		return endsBetween || distanceMs > maxUndeclaredIntervalMs+sampleJitterMs
	case distanceMs > definition.gapThresholdMs:
		// That is a gap in any case, and only a hole that starts after lastMs moves its start.
		return h.minMs > lastMs
	}
	return distanceMs > definition.intervalMs*3/2
}

// hasDowntime reports whether a sample was due during the crash of h, between consecutive ones at lastMs and nextMs.
func (h *hole) hasDowntime(lastMs, nextMs, intervalMs int64) bool {
	switch {
	case h.isUncertain && lastMs < h.minMs && h.maxMs < nextMs:
		// A late sample shows that the channel's schedule has changed, so one can have been due at any time.
		return lastMs+intervalMs <= h.maxMs || nextMs-lastMs > intervalMs*5/4
	case h.isUncertain && !h.endsAtSample:
		// h holds samples, which follow the crash.
		return lastMs < h.minMs && nextMs-lastMs > cmp.Or(intervalMs*3/2, sampleJitterMs)
	}
	return nextMs-lastMs > intervalMs*3/2
}

// WriteLostRange records a loss without positions, of readings from fromMs to toMs, inclusive.
func (w *Writer) WriteLostRange(device string, fromMs, toMs int64) {
	w.writeHole(device, timeRange{minMs: fromMs, maxMs: toMs}, nil)
}

// WriteRestart records that rows of unknown number can be missing before firstMs.
func (w *Writer) WriteRestart(device string, firstMs int64) {
	w.writeHole(device, timeRange{minMs: firstMs - 1, maxMs: firstMs - 1}, []byte{1})
}

// WriteMissingTimes stores lost, of the device's channel. It must not be pending.
func (w *Writer) WriteMissingTimes(device, channel string, lost MissingTimes) {
	key := appendKeyTime(appendKeyTime(w.archive.newKey(tableLostSkips, device, channel), lost.LastMs), lost.FirstMs)
	value := binary.AppendVarint(timeRange{lost.FirstMs, lost.LastMs}.append(nil), lost.FrameMs)
	value = wire.AppendBool(wire.AppendBool(value, lost.EndsAtSample), lost.IsBetweenSamples)
	value = wire.AppendBool(append(lost.Rows.Append(value), byte(lost.Priority)), lost.HasAcceptedSamples)
	if !lost.IsLost || lost.IsLabel {
		key = wire.AppendBool(key, lost.IsLabel) // A loss can have the same times.
	}
	value = wire.AppendBool(wire.AppendBool(value, lost.IsLost), lost.IsUncertain)
	w.setValue(key, wire.AppendBool(wire.AppendBool(value, lost.IsLabel), lost.StartsAtSample))
}

// writeHole stores rows, followed by suffix, and queues their rollups.
func (w *Writer) writeHole(device string, rows timeRange, suffix []byte) {
	w.setValue(w.getRangeKey(tableLostRanges, device, rows), append(rows.append(nil), suffix...))
	w.queueRebuild(device, rows)
}

// QueueRebuild has maintenance rebuild the device's rollups at timeMs, so that no read has to.
func (w *Writer) QueueRebuild(device string, timeMs int64) {
	w.queueRebuild(device, timeRange{minMs: timeMs, maxMs: timeMs})
}

func (w *Writer) queueRebuild(device string, rows timeRange) {
	w.setValue(w.getRangeKey(tableRebuildQueue, device, rows), rows.append(nil))
}

func (w *Writer) getRangeKey(table byte, device string, rows timeRange) []byte {
	return appendKeyTime(appendKeyTime(w.archive.newKey(table, device), rows.maxMs), rows.minMs)
}

// listHoles returns, for each stream, the holes that overlap a range, ordered by start.
func (r *Reader) listHoles(fromMs, toMs int64) ([][]hole, error) {
	var lost []hole
	keys := getRangeFrom(r.archive.newKey(tableLostRanges, r.state.Name), fromMs)
	err := iterate(r.openIterator, keys, func(_ []byte, value *wire.Reader) error {
		stored, reason := readTimeRange(value), GapLost
		if value.Len() > 0 && value.ReadBool() {
			reason = GapNoData
		}
		if stored.overlaps(fromMs, toMs) {
			lost = append(lost, hole{timeRange: stored.limit(), reason: reason})
		}
		return nil
	})
	listDelivered := sync.OnceValues(func() ([]deliveredRows, error) { return r.listDeliveredRows(fromMs, toMs) })
	holes := make([][]hole, len(r.state.Streams))
	for stream := 0; stream < len(holes) && err == nil; stream++ {
		holes[stream], err = r.appendSkips(slices.Clip(lost), &r.state.Streams[stream], listDelivered, fromMs, toMs)
		sortHoles(holes[stream])
	}
	return holes, err
}

// appendSkips appends the holes of stream alone that overlap a range.
func (r *Reader) appendSkips(
	dst []hole, stream *Stream, listDelivered func() ([]deliveredRows, error), fromMs, toMs int64,
) ([]hole, error) {
	all := slices.DeleteFunc(slices.Clone(stream.Missing), func(missing MissingTimes) bool {
		return !(timeRange{missing.FirstMs, missing.LastMs}).overlaps(fromMs, toMs)
	})
	keys := getRangeFrom(r.archive.newKey(tableLostSkips, r.state.Name, stream.Channel.Name), fromMs)
	err := iterate(r.openIterator, keys, func(_ []byte, value *wire.Reader) error {
		lost := MissingTimes{
			FirstMs: value.ReadVarint(), LastMs: value.ReadVarint(), FrameMs: value.ReadVarint(), IsLost: true,
		}
		if value.Len() > 0 {
			lost.EndsAtSample, lost.IsBetweenSamples = value.ReadBool(), value.ReadBool()
			lost.Rows, lost.Priority = position.ReadRange(value), schema.Priority(value.ReadUint8())
			lost.HasAcceptedSamples = value.ReadBool()
		}
		if value.Len() > 0 {
			lost.IsLost, lost.IsUncertain, lost.IsLabel = value.ReadBool(), value.ReadBool(), value.ReadBool()
			lost.StartsAtSample = value.Len() > 0 && value.ReadBool()
		}
		if lost.FirstMs < toMs {
			all = append(all, lost)
		}
		return nil
	})
	if err != nil || len(all) == 0 {
		return dst, err
	}
	delivered, err := listDelivered()
	for _, joined := range all {
		for _, missing := range subtractDeliveredRows(joined, stream.Channel.Name, delivered) {
			if (timeRange{missing.FirstMs, missing.LastMs}).overlaps(fromMs, toMs) {
				dst = append(dst, newHole(&missing))
			}
		}
	}
	return dst, err
}

// coverage follows one stream's samples in time, and decides how long each holds and where gaps
// are. Gaps, completeness and the weights of means all come from it.
type coverage struct {
	// lastMs is the time of the last sample, and definition is that sample's. Until hasSample is
	// true, lastMs is just before the first time that is read.
	lastMs     int64
	definition *definedChannel
	hasSample  bool
	// interruptionMs is that of the last Summary.
	interruptionMs int32
	// waiting holds the holes that measure has not reached, and active those that it has not passed.
	waiting, active []hole
}

// stretch divides the time from coverage.lastMs to endMs. The last sample holds until holdEndMs,
// and the time from gapStartMs is a gap.
type stretch struct {
	holdEndMs, gapStartMs, endMs int64
	// expired is a further gap that ends at the horizon, before gapStartMs. No sample holds from then on. Unless it is
	// the zero value, it holds a millisecond.
	expired Gap
	// isInterrupted means that a hole caused or lengthened a gap.
	isInterrupted bool
}

// interrupt makes the time from startMs a gap.
func (s *stretch) interrupt(startMs int64) {
	s.gapStartMs = min(s.gapStartMs, startMs)
	s.holdEndMs, s.isInterrupted = min(s.holdEndMs, s.gapStartMs), true
}

// addExpiredGap adds expired, which can be empty. It must follow the calls of interrupt.
func (s *stretch) addExpiredGap(expired Gap) {
	switch {
	case expired.FromMs >= expired.ToMs:
	case expired.ToMs >= s.gapStartMs:
		s.interrupt(expired.FromMs)
	default:
		s.expired, s.holdEndMs, s.isInterrupted = expired, min(s.holdEndMs, expired.FromMs), true
	}
}

// advance moves past a sample.
func (c *coverage) advance(timeMs int64, definition *definedChannel) {
	c.lastMs, c.definition = timeMs, definition
	c.hasSample, c.interruptionMs = true, 0
}

// advancePast moves past the last sample of summary.
func (c *coverage) advancePast(summary *Summary, definition *definedChannel) {
	c.advance(summary.lastMs, definition)
	c.interruptionMs = summary.interruptionMs
}

// measure returns the stretch up to the next sample, at nextMs. nextMs must not decrease between calls.
func (c *coverage) measure(nextMs int64) stretch {
	result := c.measureUntil(nextMs)
	for index := range c.active {
		if missing := &c.active[index]; missing.startsAtSample && missing.maxMs >= nextMs {
			missing.minMs = nextMs + 1
		}
	}
	return result
}

// measureUntil returns the stretch up to nextMs, which need not be the time of a sample.
func (c *coverage) measureUntil(nextMs int64) stretch {
	holdMs, gapMs := c.definition.splitDistance(nextMs - c.lastMs)
	result := stretch{holdEndMs: c.lastMs + holdMs, gapStartMs: nextMs - gapMs, endMs: nextMs}
	if !c.hasSample && gapMs > 0 {
		result.gapStartMs = c.lastMs + 1
	}
	if startMs := c.lastMs + int64(c.interruptionMs) - 1; c.interruptionMs > 0 && startMs < nextMs {
		result.interrupt(startMs)
	}
	for len(c.waiting) > 0 && c.waiting[0].minMs < nextMs {
		c.active, c.waiting = append(c.active, c.waiting[0]), c.waiting[1:]
	}
	if len(c.active) == 0 {
		return result
	}
	c.active = slices.DeleteFunc(c.active, func(passed hole) bool {
		followsSample := c.hasSample && passed.minMs <= c.lastMs
		return passed.isVoid || passed.maxMs <= c.lastMs || passed.endsAtSample && followsSample ||
			passed.isBetweenSamples && (followsSample || !passed.hasNoSample && passed.maxMs >= nextMs)
	})
	expired := Gap{FromMs: nextMs, Reason: GapBeyondRetention}
	for index := range c.active {
		missing := &c.active[index]
		if !missing.interrupts(c.lastMs, nextMs, &c.definition.Definition) {
			continue
		}
		if startMs := missing.getStartMs(c.lastMs, nextMs, c.definition.intervalMs); missing.horizonMs == 0 {
			result.interrupt(startMs)
		} else {
			expired.FromMs, expired.ToMs = min(expired.FromMs, startMs), missing.horizonMs
		}
	}
	result.addExpiredGap(expired)
	return result
}

// measureEnd returns the stretch up to endMs, before which the stream has no further sample.
func (c *coverage) measureEnd(endMs int64) stretch {
	result := c.measureUntil(max(endMs, c.lastMs+1))
	result.holdEndMs = min(result.holdEndMs, c.lastMs+c.definition.getFinalHoldMs())
	if !c.hasSample {
		result.gapStartMs = c.lastMs + 1
	}
	return result
}

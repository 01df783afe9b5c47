package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"twinsync.example/twinsync/internal/base/prefetch"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// chunkSize is how many bytes of frames a span buffers before they become one Pebble key.
	chunkSize = 4096
	// A span has at most maxSpanRowCount rows, and fewer if its lane is so wide that it would
	// exceed spanSampleCount. That limits the cost of a seek and of a repair. A checkpoint is
	// as large as several thousand rows, hence minSpanRowCount. That also exceeds
	// codec.AuditRowCount, so a corrupted decoder writes at most one checkpoint before it fails.
	maxSpanRowCount = 6000
	minSpanRowCount = 600
	spanSampleCount = 300_000
	// minDelayMs is above the default lag limits, so the span of an ordinary live segment records no delay.
	minDelayMs = 15_000
)

// SpanID is the log position of a span's first frame: an entry and a message in it.
type SpanID struct {
	Index, Message uint64
}

func (id SpanID) appendKey(key []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, id.Index), uint32(id.Message))
}

func (id SpanID) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, id.Index), id.Message)
}

func (id SpanID) compare(other SpanID) int {
	return cmp.Or(cmp.Compare(id.Index, other.Index), cmp.Compare(id.Message, other.Message))
}

func readSpanID(reader *wire.Reader) SpanID {
	return SpanID{Index: reader.ReadUvarint(), Message: reader.ReadUvarint()}
}

// timeRange is the range from minMs to maxMs, inclusive. It is empty if minMs > maxMs.
type timeRange struct {
	minMs, maxMs int64
}

var emptyRange = timeRange{minMs: math.MaxInt64, maxMs: math.MinInt64}

func (r *timeRange) include(timeMs int64) {
	r.minMs, r.maxMs = min(r.minMs, timeMs), max(r.maxMs, timeMs)
}

// includeRange includes other, which is not empty, as far as it lies within ±maxTimeMs.
func (r *timeRange) includeRange(other timeRange) {
	r.include(other.limit().minMs)
	r.include(other.limit().maxMs)
}

func (r timeRange) overlaps(fromMs, toMs int64) bool { return r.minMs < toMs && r.maxMs >= fromMs }

// limit returns the range within ±maxTimeMs, where time arithmetic cannot overflow.
func (r timeRange) limit() timeRange {
	return timeRange{minMs: min(max(r.minMs, -maxTimeMs), maxTimeMs), maxMs: min(max(r.maxMs, -maxTimeMs), maxTimeMs)}
}

func compareStarts(a, b timeRange) int { return cmp.Compare(a.minMs, b.minMs) }

func (r timeRange) append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, r.minMs), r.maxMs)
}

func readTimeRange(reader *wire.Reader) timeRange {
	return timeRange{minMs: reader.ReadVarint(), maxMs: reader.ReadVarint()}
}

// Span is a run of consecutive frames of one segment that decodes without the frames before it:
// it starts with the keyframe or has a decoder checkpoint. A copy of a Span stays valid while
// the original grows.
type Span struct {
	id       SpanID
	Schema   *schema.Schema
	Priority schema.Priority
	// IsBackfill means that no client saw the span's samples as live values.
	IsBackfill bool
	// TimestampScope is that of the segment's header.
	TimestampScope uint32
	// identity is the segment's checksum seed.
	identity      uint64
	hasCheckpoint bool
	// isUnordered means that some row is older than one before it.
	isUnordered bool
	// rowCount counts a frame without rows as one, so that it bounds the frame count too.
	rowCount, chunkCount uint64
	rows                 timeRange
	// delayMs is the longest time from a row's timestamp to its arrival, or 0 if that is below minDelayMs. The span's
	// rows expire that much later than their timestamps say.
	delayMs int64
	// unsummarized covers the rows with a sample that is in no live Summary.
	unsummarized      timeRange
	unsummarizedCount uint64
	// closedMs is the uptime at which the span was closed. A listing sets it, with isClosed.
	closedMs int64
	isClosed bool
	// isPreserved means that the span does not expire; see preservedRange. A listing sets it.
	isPreserved bool
	// rowLimit is 0, or the earlier rowCount at which a scan of this copy stops. It is not stored.
	rowLimit uint64
	// tail holds the length-prefixed frames after the last chunk. It is only appended to.
	tail []byte
}

// PrefetchTail starts loading the memory to which AppendFrame writes.
func (s *Span) PrefetchTail() { prefetch.LoadSlice(s.tail[len(s.tail):]) }

// NewSpan returns the first span of the segment with identity.
func NewSpan(id SpanID, identity uint64, channels *schema.Schema, priority schema.Priority) Span {
	return Span{
		id: id, Schema: channels, Priority: priority, identity: identity, rows: emptyRange, unsummarized: emptyRange,
	}
}

// GetID returns the span's ID.
func (s *Span) GetID() SpanID { return s.id }

// HasRows reports whether a frame of the span has a row.
func (s *Span) HasRows() bool { return s.rows != emptyRange }

func (s *Span) isClosedBefore(uptimeMs int64) bool { return s.isClosed && s.closedMs < uptimeMs }

// GetChannels returns the channels of the span's lane.
func (s *Span) GetChannels() []schema.Channel { return s.Schema.Lanes[s.Priority].Channels }

// FindColumn returns the index of the channel called name in one lane of channels.
func FindColumn(channels *schema.Schema, priority schema.Priority, name string) (int, bool) {
	index, found := channels.FindChannel(name)
	if !found || channels.Channels[index].Priority != priority {
		return 0, false
	}
	return channels.LaneIndexes[index], true
}

// SplitPayload returns the row tags and the codec's frame in a payload of the span's segment.
func (s *Span) SplitPayload(payload []byte) ([]protocol.RowTag, []byte, error) {
	if !(protocol.SegmentHeader{Backfill: s.IsBackfill, TimestampScope: s.TimestampScope}).HasRowTags() {
		return nil, payload, nil
	}
	return protocol.ParseRowTags(payload)
}

// IsFull reports whether the next frame belongs in a new span. The length of a segment's first
// span depends on its identity, so lanes that start together write their checkpoints apart.
func (s *Span) IsFull() bool {
	limit := uint64(min(max(spanSampleCount/len(s.GetChannels()), minSpanRowCount), maxSpanRowCount))
	if !s.hasCheckpoint {
		limit -= s.identity % (limit * 3 / 4)
	}
	return s.rowCount >= limit
}

// RecordArrival records that rows with times were saved at cluster time savedMs.
func (s *Span) RecordArrival(times []int64, savedMs int64) {
	for _, timeMs := range times {
		if delayMs := savedMs - max(timeMs, 0); delayMs >= minDelayMs {
			s.delayMs = max(s.delayMs, delayMs)
		}
	}
}

// getRetainedRows returns the times of the rows that have not expired at the horizon horizonMs.
func (s *Span) getRetainedRows(horizonMs int64) timeRange {
	if s.GetExpiryMs() < horizonMs {
		return emptyRange
	}
	return timeRange{minMs: max(s.rows.minMs, horizonMs-s.delayMs), maxMs: s.rows.maxMs}
}

// MarkUnsummarized records that a sample of the row at timeMs is in no live Summary, so that
// the rollup of its time must be rebuilt from frames.
func (s *Span) MarkUnsummarized(timeMs int64) {
	s.unsummarized.include(timeMs)
	s.unsummarizedCount++
}

// SharesRollup reports whether summary is in the rollup window of the span's last unsummarized row.
func (s *Span) SharesRollup(summary *Summary) bool {
	startMs := GetRollupStart(summary.lastMs)
	return summary.getCount() > 0 && s.unsummarized.maxMs >= startMs && s.unsummarized.maxMs < startMs+rollupMs
}

// Append appends the span's encoding, with the frames that are not in a chunk yet.
func (s *Span) Append(dst []byte) []byte {
	dst = s.appendSource(append(append(s.id.append(dst), s.Schema.Hash[:]...), byte(s.Priority)))
	dst = wire.AppendBool(wire.AppendBool(wire.AppendUint64(dst, s.identity), s.hasCheckpoint), s.isUnordered)
	dst = s.rows.append(binary.AppendUvarint(binary.AppendUvarint(dst, s.rowCount), s.chunkCount))
	dst = binary.AppendUvarint(s.unsummarized.append(dst), s.unsummarizedCount)
	return wire.AppendBytes(dst, s.tail)
}

// The bits of a span's flags byte.
const (
	flagBackfill = 1 << iota
	flagTimestampScope
	flagDelay
)

func (s *Span) appendSource(dst []byte) []byte {
	var flags byte
	if s.IsBackfill {
		flags = flagBackfill
	}
	flagsIndex := len(dst)
	dst = append(dst, flags)
	if s.TimestampScope != 0 {
		dst[flagsIndex] |= flagTimestampScope
		dst = binary.LittleEndian.AppendUint32(dst, s.TimestampScope)
	}
	if s.delayMs != 0 {
		dst[flagsIndex] |= flagDelay
		dst = binary.AppendUvarint(dst, uint64(s.delayMs))
	}
	return dst
}

// ReadSpan reads what Append wrote. schemas must hold the span's schema.
func ReadSpan(reader *wire.Reader, schemas []*schema.Schema) Span {
	span, hash := readSpanFields(reader)
	span.Schema = FindSchema(schemas, hash)
	if span.Schema == nil || len(span.Schema.Lanes[span.Priority].Channels) == 0 {
		reader.Fail(fmt.Errorf("schema %x is unknown or has no %v lane", hash, span.Priority))
		return Span{}
	}
	return span
}

// readSpanFields is ReadSpan with the hash in place of Span.Schema.
func readSpanFields(reader *wire.Reader) (Span, schema.Hash) {
	span := Span{id: readSpanID(reader)}
	hash := schema.ReadHash(reader)
	span.Priority = schema.Priority(reader.ReadUvarintMax(schema.PriorityCount - 1))
	flags := reader.ReadUvarintMax(flagBackfill | flagTimestampScope | flagDelay)
	span.IsBackfill = flags&flagBackfill != 0
	if flags&flagTimestampScope != 0 {
		span.TimestampScope = reader.ReadUint32()
	}
	if flags&flagDelay != 0 {
		span.delayMs = int64(reader.ReadUvarintMax(maxTimeMs))
	}
	span.identity = reader.ReadUint64()
	span.hasCheckpoint, span.isUnordered = reader.ReadBool(), reader.ReadBool()
	span.rowCount, span.chunkCount = reader.ReadUvarint(), reader.ReadUvarint()
	span.rows = readTimeRange(reader)
	span.unsummarized, span.unsummarizedCount = readTimeRange(reader), reader.ReadUvarint()
	span.tail = bytes.Clone(reader.ReadBytes())
	return span, hash
}

// getPartKey returns the key of a span's checkpoint (part 0) or of a chunk (part 1 and above).
func (a *Archive) getPartKey(id SpanID, part uint64) []byte {
	return binary.BigEndian.AppendUint32(id.appendKey(a.newKey(tableFrames)), uint32(part))
}

// getSpanKey returns the key of a closed span in the device's index.
func (a *Archive) getSpanKey(device string, span *Span) []byte {
	return span.id.appendKey(appendKeyTime(a.newKey(tableSpans, device), span.rows.maxMs))
}

// deleteParts deletes the checkpoint and the chunks of a closed span.
func (w *Writer) deleteParts(span *Span) {
	for part := range span.chunkCount + 1 {
		w.deleteKey(w.archive.getPartKey(span.id, part))
	}
}

// AppendFrame adds the payload of a verified frame, whose rows have times, to span.
func (w *Writer) AppendFrame(span *Span, payload []byte, times []int64) {
	for _, timeMs := range times {
		span.isUnordered = span.isUnordered || timeMs < span.rows.maxMs
		span.rows.include(timeMs)
	}
	span.rowCount += uint64(max(len(times), 1))
	span.tail = wire.AppendBytes(span.tail, payload)
	if len(span.tail) >= chunkSize {
		w.writeChunk(span)
	}
}

func (w *Writer) writeChunk(span *Span) {
	span.chunkCount++
	w.setValue(w.archive.getPartKey(span.id, span.chunkCount), span.tail)
	span.tail = nil
}

// CloseSpan ends span and lists it in the device's index. uptimeMs is the site's uptime.
func (w *Writer) CloseSpan(device string, span *Span, uptimeMs int64) {
	if len(span.tail) > 0 {
		w.writeChunk(span)
	}
	entry := span.Append(binary.AppendVarint(nil, uptimeMs))
	w.setValue(w.archive.getSpanKey(device, span), entry)
	if w.archive.store.Sealed != nil {
		w.enqueueSpan(device, span.id, uptimeMs, entry)
	}
	if span.unsummarizedCount > 0 {
		w.setValue(span.id.appendKey(w.archive.newKey(tableRebuildQueue, device)), span.unsummarized.append(nil))
	}
}

// ContinueSpan returns the span that follows the closed span previous. decoder has decoded all
// frames of previous.
func (w *Writer) ContinueSpan(id SpanID, previous *Span, decoder *codec.Decoder) Span {
	span := NewSpan(id, previous.identity, previous.Schema, previous.Priority)
	span.IsBackfill, span.TimestampScope = previous.IsBackfill, previous.TimestampScope
	span.hasCheckpoint = true
	w.writeCheckpoint(id, previous, decoder.AppendState(nil))
	return span
}

// writeCheckpoint stores the state of a decoder, which a replica verifies and repairs by itself.
func (w *Writer) writeCheckpoint(id SpanID, previous *Span, state []byte) {
	w.setLocalValue(w.archive.getPartKey(id, 0), append(previous.Append(nil), state...))
}

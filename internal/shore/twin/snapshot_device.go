package twin

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/ledger"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// deviceCapture holds a device's snapshot record, except for what decoders have yet to serialize.
type deviceCapture struct {
	head     []byte
	segments []segmentCapture
}

type segmentCapture struct {
	head []byte
	// getDecoderState is nil if the segment has no decoder.
	getDecoderState func() []byte
}

func (w *worker) captureDevice(device *deviceState) deviceCapture {
	// Copying from a warm buffer avoids both regrowth and zeroing the new memory.
	w.buffer = device.appendState(w.buffer[:0])
	capture := deviceCapture{bytes.Clone(w.buffer), make([]segmentCapture, len(device.segments))}
	for index, s := range device.segments {
		w.buffer = s.appendState(w.buffer[:0])
		capture.segments[index] = segmentCapture{bytes.Clone(w.buffer), s.captureDecoder()}
	}
	return capture
}

// listParts returns the pieces of the record, in order. It may run concurrently with Apply.
func (c *deviceCapture) listParts() [][]byte {
	parts := [][]byte{c.head}
	for _, s := range c.segments {
		var state []byte
		if s.getDecoderState != nil {
			state = s.getDecoderState()
		}
		parts = append(parts, s.head, wire.AppendUint64(nil, uint64(len(state))), state)
	}
	return parts
}

var stateBuffers = sync.Pool{New: func() any { return new([]byte) }}

// captureDecoder returns a function for the decoder's present state. Decoders are most of a
// snapshot, so they are copied on write: the snapshot's writer or finishCapture serializes each,
// whichever comes first.
func (s *segment) captureDecoder() func() []byte {
	if decoder := s.decoder; decoder != nil && s.getCapturedState == nil {
		s.getCapturedState = sync.OnceValue(func() []byte {
			buffer := stateBuffers.Get().(*[]byte)
			defer stateBuffers.Put(buffer)
			*buffer = decoder.AppendState((*buffer)[:0])
			return bytes.Clone(*buffer)
		})
	}
	return s.getCapturedState
}

// finishCapture must precede every change of the decoder's state.
func (s *segment) finishCapture() {
	if s.getCapturedState != nil {
		s.getCapturedState()
		s.getCapturedState = nil
	}
}

// appendState appends the device's snapshot record, up to the number of its segments.
func (d *deviceState) appendState(dst []byte) []byte {
	return d.appendFields(dst, streamFields|legacyFields)
}

// optionalFields selects the parts of a device's record that a digest can leave out.
type optionalFields uint8

const (
	// streamFields are the lanes' values and summaries, which are most of the record.
	streamFields optionalFields = 1 << iota
	// Replicas may differ in the legacy state, since earlier releases expired it by their own retention.
	legacyFields
)

func (d *deviceState) appendFields(dst []byte, included optionalFields) []byte {
	dst = appendList(wire.AppendString(dst, d.name), d.schemas, appendSchemaHash)
	dst = appendTimes(wire.AppendString(dst, d.refusal.Reason), d.refusal.TimeMs, d.schemaRequestMs, d.lastMessageMs,
		d.lastRefusalMs)
	dst = wire.AppendBool(wire.AppendUint64(binary.AppendUvarint(dst, d.revision), d.refusedIncarnation),
		d.isSchemaRequested)
	dst = d.health.appendState(d.refill.appendState(dst))
	dst = wire.AppendBool(dst, d.waiting != nil)
	if d.waiting != nil {
		dst = appendRegistration(dst, *d.waiting)
	}
	dst = wire.AppendBool(dst, d.info != nil)
	if d.info == nil {
		return dst
	}
	dst = appendList(appendRegistration(appendDevice(dst, d.info), d.owner), d.former, appendRegistration)
	for priority := range d.lanes {
		if dst = d.lanes[priority].appendState(dst); included&streamFields != 0 {
			dst = d.lanes[priority].appendStreams(dst)
		}
	}
	dst = wire.AppendBool(appendTimes(dst, d.refill.rollbackMs, d.refill.asOfFloorMs), d.legacy != nil)
	if d.legacy != nil && included&legacyFields != 0 {
		dst = d.legacy.appendState(dst)
	} else if d.legacy == nil {
		dst = d.appendUse(d.firstCountedRun.Append(d.ledger.Append(dst, d.schemas)))
	}
	dst = appendMap(dst, d.retired, func(dst []byte, stream streamState) []byte {
		return wire.AppendString(append(stream.summary.Append(appendValue(dst, &stream.value)), byte(stream.kind)),
			stream.unit)
	})
	return binary.AppendUvarint(appendMap(dst, d.guards, appendFloats), uint64(len(d.segments)))
}

// readDeviceState adds the device of a snapshot record. Its segments get their decoders from Site.restoreDecoders.
func (s *state) readDeviceState(reader *wire.Reader, version uint8, decoders *decoderBatch) {
	d := newDeviceState(reader.ReadString())
	s.addDevice(d)
	d.schemas = readList(reader, s.readDeviceList)
	d.refusal = Refusal{Device: d.name, Reason: reader.ReadString()}
	readTimes(reader, &d.refusal.TimeMs, &d.schemaRequestMs, &d.lastMessageMs, &d.lastRefusalMs)
	d.revision = reader.ReadUvarint()
	d.refusedIncarnation = reader.ReadUint64()
	d.isSchemaRequested = reader.ReadBool()
	if version != versionWithoutEpoch {
		d.refill = readRefillState(reader)
		d.health.readState(reader, version)
	}
	if reader.ReadBool() {
		d.waiting = new(readRegistration(reader, version))
	}
	if !reader.ReadBool() {
		return
	}
	d.info = readDevice(reader, s.schemas)
	d.owner = readRegistration(reader, version)
	d.former = readList(reader, func(reader *wire.Reader) registration { return readRegistration(reader, version) })
	if d.info.ID >= s.nextDeviceID || d.info.Name != d.name {
		reader.Fail(fmt.Errorf("device %q has the wrong ID %d or name %q", d.name, d.info.ID, d.info.Name))
	}
	if reader.Err() != nil {
		return
	}
	d.allocateLanes()
	for priority := range d.lanes {
		d.lanes[priority].readState(reader, version)
		if version <= fourthReleaseVersion {
			d.readLegacyLane(reader, schema.Priority(priority), version)
		}
	}
	if version <= fourthReleaseVersion {
		d.readReleasedRows(reader, version)
	} else if readTimes(reader, &d.refill.rollbackMs, &d.refill.asOfFloorMs); reader.ReadBool() {
		d.readLegacyState(reader)
	} else {
		d.legacy, d.ledger, d.firstCountedRun = nil, ledger.Read(reader, d.schemas), position.Read(reader)
		d.readUse(reader)
	}
	readMap(reader, d.retired, func(reader *wire.Reader) streamState {
		return streamState{
			readValue(reader), readSummary(reader, version), schema.Kind(reader.ReadUint8()), reader.ReadString(),
		}
	})
	d.info.FormerChannels = slices.Sorted(maps.Keys(d.retired))
	readMap(reader, d.guards, readFloats)
	d.segments = readList(reader, func(reader *wire.Reader) *segment {
		return readSegment(reader, d.schemas, version, decoders)
	})
}

// appendRegistration leaves out Epoch, which is checked before a registration is stored.
func appendRegistration(dst []byte, c registration) []byte {
	dst = wire.AppendUint64(append(dst, c.CodecVersion), c.InstallationID)
	dst = wire.AppendUint64(append(binary.AppendUvarint(dst, c.BootCount), c.SchemaHash[:]...), c.incarnation)
	dst = protocol.AppendBoots(binary.LittleEndian.AppendUint32(dst, c.BootNonce), c.EarlierBoots)
	dst = binary.AppendUvarint(c.StartTimes.Append(binary.AppendUvarint(dst, uint64(c.lineage))), c.CleanFromCount)
	dst = c.Extents.AppendFields(protocol.AppendRuns(binary.AppendUvarint(dst, c.sequence), c.Runs, c.SchemaHash))
	return c.Capabilities.Append(protocol.AppendSegmentEnds(dst, c.Predecessors))
}

func readRegistration(reader *wire.Reader, version uint8) (c registration) {
	c.CodecVersion, c.InstallationID = reader.ReadUint8(), reader.ReadUint64()
	c.BootCount, c.SchemaHash, c.incarnation = reader.ReadUvarint(), schema.ReadHash(reader), reader.ReadUint64()
	if version > secondReleaseVersion {
		c.BootNonce, c.EarlierBoots, c.lineage = reader.ReadUint32(), protocol.ReadBoots(reader), reader.ReadUvarint32()
		c.StartTimes = protocol.ReadStartTimes(reader)
	}
	if version > thirdReleaseVersion {
		c.CleanFromCount = reader.ReadUvarint()
	}
	if version > fourthReleaseVersion {
		c.sequence = reader.ReadUvarint()
		c.Runs, c.Extents = protocol.ReadRuns(reader, c.SchemaHash), protocol.ReadExtents(reader)
		c.Predecessors, c.Capabilities = protocol.ReadSegmentEnds(reader), capability.Read(reader)
	}
	return c
}

// appendState appends what precedes appendStreams.
func (l *lane) appendState(dst []byte) []byte {
	dst = appendTimes(binary.AppendUvarint(wire.AppendBool(append(dst, l.Level), l.Shed), l.minSegment), l.newestMs)
	dst = appendList(dst, l.overrides, func(dst []byte, override schema.Override) []byte {
		return appendFloats(wire.AppendFloat64(binary.AppendUvarint(dst, uint64(override.Channel)),
			override.LeaseBound), override.Guards)
	})
	dst = appendList(dst, l.guardSets, func(dst []byte, set codec.GuardSet) []byte {
		return wire.AppendBytes(dst, set)
	})
	dst = appendList(dst, l.refusedColumns, func(dst []byte, columns rangeset.Range) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(dst, columns.Start), columns.End)
	})
	dst = wire.AppendBool(dst, l.Decimated)
	for _, origin := range l.causes {
		dst = appendCause(dst, origin)
	}
	return appendTimes(appendTimes(dst, l.crossingsMs[:]...), l.leaseStartMs)
}

func (l *lane) appendStreams(dst []byte) []byte {
	for column := range l.values {
		dst = l.summaries[column].Append(appendValue(dst, &l.values[column]))
	}
	return dst
}

// readState fills a lane whose streams are allocated.
func (l *lane) readState(reader *wire.Reader, version uint8) {
	l.Level = uint8(reader.ReadUvarintMax(schema.MaxLevel))
	l.Shed = reader.ReadBool()
	l.minSegment = reader.ReadUvarint()
	l.newestMs = reader.ReadVarint()
	l.overrides = readList(reader, func(reader *wire.Reader) schema.Override {
		return schema.Override{
			Channel: int(reader.ReadUvarintMax(schema.MaxChannelCount)), LeaseBound: reader.ReadFloat64(),
			Guards: readFloats(reader),
		}
	})
	causes := l.causes[:aspectDecimation]
	if version != versionWithoutEpoch {
		l.guardSets = readList(reader, func(reader *wire.Reader) codec.GuardSet {
			return bytes.Clone(reader.ReadBytes())
		})
		l.refusedColumns = readList(reader, func(reader *wire.Reader) rangeset.Range {
			return rangeset.Range{Start: reader.ReadUvarint(), End: reader.ReadUvarint()}
		})
		l.Decimated, causes = reader.ReadBool(), l.causes[:]
	}
	for aspect := range causes {
		causes[aspect] = readCause(reader)
	}
	for level := range l.crossingsMs {
		// An earlier version has only the last change, before which any level is possible.
		l.crossingsMs[level] = l.causes[aspectLevel].effectiveMs
		if version > thirdReleaseVersion {
			l.crossingsMs[level] = reader.ReadVarint()
		}
	}
	if version > thirdReleaseVersion {
		l.leaseStartMs = reader.ReadVarint()
	}
	for column := range l.values {
		l.values[column], l.summaries[column] = readValue(reader), readSummary(reader, version)
	}
}

func appendValue(dst []byte, value *Value) []byte {
	dst = wire.AppendFloat64(wire.AppendUint64(append(dst, byte(value.Quality)), uint64(value.Value)), value.Bound)
	return appendTimes(dst, value.AsOfMs, value.OriginMs)
}

func readValue(reader *wire.Reader) Value {
	return Value{
		Quality: schema.Quality(reader.ReadUvarintMax(uint64(schema.MaxQuality))),
		Value:   schema.Value(reader.ReadUint64()),
		Bound:   reader.ReadFloat64(), AsOfMs: reader.ReadVarint(), OriginMs: reader.ReadVarint(),
	}
}

// appendState appends the fields before the decoder's state.
func (s *segment) appendState(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendUint64(dst, s.incarnation), uint64(s.number))
	dst = s.span.Append(appendTimes(binary.AppendUvarint(dst, s.nextSequence), s.activeMs))
	return binary.AppendUvarint(s.boot.Append(appendList(dst, s.models, appendModelHash)), s.cleanFromCount)
}

func readSegment(reader *wire.Reader, schemas []*schema.Schema, version uint8, decoders *decoderBatch) *segment {
	s := &segment{
		incarnation: reader.ReadUint64(), number: reader.ReadUvarint32(),
		nextSequence: reader.ReadUvarint(), activeMs: reader.ReadVarint(), span: history.ReadSpan(reader, schemas),
	}
	if version != versionWithoutEpoch {
		s.models = readList(reader, readModelHash)
	}
	if version > secondReleaseVersion {
		s.boot = position.Read(reader)
	}
	if version > thirdReleaseVersion {
		s.cleanFromCount = reader.ReadUvarint()
	}
	decoderState := reader.ReadRaw(int(min(reader.ReadUint64(), uint64(reader.Len())+1)))
	if len(decoderState) > 0 {
		decoders.addSegment(s, decoderState)
	}
	return s
}

func readSummary(reader *wire.Reader, version uint8) history.Summary {
	if version == versionWithoutEpoch {
		return history.ReadUnweightedSummary(reader)
	} else if version <= fourthReleaseVersion {
		return history.ReadReleasedSummary(reader)
	}
	return history.ReadSummary(reader)
}

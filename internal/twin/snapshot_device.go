package twin

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/twin/history"
	"twinsync.example/twinsync/internal/wire"
)

// appendState appends the device's snapshot record.
func (d *deviceState) appendState(dst []byte) []byte {
	dst = appendList(wire.AppendString(dst, d.name), d.schemas, appendSchemaHash)
	dst = appendTimes(wire.AppendString(dst, d.refusal.Reason), d.refusal.TimeMs, d.askedMs, d.heardMs, d.warnedMs)
	dst = wire.AppendBool(wire.AppendUint64(binary.AppendUvarint(dst, d.revision), d.refusedIncarnation), d.isAsked)
	if dst = wire.AppendBool(dst, d.waiting != nil); d.waiting != nil {
		dst = appendClaim(dst, *d.waiting)
	}
	if dst = wire.AppendBool(dst, d.info != nil); d.info == nil {
		return dst
	}
	dst = appendList(appendClaim(appendDevice(dst, d.info), d.owner), d.former, appendClaim)
	for priority := range d.lanes {
		dst = d.lanes[priority].appendState(dst)
	}
	dst = appendMap(dst, d.retired, func(dst []byte, stream streamState) []byte {
		return wire.AppendString(append(stream.summary.Append(appendValue(dst, &stream.value)), byte(stream.kind)), stream.unit)
	})
	return appendList(appendMap(dst, d.guards, appendFloats), d.segments, appendSegment)
}

// readDeviceState adds the device of a snapshot record.
func (s *state) readDeviceState(reader *wire.Reader) {
	d := newDeviceState(reader.ReadString())
	s.addDevice(d)
	d.schemas = readList(reader, func(reader *wire.Reader) *schema.Schema { return readSchemaHash(reader, s.schemas) })
	d.refusal = Refusal{Device: d.name, Reason: reader.ReadString()}
	readTimes(reader, &d.refusal.TimeMs, &d.askedMs, &d.heardMs, &d.warnedMs)
	d.revision, d.refusedIncarnation, d.isAsked = reader.ReadUvarint(), reader.ReadUint64(), reader.ReadBool()
	if reader.ReadBool() {
		d.waiting = new(readClaim(reader))
	}
	if !reader.ReadBool() {
		return
	}
	d.info, d.owner, d.former = readDevice(reader, s.schemas), readClaim(reader), readList(reader, readClaim)
	if d.info.ID >= s.nextDeviceID || d.info.Name != d.name {
		reader.Fail(fmt.Errorf("device %q has the wrong ID %d or name %q", d.name, d.info.ID, d.info.Name))
	}
	if reader.Err() != nil {
		return
	}
	d.allocateLanes()
	for priority := range d.lanes {
		d.lanes[priority].readState(reader)
	}
	readMap(reader, d.retired, func(reader *wire.Reader) streamState {
		return streamState{readValue(reader), history.ReadSummary(reader), schema.Kind(reader.ReadUint8()), reader.ReadString()}
	})
	readMap(reader, d.guards, readFloats)
	d.segments = readList(reader, func(reader *wire.Reader) *segment { return readSegment(reader, d.schemas) })
}

func appendClaim(dst []byte, c claim) []byte {
	dst = wire.AppendUint64(append(dst, c.CodecVersion), c.InstallationID)
	return wire.AppendUint64(append(binary.AppendUvarint(dst, c.BootCount), c.SchemaHash[:]...), c.incarnation)
}

func readClaim(reader *wire.Reader) claim {
	register := protocol.Register{CodecVersion: reader.ReadUint8(), InstallationID: reader.ReadUint64()}
	register.BootCount, register.SchemaHash = reader.ReadUvarint(), schema.ReadHash(reader)
	return claim{Register: register, incarnation: reader.ReadUint64()}
}

func (l *lane) appendState(dst []byte) []byte {
	dst = appendTimes(binary.AppendUvarint(wire.AppendBool(append(dst, l.Level), l.Shed), l.minSegment), l.newestMs)
	dst = appendList(dst, l.overrides, func(dst []byte, override schema.Override) []byte {
		return appendFloats(wire.AppendFloat64(binary.AppendUvarint(dst, uint64(override.Channel)), override.LeaseBound), override.Guards)
	})
	for _, origin := range l.causes {
		dst = appendCause(dst, origin)
	}
	for column := range l.values {
		dst = l.summaries[column].Append(appendValue(dst, &l.values[column]))
	}
	return dst
}

// readState fills a lane whose streams are allocated.
func (l *lane) readState(reader *wire.Reader) {
	l.Level, l.Shed, l.minSegment, l.newestMs = reader.ReadUint8(), reader.ReadBool(), reader.ReadUvarint(), reader.ReadVarint()
	l.overrides = readList(reader, func(reader *wire.Reader) schema.Override {
		return schema.Override{Channel: int(reader.ReadUvarintMax(schema.MaxChannelCount)), LeaseBound: reader.ReadFloat64(), Guards: readFloats(reader)}
	})
	for aspect := range l.causes {
		l.causes[aspect] = readCause(reader)
	}
	for column := range l.values {
		l.values[column], l.summaries[column] = readValue(reader), history.ReadSummary(reader)
	}
}

func appendValue(dst []byte, value *Value) []byte {
	dst = wire.AppendFloat64(wire.AppendUint64(append(dst, byte(value.Quality)), uint64(value.Value)), value.Bound)
	return appendTimes(dst, value.AsOfMs, value.OriginMs)
}

func readValue(reader *wire.Reader) Value {
	return Value{
		Quality: schema.Quality(reader.ReadUvarintMax(uint64(schema.NoData))), Value: schema.Value(reader.ReadUint64()),
		Bound: reader.ReadFloat64(), AsOfMs: reader.ReadVarint(), OriginMs: reader.ReadVarint(),
	}
}

// appendSegment appends the decoder's state in position and then fills in its length, 0 if parked.
func appendSegment(dst []byte, s *segment) []byte {
	dst = binary.AppendUvarint(wire.AppendUint64(dst, s.incarnation), uint64(s.number))
	dst = wire.AppendUint64(s.span.Append(appendTimes(binary.AppendUvarint(dst, s.nextSequence), s.activeMs)), 0)
	if start := len(dst); s.decoder != nil {
		dst = s.decoder.AppendState(dst)
		binary.LittleEndian.PutUint64(dst[start-8:], uint64(len(dst)-start))
	}
	return dst
}

func readSegment(reader *wire.Reader, schemas []*schema.Schema) *segment {
	s := &segment{
		incarnation: reader.ReadUint64(), number: reader.ReadUvarint32(),
		nextSequence: reader.ReadUvarint(), activeMs: reader.ReadVarint(), span: history.ReadSpan(reader, schemas),
	}
	decoderState := reader.ReadRaw(int(min(reader.ReadUint64(), uint64(reader.Len())+1)))
	if len(decoderState) > 0 {
		var err error
		if s.decoder, err = codec.RestoreDecoder(s.span.GetChannels(), decoderState); err != nil {
			reader.Fail(err)
		}
	}
	return s
}

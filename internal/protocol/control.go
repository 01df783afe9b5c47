package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

// Control is a payload of the control segment: *Register, *SchemaUpload, *Extents, *Checkpoint, *Keepalive or
// *SpoolEnd. *LostRange and *Restart report what an earlier release has recorded, and only its log has *RefusedRows.
type Control interface {
	// Append appends the versioned encoding that ParseControl reads.
	Append(dst []byte) []byte
}

const (
	kindRegister = iota
	kindSchemaUpload
	kindLostRange
	kindCheckpoint
	kindRestart
	kindKeepalive
	kindRefusedRows
	kindSpoolEnd
	kindExtents
)

// Register claims the device's name for an incarnation. The twin answers with a Directive.
type Register struct {
	CodecVersion uint8
	// InstallationID is drawn when the data directory is created, and BootCount is the Number of its
	// present run. Together they tell a restart from a second device with the same name.
	InstallationID uint64
	BootCount      uint64
	SchemaHash     schema.Hash
	// Epoch is the one in which the device's rows count as saved, or 0 if it has not learned any.
	Epoch Epoch
	LegacyStart
	// Runs ascends, and ends with the present run, whose Number is BootCount. It starts with the newest run that this
	// epoch has accepted, or with the run of the first row in Extents if that is older.
	Runs []Run
	// Extents has no Rows if this epoch has already accepted the present run.
	Extents Extents
	// Predecessors holds the ends of the live segments of a former channel list that are in flight. The registration
	// takes effect after their frames, which could otherwise not become live.
	Predecessors []SegmentEnd
	// Capabilities holds those of the device's build.
	Capabilities capability.Set
}

// SegmentEnd is the sequence number after the last frame of one of the sender's segments.
type SegmentEnd struct {
	Number       uint32
	NextSequence uint64
}

// AppendSegmentEnds appends ends, of which there is at most one per lane.
func AppendSegmentEnds(dst []byte, ends []SegmentEnd) []byte {
	dst = append(dst, byte(len(ends)))
	for _, end := range ends {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(end.Number)), end.NextSequence)
	}
	return dst
}

// ReadSegmentEnds reads what AppendSegmentEnds wrote.
func ReadSegmentEnds(reader *wire.Reader) (ends []SegmentEnd) {
	for range reader.ReadUvarintMax(schema.PriorityCount) {
		ends = append(ends, SegmentEnd{reader.ReadUvarint32(), reader.ReadUvarint()})
	}
	return ends
}

// Append implements Control. Without Runs it has the format of the last release that stated none.
func (m *Register) Append(dst []byte) []byte {
	version := byte(Version)
	if len(m.Runs) == 0 {
		version = versionWithoutRuns
	}
	dst = wire.AppendUint64(append(dst, version, kindRegister, m.CodecVersion), m.InstallationID)
	dst = wire.AppendUint64(append(binary.AppendUvarint(dst, m.BootCount), m.SchemaHash[:]...), uint64(m.Epoch))
	if len(m.Runs) == 0 {
		return m.appendLegacyFields(dst)
	}
	dst = m.Extents.AppendFields(AppendRuns(dst, m.Runs, m.SchemaHash))
	if len(m.Predecessors) == 0 && m.Capabilities == 0 {
		return dst
	}
	return m.Capabilities.AppendTail(AppendSegmentEnds(dst, m.Predecessors))
}

func readRegister(reader *wire.Reader, version uint8) *Register {
	register := &Register{
		CodecVersion: reader.ReadUint8(), InstallationID: reader.ReadUint64(),
		BootCount: reader.ReadUvarint(), SchemaHash: schema.ReadHash(reader),
	}
	if version > versionWithoutEpoch {
		register.Epoch = Epoch(reader.ReadUint64())
	}
	if version <= versionWithoutRuns {
		register.LegacyStart = readLegacyStart(reader, version)
		return register
	}
	register.Runs, register.Extents = ReadRuns(reader, register.SchemaHash), ReadExtents(reader)
	if reader.Len() > 0 {
		register.Predecessors, register.Capabilities = ReadSegmentEnds(reader), capability.ReadTail(reader)
	}
	var number uint64
	for _, run := range register.Runs {
		if run.ID == 0 || run.Number <= number {
			reader.Fail(fmt.Errorf("run %d has the ID 0, or does not follow run %d", run.Number, number))
		}
		number = run.Number
	}
	if number == 0 || number != register.BootCount {
		reader.Fail(fmt.Errorf("the last run is %d, expected %d", number, register.BootCount))
	}
	return register
}

// SchemaUpload carries a schema that the twin asked for, or that a backfill segment will name.
type SchemaUpload struct {
	Schema *schema.Schema
}

// Append implements Control.
func (m *SchemaUpload) Append(dst []byte) []byte {
	return m.Schema.Append(append(dst, Version, kindSchemaUpload))
}

// IsSchemaUpload reports whether a payload of the control segment has the kind of a SchemaUpload.
func IsSchemaUpload(payload []byte) bool { return len(payload) > 1 && payload[1] == kindSchemaUpload }

// RowPosition names a row of the sender's spool. The zero value precedes all rows, those of former spools too.
type RowPosition struct {
	// BootCount is the Run.Number of the row.
	BootCount, Index uint64
}

// Compare returns a negative number, 0 or a positive number if p is before, equal to or after other.
func (p RowPosition) Compare(other RowPosition) int {
	return cmp.Or(cmp.Compare(p.BootCount, other.BootCount), cmp.Compare(p.Index, other.Index))
}

// Append appends the encoding that ReadRowPosition reads.
func (p RowPosition) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.BootCount), p.Index)
}

// ReadRowPosition reads what RowPosition.Append wrote.
func ReadRowPosition(reader *wire.Reader) RowPosition {
	return RowPosition{BootCount: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

// LostRange reports that the spool lacks the rows from Start up to End, some of which are not saved at their nominal
// bounds. Their times lie from FromMs to ToMs, inclusive. A loss that an earlier release has recorded has only those.
type LostRange struct {
	FromMs, ToMs int64
	Start, End   RowPosition
}

// HasPositions reports whether Start and End are set.
func (m *LostRange) HasPositions() bool { return m.End != RowPosition{} }

// Append implements Control.
func (m *LostRange) Append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(append(dst, Version, kindLostRange), m.FromMs), m.ToMs)
	return m.End.Append(m.Start.Append(dst))
}

// Restart reports that a run of an earlier release began without proof that its spool has the previous run's last
// rows. FirstMs is the time of its first row.
type Restart struct{ FirstMs int64 }

// Append implements Control.
func (m *Restart) Append(dst []byte) []byte {
	return binary.AppendVarint(append(dst, Version, kindRestart), m.FirstMs)
}

// ParseControl decodes a payload of the control segment.
func ParseControl(payload []byte) (Control, error) {
	reader := wire.NewReader(payload)
	version := reader.ReadVersion("device protocol", versionWithoutEpoch, Version)
	var message Control
	switch kind := reader.ReadUint8(); kind {
	case kindRegister:
		message = readRegister(reader, version)
	case kindExtents:
		message = new(ReadExtents(reader))
	case kindSchemaUpload:
		parsed, err := schema.Parse(reader.ReadRest())
		if err != nil {
			reader.Fail(err)
		}
		message = &SchemaUpload{Schema: parsed}
	case kindLostRange:
		lost := &LostRange{FromMs: reader.ReadVarint(), ToMs: reader.ReadVarint()}
		if version > versionWithoutPositions {
			lost.Start, lost.End = ReadRowPosition(reader), ReadRowPosition(reader)
		}
		message = lost
	case kindCheckpoint:
		checkpoint := readCheckpointPosition(reader)
		if version > versionWithoutPositions {
			checkpoint.BootCount = reader.ReadUvarint()
		}
		message = &checkpoint
	case kindRestart:
		message = &Restart{FirstMs: reader.ReadVarint()}
	case kindKeepalive:
		message = &Keepalive{}
	case kindRefusedRows:
		message = new(ReadRefusedRows(reader))
	case kindSpoolEnd:
		message = &SpoolEnd{End: ReadRowPosition(reader), TimeMs: reader.ReadVarint()}
	default:
		reader.Fail(fmt.Errorf("kind %d is unknown", kind))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse control message: %w", err)
	}
	return message, nil
}

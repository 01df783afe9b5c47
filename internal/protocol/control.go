package protocol

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Control is a payload of the control segment: *Register, *SchemaUpload, *LostRange, *Checkpoint, *Restart,
// *Keepalive, *RefusedRows or *SpoolEnd.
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

// MaxEarlierBootCount limits Register.EarlierBoots.
const MaxEarlierBootCount = 8

// Boot is a start of a device. Nonce is random and not 0. It tells apart two starts with one Count, which a rollback of
// the disk produces.
type Boot struct {
	Count uint64
	Nonce uint32
}

// AppendBoots appends the encoding that ReadBoots reads.
func AppendBoots(dst []byte, boots []Boot) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(boots)))
	for _, boot := range boots {
		dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, boot.Count), boot.Nonce)
	}
	return dst
}

// ReadBoots reads at most MaxEarlierBootCount starts.
func ReadBoots(reader *wire.Reader) []Boot { return ReadBootsUpTo(reader, MaxEarlierBootCount) }

// ReadBootsUpTo reads at most maxCount starts.
func ReadBootsUpTo(reader *wire.Reader, maxCount uint64) (boots []Boot) {
	for range reader.ReadUvarintMax(maxCount) {
		boots = append(boots, Boot{Count: reader.ReadUvarint(), Nonce: reader.ReadUint32()})
	}
	return boots
}

// Register claims the device's name for an incarnation. The twin answers with a Directive.
type Register struct {
	CodecVersion uint8
	// InstallationID is drawn when the data directory is created, and BootCount counts its
	// starts. Together they tell a restart from a second device with the same name.
	InstallationID uint64
	BootCount      uint64
	// BootNonce is the Boot.Nonce of this start. EarlierBoots holds the starts before it, from the last one that knew
	// that it was accepted.
	BootNonce    uint32
	EarlierBoots []Boot
	SchemaHash   schema.Hash
	// Epoch is the one in which the device's rows count as saved, or 0 if it has not learned any.
	Epoch      Epoch
	StartTimes StartTimes
	// CleanFromCount is the BootCount of the last start, up to this one, that found the spool new or not closed. Rows
	// of unknown number can be missing before it. It is 0 if an earlier release made that start; see Restart.
	CleanFromCount uint64
	// Runs ascends, and ends with the present run, whose Number is BootCount. It starts with the newest run that this
	// epoch has accepted, or with the run of the first row in Extents if that is older.
	Runs []Run
	// Extents has no Rows if this epoch has already accepted the present run.
	Extents Extents
}

// StartTimes shows whether a clock has stepped back between a start and the earlier ones. Pending rows then lie among
// samples that shore has.
type StartTimes struct {
	// EarlierRowsLastMs is the latest time at which a spool file of an earlier start with pending rows ends, or 0.
	// FirstRowMs is the time of this start's first row, or 0 if that is not known yet.
	EarlierRowsLastMs, FirstRowMs int64
}

// Append appends the encoding that ReadStartTimes reads.
func (t StartTimes) Append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, t.EarlierRowsLastMs), t.FirstRowMs)
}

// ReadStartTimes reads what StartTimes.Append wrote.
func ReadStartTimes(reader *wire.Reader) StartTimes {
	return StartTimes{EarlierRowsLastMs: reader.ReadVarint(), FirstRowMs: reader.ReadVarint()}
}

// Append implements Control.
func (m *Register) Append(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, Version, kindRegister, m.CodecVersion), m.InstallationID)
	dst = append(binary.AppendUvarint(dst, m.BootCount), m.SchemaHash[:]...)
	dst = binary.LittleEndian.AppendUint32(wire.AppendUint64(dst, uint64(m.Epoch)), m.BootNonce)
	dst = binary.AppendUvarint(m.StartTimes.Append(AppendBoots(dst, m.EarlierBoots)), m.CleanFromCount)
	return m.Extents.AppendFields(AppendRuns(dst, m.Runs, m.SchemaHash))
}

// SchemaUpload carries a schema that the twin asked for, or that a backfill segment will name.
type SchemaUpload struct {
	Schema *schema.Schema
}

// Append implements Control.
func (m *SchemaUpload) Append(dst []byte) []byte {
	return m.Schema.Append(append(dst, Version, kindSchemaUpload))
}

// RowPosition names a row of the sender's spool. The zero value precedes all rows, those of former spools too.
type RowPosition struct {
	// BootCount is that of the start that wrote the row.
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
		register := &Register{
			CodecVersion: reader.ReadUint8(), InstallationID: reader.ReadUint64(),
			BootCount: reader.ReadUvarint(), SchemaHash: schema.ReadHash(reader),
		}
		if version > versionWithoutEpoch {
			register.Epoch = Epoch(reader.ReadUint64())
		}
		if version > versionWithoutPositions {
			register.BootNonce, register.EarlierBoots = reader.ReadUint32(), ReadBoots(reader)
			register.StartTimes = ReadStartTimes(reader)
		}
		if version > versionWithoutCleanCount {
			register.CleanFromCount = reader.ReadUvarint()
		}
		if version > versionWithoutRuns {
			register.Runs, register.Extents = ReadRuns(reader, register.SchemaHash), ReadExtents(reader)
		}
		message = register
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

package protocol

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// Control is a payload of the control segment: *Register, *SchemaUpload, *LostRange, *Checkpoint or *Restart.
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
)

// Register claims the device's name for an incarnation. The twin answers with a Directive.
type Register struct {
	CodecVersion uint8
	// InstallationID is drawn when the data directory is created, and BootCount counts its
	// starts. Together they tell a restart from a second device with the same name.
	InstallationID uint64
	BootCount      uint64
	SchemaHash     schema.Hash
	// Epoch is the one in which the device's rows count as saved, or 0 if it has not learned any.
	Epoch Epoch
}

// Append implements Control.
func (m *Register) Append(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, Version, kindRegister, m.CodecVersion), m.InstallationID)
	dst = append(binary.AppendUvarint(dst, m.BootCount), m.SchemaHash[:]...)
	return wire.AppendUint64(dst, uint64(m.Epoch))
}

// SchemaUpload carries a schema that the twin asked for, or that a backfill segment will name.
type SchemaUpload struct {
	Schema *schema.Schema
}

// Append implements Control.
func (m *SchemaUpload) Append(dst []byte) []byte {
	return m.Schema.Append(append(dst, Version, kindSchemaUpload))
}

// LostRange reports that the spool dropped readings from FromMs to ToMs, inclusive, before all
// of them were saved at their nominal bounds.
type LostRange struct {
	FromMs, ToMs int64
}

// Append implements Control.
func (m *LostRange) Append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(append(dst, Version, kindLostRange), m.FromMs), m.ToMs)
}

// Restart reports that a run began without proof that its spool has the previous run's last rows. FirstMs is the
// time of its first row.
type Restart struct{ FirstMs int64 }

// Append implements Control.
func (m *Restart) Append(dst []byte) []byte {
	return binary.AppendVarint(append(dst, Version, kindRestart), m.FirstMs)
}

// ParseControl decodes a payload of the control segment.
func ParseControl(payload []byte) (Control, error) {
	reader := wire.NewReader(payload)
	isStored := len(payload) > 0 && payload[0] == storedVersion
	if isStored {
		reader.ReadUint8()
	} else {
		reader.ExpectVersion("device protocol", Version)
	}
	var message Control
	switch kind := reader.ReadUint8(); kind {
	case kindRegister:
		register := &Register{
			CodecVersion: reader.ReadUint8(), InstallationID: reader.ReadUint64(),
			BootCount: reader.ReadUvarint(), SchemaHash: schema.ReadHash(reader),
		}
		if !isStored {
			register.Epoch = Epoch(reader.ReadUint64())
		}
		message = register
	case kindSchemaUpload:
		parsed, err := schema.Parse(reader.ReadRest())
		if err != nil {
			reader.Fail(err)
		}
		message = &SchemaUpload{Schema: parsed}
	case kindLostRange:
		message = &LostRange{FromMs: reader.ReadVarint(), ToMs: reader.ReadVarint()}
	case kindCheckpoint:
		message = new(readCheckpointPosition(reader))
	case kindRestart:
		message = &Restart{FirstMs: reader.ReadVarint()}
	default:
		reader.Fail(fmt.Errorf("kind %d is unknown", kind))
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("parse control message: %w", err)
	}
	return message, nil
}

package protocol

import (
	"encoding/binary"
	"encoding/hex"

	"twinsync.example/twinsync/internal/base/wire"
)

// Epoch identifies one lineage of a site's replicated state. It is random, and a restore or a
// forced recovery starts a new one. The zero value means that the epoch is not known.
//
// An incarnation of a device belongs to one epoch: the twin forgets all incarnations when an epoch
// starts, and accepts no Register that names another. A frame that is acknowledged to an
// incarnation is therefore saved in that incarnation's epoch.
type Epoch uint64

// String returns 16 hexadecimal digits, or nothing for the zero value.
func (e Epoch) String() string {
	if e == 0 {
		return ""
	}
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(e)))
}

// Checkpoint states that each row of the sender's spool below EndIndex is saved at nominal bounds,
// or is in a saved LostRange. The twin stores the last one, so every copy of its state says
// from which row a device has to send again.
type Checkpoint struct {
	// InstallationID names the spool. It is not in the Control message: the twin has it from Register.
	InstallationID uint64
	// TimestampScope is the spool's scope when the checkpoint was taken. A later scope can use an index
	// again, if a power loss took its row.
	TimestampScope uint32
	EndIndex       uint64
	// BootCount is the Run.Number of the row at EndIndex, or 0 if it is unknown. Only the Control message has it.
	BootCount uint64
	// TimeMs is at or before the time of the row at EndIndex, or 0 if it is unknown.
	TimeMs int64
}

// Append implements Control.
func (c *Checkpoint) Append(dst []byte) []byte {
	return binary.AppendUvarint(c.appendPosition(append(dst, Version, kindCheckpoint)), c.BootCount)
}

func (c *Checkpoint) appendPosition(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, c.TimestampScope)
	return binary.AppendVarint(binary.AppendUvarint(dst, c.EndIndex), c.TimeMs)
}

func readCheckpointPosition(reader *wire.Reader) Checkpoint {
	return Checkpoint{TimestampScope: reader.ReadUint32(), EndIndex: reader.ReadUvarint(), TimeMs: reader.ReadVarint()}
}

// AppendFields appends the fields but BootCount. The enclosing format supplies the version.
func (c *Checkpoint) AppendFields(dst []byte) []byte {
	return wire.AppendUint64(c.appendPosition(dst), c.InstallationID)
}

// ReadCheckpoint reads what AppendFields wrote.
func ReadCheckpoint(reader *wire.Reader) Checkpoint {
	checkpoint := readCheckpointPosition(reader)
	checkpoint.InstallationID = reader.ReadUint64()
	return checkpoint
}

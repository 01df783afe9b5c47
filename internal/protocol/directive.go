package protocol

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

// RegistrationStatus is the twin's answer to a Register.
type RegistrationStatus uint8

const (
	// Accepted allows live segments.
	Accepted RegistrationStatus = iota
	// SendSchema asks for a SchemaUpload. Another Directive follows it.
	SendSchema
	// Waiting means that another device was asked for the same schema. Another Directive follows.
	Waiting
	// Refused forbids all segments; Directive.Reason says why. The device may register again.
	Refused
	// OtherEpoch means that Register.Epoch is not the twin's. Only a new incarnation can go on.
	OtherEpoch
	// RunSuperseded means that another run has registered since the sender's. It has to begin a new one.
	RunSuperseded
)

// ChannelControl holds what clients requested for one channel.
type ChannelControl struct {
	// Channel is an index into the registered schema's channels.
	Channel int
	// Guards holds ascending thresholds.
	Guards []float64
	// LeaseBound, if positive, applies until cluster time LeaseExpiryMs.
	LeaseBound    float64
	LeaseExpiryMs int64
}

// FormerGuards holds the guards of a channel that only the backfill of an earlier channel list has.
type FormerGuards struct {
	Channel string
	Guards  []float64
}

// Directive is the twin's complete instruction to one incarnation, so only the newest matters.
type Directive struct {
	// Revision rises with each Directive to an incarnation; two gateways can reorder them.
	Revision uint64
	Status   RegistrationStatus
	Reason   string
	// RegisterSequence is the sequence number of the incarnation's newest Register that the twin has accepted, or of
	// the one that RunSuperseded answers. Controls and ModelHash refer to the channel list of that.
	RegisterSequence uint64
	// Epoch is the twin's. Revision has no meaning in another.
	Epoch Epoch
	// Checkpoint is what the twin holds of the device's spool. It is set with OtherEpoch, and from a
	// rollback until the device's next Checkpoint.
	Checkpoint Checkpoint
	// AsOfFloorMs is the timestamp up to which an accepted device may send no sample live, or 0. It is set if a restore
	// has met a replaced disk, so that nobody knows the as-of times that were served.
	AsOfFloorMs int64
	// FollowsRollback means that a restore or a recovery has started Epoch.
	FollowsRollback bool
	// ModelHash names the codec model of the registered schema that is saved in Epoch, or is 0.
	ModelHash uint64
	// IsTrainingSource means that shore is collecting the device's rows for a model, and needs them at nominal bounds.
	IsTrainingSource bool
	// RetentionMs is the site's retention, or 0 if the twin does not know it yet.
	RetentionMs  int64
	Controls     []ChannelControl
	FormerGuards []FormerGuards
	// Capabilities holds the active ones that are offered to devices, and that the accepted Register has listed. The
	// earlier release lists none, and parses only a Directive without any.
	Capabilities capability.Set
}

// Append appends the versioned encoding that ParseDirective reads.
func (d *Directive) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, Version), d.Revision)
	dst = binary.AppendUvarint(dst, d.RegisterSequence)
	dst = wire.AppendString(append(dst, byte(d.Status)), d.Reason)
	dst = binary.AppendUvarint(wire.AppendUint64(dst, uint64(d.Epoch)), d.ModelHash)
	dst = binary.AppendVarint(binary.AppendVarint(dst, d.RetentionMs), d.AsOfFloorMs)
	dst = wire.AppendBool(wire.AppendBool(dst, d.FollowsRollback), d.IsTrainingSource)
	hasCheckpoint := d.Checkpoint != Checkpoint{}
	dst = wire.AppendBool(dst, hasCheckpoint)
	if hasCheckpoint {
		dst = d.Checkpoint.AppendFields(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(d.Controls)))
	for _, control := range d.Controls {
		dst = appendGuards(binary.AppendUvarint(dst, uint64(control.Channel)), control.Guards)
		dst = wire.AppendBool(dst, control.LeaseBound > 0)
		if control.LeaseBound > 0 {
			dst = binary.AppendVarint(wire.AppendFloat64(dst, control.LeaseBound), control.LeaseExpiryMs)
		}
	}
	dst = binary.AppendUvarint(dst, uint64(len(d.FormerGuards)))
	for _, former := range d.FormerGuards {
		dst = appendGuards(wire.AppendString(dst, former.Channel), former.Guards)
	}
	return d.Capabilities.AppendTail(dst)
}

func appendGuards(dst []byte, guards []float64) []byte {
	dst = append(dst, byte(len(guards)))
	for _, threshold := range guards {
		dst = wire.AppendFloat64(dst, threshold)
	}
	return dst
}

func readGuards(reader *wire.Reader) (guards []float64) {
	for range reader.ReadUvarintMax(schema.MaxSentGuardCount) {
		guards = append(guards, reader.ReadFloat64())
	}
	return guards
}

// ParseDirective decodes the payload of a Reply.
func ParseDirective(payload []byte) (Directive, error) {
	reader := wire.NewReader(payload)
	reader.ExpectVersion("twin protocol", Version)
	directive := Directive{
		Revision:         reader.ReadUvarint(),
		RegisterSequence: reader.ReadUvarint(),
		Status:           RegistrationStatus(reader.ReadUvarintMax(uint64(RunSuperseded))),
		Reason:           reader.ReadString(),
		Epoch:            Epoch(reader.ReadUint64()),
		ModelHash:        reader.ReadUvarint(),
		RetentionMs:      reader.ReadVarint(),
		AsOfFloorMs:      reader.ReadVarint(),
	}
	directive.FollowsRollback, directive.IsTrainingSource = reader.ReadBool(), reader.ReadBool()
	if reader.ReadBool() {
		directive.Checkpoint = ReadCheckpoint(reader)
	}
	for range reader.ReadCount() {
		control := ChannelControl{Channel: int(reader.ReadUvarintMax(schema.MaxChannelCount - 1))}
		control.Guards = readGuards(reader)
		if reader.ReadBool() {
			control.LeaseBound, control.LeaseExpiryMs = reader.ReadFloat64(), reader.ReadVarint()
		}
		directive.Controls = append(directive.Controls, control)
	}
	for range reader.ReadCount() {
		directive.FormerGuards = append(directive.FormerGuards, FormerGuards{reader.ReadString(), readGuards(reader)})
	}
	directive.Capabilities = capability.ReadTail(reader)
	if err := reader.Finish(); err != nil {
		return Directive{}, fmt.Errorf("parse directive: %w", err)
	}
	return directive, nil
}

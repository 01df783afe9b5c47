package twin

import (
	"encoding/binary"
	"fmt"
	"math"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// AnnouncementKind is the kind of change that an Announcement reports.
type AnnouncementKind uint8

const (
	// Widen reports a higher bound level.
	Widen AnnouncementKind = iota
	// Narrow reports a lower bound level.
	Narrow
	// Shed reports that the lane stops sending live readings.
	Shed
	// Resume ends Shed.
	Resume
	// LeaseStart reports bounds that a precision lease tightened.
	LeaseStart
	// LeaseEnd reports bounds that returned from a precision lease.
	LeaseEnd
	// Reconfigure reports bounds that a new channel list changed.
	Reconfigure
	// DecimationStart reports that the lane leaves samples to backfill; see schema.Parameters.Decimated.
	DecimationStart
	// DecimationEnd ends DecimationStart.
	DecimationEnd
)

func (k AnnouncementKind) String() string {
	return [...]string{
		"widen", "narrow", "shed", "resume", "lease_start", "lease_end", "reconfigure", "decimation_start",
		"decimation_end",
	}[k]
}

// BoundChange is the change of one channel's bound.
type BoundChange struct {
	// Channel is an index into the channels of the Announcement's Device.Schema.
	Channel  int
	Old, New float64
}

// Announcement reports a change of one lane. It precedes the first value that the change affects.
type Announcement struct {
	// Sequence counts the site's announcements from 1, and jumps at a rollback.
	Sequence uint64
	// TimeMs is the cluster time at which the announcement was saved.
	TimeMs int64
	// EffectiveMs is the as-of time from which the change applies: that of the oldest live row of
	// the frame that made it, or else the time after the lane's newest as-of time. DecimationStart
	// also covers the samples that the frame skipped before that row.
	EffectiveMs int64
	Kind        AnnouncementKind
	Device      *Device
	Priority    schema.Priority
	// OldLevel and NewLevel are the lane's bound levels. They differ for Widen and Narrow only.
	OldLevel, NewLevel uint8
	// Reason and Decision identify the gateway's decision. They are zero for leases and Reconfigure.
	Reason   schema.Reason
	Decision uint16
	// Changes lists every channel whose bound changed. It is empty for shedding and decimation.
	Changes []BoundChange
}

// announcementsPerMs exceeds any site's rate of announcements, and keeps sequences below 2^53.
const announcementsPerMs = 1000

func (s *state) getLastAnnouncementSequence() uint64 {
	return s.counters.Announcements + s.skippedSequenceCount
}

// skipLostAnnouncements continues the sequence from cluster time, because a rollback loses an unknown number.
func (s *state) skipLostAnnouncements() {
	lastSequence := max(s.getLastAnnouncementSequence(), uint64(max(s.timeMs, 0))*announcementsPerMs)
	s.skippedSequenceCount = lastSequence - s.counters.Announcements
}

func appendAnnouncement(dst []byte, a Announcement) []byte {
	dst = appendCause(dst, cause{a.Sequence, a.TimeMs, a.EffectiveMs, a.Reason, a.Decision})
	dst = appendDevice(append(dst, byte(a.Kind), byte(a.Priority), a.OldLevel, a.NewLevel), a.Device)
	return appendList(dst, a.Changes, func(dst []byte, change BoundChange) []byte {
		return wire.AppendFloat64(wire.AppendFloat64(binary.AppendUvarint(dst, uint64(change.Channel)), change.Old),
			change.New)
	})
}

func readAnnouncement(reader *wire.Reader, schemas map[schema.Hash]*schema.Schema) Announcement {
	origin := readCause(reader)
	a := Announcement{
		Sequence:    origin.sequence,
		TimeMs:      origin.timeMs,
		EffectiveMs: origin.effectiveMs,
		Reason:      origin.reason,
		Decision:    origin.decision,
		Kind:        AnnouncementKind(reader.ReadUvarintMax(uint64(DecimationEnd))),
		Priority:    schema.Priority(reader.ReadUvarintMax(schema.PriorityCount - 1)),
		OldLevel:    reader.ReadUint8(),
		NewLevel:    reader.ReadUint8(),
		Device:      readDevice(reader, schemas),
	}
	a.Changes = readList(reader, func(reader *wire.Reader) BoundChange {
		return BoundChange{
			Channel: int(reader.ReadUvarintMax(uint64(len(a.Device.Schema.Channels) - 1))), Old: reader.ReadFloat64(),
			New: reader.ReadFloat64(),
		}
	})
	return a
}

func appendCause(dst []byte, c cause) []byte {
	dst = appendTimes(binary.AppendUvarint(dst, c.sequence), c.timeMs, c.effectiveMs)
	return binary.AppendUvarint(append(dst, byte(c.reason)), uint64(c.decision))
}

func readCause(reader *wire.Reader) cause {
	return cause{
		sequence: reader.ReadUvarint(), timeMs: reader.ReadVarint(), effectiveMs: reader.ReadVarint(),
		reason: schema.Reason(reader.ReadUint8()), decision: uint16(reader.ReadUvarintMax(math.MaxUint16)),
	}
}

func appendDevice(dst []byte, device *Device) []byte {
	return appendSchemaHash(wire.AppendString(binary.AppendUvarint(dst, uint64(device.ID)), device.Name), device.Schema)
}

func readDevice(reader *wire.Reader, schemas map[schema.Hash]*schema.Schema) *Device {
	return &Device{ID: reader.ReadUvarint32(), Name: reader.ReadString(), Schema: readSchemaHash(reader, schemas)}
}

func appendSchemaHash(dst []byte, channels *schema.Schema) []byte {
	return append(dst, channels.Hash[:]...)
}

// readSchemaHash returns the schema with the next hash. It returns nil only if reader has failed.
func readSchemaHash(reader *wire.Reader, schemas map[schema.Hash]*schema.Schema) *schema.Schema {
	hash := schema.ReadHash(reader)
	if schemas[hash] == nil {
		reader.Fail(fmt.Errorf("schema %x is unknown", hash))
	}
	return schemas[hash]
}

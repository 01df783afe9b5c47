package protocol

import (
	"encoding/binary"
	"math"
	"strings"

	"twinsync.example/twinsync/internal/base/wire"
)

// MaxHealthTextSize limits each text of a Health, in bytes.
const MaxHealthTextSize = 160

// Health is what only a device knows of its own condition.
type Health struct {
	Version, SourceError string
	// ClockSkewS is the wall clock minus cluster time, or 0 if that is within the latter's uncertainty.
	ClockSkewS                              int64
	SpoolFillPercent, RowsPending, RowsLost uint64
	// CorrectedSampleCount counts the late changes that have disputed held samples, and the caller's corrections.
	CorrectedSampleCount uint64
	// A time resolution of AdvisedResolutionMs would save ResolutionSavingPercent of the device's payload. Both
	// are 0 unless that is most of it.
	AdvisedResolutionMs, ResolutionSavingPercent uint64
	// SourceLossCount counts the messages and overflows of the device's source whose readings did not reach the spool.
	SourceLossCount uint64
}

// savingBitCount is the width of ResolutionSavingPercent in the number that it shares with SourceLossCount.
const savingBitCount = 7

// HealthFields is a set of the fields of a Health.
type HealthFields uint8

// The fields, in the order of their encoding.
const (
	FieldVersion HealthFields = 1 << iota
	FieldSourceError
	FieldClockSkew
	FieldSpoolFill
	FieldRowsPending
	FieldRowsLost
	// FieldConnection has no value. It resets the fields that the change does not have.
	FieldConnection
	// FieldSampling holds CorrectedSampleCount, AdvisedResolutionMs, ResolutionSavingPercent and SourceLossCount.
	FieldSampling

	// AllHealthFields holds the fields that have a value.
	AllHealthFields = ^FieldConnection
)

// HealthChange is a gateway's news of one device. Without Fields, it says that the device has disconnected,
// or that all have if Device is empty.
type HealthChange struct {
	Device string
	Fields HealthFields
	Health
}

// LimitHealthText returns text as valid UTF-8 of at most MaxHealthTextSize bytes.
func LimitHealthText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), MaxHealthTextSize)], "")
}

// Merge copies fields from source.
func (h *Health) Merge(source *Health, fields HealthFields) {
	h.ReadFields(wire.NewReader(source.AppendFields(nil, fields)), fields)
}

func (h *Health) listCounters() [3]*uint64 {
	return [...]*uint64{&h.SpoolFillPercent, &h.RowsPending, &h.RowsLost}
}

// AppendFields appends the values of fields. The enclosing format supplies the version.
func (h *Health) AppendFields(dst []byte, fields HealthFields) []byte {
	for index, text := range [...]string{h.Version, h.SourceError} {
		if fields&(FieldVersion<<index) != 0 {
			dst = wire.AppendString(dst, text)
		}
	}
	if fields&FieldClockSkew != 0 {
		dst = binary.AppendVarint(dst, h.ClockSkewS)
	}
	for index, counter := range h.listCounters() {
		if fields&(FieldSpoolFill<<index) != 0 {
			dst = binary.AppendUvarint(dst, *counter)
		}
	}
	if fields&FieldSampling != 0 {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, h.CorrectedSampleCount), h.AdvisedResolutionMs)
		dst = binary.AppendUvarint(dst, h.SourceLossCount<<savingBitCount|h.ResolutionSavingPercent%(1<<savingBitCount))
	}
	return dst
}

// ReadFields reads what AppendFields wrote, and keeps the other fields.
func (h *Health) ReadFields(reader *wire.Reader, fields HealthFields) {
	for index, text := range [...]*string{&h.Version, &h.SourceError} {
		if fields&(FieldVersion<<index) != 0 {
			*text = LimitHealthText(reader.ReadString())
		}
	}
	if fields&FieldClockSkew != 0 {
		h.ClockSkewS = min(max(reader.ReadVarint(), math.MinInt32), math.MaxInt32)
	}
	for index, counter := range h.listCounters() {
		if fields&(FieldSpoolFill<<index) != 0 {
			*counter = reader.ReadUvarint()
		}
	}
	if fields&FieldSampling != 0 {
		h.CorrectedSampleCount, h.AdvisedResolutionMs = reader.ReadUvarint(), reader.ReadUvarint()
		packed := reader.ReadUvarint()
		h.SourceLossCount, h.ResolutionSavingPercent = packed>>savingBitCount, packed%(1<<savingBitCount)
	}
}

// Append appends the change to dst. The enclosing format supplies the version.
func (c *HealthChange) Append(dst []byte) []byte {
	return c.AppendFields(append(wire.AppendString(dst, c.Device), byte(c.Fields)), c.Fields)
}

// ReadHealthChange reads what HealthChange.Append wrote.
func ReadHealthChange(reader *wire.Reader) HealthChange {
	change := HealthChange{Device: reader.ReadString(), Fields: HealthFields(reader.ReadUint8())}
	change.ReadFields(reader, change.Fields)
	return change
}

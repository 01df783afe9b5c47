package protocol

import (
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// LegacyStart is what a Register in the log of an earlier release has instead of runs.
type LegacyStart struct {
	// BootNonce is the Boot.Nonce of this start. EarlierBoots holds the starts before it, from the last one that knew
	// that it was accepted.
	BootNonce    uint32
	EarlierBoots []Boot
	StartTimes   StartTimes
	// CleanFromCount is the BootCount of the last start, up to this one, that found the spool new or not closed, or 0.
	CleanFromCount uint64
}

func (s *LegacyStart) appendLegacyFields(dst []byte) []byte {
	dst = AppendBoots(binary.LittleEndian.AppendUint32(dst, s.BootNonce), s.EarlierBoots)
	return binary.AppendUvarint(s.StartTimes.Append(dst), s.CleanFromCount)
}

func readLegacyStart(reader *wire.Reader, version uint8) (s LegacyStart) {
	if version > versionWithoutPositions {
		s.BootNonce, s.EarlierBoots, s.StartTimes = reader.ReadUint32(), ReadBoots(reader), ReadStartTimes(reader)
	}
	if version > versionWithoutCleanCount {
		s.CleanFromCount = reader.ReadUvarint()
	}
	return s
}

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

// StartTimes shows whether a clock has stepped back between a start and the earlier ones. Pending rows then lie among
// samples that shore has.
type StartTimes struct {
	// EarlierRowsLastMs is the latest time at which a spool file of an earlier start with pending rows ends, or 0.
	// FirstRowMs is the time of this start's first row, or 0 if that is not known yet.
	EarlierRowsLastMs, FirstRowMs int64
}

// ReadStartTimes reads what StartTimes.Append wrote.
func ReadStartTimes(reader *wire.Reader) StartTimes {
	return StartTimes{EarlierRowsLastMs: reader.ReadVarint(), FirstRowMs: reader.ReadVarint()}
}

// Append appends the encoding that ReadStartTimes reads.
func (t StartTimes) Append(dst []byte) []byte {
	return binary.AppendVarint(binary.AppendVarint(dst, t.EarlierRowsLastMs), t.FirstRowMs)
}

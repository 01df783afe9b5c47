// Package position orders the rows of a device. It never looks at a timestamp.
package position

import (
	"cmp"
	"encoding/binary"

	"twinsync.example/twinsync/internal/base/wire"
)

// Position identifies a row among all rows that were written under one device name. Positions ascend in the order of
// writing. The zero value precedes every row.
type Position struct {
	// Lineage numbers, from 1, the chains of runs that have held the device name. It is 0 for a frame of the first two
	// releases, whose Index is a time in milliseconds.
	Lineage uint32
	// BootCount is the Number of the protocol.Run that wrote the row. After a power loss, the next run uses indexes
	// again.
	BootCount uint64
	// Index is the row's index in the spool, which the lanes share.
	Index uint64
}

// Compare returns a negative number, 0 or a positive number if p is before, equal to or after other.
func (p Position) Compare(other Position) int {
	switch {
	case p.Lineage != other.Lineage:
		return cmp.Compare(p.Lineage, other.Lineage)
	case p.BootCount != other.BootCount:
		return cmp.Compare(p.BootCount, other.BootCount)
	}
	return cmp.Compare(p.Index, other.Index)
}

// IsBefore reports whether p precedes other.
func (p Position) IsBefore(other Position) bool { return p.Compare(other) < 0 }

// SharesBoot reports whether one run has both rows.
func (p Position) SharesBoot(other Position) bool {
	return p.Lineage == other.Lineage && p.BootCount == other.BootCount
}

// WithIndex returns the position of the row at index of the same run.
func (p Position) WithIndex(index uint64) Position { return Position{p.Lineage, p.BootCount, index} }

// Min returns the earlier position.
func Min(a, b Position) Position {
	if b.IsBefore(a) {
		return b
	}
	return a
}

// Max returns the later position.
func Max(a, b Position) Position {
	if a.IsBefore(b) {
		return b
	}
	return a
}

// Append appends the encoding that Read reads.
func (p Position) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(p.Lineage))
	return binary.AppendUvarint(binary.AppendUvarint(dst, p.BootCount), p.Index)
}

// Read reads what Position.Append wrote.
func Read(reader *wire.Reader) Position {
	return Position{Lineage: reader.ReadUvarint32(), BootCount: reader.ReadUvarint(), Index: reader.ReadUvarint()}
}

// Range holds the positions from Start up to, but not including, End. It can span runs and lineages.
type Range struct {
	Start, End Position
}

// IsEmpty reports whether r holds no position.
func (r Range) IsEmpty() bool { return !r.Start.IsBefore(r.End) }

// Intersect returns the positions that r shares with other.
func (r Range) Intersect(other Range) Range {
	return Range{Max(r.Start, other.Start), Min(r.End, other.End)}
}

// Overlaps reports whether r and other share a position.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Append appends the encoding that ReadRange reads.
func (r Range) Append(dst []byte) []byte { return r.End.Append(r.Start.Append(dst)) }

// ReadRange reads what Range.Append wrote.
func ReadRange(reader *wire.Reader) Range { return Range{Start: Read(reader), End: Read(reader)} }

// Frame describes the rows that a frame covers. They are of one run. Rows without a sample in the lane count too.
type Frame struct {
	Range
	// IsComplete means that the frame has every sample of Range, at any bound. Otherwise its samples lie anywhere
	// before End, Range can be empty, and the row before End has a sample in the lane.
	IsComplete bool
	// IsNominal means that the frame is complete at nominal bounds. Backfill repeats the rows of any other.
	IsNominal bool
	// IsBackfill means that the device has no pending row of the lane before Start.
	IsBackfill bool
	// FollowsLoss means that rows before a backfill frame are lost, and that their report can arrive later.
	FollowsLoss bool
	// IsInferred means that the frame is of an earlier release, so Range is derived from its timestamps.
	IsInferred bool
}

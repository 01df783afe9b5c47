package protocol

import (
	"encoding/binary"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/schema"
)

// MaxExtentCount limits Extents.List.
const MaxExtentCount = 1024

// MaxChannelRangeCount limits Extent.Channels. A longer set is widened.
const MaxChannelRangeCount = 8

// MaxExtentDistanceMs is the longest time between consecutive timestamps of an Extent that was not joined.
const MaxExtentDistanceMs = 1000

// Extent states the timestamps of samples in a range of rows. The indexes are those of the sender's chain of runs.
// One row can be in two extents: one for its accepted samples, and one for its refused samples.
type Extent struct {
	// Start is at or before the first row. Ends follows each lane's last row with such a sample, or is 0.
	Start uint64
	Ends  [schema.PriorityCount]uint64
	// MinMs and MaxMs limit the timestamps, inclusive.
	MinMs, MaxMs int64
	// Channels holds the samples' indexes in the channel list of the row at Start. Empty means any channel.
	Channels rangeset.Set
	// IsRefused means that the samples could not become live, so that no accepted sample limits their timestamps.
	// Those ascend unless IsUncertain.
	IsRefused bool
	// IsLost means that the spool lacks the rows.
	IsLost bool
	// IsUncertain means that the times can be much wider than those of the samples.
	IsUncertain bool
	// IsEstimated means that the rows' start has not measured its clock, and a later start has estimated the times.
	IsEstimated bool
}

// GetRows returns the rows of all lanes.
func (e *Extent) GetRows() rangeset.Range {
	return rangeset.Range{Start: e.Start, End: slices.Max(e.Ends[:])}
}

// GetLaneRows returns the rows that can have a sample of lane.
func (e *Extent) GetLaneRows(lane schema.Priority) rangeset.Range {
	return rangeset.Range{Start: e.Start, End: max(e.Start, e.Ends[lane])}
}

// Cut returns the part of e in rows, with the times of all of e, and whether it has a row.
func (e Extent) Cut(rows rangeset.Range) (part Extent, exists bool) {
	e.Start = max(e.Start, rows.Start)
	for lane, end := range e.Ends {
		if e.Ends[lane] = min(end, rows.End); e.Ends[lane] <= e.Start {
			e.Ends[lane] = 0
		}
	}
	return e, e.GetRows().Count() > 0
}

// GetDistanceMs returns the time between e and other, which is negative if they overlap.
func (e *Extent) GetDistanceMs(other *Extent) int64 {
	return max(e.MinMs, other.MinMs) - min(e.MaxMs, other.MaxMs)
}

// Join widens e to include other, which does not start before it. The caller clears Channels if their channel lists
// differ.
func (e *Extent) Join(other *Extent) {
	e.IsRefused, e.IsEstimated = e.IsRefused || other.IsRefused, e.IsEstimated || other.IsEstimated
	e.IsUncertain = e.IsUncertain || other.IsUncertain ||
		e.IsRefused && (other.MinMs < e.MaxMs || other.MinMs-e.MaxMs > MaxExtentDistanceMs)
	e.Start, e.MinMs, e.MaxMs = min(e.Start, other.Start), min(e.MinMs, other.MinMs), max(e.MaxMs, other.MaxMs)
	for lane, end := range other.Ends {
		e.Ends[lane] = max(e.Ends[lane], end)
	}
	if len(e.Channels) == 0 || len(other.Channels) == 0 {
		e.Channels = nil
		return
	}
	// Cut shares the set.
	e.Channels = slices.Clone(e.Channels)
	for _, channels := range other.Channels {
		e.Channels.Add(channels)
	}
	e.Channels.LimitLength(MaxChannelRangeCount)
}

// Extents states the timestamps of every sample in Rows that is neither saved at nominal bounds nor in a saved Extent
// that IsLost. It replaces earlier statements about Rows, except those of losses.
type Extents struct {
	Rows rangeset.Range
	// List ascends by Start. A lost Extent can lie outside of Rows.
	List []Extent
}

// Append implements Control.
func (e *Extents) Append(dst []byte) []byte { return e.AppendFields(append(dst, Version, kindExtents)) }

// The bits of an encoded Extent's first byte.
const refusedBit, lostBit, uncertainBit, estimatedExtentBit = 1, 2, 4, 8

// AppendFields appends the encoding that ReadExtents reads. The enclosing format supplies the version.
func (e *Extents) AppendFields(dst []byte) []byte {
	dst = binary.AppendUvarint(appendRange(dst, e.Rows), uint64(len(e.List)))
	previous := Extent{Start: e.Rows.Start}
	for _, extent := range e.List {
		var flags byte
		for bit, isSet := range []bool{extent.IsRefused, extent.IsLost, extent.IsUncertain, extent.IsEstimated} {
			if isSet {
				flags |= 1 << bit
			}
		}
		dst = binary.AppendVarint(append(dst, flags), int64(extent.Start-previous.Start))
		for lane := range schema.Priority(schema.PriorityCount) {
			dst = binary.AppendUvarint(dst, extent.GetLaneRows(lane).Count())
		}
		dst = binary.AppendVarint(binary.AppendVarint(dst, extent.MinMs-previous.MaxMs), extent.MaxMs-extent.MinMs)
		dst = binary.AppendUvarint(dst, uint64(len(extent.Channels)))
		for _, channels := range extent.Channels {
			dst = appendRange(dst, channels)
		}
		previous = extent
	}
	return dst
}

// ReadExtents reads what Extents.AppendFields wrote.
func ReadExtents(reader *wire.Reader) Extents {
	extents := Extents{Rows: readRange(reader)}
	previous := Extent{Start: extents.Rows.Start}
	for range reader.ReadUvarintMax(MaxExtentCount) {
		flags := reader.ReadUvarintMax(refusedBit | lostBit | uncertainBit | estimatedExtentBit)
		extent := Extent{
			Start:     previous.Start + uint64(reader.ReadVarint()),
			IsRefused: flags&refusedBit != 0, IsLost: flags&lostBit != 0, IsUncertain: flags&uncertainBit != 0,
			IsEstimated: flags&estimatedExtentBit != 0,
		}
		for lane := range extent.Ends {
			if count := reader.ReadUvarint(); count > 0 {
				extent.Ends[lane] = extent.Start + count
			}
		}
		extent.MinMs = previous.MaxMs + reader.ReadVarint()
		extent.MaxMs = extent.MinMs + reader.ReadVarint()
		for range reader.ReadUvarintMax(MaxChannelRangeCount) {
			extent.Channels.Add(readRange(reader))
		}
		extents.List, previous = append(extents.List, extent), extent
	}
	return extents
}

func appendRange(dst []byte, r rangeset.Range) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, r.Start), r.Count())
}

func readRange(reader *wire.Reader) rangeset.Range {
	start := reader.ReadUvarint()
	return rangeset.Range{Start: start, End: start + reader.ReadUvarint()}
}

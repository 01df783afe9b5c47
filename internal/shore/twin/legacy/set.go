package legacy

import (
	"encoding/binary"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Set is a set of positions. Its ranges ascend, are not empty and do not touch.
type Set []position.Range

// findOverlap returns the indexes of the ranges from first up to end that overlap window, which is not empty.
func (s Set) findOverlap(window position.Range) (first, end int) {
	first = sort.Search(len(s), func(index int) bool { return window.Start.IsBefore(s[index].End) })
	return first, sort.Search(len(s), func(index int) bool { return !s[index].Start.IsBefore(window.End) })
}

// Overlaps reports whether the set has a position of window.
func (s Set) Overlaps(window position.Range) bool {
	first, end := s.findOverlap(window)
	return first < end && !window.IsEmpty()
}

// Intersect returns a new set with the positions of s in window.
func (s Set) Intersect(window position.Range) (common Set) {
	first, end := s.findOverlap(window)
	for index := first; index < end && !window.IsEmpty(); index++ {
		common = append(common, s[index].Intersect(window))
	}
	return common
}

// Add inserts the positions of added.
func (s *Set) Add(added position.Range) {
	if added.IsEmpty() {
		return
	}
	first := sort.Search(len(*s), func(index int) bool { return !(*s)[index].End.IsBefore(added.Start) })
	end := first
	for ; end < len(*s) && !added.End.IsBefore((*s)[end].Start); end++ {
		added = position.Range{
			Start: position.Min(added.Start, (*s)[end].Start),
			End:   position.Max(added.End, (*s)[end].End),
		}
	}
	*s = slices.Replace(*s, first, end, added)
}

// Remove deletes the positions of removed.
func (s *Set) Remove(removed position.Range) {
	first, end := s.findOverlap(removed)
	if first >= end || removed.IsEmpty() {
		return
	}
	head, tail := position.Range{
		Start: (*s)[first].Start,
		End:   removed.Start,
	}, position.Range{
		Start: removed.End,
		End:   (*s)[end-1].End,
	}
	*s = slices.Delete(*s, first, end)
	s.Add(head)
	s.Add(tail)
}

// Append appends the encoding that ReadSet reads.
func (s Set) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	for _, r := range s {
		dst = r.Append(dst)
	}
	return dst
}

// ReadSet reads what Set.Append wrote.
func ReadSet(reader *wire.Reader) (s Set) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		s.Add(position.ReadRange(reader))
	}
	return s
}

// InferRange returns the positions that stand for the rows of an earlier release from firstMs to lastMs, inclusive.
func InferRange(firstMs, lastMs int64) position.Range {
	return position.Range{
		Start: position.Position{Index: uint64(max(firstMs, 0))},
		End:   position.Position{Index: uint64(max(lastMs, 0)) + 1},
	}
}

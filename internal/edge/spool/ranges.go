package spool

import (
	"slices"
	"sort"
)

// Range holds the row indexes from Start up to, but not including, End.
type Range struct {
	Start, End uint64
}

// Count returns the number of indexes in r.
func (r Range) Count() uint64 { return r.End - min(r.Start, r.End) }

func (r Range) overlaps(other Range) bool { return r.Start < other.End && other.Start < r.End }

// Ranges is a set of row indexes. Its ranges ascend, are not empty and do not touch.
type Ranges []Range

// findEndAbove returns the position of the first range whose End exceeds index.
func (s Ranges) findEndAbove(index uint64) int {
	return sort.Search(len(s), func(position int) bool { return s[position].End > index })
}

// Add inserts the indexes of added.
func (s *Ranges) Add(added Range) {
	if added.Count() == 0 {
		return
	}
	first := sort.Search(len(*s), func(position int) bool { return (*s)[position].End >= added.Start })
	last := first
	for ; last < len(*s) && (*s)[last].Start <= added.End; last++ {
		added = Range{min(added.Start, (*s)[last].Start), max(added.End, (*s)[last].End)}
	}
	*s = slices.Replace(*s, first, last, added)
}

// Remove deletes the indexes of removed.
func (s *Ranges) Remove(removed Range) {
	first := s.findEndAbove(removed.Start)
	last := first
	for last < len(*s) && (*s)[last].Start < removed.End {
		last++
	}
	if first == last || removed.Count() == 0 {
		return
	}
	head, tail := Range{(*s)[first].Start, removed.Start}, Range{removed.End, (*s)[last-1].End}
	*s = slices.Delete(*s, first, last)
	s.Add(head)
	s.Add(tail)
}

// Contains reports whether index is in the set.
func (s Ranges) Contains(index uint64) bool { return s.CountWithin(Range{index, index + 1}) > 0 }

// CountWithin returns how many indexes of window are in the set.
func (s Ranges) CountWithin(window Range) (count uint64) {
	for _, r := range s[s.findEndAbove(window.Start):] {
		if r.Start >= window.End {
			break
		}
		count += Range{max(r.Start, window.Start), min(r.End, window.End)}.Count()
	}
	return count
}

// CountOutside returns how many indexes of the set are not in excluded.
func (s Ranges) CountOutside(excluded Ranges) (count uint64) {
	for _, r := range s {
		count += r.Count() - excluded.CountWithin(r)
	}
	return count
}

// FindFirstOutside returns the lowest run of indexes that are in the set and not in excluded.
func (s Ranges) FindFirstOutside(excluded Ranges) (Range, bool) {
	for _, r := range s {
		next := excluded[excluded.findEndAbove(r.Start):]
		if len(next) > 0 && next[0].Start <= r.Start {
			r.Start, next = next[0].End, next[1:]
		}
		if len(next) > 0 {
			r.End = min(r.End, next[0].Start)
		}
		if r.Count() > 0 {
			return r, true
		}
	}
	return Range{}, false
}

// limitLength fills the narrowest gaps until at most limit ranges are left.
func (s *Ranges) limitLength(limit int) {
	for len(*s) > limit {
		narrowest := Range{(*s)[0].End, (*s)[1].Start}
		for position := 2; position < len(*s); position++ {
			if gap := (Range{(*s)[position-1].End, (*s)[position].Start}); gap.Count() < narrowest.Count() {
				narrowest = gap
			}
		}
		s.Add(narrowest)
	}
}

// Package rangeset holds sets of unsigned indexes as sorted ranges.
package rangeset

import (
	"slices"
	"sort"
)

// Range holds the indexes from Start up to, but not including, End.
type Range struct {
	Start, End uint64
}

// Count returns the number of indexes in r.
func (r Range) Count() uint64 { return r.End - min(r.Start, r.End) }

// Overlaps reports whether r and other share an index.
func (r Range) Overlaps(other Range) bool { return r.Start < other.End && other.Start < r.End }

// Set is a set of indexes. Its ranges ascend, are not empty and do not touch.
type Set []Range

// findEndAbove returns the position of the first range whose End exceeds index.
func (s Set) findEndAbove(index uint64) int {
	return sort.Search(len(s), func(position int) bool { return s[position].End > index })
}

// Add inserts the indexes of added.
func (s *Set) Add(added Range) {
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

// AddIndex inserts index and reports whether it was new.
func (s *Set) AddIndex(index uint64) bool {
	if s.Contains(index) {
		return false
	}
	s.Add(Range{index, index + 1})
	return true
}

// GetFirstMissing returns the lowest index that is not in the set.
func (s Set) GetFirstMissing() uint64 {
	if len(s) == 0 || s[0].Start > 0 {
		return 0
	}
	return s[0].End
}

// GetEnd returns one more than the highest index, or 0 if the set is empty.
func (s Set) GetEnd() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].End
}

// Remove deletes the indexes of removed.
func (s *Set) Remove(removed Range) {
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
func (s Set) Contains(index uint64) bool { return s.CountWithin(Range{index, index + 1}) > 0 }

// CountWithin returns how many indexes of window are in the set.
func (s Set) CountWithin(window Range) (count uint64) {
	for _, r := range s[s.findEndAbove(window.Start):] {
		if r.Start >= window.End {
			break
		}
		count += Range{max(r.Start, window.Start), min(r.End, window.End)}.Count()
	}
	return count
}

// GetHullWithin returns the shortest range with all indexes of window that are in the set.
func (s Set) GetHullWithin(window Range) Range {
	first := s.findEndAbove(window.Start)
	end := sort.Search(len(s), func(position int) bool { return s[position].Start >= window.End })
	if first >= end || window.Count() == 0 {
		return Range{}
	}
	return Range{max(s[first].Start, window.Start), min(s[end-1].End, window.End)}
}

// CountOutside returns how many indexes of the set are not in excluded.
func (s Set) CountOutside(excluded Set) (count uint64) {
	for _, r := range s {
		count += r.Count() - excluded.CountWithin(r)
	}
	return count
}

// FindFirstOutside returns the lowest run of indexes that are in the set and not in excluded.
func (s Set) FindFirstOutside(excluded Set) (Range, bool) {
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

// LimitLength fills the narrowest gaps until at most limit ranges are left.
func (s *Set) LimitLength(limit int) {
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

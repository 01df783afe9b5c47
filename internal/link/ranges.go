package link

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/wire"
)

// numberRange holds the numbers from start up to, but excluding, end.
type numberRange struct{ start, end uint64 }

// rangeSet is a set of numbers as ascending ranges that do not touch.
type rangeSet []numberRange

func (s rangeSet) contains(number uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].end > number })
	return index < len(s) && s[index].start <= number
}

// add inserts number and reports whether it was new.
func (s *rangeSet) add(number uint64) bool {
	ranges := *s
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].end >= number })
	switch {
	case index == len(ranges) || ranges[index].start > number+1:
		*s = slices.Insert(ranges, index, numberRange{number, number + 1})
	case ranges[index].start == number+1:
		ranges[index].start = number
	case ranges[index].end > number:
		return false
	case index+1 < len(ranges) && ranges[index+1].start == number+1:
		ranges[index].end = ranges[index+1].end
		*s = slices.Delete(ranges, index+1, index+2)
	default:
		ranges[index].end++
	}
	return true
}

// getFirstMissing returns the lowest number that the set lacks.
func (s rangeSet) getFirstMissing() uint64 {
	if len(s) == 0 || s[0].start > 0 {
		return 0
	}
	return s[0].end
}

// getEnd returns one more than the highest number, or 0 if the set is empty.
func (s rangeSet) getEnd() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].end
}

func (s rangeSet) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	var position uint64
	for _, item := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, item.start-position), item.end-item.start-1)
		position = item.end
	}
	return dst
}

func readRangeSet(reader *wire.Reader) rangeSet {
	set := make(rangeSet, reader.ReadCount())
	var position uint64
	for index := range set {
		start := position + reader.ReadUvarintMax(maxNumber)
		if index > 0 && start == position || start > maxNumber {
			reader.Fail(errors.New("ranges touch or exceed the highest number"))
		}
		position = start + reader.ReadUvarintMax(maxNumber) + 1
		set[index] = numberRange{start, position}
	}
	return set
}

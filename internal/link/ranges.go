package link

import (
	"encoding/binary"
	"errors"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
)

// AppendRangeSet appends each range of s as its gap from the previous one and its length minus 1.
func AppendRangeSet(dst []byte, s rangeset.Set) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(s)))
	var position uint64
	for _, item := range s {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, item.Start-position), item.End-item.Start-1)
		position = item.End
	}
	return dst
}

// ReadRangeSet reads what AppendRangeSet wrote.
func ReadRangeSet(reader *wire.Reader) rangeset.Set {
	set := make(rangeset.Set, reader.ReadCount())
	var position uint64
	for index := range set {
		start := position + reader.ReadUvarintMax(MaxNumber)
		if index > 0 && start == position || start > MaxNumber {
			reader.Fail(errors.New("ranges touch or exceed the highest number"))
		}
		position = start + reader.ReadUvarintMax(MaxNumber) + 1
		set[index] = rangeset.Range{Start: start, End: position}
	}
	return set
}

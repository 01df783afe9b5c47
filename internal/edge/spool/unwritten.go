package spool

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/rangeset"
)

// maxUnwrittenBytes holds at least five minutes of pending rows of 80 channels at 10 Hz.
const maxUnwrittenBytes = 4 << 20

// keepUnwrittenRow keeps the record of a row that the disk has refused in memory, unless that is full too. Backfill
// can then repeat the row if its live frame is lost.
func (l *rowLog) keepUnwrittenRow(index uint64, record []byte) {
	l.unwrittenRows.AddIndex(index)
	l.unwrittenRows.LimitLength(maxListLength)
	if l.unwrittenBytes+len(record) > maxUnwrittenBytes {
		return
	}
	if row, err := parseRow(record[prefixSize+1:]); err == nil {
		active := l.getActiveFile()
		active.unwritten = append(active.unwritten, unwrittenRow{row, len(record)})
		l.unwrittenBytes += len(record)
	}
}

// unwrittenRow is a row of a file that exists only in memory.
type unwrittenRow struct {
	storedRow
	size int
}

// releaseUnwrittenRows frees the rows that are not pending, once memory is half full. Until then they let
// a RepeatFilter recognize a repeat.
func (s *Spool) releaseUnwrittenRows() {
	if s.log.unwrittenBytes < maxUnwrittenBytes/2 {
		return
	}
	s.log.unwrittenBytes = 0
	for _, f := range s.log.files {
		f.unwritten = slices.DeleteFunc(f.unwritten, func(row unwrittenRow) bool {
			return !s.hasPending(rangeset.Range{Start: row.index, End: row.index + 1})
		})
		for _, row := range f.unwritten {
			s.log.unwrittenBytes += row.size
		}
	}
}

// findUnwrittenRow returns the first row in memory from startIndex on, or nil.
func (f *file) findUnwrittenRow(startIndex uint64) *storedRow {
	position := sort.Search(len(f.unwritten), func(position int) bool {
		return f.unwritten[position].index >= startIndex
	})
	if position == len(f.unwritten) {
		return nil
	}
	return &f.unwritten[position].storedRow
}

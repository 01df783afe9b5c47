package spool

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// lostMergeDistanceMs joins lost ranges that are about a sample interval apart.
const lostMergeDistanceMs = 1000

func (s *Spool) hasPending(rows rangeset.Range) bool {
	return slices.ContainsFunc(s.pending[:], func(pending rangeset.Set) bool { return pending.CountWithin(rows) > 0 })
}

// detachSavedFiles forgets the sealed files without pending rows and returns their names.
func (s *Spool) detachSavedFiles() (names []string) {
	active := s.getActiveFile()
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		isSaved := f != active && !s.hasPending(f.rows)
		if isSaved {
			names = append(names, f.name)
		}
		return isSaved
	})
	return names
}

func removeFiles(directory Directory, names []string) (result error) {
	for _, name := range names {
		if err := directory.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			result = errors.Join(result, err)
		}
	}
	return result
}

// enforceSizeLimit makes space for one more file. It does not wait for a sync, so that the limit
// holds at any write rate.
func (s *Spool) enforceSizeLimit() (result error) {
	isOverLimit := func() bool { return s.GetUsage().SizeBytes+s.getFileSizeLimit() > s.options.MaxBytes }
	for isOverLimit() && len(s.files) > 1 {
		names := s.detachSavedFiles()
		if len(names) == 0 {
			s.dropPending(s.files[0])
			result = ErrFull
		}
		if err := removeFiles(s.directory, names); err != nil {
			return errors.Join(result, ErrWrite, err)
		}
	}
	return result
}

// enforceRetention gives up the pending rows of the files that are older than the retention.
func (s *Spool) enforceRetention() (result error) {
	for _, f := range s.files[:len(s.files)-1] {
		if s.uptime-f.sealedAt <= s.options.Retention {
			break
		}
		if s.hasPending(f.rows) {
			s.dropPending(f)
			result = ErrFull
		}
	}
	return result
}

// dropPending reports the pending rows of f as lost.
func (s *Spool) dropPending(f *file) {
	fromMs, toMs := int64(math.MaxInt64), int64(math.MinInt64)
	rows := scanner{directory: s.directory, file: f}
	for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
		if s.hasPending(rangeset.Range{Start: row.index, End: row.index + 1}) {
			fromMs, toMs = min(fromMs, s.getRowTime(&row)), max(toMs, s.getRowTime(&row))
		}
	}
	if fromMs > toMs {
		fromMs, toMs = f.previousTimeMs, f.lastTimeMs
	}
	s.recordLoss(f.rows, fromMs, toMs)
}

// recordLoss removes rows from every lane. Their times lie between fromMs and toMs, either of
// which is 0 if it is unknown.
func (s *Spool) recordLoss(rows rangeset.Range, fromMs, toMs int64) {
	var count uint64
	for lane := range s.pending {
		count = max(count, s.pending[lane].CountWithin(rows))
		s.pending[lane].Remove(rows)
		s.pending[lane].LimitLength(maxPendingRangeCount)
	}
	if s.lostRowCount += count; count > 0 {
		s.forgetRows(rows)
	}
	s.progressChanged = true
	fromMs, toMs = cmp.Or(fromMs, toMs), cmp.Or(toMs, fromMs)
	if count == 0 || fromMs == 0 {
		return
	}
	lost := protocol.LostRange{FromMs: min(fromMs, toMs), ToMs: max(fromMs, toMs)}
	if length := len(s.lost); length > 0 {
		last := &s.lost[length-1]
		if length == maxListLength || lost.FromMs-lostMergeDistanceMs <= last.ToMs && last.FromMs <= lost.ToMs {
			*last = protocol.LostRange{FromMs: min(last.FromMs, lost.FromMs), ToMs: max(last.ToMs, lost.ToMs)}
			return
		}
	}
	s.lost = append(s.lost, lost)
}

// GetUnreportedLoss returns a lost range that ConfirmLoss has not been called for.
func (s *Spool) GetUnreportedLoss() (protocol.LostRange, bool) {
	if len(s.lost) == 0 {
		return protocol.LostRange{}, false
	}
	return s.lost[0], true
}

// ConfirmLoss records that shore has saved lost. A range that has grown since stays unreported.
func (s *Spool) ConfirmLoss(lost protocol.LostRange) {
	s.lost = slices.DeleteFunc(s.lost, func(other protocol.LostRange) bool { return other == lost })
	s.progressChanged = true
}

package spool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"twinsync.example/twinsync/internal/base/rangeset"
)

func (s *Spool) hasPending(rows rangeset.Range) bool {
	return slices.ContainsFunc(s.pending[:], func(pending rangeset.Set) bool { return pending.CountWithin(rows) > 0 })
}

// detachSavedFiles forgets sealed files without pending rows, oldest first, for as long as
// shouldEvict holds for the next one. It returns their names.
func (s *Spool) detachSavedFiles(shouldEvict func(*file) bool) (names []string) {
	for index := 0; index < len(s.files)-1 && shouldEvict(s.files[index]); {
		f := s.files[index]
		if s.hasPending(f.rows) {
			index++
			continue
		}
		// The previous file takes over the indexes, as it does at Open, so a Reader finds them missing.
		if index > 0 {
			s.files[index-1].rows.End, s.files[index-1].lastTimeMs = f.rows.End, f.lastTimeMs
		}
		s.sizeBytes -= f.size
		s.files, names = slices.Delete(s.files, index, index+1), append(names, f.name)
		s.progressChanged = true
	}
	return names
}

func (s *Spool) isExpired(f *file) bool { return s.uptime-f.sealedAt > s.options.Retention }

// evictAtSync detaches the saved files that exceed a limit. It leaves space for one file more than
// enforceSizeLimit needs, so that a file is normally deleted only after its saved state is durable.
func (s *Spool) evictAtSync() []string {
	limitBytes := min(s.options.SavedMaxBytes, s.options.MaxBytes-2*s.getFileSizeLimit())
	if len(s.files) > 1 && s.directory.IsNearlyFull() {
		limitBytes = min(limitBytes, s.sizeBytes-s.sizeBytes/minFileCount)
	}
	return s.detachSavedFiles(func(f *file) bool { return s.sizeBytes > limitBytes || s.isExpired(f) })
}

// removeFiles deletes detached files at once. A later sync repeats a deletion that fails.
func (s *Spool) removeFiles(names []string) (result error) {
	for _, name := range names {
		if err := removeFile(s.directory, name); err != nil {
			s.obsoleteNames = append(s.obsoleteNames, name)
			result = fmt.Errorf("%w: %w", ErrWrite, err)
		}
	}
	return result
}

// enforceSizeLimit makes space for one more file: from saved rows first, and then from the oldest
// unsaved ones. It does not wait for a sync, so that the limit holds at any write rate.
func (s *Spool) enforceSizeLimit() (result error) {
	isOverLimit := func(*file) bool { return s.sizeBytes+s.getFileSizeLimit() > s.options.MaxBytes }
	names := s.detachSavedFiles(isOverLimit)
	for isOverLimit(nil) && len(s.files) > 1 {
		s.dropPending(s.files[0])
		names, result = append(names, s.detachSavedFiles(isOverLimit)...), ErrFull
	}
	if len(names) == 0 {
		return nil
	}
	// After a crash, the log must not list the rows of a deleted file as pending.
	return errors.Join(result, s.writeProgress(), s.removeFiles(names))
}

// reserveRowSpace keeps the size limit in a file that a start or a new scope has begun, for which no space was made.
func (s *Spool) reserveRowSpace() error {
	// maxSampleSize holds a value, a quality and a refusal. recordSlack holds the rest, and a progress record.
	const maxSampleSize, recordSlack = 9, 256
	if s.sizeBytes+int64(maxSampleSize*len(s.schema.Channels)+recordSlack) <= s.options.MaxBytes {
		return nil
	}
	return s.enforceSizeLimit()
}

// releaseSpace deletes the oldest saved file if err means that the disk is full, and reports whether it did.
func (s *Spool) releaseSpace(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return false
	}
	sizeBytes := s.sizeBytes
	names := s.detachSavedFiles(func(*file) bool { return s.sizeBytes == sizeBytes })
	return len(names) > 0 && s.removeFiles(names) == nil
}

// isRefilling reports whether rows that StartEpoch made pending still are. Shore had confirmed them, and later rows
// wait behind them, so no pending row expires meanwhile.
func (s *Spool) isRefilling() bool { return s.hasPending(s.refilledRows) }

// enforceRetention gives up the pending rows of the files that are older than the retention.
func (s *Spool) enforceRetention() (result error) {
	if s.isRefilling() {
		return nil
	}
	for _, f := range s.files[:len(s.files)-1] {
		if !s.isExpired(f) {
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
	var readCount uint64
	rows := scanner{directory: s.directory, file: f}
	for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
		readCount++
		if s.hasPending(rangeset.Range{Start: row.index, End: row.index + 1}) {
			fromMs, toMs = min(fromMs, s.getRowTime(&row)), max(toMs, s.getRowTime(&row))
		}
	}
	if readCount < f.rows.Count() {
		fromMs, toMs = min(fromMs, s.getStartTime(f)), max(toMs, s.getEndTime(f))
	}
	s.recordLoss(f.rows, fromMs, toMs, ErrFull)
	s.hasUntakenLoss = false // The caller returns ErrFull.
}

package spool

import (
	"errors"
	"slices"
	"syscall"
)

func (s *Spool) getFileSizeLimit() int64 { return min(maxFileSize, s.options.MaxBytes/minFileCount) }

// detachSavedFiles forgets sealed files without pending rows, oldest first, for as long as
// shouldEvict holds for the next one. It returns their names.
func (s *Spool) detachSavedFiles(shouldEvict func(*file) bool) (names []string) {
	for index := 0; index < len(s.log.files)-1 && shouldEvict(s.log.files[index]); {
		f := s.log.files[index]
		if s.hasPending(f.rows) {
			index++
			continue
		}
		s.log.detachFile(index)
		if !slices.ContainsFunc(s.log.files, f.sharesRun) {
			s.addEvictedRun(f)
		}
		names, s.isModified = append(names, f.name), true
	}
	return names
}

func (s *Spool) isExpired(f *file) bool { return s.log.uptime-f.sealedAt > s.options.Retention }

// evictAtSync detaches the saved files that exceed a limit. It leaves space for one file more than
// enforceSizeLimit needs, so that a file is normally deleted only after its saved state is durable.
func (s *Spool) evictAtSync() []string {
	limitBytes := min(s.options.SavedMaxBytes, s.options.MaxBytes-2*s.getFileSizeLimit())
	if len(s.log.files) > 1 && s.log.directory.IsNearlyFull() {
		limitBytes = min(limitBytes, s.log.sizeBytes-s.log.sizeBytes/minFileCount)
	}
	return s.detachSavedFiles(func(f *file) bool {
		return s.log.sizeBytes > limitBytes && s.isRunStated(f) || s.isExpired(f)
	})
}

// enforceSizeLimit makes space for one more file: from saved rows first, and then from the oldest
// unsaved ones. It does not wait for a sync, so that the limit holds at any write rate.
func (s *Spool) enforceSizeLimit() (result error) {
	isOverLimit := func(*file) bool { return s.log.sizeBytes+s.getFileSizeLimit() > s.options.MaxBytes }
	names := s.detachSavedFiles(isOverLimit)
	for isOverLimit(nil) && len(s.log.files) > 1 {
		s.dropPending(s.log.files[0])
		names, result = append(names, s.detachSavedFiles(isOverLimit)...), ErrFull
	}
	if len(names) == 0 {
		return nil
	}
	// After a crash, the log must not list the rows of a deleted file as pending.
	return errors.Join(result, s.writeProgress(), s.log.removeFiles(names))
}

// reserveRowSpace keeps the size limit in a file that a start or a new run has begun, for which no space was made.
func (s *Spool) reserveRowSpace() error {
	// maxSampleSize holds a value, a quality and a refusal. recordSlack holds the rest, and the growth of the progress.
	const maxSampleSize, recordSlack = 9, 256
	if s.log.sizeBytes+int64(maxSampleSize*len(s.Schema().Channels)+recordSlack+s.progressSize) <= s.options.MaxBytes {
		return nil
	}
	return s.enforceSizeLimit()
}

// probeName is the file with which HasRoom tests for probeSize bytes.
const probeName, probeSize = "space.probe", 1 << 20

// HasRoom reports whether the disk takes probeSize bytes, for which saved rows make way. Unlike a refused Append,
// that uses up no row index.
func (s *Spool) HasRoom() bool {
	err := s.retryWrite(func() error {
		probe, err := s.log.directory.Create(probeName)
		if err != nil {
			return err
		}
		_, err = probe.Write(make([]byte, probeSize))
		return errors.Join(err, probe.Close(), s.log.directory.Remove(probeName))
	})
	return err == nil
}

// releaseSpace deletes the oldest saved file if err means that the disk is full, and reports whether it did.
func (s *Spool) releaseSpace(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return false
	}
	sizeBytes := s.log.sizeBytes
	names := s.detachSavedFiles(func(*file) bool { return s.log.sizeBytes == sizeBytes })
	return len(names) > 0 && s.log.removeFiles(names) == nil
}

// enforceRetention gives up the pending rows of the files that are older than the retention.
func (s *Spool) enforceRetention() (result error) {
	if s.isRefilling() {
		return nil
	}
	for _, f := range s.log.files[:len(s.log.files)-1] {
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

// GetFillPercent returns how near the spool is to losing rows: the share of Options.MaxBytes that pending rows
// take, or the share of Options.Retention that the oldest has used, whichever is higher.
func (s *Spool) GetFillPercent() uint64 {
	var sizeShare, ageShare float64
	for index, f := range s.log.files {
		var pendingCount uint64
		for _, pending := range s.pending {
			pendingCount = max(pendingCount, pending.CountWithin(f.rows))
		}
		if pendingCount == 0 {
			continue
		}
		sizeShare += float64(f.size) * float64(pendingCount) / float64(f.rows.Count()) / float64(s.options.MaxBytes)
		if index < len(s.log.files)-1 && !s.isRefilling() {
			ageShare = max(ageShare, float64(s.log.uptime-f.sealedAt)/float64(s.options.Retention))
		}
	}
	return uint64(100 * min(max(sizeShare, ageShare), 1))
}

package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// openFile is a log file that is open for appending.
type openFile struct {
	File
	name string
}

// syncBacklog is the work that earlier jobs failed to do. A job returns nil only if it has done all
// of it. Only the running job uses it.
type syncBacklog struct {
	// unsyncedNames holds the files whose sync failed. Linux marks their pages clean
	// without writing them, so a second sync would succeed and store nothing.
	unsyncedNames      []string
	digestSets         []*digestSet
	needsDirectorySync bool
	obsoleteNames      []string
	// syncedEnd is the endMark.syncedEnd of the last job.
	syncedEnd     uint64
	needsMarkSync bool
}

// SyncJob is the slow part of a sync. It may run while the Spool is in use, but jobs run one at
// a time, in the order in which they were prepared.
type SyncJob struct {
	directory Directory
	backlog   *syncBacklog
	// active has no File if nothing was written since the last job.
	active         openFile
	sealed         []openFile
	digestSets     []*digestSet
	hasProgress    bool
	hasCreatedFile bool
	obsoleteNames  []string
	mark           endMark
	isLast         bool
	err            error
}

// PrepareSync applies the limits, records the progress, and returns the job that makes all
// earlier writes durable and then deletes the files that are no longer kept.
func (s *Spool) PrepareSync(now time.Duration) *SyncJob {
	s.uptime = now + s.uptimeOffset
	job := &SyncJob{directory: s.directory, backlog: &s.backlog}
	job.err = s.enforceRetention()
	job.obsoleteNames, s.obsoleteNames = slices.Concat(s.evictAtSync(), s.pruneShifts(), s.obsoleteNames), nil
	job.err = errors.Join(job.err, s.writeShiftFiles())
	s.pruneRefusedRows()
	if job.hasProgress = s.progressChanged; job.hasProgress {
		err := s.writeProgress()
		s.progressChanged = err != nil
		job.active, job.err = s.getOpenFile(), errors.Join(job.err, err)
	}
	job.sealed, job.hasCreatedFile = s.sealedFiles, s.hasCreatedFile
	s.sealedFiles, s.hasCreatedFile = nil, false
	job.mark = s.newEndMark()
	if f := s.repeats; f != nil {
		job.digestSets, job.obsoleteNames = f.unstored, append(job.obsoleteNames, f.obsoleteNames...)
		f.unstored, f.obsoleteNames = nil, nil
	}
	return job
}

// Run returns the errors of PrepareSync, such as ErrFull, and its own.
func (j *SyncJob) Run() error {
	backlog := j.backlog
	backlog.digestSets = append(backlog.digestSets, j.digestSets...)
	backlog.obsoleteNames = append(backlog.obsoleteNames, j.obsoleteNames...)
	backlog.needsDirectorySync = backlog.needsDirectorySync || j.hasCreatedFile
	err := j.syncFiles()
	// A digest must not survive a power loss that its row does not.
	if err == nil {
		err = backlog.storeDigests(j.directory)
	}
	err = errors.Join(err, backlog.syncDirectory(j.directory))
	if len(backlog.unsyncedNames) == 0 {
		backlog.syncedEnd = j.mark.endIndex
	}
	// The mark follows the sync, so that it is ahead of the log only if rows are really missing.
	if j.hasProgress || j.isLast || backlog.needsMarkSync {
		j.mark.hasFailedWrite, j.mark.syncedEnd = j.mark.hasFailedWrite || err != nil, backlog.syncedEnd
		markErr := j.mark.store(j.directory, j.isLast || j.mark.hasFailedWrite || backlog.needsMarkSync)
		backlog.needsMarkSync, err = markErr != nil, errors.Join(err, markErr)
	}
	// Deleting after the sync keeps a recovery from finding pending rows whose file is gone.
	// Deleting in spite of an error lets a full disk recover.
	err = errors.Join(err, backlog.removeFiles(j.directory))
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrWrite, err)
	}
	return errors.Join(j.err, err)
}

func (j *SyncJob) syncFiles() error {
	err := j.backlog.rewriteFiles(j.directory)
	for _, sealed := range j.sealed {
		err = errors.Join(err, j.backlog.syncFile(sealed), sealed.Close())
	}
	if j.active.File != nil {
		err = errors.Join(err, j.backlog.syncFile(j.active))
	}
	return err
}

func (b *syncBacklog) syncFile(target openFile) error {
	err := target.Sync()
	if err != nil && !slices.Contains(b.unsyncedNames, target.name) {
		b.unsyncedNames = append(b.unsyncedNames, target.name)
	}
	return err
}

// rewriteFiles writes the content of the unsynced files again, which makes their pages dirty, and syncs them.
func (b *syncBacklog) rewriteFiles(directory Directory) error {
	if len(b.unsyncedNames) == 0 {
		return nil
	}
	sizes, result := directory.List()
	if result != nil {
		return result
	}
	b.unsyncedNames = slices.DeleteFunc(b.unsyncedNames, func(name string) bool {
		err := rewriteFile(directory, name, sizes[name])
		result = errors.Join(result, err)
		return err == nil
	})
	return result
}

func rewriteFile(directory Directory, name string, size int64) error {
	if size == 0 {
		return nil
	}
	content := scanner{directory: directory, file: &file{name: name, size: size}, isStrict: true}
	data, err := content.peek(int(size))
	// An unreadable block is in no cache, so no attempt could write it again.
	if err == nil || isMediumError(err) {
		err = directory.Overwrite(name, data, true)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil // The file was evicted meanwhile.
	}
	return err
}

func (b *syncBacklog) storeDigests(directory Directory) error {
	for len(b.digestSets) > 0 {
		if set := b.digestSets[0]; !set.isObsolete.Load() {
			b.needsDirectorySync = true
			if err := set.storeRecord(directory); err != nil {
				return err
			}
		}
		b.digestSets = b.digestSets[1:]
	}
	return nil
}

func (b *syncBacklog) syncDirectory(directory Directory) error {
	if !b.needsDirectorySync {
		return nil
	}
	err := directory.Sync()
	b.needsDirectorySync = err != nil
	return err
}

func (b *syncBacklog) removeFiles(directory Directory) (result error) {
	b.obsoleteNames = slices.DeleteFunc(b.obsoleteNames, func(name string) bool {
		err := removeFile(directory, name)
		result = errors.Join(result, err)
		return err == nil
	})
	return result
}

func removeFile(directory Directory, name string) error {
	if err := directory.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Close syncs and closes the spool. No SyncJob may be running.
func (s *Spool) Close(now time.Duration) error {
	return errors.Join(s.prepareLastSync(now).Run(), s.closeWriter())
}

// CloseWithoutSync is Close, but leaves the slow part to the first SyncJob after the next Open, as a crash does.
func (s *Spool) CloseWithoutSync(now time.Duration) error {
	job := s.prepareLastSync(now)
	job.mark.syncedEnd = s.backlog.syncedEnd
	err := errors.Join(job.err, job.mark.store(s.directory, false))
	for _, sealed := range job.sealed {
		err = errors.Join(err, sealed.Close())
	}
	return errors.Join(err, s.closeWriter())
}

func (s *Spool) prepareLastSync(now time.Duration) *SyncJob {
	s.progressChanged = s.progressChanged || s.liveLimitMs != s.newestLiveMs
	s.liveLimitMs = s.newestLiveMs
	job := s.PrepareSync(now)
	job.isLast, job.mark.isClosed = true, !s.run.hasUnrecordedRestart
	return job
}

func (s *Spool) closeWriter() error {
	if s.writer == nil {
		return nil
	}
	return s.writer.Close()
}

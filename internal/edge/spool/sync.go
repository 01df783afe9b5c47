package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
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
	// syncedEnd is the EndMark.synced_end of the last job.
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
	mark           *spoolpb.EndMark
	isLast         bool
	err            error
}

// PrepareSync applies the limits, records the progress, and returns the job that makes all
// earlier writes durable and then deletes the files that are no longer kept.
func (s *Spool) PrepareSync(now time.Duration) *SyncJob {
	s.log.uptime = now + s.start.uptimeOffset
	job := &SyncJob{directory: s.log.directory, backlog: &s.backlog}
	job.err = s.enforceRetention()
	s.releaseUnwrittenRows()
	job.obsoleteNames = slices.Concat(s.evictAtSync(), s.shifts.prune(s.log.files[0].rows.Start), s.log.obsoleteNames)
	s.log.obsoleteNames = nil
	job.err = errors.Join(job.err, s.writeShiftFiles())
	if job.hasProgress = s.isModified; job.hasProgress {
		err := s.writeProgress()
		s.isModified = err != nil
		job.active, job.err = s.log.getOpenFile(), errors.Join(job.err, err)
	}
	job.sealed, job.hasCreatedFile = s.log.sealedFiles, s.log.hasCreatedFile
	s.log.sealedFiles, s.log.hasCreatedFile = nil, false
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
		backlog.syncedEnd = j.mark.EndIndex
	}
	// The mark follows the sync, so that it is ahead of the log only if rows are really missing.
	if j.hasProgress || j.isLast || backlog.needsMarkSync {
		j.mark.HasFailedWrite, j.mark.SyncedEnd = j.mark.HasFailedWrite || err != nil, backlog.syncedEnd
		markErr := storeEndMark(j.directory, j.mark, j.isLast || j.mark.HasFailedWrite || backlog.needsMarkSync)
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

// rewriteFile skips each unreadable block, which is in no cache, so that no attempt could write it again.
func rewriteFile(directory Directory, name string, size int64) error {
	for offset := int64(0); offset < size; {
		content := scanner{directory: directory, file: &file{name: name, size: size}, offset: offset, isStrict: true}
		data, err := content.peek(int(size - offset))
		if err == nil || isMediumError(err) {
			err = directory.Overwrite(name, data, offset, true)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // The file was evicted meanwhile.
		} else if err != nil {
			return err
		}
		offset = (offset+int64(len(data)))/blockSize*blockSize + blockSize
	}
	return nil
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
	s.isModified = s.isModified || s.live.limitMs != s.live.newestMs
	s.live.limitMs = s.live.newestMs
	job := s.PrepareSync(now)
	job.isLast, job.mark.IsClosed = true, !s.start.isRestartUnrecorded
	job.mark.CloseId = s.createCloseStamp()
	err := job.Run()
	if s.log.writer != nil {
		err = errors.Join(err, s.log.writer.Close())
	}
	return err
}

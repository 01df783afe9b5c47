package spool

import (
	"errors"
	"fmt"
	"time"
)

// SyncJob is the slow part of a sync. It may run while the Spool is in use, but jobs run one at
// a time, in the order in which they were prepared.
type SyncJob struct {
	directory Directory
	// active is nil if nothing was written since the last job.
	active        File
	sealed        []File
	digestSets    []*digestSet
	syncDirectory bool
	obsoleteNames []string
	err           error
}

// PrepareSync applies the retention, records the progress, and returns the job that makes all
// earlier writes durable and then deletes the files that are no longer needed.
func (s *Spool) PrepareSync(now time.Duration) *SyncJob {
	s.uptime = now + s.uptimeOffset
	job := &SyncJob{directory: s.directory, sealed: s.sealedWriters, syncDirectory: s.created, err: s.enforceRetention()}
	s.sealedWriters, s.created = nil, false
	if s.progressChanged {
		s.buffer = s.appendProgress(s.buffer[:0])
		err := s.writeBuffer()
		s.progressChanged = err != nil
		job.active, job.obsoleteNames, job.err = s.writer, s.detachSavedFiles(), errors.Join(job.err, err)
	}
	if f := s.repeats; f != nil {
		job.digestSets, job.obsoleteNames = f.unstored, append(job.obsoleteNames, f.obsoleteNames...)
		f.unstored, f.obsoleteNames = nil, nil
	}
	return job
}

// Run returns the errors of PrepareSync, such as ErrFull, and its own.
func (j *SyncJob) Run() error {
	var err error
	for _, sealed := range j.sealed {
		err = errors.Join(err, sealed.Sync(), sealed.Close())
	}
	if j.active != nil {
		err = errors.Join(err, j.active.Sync())
	}
	// A digest must not survive a power loss that its row does not.
	for index := 0; index < len(j.digestSets) && err == nil; index++ {
		err = j.digestSets[index].storeRecord(j.directory)
	}
	if j.syncDirectory || len(j.digestSets) > 0 {
		err = errors.Join(err, j.directory.Sync())
	}
	// Deleting after the sync keeps a recovery from finding pending rows whose file is gone.
	// Deleting in spite of an error lets a full disk recover.
	if err = errors.Join(err, removeFiles(j.directory, j.obsoleteNames)); err != nil {
		err = fmt.Errorf("%w: %w", ErrWrite, err)
	}
	return errors.Join(j.err, err)
}

// Close syncs and closes the spool. No SyncJob may be running.
func (s *Spool) Close(now time.Duration) error {
	return errors.Join(s.PrepareSync(now).Run(), s.writer.Close())
}

package spool

import (
	"fmt"

	"twinsync.example/twinsync/internal/schema"
)

// retryWrite calls write until it succeeds. On a full disk, saved rows make way for it.
func (s *Spool) retryWrite(write func() error) error {
	s.isModified = true
	err := write()
	for s.releaseSpace(err) {
		err = write()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrWrite, err)
	}
	return nil
}

// writeBuffer appends s.buffer to the active file.
func (s *Spool) writeBuffer() error {
	if s.log.writer == nil {
		if err := s.writeHeader(); err != nil {
			return err
		}
	}
	return s.retryWrite(func() error { return s.log.appendBytes(s.log.writer, s.buffer) })
}

func (s *Spool) writeProgress() error {
	s.buffer, s.live.storedLimitMs = s.appendProgress(s.buffer[:0]), s.live.limitMs
	return s.writeBuffer()
}

// startFile assigns later rows to a new file, even if the disk refuses it.
func (s *Spool) startFile(info fileInfo, rowSchema *schema.Schema) error {
	s.repeats.sealDigests()
	s.log.activateFile(s.log.newFile(info, rowSchema))
	if err := s.writeHeader(); err != nil {
		return err
	}
	return s.reserveRowSpace()
}

// rotateFile starts a new active file like the present one, which stays if the disk refuses to create another.
func (s *Spool) rotateFile() error {
	next := s.log.newFile(s.log.getActiveFile().fileInfo, s.Schema())
	var empty File
	if err := s.retryWrite(func() (err error) {
		empty, err = s.log.directory.Create(next.name)
		return err
	}); err != nil {
		return err
	}
	_ = empty.Close() // Nothing was written.
	// The next header has the file's extents too, so an error costs only a copy.
	_ = s.writeProgress()
	s.repeats.sealDigests()
	s.log.activateFile(next)
	s.newest.store(s.start.firstIndex, s.live.newestMs)
	return s.writeHeader()
}

// writeHeader begins the active file with the records that describe the spool without any older file.
func (s *Spool) writeHeader() error {
	records := s.appendProgress(s.log.appendHeader(nil))
	err := s.retryWrite(func() error { return s.log.createActiveFile(records) })
	s.start.isRestartUnrecorded = s.start.isRestartUnrecorded && err != nil
	return err
}

// SetSchema gives later rows another channel list. The error is one of Append: the list applies in spite of it.
func (s *Spool) SetSchema(rowSchema *schema.Schema) error {
	info := s.log.getActiveFile().fileInfo
	info.earlierLists, info.listStart = s.log.getActiveFile().listChanges(), s.log.endIndex
	s.newest.setSchema(rowSchema)
	err := s.startFile(info, rowSchema)
	s.repeats.setSchema(rowSchema)
	return err
}

// SetOptions takes over the limits and SkipRepeats of options. The limits apply from the next write or sync on.
func (s *Spool) SetOptions(options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	options = options.withDefaults()
	switch {
	case !options.SkipRepeats:
		s.repeats = nil
	case s.repeats != nil:
		s.repeats.maxSpoolBytes = options.MaxBytes
	default:
		sizes, err := s.log.directory.List()
		if err == nil {
			s.repeats, err = loadRepeatFilter(&s.log, s.Schema(), sizes, options.MaxBytes)
		}
		if err != nil {
			return fmt.Errorf("read the digests of the spool: %w", err)
		}
	}
	s.options.Retention, s.options.MaxBytes = options.Retention, options.MaxBytes
	s.options.SavedMaxBytes = options.SavedMaxBytes
	return nil
}

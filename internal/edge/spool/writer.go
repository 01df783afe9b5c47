package spool

import (
	"errors"
	"fmt"

	"twinsync.example/twinsync/internal/base/rangeset"
)

// retryWrite calls write until it succeeds. On a full disk, saved rows make way for it.
func (s *Spool) retryWrite(write func() error) error {
	s.progressChanged = true
	err := write()
	for s.releaseSpace(err) {
		err = write()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrWrite, err)
	}
	return nil
}

// appendBytes appends data to writer, which is the active file.
func (s *Spool) appendBytes(writer File, data []byte) error {
	count, err := writer.Write(data)
	s.getActiveFile().size += int64(count)
	s.sizeBytes += int64(count)
	return err
}

// writeBuffer appends s.buffer to the active file.
func (s *Spool) writeBuffer() error {
	if s.writer == nil {
		if err := s.writeHeader(); err != nil {
			return err
		}
	}
	return s.retryWrite(func() error { return s.appendBytes(s.writer, s.buffer) })
}

func (s *Spool) writeProgress() error {
	s.buffer, s.storedLiveLimitMs = s.appendProgress(s.buffer[:0]), s.liveLimitMs
	return s.writeBuffer()
}

// newFile describes the file that follows the active one.
func (s *Spool) newFile() *file {
	next := &file{
		rows: rangeset.Range{Start: s.endIndex, End: s.endIndex}, schema: s.schema, scope: s.scope,
		bootCount: s.identity.BootCount, createdAt: s.uptime, previousTimeMs: s.previousTimeMs,
		lastTimeMs: s.previousTimeMs, bootNonce: s.boot.Nonce, cleanFromCount: s.cleanFromCount,
	}
	if len(s.files) > 0 {
		next.number = s.getActiveFile().number + 1
	}
	next.name = fmt.Sprintf(fileNameFormat, next.number, next.rows.Start, s.schema.Hash[:])
	return next
}

// activateFile seals the active file, and assigns later rows to next.
func (s *Spool) activateFile(next *file) {
	s.sealDigests()
	s.SealRefusedRows() // A full spool drops whole files.
	if len(s.files) > 0 {
		s.getActiveFile().sealedAt = s.uptime
	}
	if s.writer != nil {
		s.sealedFiles = append(s.sealedFiles, s.getOpenFile())
	}
	s.files, s.writer, s.fileScope = append(s.files, next), nil, next.scope
}

// rotateFile starts a new active file of the same scope. If the disk refuses to create one, the present file stays.
func (s *Spool) rotateFile() error {
	next := s.newFile()
	var empty File
	if err := s.retryWrite(func() (err error) {
		empty, err = s.directory.Create(next.name)
		return err
	}); err != nil {
		return err
	}
	_ = empty.Close() // Nothing was written.
	s.activateFile(next)
	s.storeNewestTimes()
	return s.writeHeader()
}

// writeHeader creates or truncates the active file, and writes the records that describe the spool without any older
// file. A row cannot be read without them, so the file has no writer until they are complete.
func (s *Spool) writeHeader() error {
	active := s.getActiveFile()
	first := header{
		Identity: s.identity, scope: active.scope, createdAt: active.createdAt, previousTimeMs: active.previousTimeMs,
		encodedSchema: s.schema.Append(nil),
	}
	records := s.appendProgress(first.append(nil))
	return s.retryWrite(func() error {
		writer, err := s.directory.Create(active.name)
		if err != nil {
			return err
		}
		s.sizeBytes, active.size = s.sizeBytes-active.size, 0
		if err := s.appendBytes(writer, records); err != nil {
			return errors.Join(err, writer.Close())
		}
		s.writer, s.hasCreatedFile, s.run.hasUnrecordedRestart = writer, true, false
		return nil
	})
}

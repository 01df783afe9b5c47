package spool

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// unreadableTimeout is how long reads of a file must fail before its unreadable blocks count as damage.
const unreadableTimeout = 20 * time.Second

// isMediumError reports whether err, from a read, can mean that the disk has lost the data. File systems use many
// codes for that, so it excludes those that are about the file's size, its name or this process.
func isMediumError(err error) bool {
	return err != nil && !slices.ContainsFunc(
		[]error{io.EOF, fs.ErrNotExist, fs.ErrPermission, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM},
		func(other error) bool { return errors.Is(err, other) })
}

// recordRead notes the result of an attempt to read f without skipping a block.
func (l *rowLog) recordRead(f *file, err error) {
	if !f.isFailing {
		f.failingSince = l.uptime
	}
	// If the end mark is unreadable too, the whole disk is failing, and can return with all of its rows.
	f.isFailing = isMediumError(err) && !isMediumError(probeEndMark(l.directory))
}

func probeEndMark(directory Directory) error {
	_, err := directory.ReadAt(endMarkName, make([]byte, 1), 0)
	return err
}

// hasPersistentError reports whether a Reader may skip the unreadable blocks of f.
func (l *rowLog) hasPersistentError(f *file) bool {
	return f.isFailing && l.uptime-f.failingSince >= unreadableTimeout
}

// reloadHeader replaces what Open had to guess about f, if its header has become readable.
func (l *rowLog) reloadHeader(f *file, isStrict bool) error {
	records := l.newScanner(f)
	records.isStrict = isStrict
	header, err := readHeader(records)
	if err != nil {
		return err
	}
	if f.readErr = nil; header.GetFile() != nil {
		f.fileInfo = decodeFileInfo(header.GetFile())
	}
	if f.schema == nil && header.GetSchema() != nil {
		f.schema, err = schema.Parse(header.GetSchema())
	}
	return err
}

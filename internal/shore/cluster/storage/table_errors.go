package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableFS reports a truncated table or a bad sector, which Pebble returns to the reader without a DataCorruption event.
type tableFS struct {
	vfs.FS
	reportDamage func(error)
}

func (fs *tableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".sst") {
		file = tableFile{File: file, path: path, reportDamage: fs.reportDamage}
	}
	return file, err
}

func (fs *tableFS) Unwrap() vfs.FS { return fs.FS }

type tableFile struct {
	vfs.File
	path         string
	reportDamage func(error)
}

// ReadAt relies on Pebble reading only within the size that the table had when it was opened.
func (f tableFile) ReadAt(data []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(data, offset)
	if count < len(data) && (errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)) {
		f.reportDamage(fmt.Errorf("%s: read %d bytes at offset %d: %w", f.path, len(data), offset, err))
	}
	return count, err
}

// isWriteError reports whether the operating system has failed a write or a sync.
func isWriteError(err error) bool {
	pathErr, hasPath := errors.AsType[*os.PathError](err)
	if hasPath {
		return pathErr.Op == "write" || pathErr.Op == "sync"
	}
	return errors.Is(err, syscall.EIO) // Pebble returns the errors of fdatasync and sync_file_range without a path
}

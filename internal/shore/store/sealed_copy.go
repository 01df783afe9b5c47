package store

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PartBytes is the size of each part of a file that is copied, except the last, which is smaller.
const PartBytes = 1 << 20

// ReadPart returns the part at offset of the file called name, listed or not. It does not verify it.
func (f *SealedFiles) ReadPart(name string, offset int64) ([]byte, error) {
	if err := checkName(name); err != nil {
		return nil, err
	}
	file, err := f.FS.Open(f.getPath(name))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, offset, PartBytes))
	return data, errors.Join(err, file.Close())
}

// WritePart stores what ReadPart has returned on another node. After the last part it verifies the file, which then
// replaces any other called name. Parts are written in order, and those of a file that fails are discarded.
func (f *SealedFiles) WritePart(name string, offset int64, data []byte) (isComplete bool, err error) {
	if err := f.prepareFile(name); err != nil {
		return false, err
	}
	path := f.getPath(name + partialSuffix)
	if offset == 0 {
		if err := f.FS.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, err
		}
	}
	file, err := f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return false, err
	}
	_, err = file.WriteAt(data, offset)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil || len(data) == PartBytes {
		return false, err
	}
	if err := VerifyFile(f.FS, path, name); err != nil {
		return false, errors.Join(fmt.Errorf("the copy is damaged: %w", err), f.FS.Remove(path))
	}
	return true, f.publishFile(name, partialSuffix)
}

// Fetch copies the file called name through readPart, which is ReadPart on another node. It resumes an earlier attempt.
func (f *SealedFiles) Fetch(name string, readPart func(name string, offset int64) ([]byte, error)) error {
	var offset int64
	if info, err := f.FS.Stat(f.getPath(name + partialSuffix)); err == nil {
		offset = info.Size() / PartBytes * PartBytes
	}
	for ; ; offset += PartBytes {
		data, err := readPart(name, offset)
		if err != nil {
			return err
		}
		if isComplete, err := f.WritePart(name, offset, data); isComplete || err != nil {
			return err
		}
	}
}

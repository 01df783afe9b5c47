package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// PartBytes is the size of each part of a file that is copied, except the last, which is smaller.
const PartBytes = 1 << 20

var namePattern = regexp.MustCompile(`^[0-9a-z-]{1,100}\.sst$`)

// SealedDirectory is a directory of sealed files, on a node or in a backup.
type SealedDirectory struct {
	FS vfs.FS
	// Directory and its parent are created with the first file.
	Directory string
	// MinFreeBytes is the disk space below which no file is written.
	MinFreeBytes uint64
	// afterPublish, which may be nil, follows each new file.
	afterPublish func(name string) error
}

func (f *SealedDirectory) getPath(name string) string { return f.FS.PathJoin(f.Directory, name) }

// ListDirectory returns the sorted names in the directory, listed or not.
func (f *SealedDirectory) ListDirectory() ([]string, error) {
	names, err := f.FS.List(f.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// ErrNoSpace means that the disk has less than SealedDirectory.MinFreeBytes free.
var ErrNoSpace = errors.New("the disk has no space for a file of sealed history")

func checkName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%q is not the name of a sealed file", name)
	}
	return nil
}

// checkSpace returns an ErrNoSpace before a write could stop the node.
func (f *SealedDirectory) checkSpace() error {
	// A file system in memory has no usage.
	if usage, err := f.FS.GetDiskUsage(f.Directory); err == nil && usage.AvailBytes < f.MinFreeBytes {
		return fmt.Errorf("%w: %d MiB are free, and at least %d are needed", ErrNoSpace, usage.AvailBytes>>20,
			f.MinFreeBytes>>20)
	}
	return nil
}

// prepareFile precedes the creation of the file called name.
func (f *SealedDirectory) prepareFile(name string) error {
	if err := errors.Join(checkName(name), f.FS.MkdirAll(f.Directory, 0o700)); err != nil {
		return err
	}
	return f.checkSpace()
}

// publishFile gives the synced and verified file at path its final name, durably.
func (f *SealedDirectory) publishFile(path, name string) error {
	parent := f.FS.PathDir(f.Directory)
	err := f.FS.Rename(path, f.getPath(name))
	for _, directory := range []string{f.Directory, parent, f.FS.PathDir(parent)} {
		err = errors.Join(err, SyncDirectory(f.FS, directory))
	}
	if err != nil || f.afterPublish == nil {
		return err
	}
	return f.afterPublish(name)
}

// ReadPart returns the part at offset of the file called name, listed or not. It does not verify it.
func (f *SealedDirectory) ReadPart(name string, offset int64) ([]byte, error) {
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
func (f *SealedDirectory) WritePart(name string, offset int64, data []byte) (isComplete bool, err error) {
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
	return true, f.publishFile(path, name)
}

// Fetch copies the file called name through readPart, which is ReadPart on another node. It resumes an earlier attempt.
func (f *SealedDirectory) Fetch(name string, readPart func(name string, offset int64) ([]byte, error)) error {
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

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/base/atomicfile"
)

// Directory is the file system as the spool uses it: one flat directory. A SyncJob calls its
// methods concurrently with the Spool.
type Directory interface {
	// List returns the size of each file by name.
	List() (map[string]int64, error)
	// Create creates or truncates a file.
	Create(name string) (File, error)
	// ReadAt reads from the named file as io.ReaderAt does.
	ReadAt(name string, buffer []byte, offset int64) (int, error)
	// Overwrite writes data at offset in an existing file, and syncs the file if isSynced.
	Overwrite(name string, data []byte, offset int64, isSynced bool) error
	// GetFileID returns a number that differs for each copy of the named file, also one that has replaced it.
	GetFileID(name string) (uint64, error)
	// IsNearlyFull reports whether other users of the file system are about to lack space.
	IsNearlyFull() bool
	Remove(name string) error
	// Sync makes created files durable.
	Sync() error
}

// File is a file that is open for appending. Sync runs concurrently with Write.
type File interface {
	io.WriteCloser
	Sync() error
}

// Saved rows leave reservedShare of the file system free, or maxReservedBytes if that is less.
const (
	reservedShare    = 0.1
	maxReservedBytes = 2 << 30
)

// DiskDirectory is a Directory that its process holds exclusively.
type DiskDirectory struct {
	handle *os.File
}

// OpenDiskDirectory creates the directory at path if necessary and locks it until Close.
func OpenDiskDirectory(path string) (*DiskDirectory, error) {
	if err := atomicfile.CreateDirectory(path); err != nil {
		return nil, err
	}
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(handle.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which another running device may be using: %w", path, err),
			handle.Close())
	}
	directory := &DiskDirectory{handle: handle}
	_ = disableCopyOnWrite(directory.getPath(endMarkName)) // Each sync reports a mark that cannot be written.
	return directory, nil
}

func (d *DiskDirectory) getPath(name string) string { return filepath.Join(d.handle.Name(), name) }

// List implements Directory.
func (d *DiskDirectory) List() (map[string]int64, error) {
	entries, err := os.ReadDir(d.handle.Name())
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(entries))
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		sizes[entry.Name()] = info.Size()
	}
	return sizes, nil
}

// Create implements Directory.
func (d *DiskDirectory) Create(name string) (File, error) {
	return os.OpenFile(d.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
}

// ReadAt implements Directory.
func (d *DiskDirectory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	return file.ReadAt(buffer, offset)
}

// Overwrite implements Directory.
func (d *DiskDirectory) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if offset == 0 { // A test blocks a sync with a FIFO, which has no offsets.
		_, err = file.Write(data)
	} else {
		_, err = file.WriteAt(data, offset)
	}
	if err == nil && isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// GetFileID implements Directory. No copy can keep the change time, and a mounted snapshot has another device number.
func (d *DiskDirectory) GetFileID(name string) (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(d.getPath(name), &status)
	return xxhash.Sum64(fmt.Appendln(nil, status.Dev, status.Ino, status.Ctim.Nano())), err
}

// IsNearlyFull implements Directory.
func (d *DiskDirectory) IsNearlyFull() bool {
	var usage syscall.Statfs_t
	if err := syscall.Statfs(d.handle.Name(), &usage); err != nil {
		return false
	}
	blockSize := float64(usage.Bsize)
	return float64(usage.Bavail)*blockSize < min(float64(usage.Blocks)*blockSize*reservedShare, maxReservedBytes)
}

// Remove implements Directory.
func (d *DiskDirectory) Remove(name string) error { return os.Remove(d.getPath(name)) }

// Sync implements Directory.
func (d *DiskDirectory) Sync() error { return d.handle.Sync() }

// Close releases the lock.
func (d *DiskDirectory) Close() error { return d.handle.Close() }

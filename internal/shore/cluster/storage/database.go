package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// openDatabase locks, validates and opens the Pebble database in path. Close releases what it has acquired.
func (d *Disk) openDatabase(path string) (err error) {
	if d.lock, err = pebble.LockDirectory(path, d.fs); err != nil {
		return fmt.Errorf("lock %s (no other process may be using it): %w", path, err)
	}
	// This fails for a format of a later release, which is no damage.
	description, err := pebble.Peek(path, d.fs)
	if err != nil {
		return err
	}
	var markerValue string
	if d.manifestMarker, markerValue, err = atomicfs.LocateMarker(d.fs, path, manifestLengthMarker); err != nil {
		return err
	}
	err = errors.Join(d.manifestMarker.RemoveObsolete(), checkManifest(d.fs, path, description, markerValue))
	if err == nil {
		d.pebbleOptions.FS, d.pebbleOptions.Lock = manifestFS{d.fs, d.manifestMarker}, d.lock
		d.db, err = pebble.Open(path, d.pebbleOptions)
	}
	// Pebble marks only some damage as corruption: not a missing or truncated table, for example. What the operating
	// system has not refused is a fault of the files' contents.
	if errno, isRefused := errors.AsType[syscall.Errno](err); err != nil && (!isRefused || errno == syscall.ENOENT) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}

// closeDatabase undoes openDatabase, also one that has failed.
func (d *Disk) closeDatabase() (err error) {
	if d.db != nil {
		err = d.db.Close()
	}
	if d.manifestMarker != nil {
		err = errors.Join(err, d.manifestMarker.Close())
	}
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

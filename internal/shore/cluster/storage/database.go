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
	if d.syncedLogs, err = openSyncedLogs(d.fs, path); err != nil {
		return err
	}
	var firstUnflushed uint64
	err = errors.Join(d.manifestMarker.RemoveObsolete(), checkManifest(d.fs, path, description, markerValue,
		func(edit []byte) { firstUnflushed = max(firstUnflushed, parseFirstUnflushedLog(edit)) }))
	if err == nil {
		err = d.syncedLogs.checkLogs(path, firstUnflushed)
	}
	if err == nil {
		d.pebbleOptions.FS = &tableFS{manifestFS{d.syncedLogs, d.manifestMarker}, d.reportDamage}
		d.pebbleOptions.Lock = d.lock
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
	if d.syncedLogs != nil {
		err = errors.Join(err, d.syncedLogs.file.Close())
	}
	if d.manifestMarker != nil {
		err = errors.Join(err, d.manifestMarker.Close())
	}
	if d.lock != nil {
		err = errors.Join(err, d.lock.Close())
	}
	return err
}

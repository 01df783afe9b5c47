package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/shore/store"
)

// The entries of a data directory.
const (
	databaseName  = "db"
	snapshotsName = "snapshots"
	sealedName    = "sealed"
	// damageMarkerName exists from the detection of a damaged database until Quarantine.
	damageMarkerName = "DAMAGED"
	quarantinePrefix = "damaged-"
	// unusedMarkerName exists from the creation of the first database until just before it holds a site's data. It
	// proves that a database that was set aside held none.
	unusedMarkerName = "UNUSED"
)

// reportDamage logs cause, leaves the marker for the next start, and returns an ErrDamaged.
func reportDamage(options Options, cause error) error {
	err := fmt.Errorf("the database in %s is %w: %w; the next start sets it aside and copies the peers' data",
		options.Directory, ErrDamaged, cause)
	options.Logger.Error("the database is damaged", "data_dir", options.Directory, "error", cause.Error())
	// The marker needs no sync: without it, the next read of the damaged data reports it again.
	file, markErr := options.FS.Create(options.FS.PathJoin(options.Directory, damageMarkerName),
		vfs.WriteCategoryUnspecified)
	if markErr == nil {
		_, markErr = fmt.Fprintln(file, cause)
		markErr = errors.Join(markErr, file.Close())
	}
	return errors.Join(err, markErr)
}

func exists(fs vfs.FS, directory, name string) bool {
	_, err := fs.Stat(fs.PathJoin(directory, name))
	return err == nil
}

// checkDamageMarker returns an ErrDamaged if an earlier process has found the database damaged.
func checkDamageMarker(options Options) error {
	if !exists(options.FS, options.Directory, damageMarkerName) {
		return nil
	}
	return fmt.Errorf("the database in %s is %w; the file %s there has the cause, and removing it overrides this check",
		options.Directory, ErrDamaged, damageMarkerName)
}

// Quarantine moves a damaged database and its files to a new subdirectory of directory, and
// returns its path. It deletes nothing, because the peers may be damaged too. The marker moves
// last, so a call after a crash continues the work.
func Quarantine(fs vfs.FS, directory string) (path string, err error) {
	for number := 1; path == "" || exists(fs, path, damageMarkerName); number++ {
		path = fs.PathJoin(directory, fmt.Sprint(quarantinePrefix, number))
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return "", err
	}
	for _, name := range []string{databaseName, snapshotsName, sealedName, damageMarkerName} {
		err := fs.Rename(fs.PathJoin(directory, name), fs.PathJoin(path, name))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return "", err
		}
		if err := errors.Join(store.SyncDirectory(fs, path), store.SyncDirectory(fs, directory)); err != nil {
			return "", err
		}
	}
	return path, nil
}

func hasQuarantine(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(directory)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, quarantinePrefix) }), err
}

// createUnusedMarker ignores errors, because a missing marker claims nothing.
func (d *Disk) createUnusedMarker() {
	file, err := d.fs.Create(d.fs.PathJoin(d.directory, unusedMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_ = errors.Join(file.Close(), store.SyncDirectory(d.fs, d.directory))
	}
}

func (d *Disk) removeUnusedMarker() error {
	if err := d.fs.Remove(d.fs.PathJoin(d.directory, unusedMarkerName)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return store.SyncDirectory(d.fs, d.directory)
}

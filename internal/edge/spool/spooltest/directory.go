// Package spooltest runs a spool on one of Pebble's file systems, whose in-memory variant
// simulates power loss. It is separate so that devices do not link Pebble.
package spooltest

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/edge/spool"
)

type directory struct {
	fs   vfs.FS
	path string
}

// NewDirectory returns the directory at path, which is the root ("") or exists durably.
func NewDirectory(fs vfs.FS, path string) spool.Directory { return directory{fs: fs, path: path} }

func (d directory) List() (map[string]int64, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return nil, err
	}
	sizes := make(map[string]int64, len(names))
	for _, name := range names {
		info, err := d.fs.Stat(d.fs.PathJoin(d.path, name))
		if err != nil {
			return nil, err
		}
		sizes[name] = info.Size()
	}
	return sizes, nil
}

func (d directory) Create(name string) (spool.File, error) {
	return d.fs.Create(d.fs.PathJoin(d.path, name), vfs.WriteCategoryUnspecified)
}

func (d directory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	file, err := d.fs.Open(d.fs.PathJoin(d.path, name))
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	return file.ReadAt(buffer, offset)
}

func (d directory) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	path := d.fs.PathJoin(d.path, name)
	if _, err := d.fs.Stat(path); err != nil {
		return err
	}
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	if err == nil && isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (d directory) GetFileID(name string) (uint64, error) {
	_, err := d.fs.Stat(d.fs.PathJoin(d.path, name))
	return 0, err
}

func (d directory) IsNearlyFull() bool { return false }

func (d directory) Remove(name string) error { return d.fs.Remove(d.fs.PathJoin(d.path, name)) }

func (d directory) Sync() error {
	handle, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}

package deterministic

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/edge/spool"
)

// spoolDirectory is a spool.Directory in memory. Its files are append-only, so the synced content
// is a prefix and needs no second copy: an hour's outage of 600 devices spools 15 GB.
type spoolDirectory struct {
	// syncedFiles holds the directory's entries as of its last Sync.
	files, syncedFiles map[string]*spoolFile
}

type spoolFile struct {
	data       []byte
	syncedSize int
}

func newSpoolDirectory() *spoolDirectory { return &spoolDirectory{files: map[string]*spoolFile{}} }

// copySynced returns what a power loss would leave of the directory now.
func (d *spoolDirectory) copySynced() *spoolDirectory {
	clone := newSpoolDirectory()
	for name, file := range d.syncedFiles {
		clone.files[name] = &spoolFile{data: slices.Clip(file.data[:file.syncedSize]), syncedSize: file.syncedSize}
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

func (d *spoolDirectory) List() (map[string]int64, error) {
	sizes := make(map[string]int64, len(d.files))
	for name, file := range d.files {
		sizes[name] = int64(len(file.data))
	}
	return sizes, nil
}

func (d *spoolDirectory) Create(name string) (spool.File, error) {
	d.files[name] = &spoolFile{}
	return d.files[name], nil
}

func (d *spoolDirectory) ReadAt(name string, buffer []byte, offset int64) (int, error) {
	file, found := d.files[name]
	if !found {
		return 0, fs.ErrNotExist
	}
	return bytes.NewReader(file.data).ReadAt(buffer, offset)
}

// Overwrite changes the synced content too, as the kernel's writeback can at any time.
func (d *spoolDirectory) Overwrite(name string, data []byte, isSynced bool) error {
	file, found := d.files[name]
	if !found {
		return fs.ErrNotExist
	}
	// The copy of an earlier disk state can share the old bytes.
	file.data = slices.Concat(data, file.data[min(len(data), len(file.data)):])
	if isSynced || file.syncedSize == 0 {
		return file.Sync()
	}
	return nil
}

func (d *spoolDirectory) IsNearlyFull() bool { return false }

func (d *spoolDirectory) Remove(name string) error {
	delete(d.files, name)
	return nil
}

func (d *spoolDirectory) Sync() error {
	d.syncedFiles = maps.Clone(d.files)
	return nil
}

func (f *spoolFile) Write(data []byte) (int, error) {
	f.data = append(f.data, data...)
	return len(data), nil
}

func (f *spoolFile) Sync() error {
	f.syncedSize = len(f.data)
	return nil
}

// Close frees the capacity that append has reserved.
func (f *spoolFile) Close() error {
	f.data = bytes.Clone(f.data)
	return nil
}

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
	// lastWrite is the range of the last consecutive appends to one file since it was reset, after any header.
	lastWrite fileRange
	// rows locates the rows in the files, if the scenario has a disk fault.
	rows []spooledRow
}

// fileRange holds the bytes of a file from start, inclusive, to end, exclusive.
type fileRange struct {
	name       string
	start, end int
}

type spoolFile struct {
	directory       *spoolDirectory
	name            string
	data            []byte
	syncedSize      int
	isHeaderDamaged bool
}

func newSpoolDirectory() *spoolDirectory { return &spoolDirectory{files: map[string]*spoolFile{}} }

// copySynced returns what a power loss would leave of the directory now.
func (d *spoolDirectory) copySynced() *spoolDirectory {
	clone := newSpoolDirectory()
	for name, file := range d.syncedFiles {
		clone.files[name] = &spoolFile{
			directory: clone, name: name, data: slices.Clip(file.data[:file.syncedSize]), syncedSize: file.syncedSize,
			isHeaderDamaged: file.isHeaderDamaged,
		}
	}
	clone.rows = slices.DeleteFunc(slices.Clone(d.rows), func(row spooledRow) bool {
		return clone.files[row.name] == nil || row.end > clone.files[row.name].syncedSize
	})
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

// copyWritten returns a directory with the present content of all files.
func (d *spoolDirectory) copyWritten() *spoolDirectory {
	clone := newSpoolDirectory()
	for name, file := range d.files {
		clone.files[name] = &spoolFile{directory: clone, name: name, data: slices.Clip(file.data)}
	}
	return clone
}

// listRows returns the rows in the file called name.
func (d *spoolDirectory) listRows(name string) []spooledRow {
	return slices.DeleteFunc(slices.Clone(d.rows), func(row spooledRow) bool { return row.name != name })
}

// hasRow reports whether d.rows has the row of the workload time workloadMs.
func (d *spoolDirectory) hasRow(workloadMs int64) bool {
	return slices.ContainsFunc(d.rows, func(row spooledRow) bool { return row.workloadMs == workloadMs })
}

// invertByte copies the file, because the copy of an earlier disk state can share its bytes.
func (d *spoolDirectory) invertByte(name string, offset int) {
	file := d.files[name]
	file.data = bytes.Clone(file.data)
	file.data[offset] ^= 0xff
}

func (d *spoolDirectory) List() (map[string]int64, error) {
	sizes := make(map[string]int64, len(d.files))
	for name, file := range d.files {
		sizes[name] = int64(len(file.data))
	}
	return sizes, nil
}

func (d *spoolDirectory) Create(name string) (spool.File, error) {
	d.files[name] = &spoolFile{directory: d, name: name}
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
func (d *spoolDirectory) Overwrite(name string, data []byte, offset int64, isSynced bool) error {
	file, found := d.files[name]
	if !found {
		return fs.ErrNotExist
	}
	// The copy of an earlier disk state can share the old bytes.
	file.data = slices.Concat(file.data[:offset], data, file.data[min(int(offset)+len(data), len(file.data)):])
	if isSynced || file.syncedSize == 0 {
		return file.Sync()
	}
	return nil
}

// GetFileID is equal for all copies, as in an image of a disk.
func (d *spoolDirectory) GetFileID(name string) (uint64, error) {
	if d.files[name] == nil {
		return 0, fs.ErrNotExist
	}
	return 0, nil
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
	if last := &f.directory.lastWrite; last.name == f.name && last.start > 0 {
		last.end += len(data)
	} else {
		*last = fileRange{f.name, len(f.data), len(f.data) + len(data)}
	}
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

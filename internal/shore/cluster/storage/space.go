package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/store"
)

const (
	// MinFreeBytes stops a node before a write fails, and leaves Pebble the space to reopen.
	MinFreeBytes = 256 << 20
	// minImportFreeBytes ends an import before it stops the node.
	minImportFreeBytes = MinFreeBytes + 32<<20
)

// ErrNoSpace means that the disk cannot hold a copy of a site.
var ErrNoSpace = errors.New("the disk has no space for a copy of the site")

func getStoreSpan(site string) pebble.KeyRange {
	prefix := getSitePrefix(keyStore, site)
	return pebble.KeyRange{Start: prefix, End: store.GetPrefixEnd(prefix)}
}

// EstimateSiteBytes returns the size of site's store and sealed files. It may run on any goroutine.
func (d *Disk) EstimateSiteBytes(site string) (uint64, error) {
	span, files := getStoreSpan(site), d.GetSealedFiles(site)
	byteCount, err := d.db.EstimateDiskUsage(span.Start, span.End)
	names, listErr := files.ListDirectory()
	for _, name := range names {
		// Retention can have unlinked it.
		if info, err := files.FS.Stat(files.FS.PathJoin(files.Directory, name)); err == nil {
			byteCount += uint64(info.Size())
		}
	}
	return byteCount, errors.Join(err, listErr)
}

// CheckSpace returns an ErrNoSpace unless the next chunk fits. Before the first, a store as large as site's must fit.
func (i *Import) CheckSpace(site string) (err error) {
	var storeBytes uint64
	if span := getStoreSpan(site); i.count == 0 {
		if storeBytes, err = i.disk.db.EstimateDiskUsage(span.Start, span.End); err != nil {
			return err
		}
	}
	neededBytes := minImportFreeBytes + storeBytes
	// A file system in memory has no usage.
	if usage, err := i.disk.fs.GetDiskUsage(i.disk.snapshotDirectory); err == nil && usage.AvailBytes < neededBytes {
		return fmt.Errorf("%w: after %d chunks, %d MiB are free and at least %d are needed; "+
			"enlarge the disk, or move any %sN directory away", ErrNoSpace, i.count, usage.AvailBytes>>20,
			neededBytes>>20, quarantinePrefix)
	}
	return nil
}

// DeleteStore frees the space of a discarded log's store, whose reads then fail until InstallStore. It may run on
// any goroutine.
func (l *Log) DeleteStore() error {
	l.DisableStore()
	return l.disk.GetSealedFiles(l.Site).ReplaceStore(func() error {
		return l.disk.db.Excise(context.Background(), getStoreSpan(l.Site))
	})
}

package storage

import (
	"errors"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"twinsync.example/twinsync/internal/shore/store"
)

// minSealedFreeBytes ends the writing of a sealed file before it ends an import.
const minSealedFreeBytes = minImportFreeBytes + 32<<20

func (d *Disk) getSealedDirectory(site string) string {
	return d.fs.PathJoin(d.directory, sealedName, site)
}

// GetDirectory returns Options.Directory.
func (d *Disk) GetDirectory() string { return d.directory }

// GetSealedFiles returns the sealed files of site. It may run on any goroutine.
func (d *Disk) GetSealedFiles(site string) *store.SealedFiles {
	files, found := d.sealedFiles.Load(site)
	if !found {
		files, _ = d.sealedFiles.LoadOrStore(site, store.NewSealedFiles(store.SealedOptions{
			DB: d.db, Prefix: getSitePrefix(keyStore, site),
			SealedDirectory: store.SealedDirectory{
				FS: d.fs, Directory: d.getSealedDirectory(site), MinFreeBytes: minSealedFreeBytes,
			},
			ReadSnapshotIndex: func() (uint64, error) { return d.readSnapshotIndex(site) },
		}))
	}
	return files.(*store.SealedFiles)
}

// readSnapshotIndex returns the index of site's snapshot as of the last write.
func (d *Disk) readSnapshotIndex(site string) (uint64, error) {
	value, closer, err := d.db.Get(getMetadataKey(site))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	metadata, err := parseMetadata(value)
	return metadata.Snapshot.Index, errors.Join(err, closer.Close())
}

// LacksSealedFiles reports whether a file that the store lists is missing or damaged, and not lost on all nodes.
func (l *Log) LacksSealedFiles() bool { return l.disk.GetSealedFiles(l.Site).CountRecoverable() > 0 }

// loadSealedFiles finds the files that each log lacks, and deletes those of the sites without a log.
func (d *Disk) loadSealedFiles() error {
	sites, err := d.fs.List(d.fs.PathJoin(d.directory, sealedName))
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	for _, log := range d.logs {
		err = errors.Join(err, d.GetSealedFiles(log.Site).Refresh())
		sites = slices.DeleteFunc(sites, func(site string) bool { return site == log.Site })
	}
	return errors.Join(err, d.removeSealedFiles(sites))
}

// removeSealedFiles follows the durable deletion of the logs of sites.
func (d *Disk) removeSealedFiles(sites []string) (err error) {
	for _, site := range sites {
		err = errors.Join(err, d.GetSealedFiles(site).RemoveAll())
	}
	return err
}

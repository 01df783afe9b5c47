package cluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/ops/config"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
)

// changeDisk opens the data directory of a stopped node and commits what change does to it.
func changeDisk(directory string, change func(*storage.Disk) error) error {
	disk, err := storage.Open(storage.Options{
		FS: vfs.Default, Directory: directory, MemoryBytes: memtableBytes, Logger: slog.Default(),
		OnFatal: func(err error) { panic(err) },
	})
	if err != nil {
		return err
	}
	err = change(disk)
	if err == nil {
		err = disk.Seal(disk.Clock).Commit()
	}
	return errors.Join(err, disk.Close())
}

// ForceRecovery makes a stopped node's replica of site the source of all other replicas. It is
// for a site that has lost two replicas: what was saved only on those is lost.
func ForceRecovery(directory, site string) error {
	return changeDisk(directory, func(disk *storage.Disk) error {
		log := disk.FindLog(site)
		if log == nil || log.Snapshot.Index == 0 {
			return fmt.Errorf("%s holds no data of site %q", directory, site)
		}
		if err := disk.VerifyState(log.Snapshot.FileID); err != nil {
			return fmt.Errorf("the snapshot of site %q is unusable; use another twin, or a backup: %w", site, err)
		}
		return core.ForceRecovery(log, time.Now().UnixMilli(), rand.Uint32())
	})
}

// RestoreBackup loads a backup into the data directory of the stopped node called name, and
// returns the sites that it restored and skipped. It restores a site only on its first replica in
// topology, so that no site gets two sources, and never over existing data.
func RestoreBackup(
	directory, name string, topology config.Topology, backup io.Reader,
) (restored, skipped []string, err error) {
	err = changeDisk(directory, func(disk *storage.Disk) error {
		imports, err := stageBackup(disk, backup)
		if err != nil {
			return err
		}
		imports = slices.DeleteFunc(imports, func(staged *storage.Import) bool {
			site, found := topology.FindStoredSite(staged.Site)
			if found && site.Replicas[0] == name {
				restored = append(restored, staged.Site)
				return false
			}
			skipped = append(skipped, staged.Site)
			return true
		})
		if len(imports) == 0 {
			return fmt.Errorf(
				"the backup holds the sites %q, and the topology lists %s as the first replica of none of them",
				skipped, name)
		}
		return installBackup(disk, name, imports)
	})
	return restored, skipped, err
}

// stageBackup verifies the whole backup before anything is installed.
func stageBackup(disk *storage.Disk, backup io.Reader) ([]*storage.Import, error) {
	var imports []*storage.Import
	complete := true
	err := readBackup(bufio.NewReader(backup), func(chunk []byte) (err error) {
		if complete {
			imports = append(imports, disk.BeginImport())
		}
		complete, err = imports[len(imports)-1].WriteChunk(chunk)
		if err != nil {
			return fmt.Errorf("load the backup: %w", err)
		}
		return nil
	})
	if err == nil && !complete {
		err = errors.New("the backup is incomplete: it ends inside a site")
	}
	return imports, err
}

func installBackup(disk *storage.Disk, name string, imports []*storage.Import) error {
	for _, staged := range imports {
		if log := disk.FindLog(staged.Site); log != nil && log.Snapshot.Index > 0 {
			return fmt.Errorf("the data directory already holds site %q; restore into a new cluster's empty directory",
				staged.Site)
		}
	}
	for _, staged := range imports {
		if err := staged.Install(); err != nil {
			return fmt.Errorf("install site %q: %w", staged.Site, err)
		}
		log := disk.FindLog(staged.Site)
		if log == nil {
			log = disk.CreateLog(staged.Site)
		}
		core.AdoptBackup(log, name, staged.Snapshot, rand.Uint64())
	}
	return nil
}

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

	"twinsync.example/twinsync/internal/base/clock"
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
		if names := disk.GetSealedFiles(site).ListLacking(); len(names) > 0 {
			slog.Warn("the replica lacks files of sealed history; keep the other twins' data directories, or copy the "+
				"files from a backup directory", "site", site, "files", names)
		}
		return core.ForceRecovery(log, time.Now().UnixMilli(), rand.Uint32())
	})
}

// ChooseSecondVoters follows ForceRecovery, RestoreBackup and ReplaceSite. The node's start would do the same, but a
// copy of the directory from before it could then choose differently, under a later topology.
func ChooseSecondVoters(directory, name string, topology config.Topology) error {
	return changeDisk(directory, func(disk *storage.Disk) error {
		return core.ChooseSecondVoters(disk, name, topology)
	})
}

// RestoreBackup loads a backup into the data directory of the stopped node called name, and
// returns the sites that it restored and skipped. It restores a site only on its first replica in
// topology, so that no site gets two sources, and never over existing data. A site that topology does not list
// is restored on the first node, where it waits to be added again.
func RestoreBackup(
	directory, name string, topology config.Topology, backup Backup,
) (restored, skipped []string, err error) {
	if _, found := topology.FindNode(name); !found {
		return nil, nil, fmt.Errorf("node %q is not in the topology", name)
	}
	err = changeDisk(directory, func(disk *storage.Disk) error {
		imports, err := backup.stage(disk, func(staged string) bool {
			site, found := topology.FindStoredSite(staged)
			switch {
			case isCatalog(staged):
			// Another twin's backup can have restored an unlisted site already.
			case found && site.Replicas[0] == name,
				!found && topology.Nodes[0].Name == name && !hasSiteData(disk, staged):
				restored = append(restored, staged)
			default:
				skipped = append(skipped, staged)
				return false
			}
			return true
		})
		if err != nil {
			return err
		}
		imports, catalogs := splitCatalog(imports)
		if len(imports) == 0 {
			return fmt.Errorf(
				"the backup holds the sites %q, and the topology lists %s as the first replica of none of them",
				skipped, name)
		}
		// The catalog has the replicas of the first site, so it is lost only together with that.
		if len(topology.Sites) > 0 && slices.Contains(restored, topology.Sites[0].Name) {
			imports = append(imports, catalogs...)
		}
		// The twins' revisions can differ, so a skipped site may be restored nowhere.
		awaited := slices.DeleteFunc(slices.Clone(skipped), func(site string) bool {
			_, isListed := topology.FindStoredSite(site)
			return !isListed
		})
		if len(catalogs) > 0 && len(topology.Sites) > 0 && slices.Contains(awaited, topology.Sites[0].Name) {
			awaited = append(awaited, catalogs[0].Site)
		}
		return installBackup(disk, name, imports, awaited)
	})
	return restored, skipped, err
}

// RaiseClusterTime makes the stopped node's cluster time start no earlier than timeMs, once the node holds a site.
func RaiseClusterTime(directory string, timeMs int64) error {
	return changeDisk(directory, func(disk *storage.Disk) error {
		disk.Clock.FloorMs = max(disk.Clock.FloorMs, timeMs)
		return nil
	})
}

// ReplaceSite rolls one site back to a backup, on the stopped node called name. The site's other replicas then discard
// their data and copy it. The node's other sites are unchanged. The first site of topology brings the backup's catalog
// along if the node has lost its copy, since a former replica on another node prevents the creation of a new one.
func ReplaceSite(directory, name, site string, topology config.Topology, backup Backup) error {
	return changeDisk(directory, func(disk *storage.Disk) error {
		if !hasLineage(disk, site) {
			return fmt.Errorf("%s holds no replica of site %q to replace; use a twin that does", directory, site)
		}
		isFirstSite := len(topology.Sites) > 0 && topology.Sites[0].Name == site
		imports, err := backup.stage(disk, func(staged string) bool {
			isLostCatalog := isCatalog(staged) && hasLineage(disk, staged) && !hasSiteData(disk, staged)
			return staged == site || isFirstSite && isLostCatalog
		})
		if err != nil {
			return err
		} else if !slices.ContainsFunc(imports, func(staged *storage.Import) bool { return staged.Site == site }) {
			return fmt.Errorf("the backup does not hold site %q", site)
		}
		return supersedeWithImports(disk, name, imports)
	})
}

// supersedeWithImports starts a lineage from each of imports, which outranks that of its site's log.
func supersedeWithImports(disk *storage.Disk, name string, imports []*storage.Import) error {
	for _, staged := range imports {
		if err := checkBackupTime(disk, staged); err != nil {
			return err
		}
	}
	// A crash must not leave a log with the backup's store, which lacks its entries.
	for _, staged := range imports {
		core.DiscardStoppedLog(disk.FindLog(staged.Site), name, rand.Uint32())
	}
	if err := disk.Seal(disk.Clock).Commit(); err != nil {
		return err
	}
	for _, staged := range imports {
		if err := staged.Install(); err != nil {
			return fmt.Errorf("install site %q: %w", staged.Site, err)
		}
		log := disk.FindLog(staged.Site)
		core.SupersedeWithBackup(log, name, staged.Snapshot, time.Now().UnixMilli(), rand.Uint64())
	}
	return nil
}

// Backup is a BackupFile or a BackupDirectory.
type Backup interface {
	// stage verifies the selected sites, before anything is installed. It calls isSelected once for each site.
	stage(disk *storage.Disk, isSelected func(site string) bool) ([]*storage.Import, error)
}

// BackupFile reads what FetchBackup has written.
type BackupFile struct{ io.Reader }

var errEndsInsideSite = errors.New("the backup is incomplete: it ends inside a site")

func (backup BackupFile) stage(disk *storage.Disk, isSelected func(site string) bool) ([]*storage.Import, error) {
	var imports []*storage.Import
	complete, isSkipping := true, false
	err := readBackup(bufio.NewReader(backup), ignoreOmission, func(chunk []byte) (err error) {
		if site, isHeader := storage.ParseChunkSite(chunk); complete && isHeader {
			isSkipping = !isSelected(site)
		}
		if isSkipping {
			return nil
		}
		if complete {
			imports = append(imports, disk.BeginImport())
		}
		staged := imports[len(imports)-1]
		if staged.SkipDamagedFilePart(chunk) {
			return nil
		}
		if complete, err = staged.WriteChunk(chunk); err != nil {
			return fmt.Errorf("load the backup: %w", err)
		}
		return nil
	})
	if err == nil && !complete {
		err = errEndsInsideSite
	}
	for _, staged := range imports {
		if names := staged.ListAwaitedFiles(); err == nil && len(names) > 0 {
			err = fmt.Errorf("the backup is incomplete: it lacks the file %s of site %q", names[0], staged.Site)
		}
		warnOfOmittedFiles(staged.Site, slices.Concat(staged.LostNames, staged.DamagedNames))
	}
	return imports, err
}

// checkBackupTime fails if staged is ahead of both the disk and the wall clock. Cluster time never precedes an entry.
func checkBackupTime(disk *storage.Disk, staged *storage.Import) error {
	nowMs := max(disk.Clock.FloorMs, time.Now().UnixMilli())
	if !clock.IsFuture(staged.Snapshot.TimeMs, nowMs) {
		return nil
	}
	return fmt.Errorf("the backup of site %q would move cluster time %v ahead, which makes the values of all sites "+
		"stale; check this machine's clock, wait that long, or use an earlier backup",
		staged.Site, time.Duration(staged.Snapshot.TimeMs-nowMs)*time.Millisecond)
}

func hasLineage(disk *storage.Disk, site string) bool {
	log := disk.FindLog(site)
	return log != nil && log.Lineage != storage.Lineage{}
}

func hasSiteData(disk *storage.Disk, site string) bool {
	log := disk.FindLog(site)
	return log != nil && log.Snapshot.Index > 0
}

// preventCreation durably records that sites exist. A site that is then restored on no twin stays unavailable.
func preventCreation(disk *storage.Disk, name string, sites []string) error {
	for _, site := range sites {
		log := disk.FindLog(site)
		if log == nil {
			log = disk.CreateLog(site)
		}
		if log.Snapshot.Index == 0 {
			core.PreventCreation(log, name, rand.Uint64())
		}
	}
	write := disk.Seal(disk.Clock)
	defer write.Finish()
	return write.Commit()
}

// installBackup installs imports. awaited holds the backup's sites that other twins restore.
func installBackup(disk *storage.Disk, name string, imports []*storage.Import, awaited []string) error {
	for _, staged := range imports {
		if hasSiteData(disk, staged.Site) {
			return fmt.Errorf("the data directory already holds site %q; restore into a new cluster's empty "+
				"directory, or see --replace-site", staged.Site)
		}
		awaited = append(awaited, staged.Site)
	}
	// The stores are installed before their logs are committed.
	if err := preventCreation(disk, name, awaited); err != nil {
		return err
	}
	for _, staged := range imports {
		// This backup can be the only copy of the history, and no site is serving.
		if err := checkBackupTime(disk, staged); err != nil {
			slog.Warn("check the backup's time before you start the node", "error", err)
		}
		if err := staged.Install(); err != nil {
			return fmt.Errorf("install site %q: %w", staged.Site, err)
		}
		core.AdoptBackup(disk.FindLog(staged.Site), name, staged.Snapshot, rand.Uint64())
	}
	return nil
}

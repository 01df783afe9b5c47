package deterministic

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinsync.example/twinsync/internal/lab/clusterdriver"
	"twinsync.example/twinsync/internal/lab/faults"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/protocol/topology"
	"twinsync.example/twinsync/internal/shore/cluster/core"
	"twinsync.example/twinsync/internal/shore/cluster/storage"
	"twinsync.example/twinsync/internal/shore/twin"
)

// CopyShore copies a replica that is ready. If there is none, or its backup is not complete by the
// time of Restore, the replicas keep their disks.
func (s faultSite) CopyShore(action string) (faults.DiskCopy, error) {
	var install func() (*replicaProcess, *vfs.MemFS, error)
	for _, index := range s.random.Perm(len(s.replicas)) {
		source := s.replicas[index]
		if !source.isScheduled() || !source.isWhole() || !source.isCatalogReady() {
			continue
		}
		if action == workload.ActionRecover {
			disk := source.driver.CopyDisk()
			install = func() (*replicaProcess, *vfs.MemFS, error) { return source, disk, s.forceRecovery(disk) }
			break
		}
		source.exportGroups(func(chunksByGroup map[string][][]byte) {
			install = func() (_ *replicaProcess, disk *vfs.MemFS, err error) {
				disk = vfs.NewCrashableMem()
				for _, group := range s.listGroups() {
					err = errors.Join(err, s.restoreBackup(disk, group, chunksByGroup[group]))
				}
				return s.replicas[0], disk, err
			}
		})
		break
	}
	return newDiskCopy(func() {
		if install == nil {
			return
		}
		survivor, disk, err := install()
		s.recordError(err)
		for _, replica := range s.replicas {
			replica.disk, replica.hasLostDisk = vfs.NewCrashableMem(), true
			// A new machine has only the revision of its directory.
			if s.operator.random.IntN(2) == 0 {
				replica.revisions.cached = nil
			}
		}
		survivor.disk = disk
		s.rollbackCount++
		s.checker.StartEpoch()
	})
}

func (s *simulation) listGroups() []string {
	if s.UsesCatalog {
		return []string{siteName, topology.CatalogName}
	}
	return []string{siteName}
}

// exportGroups calls finish once every group is exported.
func (r *replicaProcess) exportGroups(finish func(chunksByGroup map[string][][]byte)) {
	chunksByGroup := map[string][][]byte{}
	for _, group := range r.listGroups() {
		r.driver.Export(r.getNow(), group, func(export *storage.Export, err error) {
			if err != nil {
				return
			}
			chunksByGroup[group], err = readChunks(export)
			if r.require(err); len(chunksByGroup) == len(r.listGroups()) {
				finish(chunksByGroup)
			}
		})
	}
}

func readChunks(export *storage.Export) (chunks [][]byte, err error) {
	export.IncludeFiles()
	for isLast := false; !isLast && err == nil; {
		var chunk []byte
		chunk, isLast, err = export.ReadChunk()
		chunks = append(chunks, slices.Clone(chunk))
	}
	return chunks, errors.Join(err, export.Close())
}

func (s *simulation) forceRecovery(fs *vfs.MemFS) error {
	return clusterdriver.ChangeDisk(fs, func(disk *storage.Disk) error {
		for _, group := range s.listGroups() {
			log := disk.FindLog(group)
			if log == nil || log.Snapshot.Index == 0 {
				return errors.New("a ready replica has no data on its disk")
			} else if err := core.ForceRecovery(log, s.getTrueTimeMs(), s.random.Uint32()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *simulation) restoreBackup(fs *vfs.MemFS, group string, chunks [][]byte) error {
	return clusterdriver.ChangeDisk(fs, func(disk *storage.Disk) error {
		staged := disk.BeginImport()
		for _, chunk := range chunks {
			if _, err := staged.WriteChunk(chunk); err != nil {
				return err
			}
		}
		if err := staged.Install(); err != nil {
			return err
		}
		core.AdoptBackup(disk.CreateLog(group), s.replicas[0].name, staged.Snapshot, s.random.Uint64())
		if s.StatesRestoreTime {
			disk.Clock.FloorMs = s.getTrueTimeMs()
		}
		return nil
	})
}

// hasRollback reports whether the scenario restores or recovers the site.
func (s *simulation) hasRollback() bool {
	return slices.ContainsFunc(s.Scenario.Events, func(event workload.Event) bool { return event.StartsEpoch() })
}

// verifyBeforeRollback checks the bounds that site has just served against its own announcements, if the
// final log can lack them.
func (s *simulation) verifyBeforeRollback(site *twin.Site) {
	if slices.ContainsFunc(s.Scenario.Events, func(event workload.Event) bool {
		end, _ := event.GetEnd()
		return event.StartsEpoch() && s.now <= s.start+end
	}) {
		s.recordError(s.checker.VerifyUses(func() error { return s.logAnnouncements(site) }))
	}
}

// isInSiteEpoch reports whether the device has learned the epoch of the site's newest state.
func (d *deviceProcess) isInSiteEpoch() bool {
	site := d.findNewestSite()
	return site == nil || site.GetEpoch() == d.spool.GetEpoch()
}

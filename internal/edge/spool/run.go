package spool

import (
	"cmp"
	"hash/crc32"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// maxEvictedRunCount limits deliveryLedger.evictedRuns, which each progress record has.
const maxEvictedRunCount = 16

// run is a protocol.Run without its Lists. Its ParentEnd is never protocol.RunTruncated.
type run struct {
	protocol.Run
	// powerLossEpoch is 0 unless the parent was sending rows to that epoch when its host lost power.
	powerLossEpoch protocol.Epoch
}

// Identity tells a restart of a device from a second device with the same name.
type Identity struct {
	InstallationID, RunNumber uint64
}

// Identity returns the directory's installation ID and the number of the present run.
func (s *Spool) Identity() Identity {
	return Identity{InstallationID: s.log.installationID, RunNumber: s.log.getActiveFile().run.Number}
}

// GetTimestampScope returns the protocol.SegmentHeader.TimestampScope of appended rows.
func (s *Spool) GetTimestampScope() uint32 { return s.log.getActiveFile().scope }

// StartRun begins a run, whose rows may repeat the timestamps of earlier ones.
func (s *Spool) StartRun() error {
	parent := s.log.getActiveFile().run
	s.laneEnds = [len(s.laneEnds)]uint64{}
	return s.startFile(s.newRun(parent.ID, parent.Number+1, protocol.RunClosed), s.Schema())
}

// newRun describes the first file of a run. Its ID and scope differ from all others even after a rollback of the disk.
func (s *Spool) newRun(parentID protocol.RunID, number uint64, parentEnd protocol.RunEnd) fileInfo {
	random := xxhash.Sum64(wire.AppendUint64(wire.AppendUint64(nil, s.options.InstallationID), number))
	var earlierLists []protocol.RunList
	if len(s.log.files) > 0 {
		earlierLists = s.log.getActiveFile().listChanges()
	}
	return fileInfo{
		earlierLists: earlierLists,
		run: run{Run: protocol.Run{
			ID: protocol.RunID(max(random, 1)), ParentID: parentID, Number: number, FirstIndex: s.log.endIndex,
			ParentEnd: parentEnd,
		}},
		scope: max(uint32(random>>32), 1), listStart: s.log.endIndex,
	}
}

// RecordAcceptance follows shore's acceptance of the present run.
func (s *Spool) RecordAcceptance() {
	if number := s.Identity().RunNumber; number != s.acceptedRunNumber && s.log.writer != nil {
		s.acceptedRunNumber, s.evictedRuns, s.isModified = number, nil, true
	}
}

// addEvictedRun keeps the run of f, which has no other file, for ListRuns. Only the child of the accepted run tells
// shore where a rollback has cut the chain, so the oldest runs are the ones that stay within maxEvictedRunCount.
func (d *deliveryLedger) addEvictedRun(f *file) {
	if f.run.ID == 0 || f.run.Number < d.acceptedRunNumber || len(d.evictedRuns) == maxEvictedRunCount {
		return
	}
	kept := &file{
		fileInfo: f.fileInfo, schemaHash: f.schemaHash, rows: rangeset.Range{Start: f.listStart, End: f.listStart},
	}
	if len(d.evictedRuns) > 0 && f.listStart == f.run.FirstIndex {
		kept.earlierLists = nil // They are those of the runs before it.
	}
	d.evictedRuns = append(d.evictedRuns, kept)
}

func (f *file) sharesRun(other *file) bool { return f.run.ID == other.run.ID }

// isRunStated reports whether shore needs the header of f no longer to follow the chain of runs.
func (s *Spool) isRunStated(f *file) bool {
	return f.run.Number < s.acceptedRunNumber || f.run.Number == s.Identity().RunNumber
}

// ListRuns returns the Runs of a protocol.Register: the present one, and unless isAccepted those that shore can lack.
func (s *Spool) ListRuns(isAccepted bool) (runs []protocol.Run) {
	firstNumber := s.Identity().RunNumber
	if !isAccepted {
		firstIndex := s.GetFirstPending()
		if len(s.lostExtents) > 0 {
			firstIndex = min(firstIndex, s.lostExtents[0].Start)
		}
		firstNumber = min(s.acceptedRunNumber, s.log.findFile(firstIndex).run.Number)
	}
	files := slices.Concat(s.evictedRuns, s.log.files)
	slices.SortStableFunc(files, func(a, b *file) int {
		return cmp.Or(cmp.Compare(a.rows.Start, b.rows.Start), cmp.Compare(a.run.Number, b.run.Number))
	})
	for _, f := range files {
		if f.run.Number < firstNumber {
			continue
		}
		if f.run.ID != 0 && (len(runs) == 0 || runs[len(runs)-1].ID != f.run.ID) {
			runs = append(runs, f.run.Run)
			if !isAccepted && (len(runs) == 1 || runs[len(runs)-2].ID != f.run.ParentID) {
				runs[len(runs)-1].Lists = f.listChangesBeforeRun()
			}
			if epoch := f.run.powerLossEpoch; epoch != 0 && epoch != s.epoch {
				runs[len(runs)-1].ParentEnd = protocol.RunTruncated
			}
		}
		// Shore counts the rows of a file without a run for the run before it.
		if len(runs) > 0 {
			runs[len(runs)-1].Lists = f.appendLists(runs[len(runs)-1].Lists)
		}
	}
	// The first is the one that shore knows.
	return slices.Delete(runs, 1, max(len(runs)+1-protocol.MaxRunCount, 1))
}

// listChanges returns the spool's last channel lists, up to that of f.
func (f *file) listChanges() []protocol.RunList {
	lists := addRunList(slices.Clone(f.earlierLists),
		protocol.RunList{FirstIndex: f.listStart, SchemaHash: f.schemaHash})
	return slices.CompactFunc(lists, func(a, b protocol.RunList) bool { return a.SchemaHash == b.SchemaHash })
}

// listChangesBeforeRun returns the channel lists of the runs before that of f, unless those had only one.
func (f *file) listChangesBeforeRun() []protocol.RunList {
	lists := slices.DeleteFunc(slices.Clone(f.earlierLists), func(list protocol.RunList) bool {
		return list.FirstIndex >= f.run.FirstIndex
	})
	if len(lists) < 2 {
		return nil
	}
	return lists
}

// appendLists extends lists by those of the run of f, up to its own.
func (f *file) appendLists(lists []protocol.RunList) []protocol.RunList {
	for _, list := range f.earlierLists {
		if f.listStart > f.run.FirstIndex {
			// The list of an earlier run has lasted into this one, unless the next replaces it.
			list.FirstIndex = max(list.FirstIndex, f.run.FirstIndex)
			lists = addRunList(lists, list)
		}
	}
	return addRunList(lists, protocol.RunList{FirstIndex: f.listStart, SchemaHash: f.schemaHash})
}

// addRunList appends list unless it precedes the last, and replaces one that has no row.
func addRunList(lists []protocol.RunList, list protocol.RunList) []protocol.RunList {
	if last := len(lists) - 1; last < 0 || lists[last].FirstIndex < list.FirstIndex {
		lists = append(lists, list)
	} else if lists[last].FirstIndex == list.FirstIndex {
		lists[last] = list
	}
	return lists[max(len(lists)-protocol.MaxRunListCount, 0):]
}

// ReadHostBootID returns the Options.HostBootID of this host, or 0 on a system other than Linux.
func ReadHostBootID() uint32 {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // The checksum of no bytes is 0.
	return crc32.Checksum(id, checksumTable)
}

// ReadHostUptime returns the Options.HostUptime of this host.
func ReadHostUptime() time.Duration {
	var uptime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime) // It fails only for an unknown clock.
	return time.Duration(uptime.Nano())
}

package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/edge/spool/spoolpb"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Open recovers the spool in directory and starts a run for rows of current. It never appends
// to an older file, so a torn tail needs no repair. now is the process's monotonic time.
func Open(directory Directory, current *schema.Schema, options Options, now time.Duration) (*Spool, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &Spool{options: options.withDefaults(), log: rowLog{directory: directory}}
	s.newest.log = &s.log
	s.newest.setSchema(current)
	first, err := (&recovery{Spool: s}).load(current)
	if err != nil {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	s.start.firstIndex, s.start.uptime, s.start.uptimeOffset = s.log.endIndex, s.log.uptime, s.log.uptime-now
	// A full disk must not keep live readings from flowing: Append reports it.
	err = s.startFile(first, current)
	// A directory that this program may not write is a mistake in its configuration, and no fault of the disk.
	if s.log.writer == nil &&
		(errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) && len(s.log.files) == 1) {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	s.losses.isUntaken = s.losses.isUntaken || errors.Is(err, ErrFull)
	return s, nil
}

// recovery is the state of Open.
type recovery struct {
	*Spool
	// mark is empty if the directory has none of this installation.
	mark *spoolpb.EndMark
	// hostBootID is the Options.HostBootID of the previous start.
	hostBootID uint32
	// damagedEndIndex follows the damaged rows with which the log ends, or is 0.
	damagedEndIndex uint64
}

// load restores the spool, and describes the first file of this start.
func (r *recovery) load(current *schema.Schema) (first fileInfo, err error) {
	sizes, err := r.log.directory.List()
	if err != nil {
		return first, err
	}
	if r.mark, err = readEndMark(r.log.directory, sizes[endMarkName]); err != nil {
		return first, fmt.Errorf("%s: %w", endMarkName, err)
	}
	// Any intact header replaces this identity.
	r.log.installationID = r.options.InstallationID
	if r.mark != nil {
		r.log.installationID = r.mark.GetInstallationId()
	}
	headers, err := r.log.loadFiles(sizes, current)
	if err != nil {
		return first, err
	}
	// Without its identity, the spool would give new rows the positions of those that it has.
	isUnreadable := !slices.ContainsFunc(r.log.files, func(f *file) bool {
		return f.readErr == nil || f.createdAt != unknownUptime
	})
	if r.mark == nil && len(r.log.files) > 0 && isUnreadable {
		return first, fmt.Errorf("no file is readable: %w", r.log.files[0].readErr)
	}
	if r.mark == nil || r.mark.GetInstallationId() != r.log.installationID {
		r.mark = new(spoolpb.EndMark)
	}
	if err := r.loadProgress(headers); err != nil {
		return first, err
	}
	r.shifts.loadFiles(&r.log, sizes)
	r.resolveAllExtents()
	if r.options.SkipRepeats {
		if r.repeats, err = loadRepeatFilter(&r.log, current, sizes, r.options.MaxBytes); err != nil {
			return first, err
		}
	}
	if sizes[endMarkName] < endMarkSize {
		_ = createEndMark(r.log.directory) // Each sync reports a mark that cannot be written.
	}
	r.listUnsyncedFiles()
	r.applyEndMark()
	r.log.splitMigratedExtents(r.GetFirstPending())
	return r.startFirstRun(), nil
}

// loadProgress restores the newest progress record and the extents, and makes every later row pending.
func (r *recovery) loadProgress(headers []*spoolpb.Header) error {
	files := r.log.files
	if len(files) == 0 {
		return nil
	}
	var progress *spoolpb.Progress
	var orphans []extent
	for position, f := range slices.Backward(files) {
		// The header of a file describes the one with the previous number.
		previous := decodeExtents(headers[position].GetPreviousExtents())
		if position > 0 && files[position-1].number+1 == f.number {
			files[position-1].extents = previous
		} else {
			orphans = append(orphans, previous...)
		}
		if progress != nil && (f.rows.Count() == 0 || f.extents != nil) {
			continue
		}
		content, err := r.log.scanFile(f)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		if f.extents == nil {
			f.extents = content.extents
		}
		if position == len(files)-1 {
			f.rows.End = max(f.rows.End, content.endIndex)
			if content.damagedRowCount > 0 {
				r.damagedEndIndex = f.rows.End + content.damagedRowCount
			}
		}
		if progress == nil {
			progress, r.start.damagedBytes = content.progress, r.start.damagedBytes+content.skippedBytes
		}
	}
	r.applyProgress(progress)
	r.hostBootID = progress.GetHostBootId()
	newest := r.log.getActiveFile()
	if progress == nil {
		r.log.endIndex = files[0].rows.Start
	}
	newest.rows.End = max(newest.rows.End, r.log.endIndex)
	r.markAllLanesPending(rangeset.Range{Start: r.log.endIndex, End: newest.rows.End})
	r.log.endIndex = newest.rows.End
	r.log.adoptExtents(orphans)
	for _, f := range files {
		r.log.uptime = max(r.log.uptime, f.createdAt)
	}
	for _, f := range files {
		if f.sealedAt == unknownUptime {
			f.sealedAt = r.log.uptime // The latest possible value never expires rows early.
		}
	}
	return nil
}

// listUnsyncedFiles follows a process that crashed, or whose sync failed. It has left rows only in the page cache.
func (r *recovery) listUnsyncedFiles() {
	syncedEnd := r.mark.GetSyncedEnd()
	r.backlog.syncedEnd = min(syncedEnd, r.log.endIndex)
	for _, f := range r.log.files {
		if f.rows.Count() > 0 && f.rows.End > syncedEnd {
			r.backlog.unsyncedNames = append(r.backlog.unsyncedNames, f.name)
		}
	}
	for _, f := range r.shifts.files {
		if f.writtenAtIndex >= syncedEnd {
			r.backlog.unsyncedNames = append(r.backlog.unsyncedNames, f.name)
		}
	}
}

// applyEndMark adds to the recovered log what only the mark knows, and reports the missing tail as lost.
func (r *recovery) applyEndMark() {
	mark := r.mark
	r.start.followsFailedWrite = mark.GetHasFailedWrite()
	r.losses.totalCount = max(r.losses.totalCount, mark.GetLostRowCount())
	r.epoch = cmp.Or(r.epoch, protocol.Epoch(mark.GetEpoch()))
	if stored := mark.GetCheckpoint(); protocol.Epoch(mark.GetEpoch()) == r.epoch && stored.GetScope() != 0 {
		r.checkpoint = protocol.Checkpoint{
			InstallationID: r.log.installationID, TimestampScope: stored.GetScope(), EndIndex: stored.GetEndIndex(),
			BootCount: stored.GetRunNumber(), TimeMs: stored.GetTimeMs(),
		}
	}
	// The mark lacks the rows since the last sync, of which the damaged ones are known to have existed.
	missing := rangeset.Range{Start: r.log.endIndex, End: min(max(mark.GetEndIndex(), r.damagedEndIndex), maxRowIndex)}
	r.markAllLanesPending(missing)
	for lane := range r.pending {
		r.pending[lane].Remove(rangeset.Range{End: r.checkpoint.EndIndex})
	}
	r.log.endIndex = max(r.log.endIndex, missing.End)
	tail := decodeExtents(mark.GetExtents())
	r.shifts.resolveExtents(tail)
	isReadable := r.log.extendTail(missing, tail)
	r.log.describeUnknownRows(mark.GetOriginMs(), &r.checkpoint)
	// Otherwise a Reader finds out whether the error persists.
	if isReadable && r.hasPending(missing) {
		cause := ErrDamaged
		if mark.GetHasFailedWrite() {
			cause = ErrWrite
		}
		r.recordLoss(missing, r.describeMissingRows(missing), cause)
	}
}

// startFirstRun chooses the run of this start, and records it in the mark, which works on a full disk too.
func (r *recovery) startFirstRun() fileInfo {
	mark := r.mark
	parentID, number := protocol.RunID(mark.GetRunId()), mark.GetRunNumber()
	if len(r.log.files) > 0 && r.log.getActiveFile().run.Number >= number {
		newest := &r.log.getActiveFile().run
		if newest.Number > number || newest.ID != 0 {
			parentID, number = newest.ID, newest.Number
		}
	}
	parentEnd, isClosed := protocol.RunClosed, mark.GetIsClosed()
	if r.start.isRestartUnrecorded = !r.takeCloseStamp(mark.GetCloseId()) || !isClosed; r.start.isRestartUnrecorded {
		parentEnd = protocol.RunInterrupted
	}
	first := r.newRun(parentID, number+1, parentEnd)
	mark.InstallationId, mark.RunId, mark.RunNumber = r.log.installationID, uint64(first.run.ID), first.run.Number
	mark.IsClosed, mark.SyncedEnd = false, r.backlog.syncedEnd
	// The first job syncs the mark, and reports any error.
	if r.backlog.needsMarkSync = true; storeEndMark(r.log.directory, mark, false) != nil {
		// The next start reads the same number. Shore would take it for a second device unless its own is higher.
		first = r.newRun(parentID, number+1+uint64(r.options.HostUptime.Milliseconds()), parentEnd)
	}
	if !isClosed && r.wasLiveAtPowerLoss() {
		first.run.powerLossEpoch = r.epoch
	}
	return first
}

// wasLiveAtPowerLoss reports whether the previous start can have sent rows that did not reach the disk. One that was
// cut off from shore at its last row has sent no later one.
func (r *recovery) wasLiveAtPowerLoss() bool {
	var lastMs int64
	for last := range r.log.listExtents(rangeset.Range{Start: max(r.log.endIndex, 1) - 1, End: r.log.endIndex}) {
		if !last.IsRefused {
			lastMs = max(lastMs, last.MaxMs)
		}
	}
	return r.hostBootID != 0 && r.options.HostBootID != 0 && r.hostBootID != r.options.HostBootID &&
		r.live.limitMs > lastMs
}

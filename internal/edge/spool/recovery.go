package spool

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/schema"
)

// unknownUptime is the creation time of a file whose header is damaged.
const unknownUptime = -1

// Open recovers the spool in directory and starts a file for rows of current. It never appends
// to an older file, so a torn tail needs no repair. now is the process's monotonic time.
func Open(directory Directory, current *schema.Schema, options Options, now time.Duration) (*Spool, error) {
	options.Retention = cmp.Or(options.Retention, DefaultRetention)
	options.MaxBytes = cmp.Or(options.MaxBytes, DefaultMaxBytes)
	options.SavedMaxBytes = cmp.Or(options.SavedMaxBytes, options.MaxBytes)
	if err := options.Validate(); err != nil {
		return nil, err
	}
	s := &Spool{directory: directory, options: options, schema: current}
	s.newest.runMs = make([]int64, len(current.Channels))
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	s.newestLiveMs = s.liveLimitMs
	s.uptimeOffset = s.uptime - now
	s.run.firstIndex, s.run.startUptime = s.endIndex, s.uptime
	// A full disk must not keep live readings from flowing: Append reports it.
	err := s.StartTimestampScope()
	// A directory that this program may not write is a mistake in its configuration, and no fault of the disk.
	if s.writer == nil && (errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) && len(s.files) == 1) {
		return nil, fmt.Errorf("open spool: %w", err)
	}
	s.hasUntakenLoss = s.hasUntakenLoss || errors.Is(err, ErrFull)
	return s, nil
}

func (s *Spool) load() error {
	sizes, err := s.directory.List()
	if err != nil {
		return err
	}
	mark, err := readEndMark(s.directory, sizes[endMarkName])
	if err != nil {
		return fmt.Errorf("%s: %w", endMarkName, err)
	}
	// Any intact header replaces this identity.
	s.identity = Identity{InstallationID: s.options.InstallationID}
	if mark != nil {
		s.identity = mark.Identity
	}
	if err := s.loadFiles(sizes); err != nil {
		return err
	}
	// Without its identity, the spool would give new rows the positions of those that it has.
	isUnreadable := !slices.ContainsFunc(s.files, func(f *file) bool {
		return f.readErr == nil || f.createdAt != unknownUptime
	})
	if mark == nil && len(s.files) > 0 && isUnreadable {
		return fmt.Errorf("no file is readable: %w", s.files[0].readErr)
	}
	if err := s.loadProgress(); err != nil {
		return err
	}
	s.loadShiftFiles(sizes)
	s.loadOrigin()
	if s.options.SkipRepeats {
		if err := s.loadDigests(sizes); err != nil {
			return err
		}
	}
	if mark == nil || mark.InstallationID != s.identity.InstallationID {
		mark = &endMark{}
	}
	if sizes[endMarkName] < endMarkSize {
		_ = createEndMark(s.directory) // Each sync reports a mark that cannot be written.
	}
	// A process that crashed, or whose sync failed, has left rows that are only in the page cache.
	s.backlog.syncedEnd = min(mark.syncedEnd, s.endIndex)
	for _, f := range s.files {
		if f.rows.Count() > 0 && f.rows.End > mark.syncedEnd {
			s.backlog.unsyncedNames = append(s.backlog.unsyncedNames, f.name)
		}
	}
	for _, f := range s.shiftFiles {
		if f.writtenAtIndex >= mark.syncedEnd {
			s.backlog.unsyncedNames = append(s.backlog.unsyncedNames, f.name)
		}
	}
	s.run.hasEarlierLoss = len(s.lost) > 0
	s.applyEndMark(mark)
	s.recordPowerLoss(mark.isClosed)
	s.startBoot(mark.isClosed)
	// The mark keeps the boot count if the disk is full. The first job syncs it, and reports any error.
	mark.Identity, mark.isClosed, mark.syncedEnd = s.identity, false, s.backlog.syncedEnd
	if mark.store(s.directory, false) != nil {
		// The next start reads the same count. Shore would take it for a second device unless its own is higher.
		s.identity.BootCount += uint64(s.options.HostUptime.Milliseconds())
		s.boot.Count, s.cleanFromCount = s.identity.BootCount, s.identity.BootCount
	}
	s.backlog.needsMarkSync = true
	return nil
}

// loadOrigin takes originMs from the first row, if that is still there. Version 2 does not store it, and the release
// that wrote version 3 took it from the first row after the upgrade.
func (s *Spool) loadOrigin() {
	if len(s.files) == 0 || s.files[0].rows.Start > 0 {
		return
	}
	rows := scanner{directory: s.directory, file: s.findFile(0)}
	if row, err := rows.readRow(); err == nil && (row.index == 0 || s.originMs == 0) {
		if timeMs := s.getRowTime(&row); row.provisional || s.originMs == 0 || timeMs < s.originMs {
			s.originMs = timeMs
		}
	}
}

// loadFiles reads the name and the header of every log file and ignores other files.
func (s *Spool) loadFiles(sizes map[string]int64) error {
	// A file's name holds its schema's hash, so any intact header can replace a damaged one.
	schemas := map[string]*schema.Schema{string(s.schema.Hash[:]): s.schema}
	var hashes []string
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		f, hash := &file{name: name, size: sizes[name], createdAt: unknownUptime}, ""
		if _, err := fmt.Sscanf(name, fileNameFormat, &f.number, &f.rows.Start, &hash); err != nil ||
			name != fmt.Sprintf(fileNameFormat, f.number, f.rows.Start, hash) || f.rows.Start > maxRowIndex {
			continue
		}
		// If no record has the scope, one of its own can repeat a reading in history, but not hide one.
		f.scope = uint32(f.number) + 1
		if err := s.loadHeader(f, hash, schemas); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		f.rows.End, f.lastTimeMs = f.rows.Start, f.previousTimeMs
		s.sizeBytes += f.size
		if len(s.files) > 0 {
			previous := s.getActiveFile()
			f.bootCount = max(f.bootCount, previous.bootCount)
			previous.rows.End = f.rows.Start
			previous.sealedAt = f.createdAt
			previous.lastTimeMs = f.previousTimeMs
		}
		s.files, hashes = append(s.files, f), append(hashes, hash)
	}
	for index, f := range s.files {
		f.schema = schemas[hashes[index]]
	}
	return nil
}

// loadHeader fails on a header of another version, whose rows a newer build could still send.
func (s *Spool) loadHeader(f *file, hash string, schemas map[string]*schema.Schema) error {
	records := scanner{directory: s.directory, file: f}
	record, err := records.peekRecord()
	f.readErr = records.readErr
	if err != nil {
		return err
	} else if record == nil || record[prefixSize] != kindHeader {
		f.bootCount = 1
		return s.loadBoot(&records)
	}
	parsed, err := parseHeader(record[prefixSize+1:])
	if err != nil {
		return err
	}
	s.identity = parsed.Identity
	f.applyHeader(&parsed)
	if schemas[hash] == nil {
		schemas[hash], err = schema.Parse(parsed.encodedSchema)
	}
	return errors.Join(err, s.loadBoot(&records))
}

func (f *file) applyHeader(parsed *header) {
	f.scope, f.bootCount = parsed.scope, parsed.BootCount
	f.createdAt, f.previousTimeMs = parsed.createdAt, parsed.previousTimeMs
}

// loadBoot takes the start and the scope of records.file from its first intact progress record. Without one, nothing
// shows that the start before it closed the spool.
func (s *Spool) loadBoot(records *scanner) error {
	f := records.file
	f.cleanFromCount = f.bootCount
	for {
		kind, body, err := records.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case kind != kindProgress:
			continue
		}
		if parsed, err := parseProgress(body); err == nil {
			f.bootCount, f.scope = cmp.Or(parsed.boot.Count, f.bootCount), cmp.Or(parsed.fileScope, f.scope)
			f.bootNonce, f.cleanFromCount = parsed.boot.Nonce, parsed.cleanFromCount
			s.identity.BootCount = max(s.identity.BootCount, parsed.boot.Count)
			return nil
		}
	}
}

// loadProgress restores the newest progress record and makes every later row pending.
func (s *Spool) loadProgress() error {
	if len(s.files) == 0 {
		return nil
	}
	s.endIndex = s.files[0].rows.Start
	for _, f := range slices.Backward(s.files) {
		found, err := s.scanForProgress(f)
		if err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		if found {
			break
		}
	}
	newest := s.getActiveFile()
	newest.rows.End = max(newest.rows.End, s.endIndex)
	for lane := range s.pending {
		s.pending[lane].Add(rangeset.Range{Start: s.endIndex, End: newest.rows.End})
		s.pending[lane].LimitLength(maxPendingRangeCount)
	}
	s.endIndex, s.previousTimeMs = newest.rows.End, newest.lastTimeMs
	for _, f := range s.files {
		s.uptime = max(s.uptime, f.createdAt)
	}
	for _, f := range s.files {
		if f.sealedAt == unknownUptime {
			f.sealedAt = s.uptime // The latest possible value never expires rows early.
		}
	}
	return nil
}

// scanForProgress loads the last progress record of f. For the newest file it also finds the last row.
func (s *Spool) scanForProgress(f *file) (found bool, err error) {
	records := scanner{directory: s.directory, file: f}
	isNewest := f == s.getActiveFile()
	for {
		kind, body, err := records.readRecord()
		switch {
		case errors.Is(err, io.EOF):
			s.damagedBytes, f.readErr = s.damagedBytes+records.skippedBytes, cmp.Or(f.readErr, records.readErr)
			if isNewest && records.damagedRowCount > 0 {
				s.damagedEndIndex = f.rows.End + records.damagedRowCount
			}
			return found, nil
		case err != nil:
			return false, err
		case kind == kindProgress:
			if parsed, err := parseProgress(body); err == nil {
				s.progress, found = parsed, true
			}
		case kind == kindRow && isNewest:
			if row, err := parseRow(body); err == nil {
				f.rows.End, f.lastTimeMs = max(f.rows.End, row.index+1), s.getRowTime(&row)
				records.damagedRowCount = 0
				if !row.provisional && f.schema != nil {
					s.recordRefusedRow(f, row.index, row.timeMs, row.listRefused(len(f.schema.Channels)))
				}
			}
		}
	}
}

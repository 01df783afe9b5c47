// Package spool keeps a device's readings on disk until shore has saved them at their nominal
// bounds, and then for as long as there is room, so that a restored twin can get them again. It is an
// append-only log of numbered rows, split into files, with a set of pending rows per lane.
// docs/format/spool.md has the byte layouts.
//
// A Spool starts no goroutine, reads no clock and is not safe for concurrent use, except for
// SyncJob.Run.
package spool

import (
	"cmp"
	"errors"
	"hash/crc32"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// Defaults and limits of Options. The default size holds 72 hours of 190 channels at 10 Hz.
const (
	DefaultRetention = 72 * time.Hour
	DefaultMaxBytes  = 4 << 30
	MinMaxBytes      = 64 << 10
)

const (
	maxFileSize = 1 << 20
	// minFileCount splits both limits, so that dropping one file loses a small share of the spool.
	minFileCount         = 16
	maxRowIndex          = 1 << 62
	maxPendingRangeCount = 256
	// maxListLength limits the time shifts and the lost ranges in a progress record.
	maxListLength = 64
)

// The causes of a loss.
var (
	// ErrFull means that the spool dropped its oldest unsaved rows to stay within its limits.
	ErrFull = errors.New("spool is full: the oldest unsaved readings were dropped")
	// ErrWrite means that the disk did not take a record.
	ErrWrite = errors.New("spool write failed")
	// ErrDamaged means that a file was truncated, corrupted or deleted.
	ErrDamaged = errors.New("spool is damaged")
)

// Options configures a Spool. Zero limits select the defaults.
type Options struct {
	// Retention is how long a row is kept, counted while the device runs.
	Retention time.Duration
	MaxBytes  int64
	// SavedMaxBytes is the size above which saved rows are evicted. The default is MaxBytes.
	SavedMaxBytes int64
	// InstallationID is a random number, drawn at each start. The spool adopts it if its directory is
	// new, and derives this start's scope from it.
	InstallationID uint64
	// HostBootID changes whenever the operating system starts, and so tells a power loss from a crash. 0 is unknown.
	HostBootID uint32
	// HostUptime is the time since then.
	HostUptime time.Duration
	// SkipRepeats keeps the digests that RemoveRepeats needs.
	SkipRepeats bool
}

// file describes one log file.
type file struct {
	name   string
	number uint64
	// rows holds the indexes that were assigned while the file was the newest.
	rows rangeset.Range
	size int64
	// schema is nil if every header that describes it is damaged.
	schema *schema.Schema
	scope  uint32
	// bootCount, cleanFromCount and bootNonce are those of the start that created the file. bootNonce is 0 if unknown.
	bootCount, cleanFromCount uint64
	bootNonce                 uint32
	// createdAt and sealedAt are uptimes. All of the file's rows were appended between them.
	createdAt, sealedAt time.Duration
	// previousTimeMs and lastTimeMs are the times of rows Start-1 and End-1, or 0 if unknown.
	previousTimeMs, lastTimeMs int64
	// firstTimeMs is the time of row Start if this process appended it, and otherwise 0. In the first file it is
	// progress.originMs.
	firstTimeMs int64
	// readErr is the error of a block that Open could not read. The header's fields can then be guesses.
	readErr error
	// isFailing means that a Reader's last attempt failed, as all have since the uptime failingSince.
	isFailing    bool
	failingSince time.Duration
}

const fileNameFormat = "%010d-%d-%x.spool"

// Spool is a device's log of readings.
type Spool struct {
	directory Directory
	options   Options
	schema    *schema.Schema
	identity  Identity
	// scope and previousTimeMs are those of the next file.
	scope          uint32
	previousTimeMs int64
	progress
	// run describes the rows since Open.
	run struct {
		firstIndex         uint64
		startUptime        time.Duration
		hasProvisionalRows bool
		// firstTimeMs is the uncorrected time of the first row.
		firstTimeMs int64
		// hasUnrecordedRestart means that the previous run did not close the spool, and no file states that yet.
		hasUnrecordedRestart bool
		// lostRowCount counts the losses that this run has found. hasEarlierLoss means that it has taken over
		// the unreported ones of an earlier run.
		lostRowCount   uint64
		hasEarlierLoss bool
	}
	// uptimeOffset is the uptime minus the process's monotonic time.
	uptimeOffset time.Duration
	// files ascends by number. The last is open as writer, which is nil until the disk has taken its header.
	files     []*file
	sizeBytes int64
	writer    File
	// sealedFiles await their last sync, and obsoleteNames another attempt to delete them.
	sealedFiles   []openFile
	obsoleteNames []string
	backlog       syncBacklog
	// laneEnds holds, per lane, the index after the last row that has a sample in it.
	// laneStarts holds that of this run's first one, or 0.
	laneEnds, laneStarts [schema.PriorityCount]uint64
	// progressChanged and hasCreatedFile mean that the next sync has to write a progress record, and
	// to sync the directory.
	progressChanged, hasCreatedFile bool
	// checkpoint is the last result of GetCheckpoint.
	checkpoint protocol.Checkpoint
	// newestLiveMs is liveLimitMs without this run's margin. storedLiveLimitMs is liveLimitMs in the last record.
	newestLiveMs, storedLiveLimitMs int64
	// unwrittenRows holds the rows that the disk refused. It explains a missing row.
	unwrittenRows rangeset.Set
	// deliveredRows holds, per lane, the arguments of MarkDelivered that are still pending.
	deliveredRows  [schema.PriorityCount]rangeset.Set
	lossCause      error
	hasUntakenLoss bool
	damagedBytes   int64
	// damagedEndIndex follows the damaged rows with which Open found the log to end, or is 0.
	damagedEndIndex uint64
	buffer          []byte
	// sealedRefusedEnd is the last result of SealRefusedRows.
	sealedRefusedEnd uint64
	// shiftFiles ascends by rows.
	shiftFiles []*shiftFile
	// repeats is nil unless Options.SkipRepeats is set.
	repeats *repeatFilter
	newest  newestTimes
}

// Schema returns the schema of appended rows.
func (s *Spool) Schema() *schema.Schema { return s.schema }

// Identity returns the directory's installation ID and the number of this start.
func (s *Spool) Identity() Identity { return s.identity }

// GetTimestampScope returns the protocol.SegmentHeader.TimestampScope of appended rows.
func (s *Spool) GetTimestampScope() uint32 { return s.getActiveFile().scope }

// StartTimestampScope gives later rows a new scope, because they may repeat the timestamps of earlier ones.
func (s *Spool) StartTimestampScope() error {
	// The scope must differ even after a rollback of the disk, so it has a random input.
	seed := wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(nil, s.options.InstallationID), s.identity.BootCount),
		uint64(s.scope))
	s.scope = max(crc32.Checksum(seed, checksumTable), 1)
	s.activateFile(s.newFile())
	if err := s.writeHeader(); err != nil {
		return err
	}
	return s.reserveRowSpace()
}

// EndIndex returns the index that the next row gets.
func (s *Spool) EndIndex() uint64 { return s.endIndex }

// Usage describes the spool's size and what it has lost since it was created.
type Usage struct {
	SizeBytes    int64
	LostRowCount uint64
	// DamagedBytes counts what Open skipped in the newest file: usually a write cut by power loss.
	DamagedBytes int64
}

// GetUsage returns the spool's size and losses.
func (s *Spool) GetUsage() Usage {
	return Usage{SizeBytes: s.sizeBytes, LostRowCount: s.lostRowCount, DamagedBytes: s.damagedBytes}
}

func (s *Spool) getOpenFile() openFile { return openFile{s.writer, s.getActiveFile().name} }

func (s *Spool) getActiveFile() *file { return s.files[len(s.files)-1] }

func (s *Spool) getFileSizeLimit() int64 { return min(maxFileSize, s.options.MaxBytes/minFileCount) }

// Append writes row with one write call and makes it pending in each lane in which it has a
// sample. The row gets an index even on an error: if it is not on disk when a Reader needs it,
// it is reported as lost then.
func (s *Spool) Append(now time.Duration, row *Row) (uint64, error) {
	s.uptime = now + s.uptimeOffset
	var rotateErr error
	if active := s.getActiveFile(); s.writer != nil && active.rows.Count() > 0 &&
		(active.size >= s.getFileSizeLimit() || s.uptime-active.createdAt >= s.options.Retention/minFileCount) {
		rotateErr = errors.Join(s.enforceSizeLimit(), s.rotateFile())
	}
	rotateErr = errors.Join(rotateErr, s.reserveRowSpace())
	index, active := s.endIndex, s.getActiveFile()
	s.endIndex++
	active.rows.End, active.lastTimeMs = s.endIndex, row.TimeMs
	active.firstTimeMs, s.originMs = cmp.Or(active.firstTimeMs, row.TimeMs), cmp.Or(s.originMs, row.TimeMs)
	if active.rows.Start == 0 && len(row.Refused) == 0 {
		// The first sample of a channel with timestamps of its own can precede the first row.
		active.firstTimeMs, s.originMs = min(active.firstTimeMs, row.TimeMs), min(s.originMs, row.TimeMs)
	}
	s.previousTimeMs = row.TimeMs
	s.run.hasProvisionalRows = s.run.hasProvisionalRows || row.Provisional
	s.run.firstTimeMs = cmp.Or(s.run.firstTimeMs, row.TimeMs)
	for lane := range s.schema.Lanes {
		if slices.ContainsFunc(s.schema.Lanes[lane].Indexes, func(channel int) bool {
			return row.Qualities[channel] != schema.Absent
		}) {
			s.markPending(lane, index)
		}
	}
	if !row.Provisional {
		s.recordRefusedRow(active, index, row.TimeMs, row.Refused)
		s.newest.addRow(row)
	}
	s.buffer = row.append(s.buffer[:0], index)
	err := s.writeBuffer()
	if err != nil {
		s.unwrittenRows.AddIndex(index)
		s.unwrittenRows.LimitLength(maxListLength)
	} else if s.repeats != nil && !row.Provisional {
		s.repeats.addRow(index, row, s.repeats.channelKeys)
	}
	return index, errors.Join(rotateErr, err)
}

// markPending bridges the rows that have no sample in the lane, so that a slow lane's backlog
// is one range per file.
func (s *Spool) markPending(lane int, index uint64) {
	added, pending := rangeset.Range{Start: index, End: index + 1}, &s.pending[lane]
	if previous := s.laneEnds[lane]; previous > s.getActiveFile().rows.Start && pending.Contains(previous-1) {
		added.Start = previous
	}
	pending.Add(added)
	pending.LimitLength(maxPendingRangeCount)
	if s.laneEnds[lane] == 0 {
		s.laneStarts[lane] = index
	}
	s.laneEnds[lane] = added.End
}

// ListLaneStarts returns, per lane, the index of this run's first row that has a sample in it, or 0.
func (s *Spool) ListLaneStarts() []uint64 { return s.laneStarts[:] }

// GetPending returns the rows of a lane that are not known to be saved at nominal bounds. The
// result is valid until the next change of the spool.
func (s *Spool) GetPending(lane schema.Priority) rangeset.Set { return s.pending[lane] }

// GetFirstPending returns the lowest index that is pending in any lane, or EndIndex.
func (s *Spool) GetFirstPending() uint64 {
	first := s.endIndex
	for _, pending := range s.pending {
		if len(pending) > 0 {
			first = min(first, pending[0].Start)
		}
	}
	return first
}

// MarkSaved records that a lane's samples in rows are saved at nominal bounds. The next sync
// persists it; after a crash before that, the rows are pending again.
func (s *Spool) MarkSaved(lane schema.Priority, rows rangeset.Range) {
	s.pending[lane].Remove(rows)
	s.deliveredRows[lane].Remove(rows)
	s.pending[lane].LimitLength(maxPendingRangeCount)
	s.progressChanged = true
}

// MarkDelivered records that history has a lane's samples in rows at nominal bounds, although backfill has to repeat
// them. Their loss is then reported to shore, but not counted.
func (s *Spool) MarkDelivered(lane schema.Priority, rows rangeset.Range) {
	s.deliveredRows[lane].Add(rows)
}

// Package spool keeps a device's readings on disk until shore has saved them at their nominal
// bounds, and then for as long as there is room, so that a restored twin can get them again. It is an
// append-only log of numbered rows (rowLog), a ledger of what shore lacks (deliveryLedger), and a RepeatFilter.
// docs/format/spool.md has the byte layouts.
//
// A Spool starts no goroutine, reads no clock and is not safe for concurrent use, except for
// SyncJob.Run.
package spool

import (
	"errors"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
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
	minFileCount = 16
	maxRowIndex  = 1 << 62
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
	// new, and derives the IDs of this start's runs from it.
	InstallationID uint64
	// HostBootID changes whenever the operating system starts, and so tells a power loss from a crash. 0 is unknown.
	HostBootID uint32
	// HostUptime is the time since then.
	HostUptime time.Duration
	// CloseWitnessPath is outside of any snapshot of the directory, or empty if that cannot be rolled back in place.
	CloseWitnessPath string
	// SkipRepeats keeps the digests that a RepeatFilter needs.
	SkipRepeats bool
}

// Spool is a device's log of readings.
type Spool struct {
	options Options
	log     rowLog
	deliveryLedger
	// repeats is nil unless Options.SkipRepeats is set.
	repeats *RepeatFilter
	shifts  timeShifts
	newest  newestTimes
	live    liveTimes
	leads   eraRows
	// disputedRows ends at maxRowIndex while a dispute lasts; see SetTimesDisputed.
	disputedRows rangeset.Set
	start        startState
	backlog      syncBacklog
	buffer       []byte
	// progressSize is that of the last progress record.
	progressSize int
}

// startState describes the time since Open.
type startState struct {
	firstIndex uint64
	// uptime is that of the log at Open, and uptimeOffset the log's uptime minus the process's monotonic time.
	uptime, uptimeOffset time.Duration
	hasProvisionalRows   bool
	// isRestartUnrecorded means that the previous start is not known to have closed the spool, and no file states that
	// yet.
	isRestartUnrecorded bool
	// followsFailedWrite means that the previous start ended with rows that the disk had refused.
	followsFailedWrite bool
	damagedBytes       int64
}

// Schema returns the schema of appended rows.
func (s *Spool) Schema() *schema.Schema { return s.log.getActiveFile().schema }

// GetRepeatFilter returns nil, which recognizes no repeat, unless Options.SkipRepeats is set.
func (s *Spool) GetRepeatFilter() *RepeatFilter { return s.repeats }

// EndIndex returns the index that the next row gets.
func (s *Spool) EndIndex() uint64 { return s.log.endIndex }

// GetFirstPending returns the lowest index that is pending in any lane, or EndIndex.
func (s *Spool) GetFirstPending() uint64 { return s.findFirstPending(s.log.endIndex) }

// Usage describes the spool's size and what it has lost since it was created.
type Usage struct {
	SizeBytes    int64
	LostRowCount uint64
	// DamagedBytes counts what Open skipped in the newest file: usually a write cut by power loss.
	DamagedBytes int64
}

// GetUsage returns the spool's size and losses.
func (s *Spool) GetUsage() Usage {
	return Usage{SizeBytes: s.log.sizeBytes, LostRowCount: s.GetLostRowCount(), DamagedBytes: s.start.damagedBytes}
}

// Append writes row with one write call and makes it pending in each lane in which it has a
// sample. The row gets an index even on an error: if it is neither on disk nor in memory when a
// Reader needs it, it is reported as lost then.
func (s *Spool) Append(now time.Duration, row *Row) (uint64, error) {
	s.log.uptime = now + s.start.uptimeOffset
	var rotateErr error
	if active := s.log.getActiveFile(); s.log.writer != nil && active.rows.Count() > 0 &&
		(active.size >= s.getFileSizeLimit() || s.log.uptime-active.createdAt >= s.options.Retention/minFileCount) {
		rotateErr = errors.Join(s.enforceSizeLimit(), s.rotateFile())
	}
	rotateErr = errors.Join(rotateErr, s.reserveRowSpace())
	index, active := s.log.assignIndex(row), s.log.getActiveFile()
	for lane := range active.schema.Lanes {
		if slices.ContainsFunc(active.schema.Lanes[lane].Indexes, func(channel int) bool {
			return row.Qualities[channel] != schema.Absent
		}) {
			s.markPending(lane, index, active.rows.Start)
		}
	}
	if s.start.hasProvisionalRows = s.start.hasProvisionalRows || row.Provisional; !row.Provisional {
		s.newest.addRow(row)
	}
	s.buffer = row.append(s.buffer[:0], index)
	err := s.writeBuffer()
	if err != nil {
		s.log.keepUnwrittenRow(index, row.append(nil, index))
		s.repeats.includeRow(index, row.TimeMs)
	} else if s.repeats != nil {
		s.repeats.addRow(index, row, s.repeats.channelKeys)
	}
	return index, errors.Join(rotateErr, err)
}

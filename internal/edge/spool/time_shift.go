package spool

import (
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// maxDowntimeMs is how long before the next run an earlier run's clock may place that run's end. It
// excludes a clock that has reset to its factory date.
const maxDowntimeMs = int64(365 * 24 * time.Hour / time.Millisecond)

// timeShift corrects the provisional rows between the previous shift's endIndex and its own.
type timeShift struct {
	endIndex uint64
	shiftMs  int64
	// fromMs and toMs limit it to the provisional times between them, inclusive.
	fromMs, toMs int64
	// isEstimate means that the rows' run ended before it had measured its clock.
	isEstimate bool
}

func newTimeShift(endIndex uint64, shiftMs int64, isEstimate bool) timeShift {
	return timeShift{
		endIndex: endIndex, shiftMs: shiftMs, fromMs: math.MinInt64, toMs: math.MaxInt64, isEstimate: isEstimate,
	}
}

// resolveRowTime returns the time of row after any correction, and whether it is only an estimate.
func (s *Spool) resolveRowTime(row *storedRow) (timeMs int64, isEstimate bool) {
	if !row.provisional {
		return row.timeMs, false
	}
	shifts := s.shifts
	if index := sort.Search(len(s.shiftFiles), func(index int) bool {
		return row.index < s.shiftFiles[index].rows.End
	}); index < len(s.shiftFiles) && s.shiftFiles[index].rows.Start <= row.index {
		shifts = s.shiftFiles[index].shifts
	}
	index := slices.IndexFunc(shifts, func(shift timeShift) bool { return row.index < shift.endIndex })
	if index < 0 || row.timeMs < shifts[index].fromMs || row.timeMs > shifts[index].toMs {
		return row.timeMs, true
	}
	return row.timeMs + shifts[index].shiftMs, shifts[index].isEstimate
}

func (s *Spool) getRowTime(row *storedRow) int64 {
	timeMs, _ := s.resolveRowTime(row)
	return timeMs
}

// ShiftProvisionalTimes records that this run's provisional times need shiftMs, and that the present
// time is nowMs. It is called once per run. The measurement says nothing about the clock of an
// earlier run, so the rows that such a run left uncorrected get an estimate.
func (s *Spool) ShiftProvisionalTimes(now time.Duration, nowMs, shiftMs int64) error {
	startMs := nowMs - (now + s.uptimeOffset - s.run.startUptime).Milliseconds()
	estimates := s.estimateEarlierShifts(startMs, shiftMs)
	s.shifts = append(s.shifts, estimates...)
	if last := len(s.shifts) - 1; last >= 0 && !s.run.hasProvisionalRows {
		s.shifts[last].endIndex = s.endIndex
	} else {
		s.shifts = append(s.shifts, newTimeShift(s.endIndex, shiftMs, false))
	}
	if s.run.hasProvisionalRows {
		s.shiftFileTimes(shiftMs)
	}
	s.obsoleteNames = append(s.obsoleteNames, s.pruneShifts()...)
	s.moveShiftsToFiles()
	return errors.Join(s.writeShiftFiles(), s.writeProgress())
}

// estimateEarlierShifts returns a shift for each earlier run without one, oldest first. Such a run
// is one scope. This run began at startMs, and its clock needed ownShiftMs.
func (s *Spool) estimateEarlierShifts(startMs, ownShiftMs int64) (estimates []timeShift) {
	hasDamagedHeader := slices.ContainsFunc(s.files, func(f *file) bool { return f.createdAt == unknownUptime })
	for _, files := range slices.Backward(s.listUnshiftedRuns()) {
		firstMs, endMs, found := s.readTimes(files)
		var shiftMs int64
		if found {
			shiftMs = estimateShift(endMs, startMs, ownShiftMs)
			if len(estimates) > 0 && endMs+shiftMs >= startMs {
				// Both runs have estimated times, which keep the order of their rows.
				shiftMs = startMs - endMs - 1
			}
			estimates = append(estimates, newTimeShift(files[len(files)-1].rows.End, shiftMs, true))
			startMs = endMs + shiftMs
		}
		var duration time.Duration
		for _, f := range files {
			duration += max(f.sealedAt-max(f.createdAt, 0), 0)
		}
		if hasDamagedHeader {
			// The uptimes are then only limits, and can span earlier runs.
			duration = time.Duration(min(duration.Milliseconds(), max(endMs-firstMs, 0))) * time.Millisecond
		}
		startMs -= duration.Milliseconds()
		if found && !clock.IsFuture(startMs, firstMs+shiftMs) {
			// A kill loses the uptime since the last sync. A row that is much earlier has a caller's wrong time.
			startMs = min(startMs, firstMs+shiftMs)
		}
	}
	slices.Reverse(estimates)
	return estimates
}

// listUnshiftedRuns returns the files of earlier runs that have rows after the last shift, grouped by scope.
func (s *Spool) listUnshiftedRuns() (runs [][]*file) {
	var shiftedEnd uint64
	if len(s.shifts) > 0 {
		shiftedEnd = s.shifts[len(s.shifts)-1].endIndex
	}
	for _, f := range s.files {
		switch last := len(runs) - 1; {
		case f.rows.Count() == 0 || f.rows.End <= shiftedEnd || f.rows.Start >= s.run.firstIndex:
		case last >= 0 && runs[last][0].scope == f.scope:
			runs[last] = append(runs[last], f)
		default:
			runs = append(runs, []*file{f})
		}
	}
	return runs
}

// readTimes returns the uncorrected times of the first and the last intact row of files. It reads only their two
// ends, because writes wait for it. file.lastTimeMs comes from the next file's header, and after damage is 0 or of
// another run's clock.
func (s *Spool) readTimes(files []*file) (firstMs, lastMs int64, found bool) {
	for index := 0; index < len(files) && !found; index++ {
		row, err := (&scanner{directory: s.directory, file: files[index]}).readRow()
		firstMs, found = row.timeMs, err == nil
	}
	for index := len(files) - 1; index >= 0 && found; index-- {
		if lastMs, hasRow := s.readLastTime(files[index]); hasRow {
			return firstMs, lastMs, true
		}
	}
	return 0, 0, false
}

// readLastTime scans ever longer tails of f for its last intact row.
func (s *Spool) readLastTime(f *file) (timeMs int64, found bool) {
	for size, offset := int64(readChunkSize), f.size; offset > 0 && !found; size *= 4 {
		offset = max(f.size-size, 0)
		rows := scanner{directory: s.directory, file: f, offset: offset}
		for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
			timeMs, found = row.timeMs, true
		}
	}
	return timeMs, found
}

// estimateShift returns the shift of a run that ended at endMs by its own clock, and before
// nextStartMs. Its clock was right, or had the same error as the one that needed laterShiftMs: the
// hypothesis with the shorter downtime wins. If neither is possible, the downtime is taken as 0.
func estimateShift(endMs, nextStartMs, laterShiftMs int64) int64 {
	for _, shiftMs := range []int64{max(0, laterShiftMs), min(0, laterShiftMs)} {
		if !clock.IsFuture(endMs+shiftMs, nextStartMs) && nextStartMs-(endMs+shiftMs) <= maxDowntimeMs {
			return shiftMs
		}
	}
	return nextStartMs - endMs
}

// shiftFileTimes corrects the times that describe this run's files, from which lost ranges and
// checkpoints are derived.
func (s *Spool) shiftFileTimes(shiftMs int64) {
	s.previousTimeMs += shiftMs
	if s.run.firstIndex == 0 {
		s.originMs += shiftMs
	}
	for _, f := range s.files {
		if f.rows.Start > s.run.firstIndex {
			f.previousTimeMs += shiftMs
		}
		if f.rows.End > s.run.firstIndex {
			f.lastTimeMs += shiftMs
		}
		if f.firstTimeMs != 0 {
			f.firstTimeMs += shiftMs
		}
	}
}

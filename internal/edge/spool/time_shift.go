package spool

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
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

// timeShifts holds the corrections of all kept provisional rows.
type timeShifts struct {
	// recent ascends by endIndex, and is in each progress record. The first can be a placeholder for those in files.
	recent []timeShift
	// files ascends by rows.
	files []*shiftFile
}

// getEndIndex returns the index from which provisional rows have no shift yet.
func (t *timeShifts) getEndIndex() uint64 {
	if len(t.recent) == 0 {
		return 0
	}
	return t.recent[len(t.recent)-1].endIndex
}

// resolveTime returns the corrected time of the provisional row at rowIndex, and whether it is only an estimate.
func (t *timeShifts) resolveTime(rowIndex uint64, provisionalMs int64) (timeMs int64, isEstimate bool) {
	shifts := t.recent
	if index := sort.Search(len(t.files), func(index int) bool {
		return rowIndex < t.files[index].rows.End
	}); index < len(t.files) && t.files[index].rows.Start <= rowIndex {
		shifts = t.files[index].shifts
	}
	index := slices.IndexFunc(shifts, func(shift timeShift) bool { return rowIndex < shift.endIndex })
	if index < 0 || provisionalMs < shifts[index].fromMs || provisionalMs > shifts[index].toMs {
		return provisionalMs, true
	}
	return provisionalMs + shifts[index].shiftMs, shifts[index].isEstimate
}

// resolveExtents corrects the provisional extents of list whose rows have a shift.
func (t *timeShifts) resolveExtents(list []extent) {
	for index := range list {
		if e := &list[index]; e.isProvisional && e.Start < t.getEndIndex() {
			minMs, isEstimate := t.resolveTime(e.Start, e.MinMs)
			e.MinMs, e.MaxMs, e.IsEstimated, e.isProvisional = minMs, e.MaxMs+minMs-e.MinMs, isEstimate, false
		}
	}
}

// resolveAllExtents follows each change of the shifts. Records keep the provisional times that they were written with.
func (s *Spool) resolveAllExtents() {
	for _, f := range s.log.files {
		s.shifts.resolveExtents(f.extents)
	}
	s.shifts.resolveExtents(s.log.evictedExtents)
	s.shifts.resolveExtents(s.log.previousExtents)
	s.shifts.resolveExtents(s.lostExtents)
}

// ShiftProvisionalTimes records that the provisional times since Open need shiftMs, and that the present
// time is nowMs. It is called once per start. The measurement says nothing about the clock of an
// earlier start, so the rows that such a start left uncorrected get an estimate.
func (s *Spool) ShiftProvisionalTimes(now time.Duration, nowMs, shiftMs int64) error {
	startMs := nowMs - (now + s.start.uptimeOffset - s.start.uptime).Milliseconds()
	unshifted := rangeset.Range{Start: s.shifts.getEndIndex(), End: s.start.firstIndex}
	recent := slices.Concat(s.shifts.recent, s.log.estimateShifts(unshifted, startMs, shiftMs))
	if last := len(recent) - 1; last >= 0 && !s.start.hasProvisionalRows {
		recent[last].endIndex = s.log.endIndex
	} else {
		recent = append(recent, newTimeShift(s.log.endIndex, shiftMs, false))
	}
	s.shifts.recent = recent
	s.resolveAllExtents()
	s.log.obsoleteNames = append(s.log.obsoleteNames, s.shifts.prune(s.log.files[0].rows.Start)...)
	s.shifts.moveToFiles(&s.log)
	return errors.Join(s.writeShiftFiles(), s.writeProgress())
}

// unshiftedRun describes the rows of a run whose start ended before it had measured its clock.
type unshiftedRun struct {
	number, endIndex uint64
	// firstMs and lastMs are uncorrected. They are valid if hasTimes.
	firstMs, lastMs int64
	hasTimes        bool
	// duration is the known part of its running time.
	duration time.Duration
}

// estimateShifts returns a shift for each run in rows, oldest first. The next start was at startMs, and its clock
// needed ownShiftMs.
func (l *rowLog) estimateShifts(rows rangeset.Range, startMs, ownShiftMs int64) (estimates []timeShift) {
	for _, r := range slices.Backward(l.addLostRuns(l.listKeptRuns(rows), rows)) {
		if !r.hasTimes {
			startMs -= r.duration.Milliseconds()
			continue
		}
		shiftMs := estimateShift(r.lastMs, startMs, ownShiftMs)
		if len(estimates) > 0 && r.lastMs+shiftMs >= startMs {
			// Both runs have estimated times, which keep the order of their rows.
			shiftMs = startMs - r.lastMs - 1
		}
		estimates = append(estimates, newTimeShift(r.endIndex, shiftMs, true))
		// A kill loses the uptime since the last sync. A row that is much earlier has a caller's wrong time.
		if startMs = r.lastMs + shiftMs - r.duration.Milliseconds(); !clock.IsFuture(startMs, r.firstMs+shiftMs) {
			startMs = min(startMs, r.firstMs+shiftMs)
		}
	}
	slices.Reverse(estimates)
	return estimates
}

// listKeptRuns describes the files that have any of rows.
func (l *rowLog) listKeptRuns(rows rangeset.Range) (runs []unshiftedRun) {
	hasDamagedHeader := slices.ContainsFunc(l.files, func(f *file) bool { return f.createdAt == unknownUptime })
	for _, files := range l.groupFilesByScope(rows) {
		r := unshiftedRun{number: files[0].run.Number, endIndex: files[len(files)-1].rows.End}
		r.firstMs, r.lastMs, r.hasTimes = l.readTimes(files)
		for _, f := range files {
			r.duration += max(f.sealedAt-max(f.createdAt, 0), 0)
		}
		if hasDamagedHeader {
			// The uptimes are then only limits, and can span earlier runs.
			r.duration = time.Duration(min(r.duration.Milliseconds(), max(r.lastMs-r.firstMs, 0))) * time.Millisecond
		}
		runs = append(runs, r)
	}
	return runs
}

// addLostRuns adds the times of the deleted provisional rows among rows to runs. Those of a run without a file would
// otherwise get the shift of another start's clock.
func (l *rowLog) addLostRuns(runs []unshiftedRun, rows rangeset.Range) []unshiftedRun {
	for _, e := range l.evictedExtents {
		if !e.isProvisional || !e.GetRows().Overlaps(rows) {
			continue
		}
		index := slices.IndexFunc(runs, func(r unshiftedRun) bool {
			return r.hasTimes && r.number == e.runNumber && r.number != 0
		})
		if index < 0 {
			index, runs = len(runs), append(runs,
				unshiftedRun{number: e.runNumber, firstMs: e.MinMs, lastMs: e.MaxMs, hasTimes: true})
		}
		r := &runs[index]
		r.endIndex = max(r.endIndex, min(e.GetRows().End, rows.End))
		r.firstMs, r.lastMs = min(r.firstMs, e.MinMs), max(r.lastMs, e.MaxMs)
		r.duration = max(r.duration, time.Duration(r.lastMs-r.firstMs)*time.Millisecond)
	}
	slices.SortStableFunc(runs, func(a, b unshiftedRun) int { return cmp.Compare(a.endIndex, b.endIndex) })
	return runs
}

// groupFilesByScope returns the files that have any of rows.
func (l *rowLog) groupFilesByScope(rows rangeset.Range) (runs [][]*file) {
	for _, f := range l.files {
		switch last := len(runs) - 1; {
		case f.rows.Count() == 0 || !f.rows.Overlaps(rows):
		case last >= 0 && runs[last][0].scope == f.scope:
			runs[last] = append(runs[last], f)
		default:
			runs = append(runs, []*file{f})
		}
	}
	return runs
}

// readTimes returns the uncorrected times of the first and the last intact row of files. It reads only their two
// ends, because writes wait for it.
func (l *rowLog) readTimes(files []*file) (firstMs, lastMs int64, found bool) {
	for index := 0; index < len(files) && !found; index++ {
		row, err := l.newScanner(files[index]).readRow()
		firstMs, found = row.timeMs, err == nil
	}
	for index := len(files) - 1; index >= 0 && found; index-- {
		if last, hasRow := l.readLastRow(files[index]); hasRow {
			return firstMs, last.timeMs, true
		}
	}
	return 0, 0, false
}

// readLastRow scans ever longer tails of f for its last intact row, whose samples are not valid.
func (l *rowLog) readLastRow(f *file) (last storedRow, found bool) {
	for size, offset := int64(readChunkSize), f.size; offset > 0 && !found; size *= 4 {
		offset = max(f.size-size, 0)
		rows := scanner{directory: l.directory, file: f, offset: offset}
		for row, err := rows.readRow(); err == nil; row, err = rows.readRow() {
			last, found = row, true
		}
	}
	return last, found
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

package ledger

import (
	"cmp"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// Frame is a saved frame that has rows.
type Frame struct {
	position.Frame
	Schema     *schema.Schema
	Priority   schema.Priority
	Parameters *schema.Parameters
	Rows       *schema.RowTable
	Tags       []protocol.RowTag
	// CountsSamples means that capability.CompleteChannels is active, and HasRoughLosses capability.RoughLosses.
	CountsSamples, HasRoughLosses bool
}

// hasTwoSamples reports whether any channel has several accepted samples in the frame.
func (f *Frame) hasTwoSamples() bool {
	for column := range f.Rows.Width {
		if f.findTime(column, false) != f.findTime(column, true) {
			return true
		}
	}
	return false
}

// hasEveryRow reports whether the frame has a sample of column for each row of its range. It must have no resumed ones.
func (f *Frame) hasEveryRow(column int) bool {
	var sampleCount uint64
	for row := range f.Rows.Times {
		if quality := f.Rows.Qualities[row*f.Rows.Width+column]; quality != schema.Absent &&
			quality != schema.DisputeMark {
			sampleCount++
		}
	}
	return sampleCount == f.getIndexes().Count()
}

func (f *Frame) getIndexes() rangeset.Range {
	return rangeset.Range{Start: f.Start.Index, End: f.End.Index}
}

// findTime returns the first or the last accepted timestamp of column, or 0.
func (f *Frame) findTime(column int, isLast bool) int64 {
	for count := range len(f.Rows.Times) {
		row := count
		if isLast {
			row = len(f.Rows.Times) - 1 - count
		}
		if f.Rows.Qualities[row*f.Rows.Width+column] != schema.Absent && f.isAccepted(row) {
			return f.Rows.Times[row]
		}
	}
	return 0
}

func (f *Frame) isAccepted(row int) bool { return len(f.Tags) == 0 || f.isTagAccepted(row) }

func (f *Frame) isTagAccepted(row int) bool {
	index, found := slices.BinarySearchFunc(f.Tags, uint64(row), func(tag protocol.RowTag, row uint64) int {
		return cmp.Compare(tag.Row, row)
	})
	return !found || f.Tags[index].IsTimeEstimated
}

// hasColumns reports whether the frame's lane has the same channels in list, which can be nil.
func (f *Frame) hasColumns(list *schema.Schema) bool {
	return list == f.Schema || list != nil && slices.EqualFunc(list.Lanes[f.Priority].Channels,
		f.Schema.Lanes[f.Priority].Channels, func(a, b schema.Channel) bool { return a.Name == b.Name })
}

// AddFrame records the rows that frame covers, and what its samples imply for those that history lacks.
func (l *Ledger) AddFrame(frame *Frame) {
	l.ends[frame.Priority] = position.Max(l.ends[frame.Priority], frame.End)
	r := l.findRun(frame.Start)
	if r == nil || frame.End.IsBefore(frame.Start) {
		return
	}
	target, rows := &r.lanes[frame.Priority], frame.getIndexes()
	oldestMs, newestMs := int64(math.MaxInt64), int64(0)
	for row, timeMs := range frame.Rows.Times {
		if frame.isAccepted(row) {
			oldestMs, newestMs = min(oldestMs, timeMs), max(newestMs, timeMs)
			r.includeTimes(target, timeMs, timeMs)
		}
	}
	first := target.splitMissing(rows.Start)
	end := target.splitMissing(rows.End)
	if !r.isBridge {
		r.adoptList(frame)
		if !frame.IsBackfill && rows.End >= target.end {
			target.addLiveFrame(frame, first, end, newestMs)
			// A lane resumes without the samples that the previous list had in another lane.
			if first > 0 && target.missing[first-1].End == rows.Start &&
				r.getListHash(rows.Start-1) != r.getListHash(rows.Start) {
				target.missing[first-1].hasLastRow = false
			}
		}
		target.narrowLimits(frame, first, end, oldestMs)
	}
	if frame.IsBackfill || !frame.Parameters.Decimated && !frame.Parameters.Rows.LacksSamples {
		target.missing = slices.Delete(target.missing, first, end)
	} else if first > 0 && first < end && r.canJoin(&target.missing[first-1], &target.missing[first]) &&
		(!frame.HasRoughLosses || target.missing[first-1].isJoined == target.missing[first].isJoined) {
		target.joinMissing(first - 1)
	}
	if frame.IsBackfill {
		target.narrowRefusedExtents(frame)
	}
	target.count(frame)
	r.knownEnd = max(r.knownEnd, rows.End)
	r.limitLane(target, l.getCapacities())
}

// count updates the sets of rows.
func (l *lane) count(frame *Frame) {
	rows := frame.getIndexes()
	if last := len(frame.Rows.Times) - 1; rows.End > l.end {
		if l.end, l.refusedMs = rows.End, 0; !frame.isAccepted(last) {
			l.refusedMs = frame.Rows.Times[last]
		}
	}
	if frame.IsNominal {
		l.saved.Add(rows)
		l.lost.Remove(rows)
	}
	if frame.IsBackfill && !frame.FollowsLoss {
		l.settle(rangeset.Range{Start: l.passedEnd, End: rows.Start})
	}
	if frame.IsBackfill {
		l.passedEnd = max(l.passedEnd, rows.Start)
	}
}

// adoptList gives the frame's columns to the missing ranges with its channel list.
func (r *run) adoptList(frame *Frame) {
	for index := range r.lanes[frame.Priority].missing {
		m := &r.lanes[frame.Priority].missing[index]
		if m.list == frame.Schema {
			continue
		}
		hash := r.getListHash(m.Start)
		// A lane that a new list leaves unchanged continues its live segment.
		if hash == frame.Schema.Hash || m.list == nil && (hash == schema.Hash{} || !frame.IsBackfill) {
			if !frame.hasColumns(m.list) {
				m.limits = nil
			}
			m.list = frame.Schema
		}
	}
}

// narrowLimits limits the missing samples by those of frame, whose rows are the elements of l.missing from first to
// end. oldestMs is its least accepted timestamp.
func (l *lane) narrowLimits(frame *Frame, first, end int, oldestMs int64) {
	for index := range l.missing {
		m := &l.missing[index]
		if first <= index && index < end || !frame.hasColumns(m.list) || m.limits.endsBy(oldestMs) && index < first {
			continue
		}
		m.limits = m.limits.mapColumns(frame.Rows.Width, func(column int, limit interval) interval {
			if index < first {
				limit.beforeMs = min(limit.beforeMs, cmp.Or(frame.findTime(column, false), limit.beforeMs))
			} else {
				limit.afterMs = max(limit.afterMs, frame.findTime(column, true))
			}
			return limit
		})
	}
}

// addLiveFrame records what a live frame with the lane's newest rows states about the samples that it has skipped. Its
// rows are the elements of l.missing from first to end, and newestMs is its greatest timestamp.
//
// After such a frame, each channel's last accepted sample is in it or in an earlier one. The exceptions are the
// channels that it names as omitted, and a frame with only some of the samples that a lane resumes with.
func (l *lane) addLiveFrame(frame *Frame, first, end int, newestMs int64) {
	parameters := frame.Parameters
	isPartial := parameters.Rows.LacksSamples && frame.IsEmpty()
	if isPartial || end == len(l.missing) || !frame.hasColumns(l.missing[end].list) {
		return
	}
	sent, followsSkip := l.missing[end].limits, parameters.Skip != schema.SkipNone
	isIncomplete := parameters.Decimated || parameters.Rows.LacksSamples
	mayCount := frame.CountsSamples && !followsSkip && !parameters.Rows.LacksSamples && frame.Start.Index == l.end
	for index := end - 1; index >= 0 && !l.missing[index].isPassed; index-- {
		m, isOwn := &l.missing[index], index >= first
		if m.isPassed = true; isOwn && !isIncomplete || !frame.hasColumns(m.list) {
			continue
		}
		m.hasAcceptedSamples = isOwn && !parameters.Decimated ||
			!isOwn && !followsSkip && m.Start >= l.end && len(parameters.Omissions.Channels) > 0
		if isOwn && parameters.Decimated && !followsSkip {
			m.frameMs = max(newestMs-cmp.Or(sent.getNewestMs(), frame.Rows.Times[0]), 1)
		} else if isOwn && parameters.Decimated && frame.HasRoughLosses && frame.hasTwoSamples() {
			m.isJoined = true
		}
		lastEnd := frame.Start.Index
		if parameters.Decimated {
			lastEnd = frame.End.Index
		}
		m.hasLastRow = m.End == lastEnd && parameters.Omissions.IsStated
		m.hasOmissions = len(parameters.Omissions.Channels) > 0
		m.limits = m.limits.mapColumns(frame.Rows.Width, func(column int, limit interval) interval {
			lastMs := frame.findTime(column, true)
			if !parameters.Omissions.MayInclude(column) &&
				(lastMs == 0 || m.hasAcceptedSamples || isOwn && mayCount && frame.hasEveryRow(column)) {
				limit.beforeMs = min(limit.beforeMs, sent.get(column).afterMs)
			} else if lastMs != 0 {
				limit.beforeMs = min(limit.beforeMs, lastMs)
			}
			// Decimation skips no channel's first sample of a run.
			if m.frameMs > 0 && limit.afterMs == 0 {
				limit.afterMs = frame.findTime(column, false)
			}
			return limit
		})
	}
}

// canJoin reports whether one range describes earlier and later as exactly as two.
func (r *run) canJoin(earlier, later *missingRows) bool {
	return earlier.End == later.Start && r.sharesList(earlier, later) && earlier.isPassed && later.isPassed &&
		earlier.hasAcceptedSamples == later.hasAcceptedSamples && (earlier.frameMs > 0) == (later.frameMs > 0)
}

func (r *run) sharesList(earlier, later *missingRows) bool {
	return earlier.list == later.list && r.getListHash(earlier.Start) == r.getListHash(later.Start)
}

// joinMissing joins the element of l.missing at index and the next.
func (l *lane) joinMissing(index int) {
	earlier, later := &l.missing[index], &l.missing[index+1]
	width := max(earlier.limits.getWidth(), later.limits.getWidth())
	later.limits = later.limits.mapColumns(width, func(column int, limit interval) interval {
		return earlier.limits.get(column).join(limit)
	})
	if min(earlier.frameMs, later.frameMs) == 0 {
		later.frameMs = 0
	} else {
		later.frameMs = max(earlier.frameMs, later.frameMs)
	}
	later.isJoined = later.isJoined || earlier.isJoined || earlier.End < later.Start ||
		earlier.hasAcceptedSamples != later.hasAcceptedSamples
	later.hasAcceptedSamples = later.hasAcceptedSamples && earlier.hasAcceptedSamples
	later.Start = earlier.Start
	l.missing = slices.Delete(l.missing, index, index+1)
}

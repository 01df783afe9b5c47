package session

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// resume buffers each channel's latest sample, unless a live frame has it, so that a slow
// channel is fresh without waiting for its next sample. Backfill repeats these samples.
func (s *Sender) resume(now time.Duration, l *lane) {
	var channels []int
	for channel, sample := range l.latest {
		switch {
		case sample.quality == schema.Absent || sample.index < l.sentEnd:
		case s.mayResumeWith(sample.timeMs):
			channels = append(channels, channel)
		default:
			l.hasUnsentSample[channel] = true
		}
	}
	s.bufferResumedSamples(now, l, channels, l.claimedEnd)
	l.skip, l.earlierSamples = schema.SkipNone, nil
	// The lane is due at once, but not overdue.
	l.isLive, l.sentAt = true, now-l.allocation.MaxInterval
	s.isReportDue = true
}

// bufferResumedSamples buffers the latest samples of channels, whose rows precede the spool index lastEnd.
func (s *Sender) bufferResumedSamples(now time.Duration, l *lane, channels []int, lastEnd uint64) {
	for len(channels) > 0 {
		// A group's position follows its samples and precedes the refused ones after them. If damage destroys the row
		// of a resumed sample, that position is all by which shore can order the two.
		end := lastEnd
		for _, channel := range channels {
			end = min(end, cmp.Or(l.latest[channel].refusedIndex, end))
		}
		var group, later []int
		for _, channel := range channels {
			if sample := &l.latest[channel]; sample.index < end || cmp.Or(sample.refusedIndex, lastEnd) == end {
				group = append(group, channel)
			} else {
				later = append(later, channel)
			}
		}
		s.bufferResumedGroup(now, l, group, end)
		channels = later
	}
}

// bufferResumedGroup buffers the latest samples of channels, whose rows precede the spool index end.
func (s *Sender) bufferResumedGroup(now time.Duration, l *lane, channels []int, end uint64) {
	slices.SortStableFunc(channels, func(a, b int) int { return cmp.Compare(l.latest[a].timeMs, l.latest[b].timeMs) })
	buffer := &l.buffer
	for index, channel := range channels {
		sample := &l.latest[channel]
		if index == 0 || buffer.Times[buffer.getRowCount()-1] != sample.timeMs {
			buffer.AppendRow(sample.timeMs)
			buffer.describeRow(rowInfo{
				writtenAt: now, skip: l.skip, resumedEnd: end,
				isTimeEstimated: s.spool.GetDisputedRows().Contains(sample.index),
			})
		}
		last := buffer.getRowCount() - 1
		qualities, values := buffer.Row(last)
		qualities[channel], values[channel] = sample.quality, sample.value
		buffer.infos[last].leadMs = max(buffer.infos[last].leadMs, sample.leadMs)
	}
}

// hasRefusalAfterResumedGroup reports whether the buffer starts with resumed samples that a refused one, or the end
// of their scope, follows.
func (l *lane) hasRefusalAfterResumedGroup() bool {
	return l.buffer.startsWithResumedSamples() && (l.buffer.infos[0].resumedEnd < l.refusedEnd || l.earlier.end > 0)
}

// limitToResumedGroup returns how many of the first rowCount buffered rows can share the position of a frame.
func (l *lane) limitToResumedGroup(rowCount int) int {
	if l.hasRefusalAfterResumedGroup() {
		for count, info := range l.buffer.infos[:rowCount] {
			if info.resumedEnd != l.buffer.infos[0].resumedEnd {
				return count
			}
		}
	}
	return rowCount
}

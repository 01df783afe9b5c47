package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// maxRefusedRangeCount limits progress.refused. Beyond it, elements are joined.
	maxRefusedRangeCount = 8
	// maxEvictedRangeCount limits the elements whose rows are evicted. Beyond it, the oldest are forgotten.
	maxEvictedRangeCount = maxRefusedRangeCount / 2
	// maxRefusedDistanceMs is the longest time between the refused timestamps of an element that was not joined.
	maxRefusedDistanceMs = 1000
)

func getIndexes(rows *protocol.RefusedRows) rangeset.Range {
	return rangeset.Range{Start: rows.Start.Index, End: rows.GetEnd().Index}
}

// recordRefusedRow notes that the samples of channels in the row at index of f have the refused timestamp timeMs.
func (s *Spool) recordRefusedRow(f *file, index uint64, timeMs int64, channels []int) {
	if len(channels) == 0 {
		return
	}
	added := protocol.RefusedRows{
		Start:  protocol.RowPosition{BootCount: f.bootCount, Index: index},
		FromMs: timeMs, ToMs: timeMs, SchemaHash: f.schema.Hash,
	}
	end := protocol.RowPosition{BootCount: f.bootCount, Index: index + 1}
	for _, channel := range channels {
		added.Channels.AddIndex(uint64(channel))
		added.LaneEnds[f.schema.Channels[channel].Priority] = end
	}
	added.Channels.LimitLength(protocol.MaxRefusedChannelRangeCount)
	if count := len(s.refused); count > 0 {
		last := &s.refused[count-1]
		if last.GetEnd().Index > s.sealedRefusedEnd && last.GetEnd().BootCount == f.bootCount &&
			last.GetDistanceMs(&added) <= maxRefusedDistanceMs {
			last.Join(&added)
			return
		}
	}
	if s.refused = append(s.refused, added); len(s.refused) > maxRefusedRangeCount {
		s.shortenRefusedRows()
	}
}

// shortenRefusedRows removes one element. It forgets an evicted one rather than join two with distant times.
func (s *Spool) shortenRefusedRows() {
	canJoin := func(a, b *protocol.RefusedRows) bool {
		return s.isUnsettled(a) == s.isUnsettled(b) && s.isEvicted(*a) == s.isEvicted(*b)
	}
	hasClosePair := false
	for index := 1; index < len(s.refused) && !hasClosePair; index++ {
		earlier, later := &s.refused[index-1], &s.refused[index]
		hasClosePair = earlier.GetDistanceMs(later) <= maxRefusedDistanceMs && canJoin(earlier, later)
	}
	if index := slices.IndexFunc(s.refused, s.isEvicted); index >= 0 && !hasClosePair {
		s.refused = slices.Delete(s.refused, index, index+1)
	} else {
		s.refused = protocol.JoinClosestRefusedRows(s.refused, canJoin)
	}
}

// isEvicted reports whether rows are settled and their files gone.
func (s *Spool) isEvicted(rows protocol.RefusedRows) bool {
	return len(s.files) > 0 && rows.GetEnd().Index <= s.files[0].rows.Start && !s.isUnsettled(&rows)
}

// isUnsettled reports whether shore lacks one of rows, and the report of its loss.
func (s *Spool) isUnsettled(rows *protocol.RefusedRows) bool {
	return s.hasPending(getIndexes(rows)) || s.HasUnreportedLoss(getIndexes(rows))
}

// SealRefusedRows keeps later rows out of the present elements of ListRefusedRows, and returns EndIndex.
func (s *Spool) SealRefusedRows() uint64 {
	s.sealedRefusedEnd = s.endIndex
	return s.endIndex
}

// ListRefusedRows returns the ranges with refused timestamps that have their last row in lastRows, and a row that is
// pending or in an unreported loss. The result is valid until the next Append.
func (s *Spool) ListRefusedRows(lastRows rangeset.Range) (list []protocol.RefusedRows) {
	for index := range s.refused {
		if rows := &s.refused[index]; lastRows.Start < rows.GetEnd().Index && rows.GetEnd().Index <= lastRows.End &&
			s.isUnsettled(rows) {
			list = append(list, *rows)
		}
	}
	return list
}

// pruneRefusedRows joins the evicted ranges with close times, and keeps the newest. If a restore discards their rows,
// nothing else has their times.
func (s *Spool) pruneRefusedRows() {
	evictedCount := 0
	for index := len(s.refused) - 1; index >= 0; index-- {
		rows := &s.refused[index]
		if !s.isEvicted(*rows) {
			continue
		}
		if index > 0 && s.isEvicted(s.refused[index-1]) &&
			rows.GetDistanceMs(&s.refused[index-1]) <= maxRefusedDistanceMs {
			s.refused[index-1].Join(rows)
		} else if evictedCount++; evictedCount <= maxEvictedRangeCount {
			continue
		}
		s.refused = slices.Delete(s.refused, index, index+1)
	}
}

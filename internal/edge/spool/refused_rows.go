package spool

import (
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

const (
	// maxRefusedRangeCount limits progress.refused. Beyond it, elements are joined.
	maxRefusedRangeCount = 8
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
		s.refused = protocol.JoinClosestRefusedRows(s.refused, func(a, b *protocol.RefusedRows) bool {
			return s.isUnsettled(a) == s.isUnsettled(b)
		})
	}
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

// pruneRefusedRows forgets the settled ranges whose files are gone.
func (s *Spool) pruneRefusedRows() {
	s.refused = slices.DeleteFunc(s.refused, func(rows protocol.RefusedRows) bool {
		return rows.GetEnd().Index <= s.files[0].rows.Start && !s.isUnsettled(&rows)
	})
}

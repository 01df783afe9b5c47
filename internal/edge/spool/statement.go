package spool

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
)

// StateExtents returns the extents of the pending rows from startIndex on, and of all unreported losses. Their times
// are final unless HasUnshiftedRows.
func (s *Spool) StateExtents(startIndex uint64) protocol.Extents {
	statement := protocol.Extents{Rows: rangeset.Range{Start: startIndex, End: s.log.endIndex}}
	var list []extent
	for whole := range s.log.listExtents(rangeset.Range{
		Start: max(startIndex, s.GetFirstPending()), End: s.log.endIndex,
	}) {
		if part, exists := whole.cut(statement.Rows, &s.pending); exists {
			list = append(list, part)
		}
	}
	// Every device states its backlog when the link returns, so only precision is worth a long list.
	list = joinExtents(joinExtents(list, 0, protocol.MaxExtentDistanceMs), maxListLength, impreciseJoinCost-1)
	list = joinExtents(list, protocol.MaxExtentCount-2*maxListLength, anyJoinCost)
	statement.List = s.ListUnreportedLosses()
	for _, stated := range list {
		statement.List = append(statement.List, stated.Extent)
	}
	slices.SortStableFunc(statement.List, func(a, b protocol.Extent) int { return cmp.Compare(a.Start, b.Start) })
	return statement
}

// HasPendingRefusedSample reports whether rows can have a refused sample that is pending.
func (s *Spool) HasPendingRefusedSample(rows rangeset.Range) bool {
	for whole := range s.log.listExtents(rows) {
		if whole.IsRefused {
			if _, exists := whole.cut(rows, &s.pending); exists {
				return true
			}
		}
	}
	return false
}

// HasUnshiftedRows reports whether the times of any rows wait for ShiftProvisionalTimes.
func (s *Spool) HasUnshiftedRows() bool {
	for described := range s.log.listExtents(rangeset.Range{End: s.log.endIndex}) {
		if described.isProvisional {
			return true
		}
	}
	return false
}

package spool

import (
	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/rangeset"
)

// AreTimesDisputed reports whether appended rows join GetDisputedRows, also those of the next run.
func (s *Spool) AreTimesDisputed() bool { return s.disputedRows.GetEnd() == maxRowIndex }

// SetTimesDisputed states whether the rows from firstIndex on are stamped by a cluster time that is wrong.
func (s *Spool) SetTimesDisputed(isDisputed bool, firstIndex uint64) error {
	rows := rangeset.Range{Start: firstIndex, End: maxRowIndex}
	switch {
	case isDisputed == s.AreTimesDisputed():
		return nil
	case isDisputed:
		s.disputedRows.Add(rows)
	default:
		s.disputedRows.Remove(rows)
	}
	s.disputedRows.Remove(rangeset.Range{End: s.log.files[0].rows.Start})
	s.disputedRows.LimitLength(maxListLength)
	return s.writeProgress()
}

// GetDisputedRows returns the rows whose timestamps are estimates because cluster time was wrong.
func (s *Spool) GetDisputedRows() rangeset.Set { return s.disputedRows }

// GetPastClusterTimeMs returns a time that cluster time has reached, less one link delay, or a negative number.
func (s *Spool) GetPastClusterTimeMs() int64 {
	return s.live.newestMs - liveTimeMarginMs - clock.MaxSkew.Milliseconds()
}

// CutAtDispute returns the prefix of rows that lies either within GetDisputedRows or outside them.
func (s *Spool) CutAtDispute(rows rangeset.Range) (prefix rangeset.Range, isDisputed bool) {
	for _, disputed := range s.disputedRows {
		if rows.Start < disputed.Start {
			return rangeset.Range{Start: rows.Start, End: min(rows.End, disputed.Start)}, false
		} else if rows.Start < disputed.End {
			return rangeset.Range{Start: rows.Start, End: min(rows.End, disputed.End)}, true
		}
	}
	return rows, false
}

package legacy

import (
	"encoding/binary"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// maxLostRangeCount limits the lost ranges of a Ledger before its first pending row. Beyond it the oldest are joined,
// so a saved row can count as lost, but never a lost row as saved.
const maxLostRangeCount = 64

// last follows every row.
var last = position.Position{Lineage: math.MaxUint32, BootCount: math.MaxUint64, Index: math.MaxUint64}

// closesEarlierRows reports whether the device has nothing left to send before the frame.
func closesEarlierRows(f *position.Frame) bool {
	return f.IsBackfill || f.Start.Index == 0 && !f.IsEmpty()
}

// Ledger holds the state of each row of one lane. A position before GetEnd that is not pending, lost or unreported
// is saved at nominal bounds, or has no sample in the lane. The zero value knows no row.
type Ledger struct {
	end position.Position
	// closedEnd follows the positions for which the device has nothing left to send. It can be past end.
	closedEnd position.Position
	// pending and lost are disjoint. Only lost can extend past end.
	pending, lost Set
	// bootEnds holds, ascending, the value that end had when a later start replaced it, if the row before it was
	// pending. That row exists, unlike the positions that follow it in its start.
	bootEnds []position.Position
	// unreported holds the closed positions after the last row that a spool had of each start. Another copy of the
	// disk can have rows there. Beyond maxBootCount ranges, the oldest are joined.
	unreported Set
}

// NewLedger returns a Ledger whose rows before end are saved, except for pending.
func NewLedger(end position.Position, pending Set) Ledger { return Ledger{end: end, pending: pending} }

// GetEnd returns the position after the newest row that a frame has covered.
func (l *Ledger) GetEnd() position.Position { return l.end }

// GetPending returns the rows that the device has yet to send at nominal bounds. It is valid until the next change.
func (l *Ledger) GetPending() Set { return l.pending }

// GetLost returns the rows that no spool is known to have. It is valid until the next change.
func (l *Ledger) GetLost() Set { return l.lost }

// GetFirstPending returns the first pending position, or GetEnd if there is none.
func (l *Ledger) GetFirstPending() position.Position {
	if len(l.pending) == 0 {
		return l.end
	}
	return l.pending[0].Start
}

// hasPending reports whether a row of rows is pending.
func (l *Ledger) hasPending(rows position.Range) bool { return l.pending.Overlaps(rows) }

// AwaitsRows reports whether a row of rows is pending, or is neither reached by a frame nor settled.
func (l *Ledger) AwaitsRows(rows position.Range) bool {
	var unreached Set
	unreached.Add(position.Range{Start: position.Max(rows.Start, position.Max(l.end, l.closedEnd)), End: rows.End})
	for _, lost := range l.lost.Intersect(rows) {
		unreached.Remove(lost)
	}
	return l.hasPending(rows) || len(unreached) > 0
}

// HasLost reports whether a row of rows is lost.
func (l *Ledger) HasLost(rows position.Range) bool { return l.lost.Overlaps(rows) }

// HasOneList implements alarm.Ledger. A start of an earlier release has one channel list.
func (*Ledger) HasOneList(position.Range) bool { return true }

// FindUnexpected returns the shortest range that has each lost or unreported position of rows.
func (l *Ledger) FindUnexpected(rows position.Range) position.Range {
	unexpected := l.lost.Intersect(rows)
	for _, unreported := range l.unreported.Intersect(rows) {
		unexpected.Add(unreported)
	}
	if len(unexpected) == 0 {
		return position.Range{}
	}
	return position.Range{Start: unexpected[0].Start, End: unexpected[len(unexpected)-1].End}
}

// IsSaved reports whether every known row of rows is saved at nominal bounds.
func (l *Ledger) IsSaved(rows position.Range) bool {
	return !l.end.IsBefore(rows.End) && !l.hasPending(rows) && !l.HasLost(rows)
}

// AddFrame accounts for a saved frame.
func (l *Ledger) AddFrame(frame *position.Frame) {
	if frame.IsNominal && frame.Start == l.end && len(l.pending) == 0 && len(l.lost) == 0 {
		l.end = frame.End
		return
	}
	if l.end.IsBefore(frame.End) {
		l.advanceEnd(frame.End)
	}
	if frame.IsNominal {
		l.pending.Remove(frame.Range)
		l.lost.Remove(frame.Range)
		l.unreported.Remove(frame.Range)
	}
	if closesEarlierRows(frame) {
		l.closeRowsBefore(frame.Start, frame.FollowsLoss)
	}
	if len(l.pending) > 0 && l.pending[0].Start.IsBefore(l.closedEnd) {
		l.closeRowsBefore(l.closedEnd, false)
	}
}

// GetClosedEnd returns the latest end of CloseRows.
func (l *Ledger) GetClosedEnd() position.Position { return l.closedEnd }

// CloseRows records that each row before end is saved, or reported as lost, if the device's spool has had it.
func (l *Ledger) CloseRows(end position.Position) {
	l.closedEnd = position.Max(l.closedEnd, end)
	l.noteBootEnd(end)
	l.closeRowsBefore(end, false)
}

// noteBootEnd follows the news of a row at next.
func (l *Ledger) noteBootEnd(next position.Position) {
	count := len(l.pending)
	if l.end.IsBefore(next) && !l.end.SharesBoot(next) && count > 0 && l.pending[count-1].End == l.end {
		l.bootEnds = append(l.bootEnds, l.end)
	}
}

// advanceEnd makes the rows up to end pending, unless they are lost.
func (l *Ledger) advanceEnd(end position.Position) {
	l.noteBootEnd(end)
	added := position.Range{Start: l.end, End: end}
	l.pending.Add(added)
	for _, lost := range l.lost.Intersect(added) {
		l.pending.Remove(lost)
	}
	l.end = end
}

// closeRowsBefore decides the pending positions before end, for which the device has nothing to send. Most hold no
// sample of the lane. Lost are those of a replaced spool, and the rows that a power loss or a rollback took
// after a frame had covered them.
func (l *Ledger) closeRowsBefore(end position.Position, followsLoss bool) {
	for len(l.bootEnds) > 0 && !end.IsBefore(l.bootEnds[0]) {
		bootEnd := l.bootEnds[0]
		l.bootEnds = slices.Delete(l.bootEnds, 0, 1)
		known := l.pending.Intersect(position.Range{Start: bootEnd.WithIndex(0), End: bootEnd})
		// An upgraded device sends the rows of lineage 0 under their positions.
		if count := len(known); count > 0 && known[count-1].End == bootEnd && bootEnd.Lineage > 0 {
			l.AddLoss(known[count-1])
		}
	}
	for _, passed := range l.pending.Intersect(position.Range{End: end}) {
		l.unreported.Add(position.Range{Start: passed.Start, End: passed.End.WithIndex(0)})
		if len(l.unreported) > maxBootCount {
			l.unreported.Add(position.Range{Start: l.unreported[0].End, End: l.unreported[1].Start})
		}
		// A pending range that a saved row of its start has ended has a sample in its last row.
		if followsLoss || !passed.End.SharesBoot(end) && passed.End.Lineage > 0 {
			l.AddLoss(passed)
		} else if passed.Start.Lineage > 0 {
			l.AddLoss(passed.Intersect(position.Range{End: position.Position{Lineage: end.Lineage}}))
		}
	}
	l.pending.Remove(position.Range{End: end})
}

// AddLoss records that the device's spool lacks rows. Those that are saved stay so.
func (l *Ledger) AddLoss(rows position.Range) {
	for _, lost := range l.pending.Intersect(rows) {
		l.lost.Add(lost)
	}
	l.lost.Add(rows.Intersect(position.Range{Start: l.end, End: last}))
	l.pending.Remove(rows)
	for len(l.lost) > maxLostRangeCount && l.lost[1].End.IsBefore(l.GetFirstPending()) {
		l.lost.Add(position.Range{Start: l.lost[0].End, End: l.lost[1].Start})
	}
}

// Append appends the encoding that ReadLedger reads.
func (l *Ledger) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(l.lost.Append(l.pending.Append(l.closedEnd.Append(l.end.Append(dst)))),
		uint64(len(l.bootEnds)))
	for _, bootEnd := range l.bootEnds {
		dst = bootEnd.Append(dst)
	}
	return l.unreported.Append(dst)
}

// ReadLedger reads what Ledger.Append wrote.
func ReadLedger(reader *wire.Reader) Ledger {
	l := ReadLedgerOfVersion3(reader)
	l.unreported = ReadSet(reader)
	return l
}

// ReadLedgerOfVersion3 reads the ledger in a snapshot of that version.
func ReadLedgerOfVersion3(reader *wire.Reader) Ledger {
	l := Ledger{
		end:       position.Read(reader),
		closedEnd: position.Read(reader),
		pending:   ReadSet(reader),
		lost:      ReadSet(reader),
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		l.bootEnds = append(l.bootEnds, position.Read(reader))
	}
	return l
}

package ledger

import (
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// lane holds the facts about one lane's rows in one run.
type lane struct {
	// saved holds the rows that are saved at nominal bounds or have no sample in the lane. lost holds the other rows
	// that the device has reported as lost.
	saved, lost rangeset.Set
	// end follows the rows of all frames. passedEnd is the greatest start of a backfill frame.
	end, passedEnd uint64
	// oldestMs is its least known accepted timestamp, or 0. refusedMs is that of the row before end if it was refused.
	oldestMs, refusedMs int64
	// missing holds, ascending and disjoint, the rows of which history can lack a sample at any bound. The last is
	// endless, unless the run was closed.
	missing []missingRows
	// extents holds those that have a missing row. Each has only the rows of this lane.
	extents []protocol.Extent
}

// missingRows is a range of rows with one channel list.
type missingRows struct {
	rangeset.Range
	// limits holds the times of the accepted samples that history lacks, by column of the lane in list. It follows from
	// the samples around the range, because a channel's accepted timestamps ascend in a run. list can be nil.
	list   *schema.Schema
	limits limits
	// frameMs is the most by which one of its decimated frames has advanced the lane, or 0 if it has other rows.
	frameMs int64
	// hasAcceptedSamples means that only refused samples are missing. hasLastRow means that of the last row.
	hasAcceptedSamples, hasLastRow bool
	// hasOmissions means that the frame which passed it has named omitted channels, so the last row can be refused.
	hasOmissions bool
	// isPassed means that a live frame has stated each channel's last sample before End.
	isPassed bool
	// isJoined means that it can include delivered rows, because of a capacity or a decimated frame after a skip.
	isJoined bool
	// isArchived means that the Store has the times that follow the run's last known row.
	isArchived bool
}

func newLane(firstIndex uint64) lane {
	return lane{
		end: firstIndex, passedEnd: firstIndex,
		missing: []missingRows{{Range: rangeset.Range{Start: firstIndex, End: endless}}},
	}
}

// splitMissing makes index a boundary of l.missing, and returns the index of the first element from there on.
func (l *lane) splitMissing(index uint64) int {
	next := sort.Search(len(l.missing), func(next int) bool { return l.missing[next].End > index })
	if next == len(l.missing) || l.missing[next].Start >= index {
		return next
	}
	l.missing = slices.Insert(l.missing, next, l.missing[next])
	l.missing[next].End, l.missing[next].hasLastRow, l.missing[next+1].Start = index, false, index
	return next + 1
}

func (l *lane) removeMissing(rows rangeset.Range) {
	first := l.splitMissing(rows.Start)
	end := l.splitMissing(rows.End)
	l.missing = slices.Delete(l.missing, first, end)
}

func (l *lane) hasMissing(rows rangeset.Range) bool {
	next := sort.Search(len(l.missing), func(next int) bool { return l.missing[next].End > rows.Start })
	return rows.Count() > 0 && next < len(l.missing) && l.missing[next].Start < rows.End
}

// settle records that the device has nothing to send for rows. Those that it has not reported as lost lack no sample.
func (l *lane) settle(rows rangeset.Range) {
	for _, empty := range subtract(rows, l.saved, l.lost) {
		l.saved.Add(empty)
		l.removeMissing(empty)
	}
}

// addLoss reports whether rows has one that was neither saved nor lost.
func (l *lane) addLoss(rows rangeset.Range) (isNew bool) {
	for _, lost := range subtract(rows, l.saved, l.lost) {
		l.lost.Add(lost)
		isNew = true
	}
	return isNew
}

// Lane reads the state of one lane's rows. Each position.Range that it takes lies in one run.
type Lane struct {
	ledger   *Ledger
	priority schema.Priority
}

// GetLane returns the view of the lane with priority.
func (l *Ledger) GetLane(priority schema.Priority) Lane { return Lane{l, priority} }

// find returns the run and the lane of rows, and its indexes. Those are empty if the run is unknown.
func (l Lane) find(rows position.Range) (*run, *lane, rangeset.Range) {
	r := l.ledger.findRun(rows.Start)
	if r == nil || !rows.Start.SharesBoot(rows.End) {
		return &run{}, &lane{}, rangeset.Range{}
	}
	return r, &r.lanes[l.priority], rangeset.Range{Start: max(rows.Start.Index, r.firstIndex), End: rows.End.Index}
}

// GetEnd returns the position after the newest row that a frame has covered.
func (l Lane) GetEnd() position.Position { return l.ledger.ends[l.priority] }

// IsSaved reports whether each of rows is saved at nominal bounds, or has no sample in the lane.
func (l Lane) IsSaved(rows position.Range) bool {
	r, target, indexes := l.find(rows)
	return r.start.Lineage != 0 && target.saved.CountWithin(indexes) == indexes.Count()
}

// HasOneList reports whether no channel list starts within rows, after their first.
func (l Lane) HasOneList(rows position.Range) bool {
	r, _, indexes := l.find(rows)
	return !slices.ContainsFunc(r.lists, func(list protocol.RunList) bool {
		return indexes.Start < list.FirstIndex && list.FirstIndex < indexes.End
	})
}

// HasLost reports whether the device's spool lacks a known row of rows that is not saved.
func (l Lane) HasLost(rows position.Range) bool {
	r, target, indexes := l.find(rows)
	// Backfill can overtake the report of a loss.
	passed := intersect(indexes, rangeset.Range{End: target.passedEnd})
	abandoned := intersect(indexes, rangeset.Range{Start: r.keptEnd, End: r.knownEnd})
	return target.lost.CountWithin(indexes) > 0 || len(subtract(passed, target.saved)) > 0 ||
		len(subtract(abandoned, target.saved)) > 0
}

// FindPending returns the shortest range with each of rows that precedes GetEnd, and that the device has yet to send.
func (l Lane) FindPending(rows position.Range) position.Range {
	r, target, indexes := l.find(rows.Intersect(position.Range{End: l.GetEnd()}))
	return locateHull(
		rows.Start,
		subtract(intersect(indexes, rangeset.Range{End: r.keptEnd}), target.saved, target.lost),
	)
}

// FindUnexpected returns the shortest range with each of rows that is not saved, and that another copy of the disk has
// lost or never had.
func (l Lane) FindUnexpected(rows position.Range) position.Range {
	r, target, indexes := l.find(rows)
	var unexpected rangeset.Set
	for _, lost := range target.lost {
		unexpected.Add(intersect(lost, indexes))
	}
	for _, other := range l.ledger.runs {
		if other.parent == r && other.firstIndex < r.keptEnd {
			for _, unsaved := range subtract(intersect(indexes, rangeset.Range{Start: other.firstIndex, End: endless}),
				target.saved) {
				unexpected.Add(unsaved)
			}
		}
	}
	return locateHull(rows.Start, unexpected)
}

func locateHull(start position.Position, indexes rangeset.Set) position.Range {
	if len(indexes) == 0 {
		return position.Range{}
	}
	return position.Range{Start: start.WithIndex(indexes[0].Start), End: start.WithIndex(indexes.GetEnd())}
}

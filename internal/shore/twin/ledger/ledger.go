// Package ledger counts which rows of a device are saved, pending or lost, and computes the times in which a channel
// lacks samples. Its input is what the device states: runs, extents, frames and checkpoints.
// journal/decisions/stated-gaps.md explains the design.
package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// endless is the end of a range that includes every later row.
const endless = math.MaxUint64

// Ledger holds the facts about the rows of one device name. The zero value knows no run.
type Ledger struct {
	// runs ascends by start. The last is the tip: the run that was accepted last.
	runs []*run
	// ends holds each lane's position after the newest row that a frame has covered.
	ends [schema.PriorityCount]position.Position
	// settled is the latest checkpoint.
	settled    position.Position
	unnumbered unnumberedRows
	// capacities is nil except in tests.
	capacities *capacities
}

// run holds the facts about the rows of a protocol.Run.
type run struct {
	id             protocol.RunID
	installationID uint64
	// start is the position of index 0. Its Lineage exceeds that of the previous element of Ledger.runs unless that is
	// parent, so that rows which are written later follow all earlier ones.
	start  position.Position
	parent *run
	// isBridge means that it stands for all runs up to its child, which the device has not listed.
	isBridge bool
	lists    []protocol.RunList
	// firstIndex is that of its first row, and knownEnd follows the last row that any fact names.
	firstIndex, knownEnd uint64
	// keptEnd follows its last row in the tip's spool, or is 0 if that lacks the run. It is endless for the tip.
	keptEnd uint64
	isKept  bool
	// isTruncated means that a child has stated protocol.RunTruncated.
	isTruncated bool
	// hasEstimatedTimes means that one of its extents was protocol.Extent.IsEstimated.
	hasEstimatedTimes bool
	// listedMs is the cluster time of its first statement. newestMs is its greatest known accepted timestamp, or 0.
	listedMs, newestMs int64
	// statedRows holds the rows for which the extents of lanes are complete.
	statedRows rangeset.Set
	lanes      [schema.PriorityCount]lane
}

func (l *Ledger) getTip() *run {
	if len(l.runs) == 0 {
		return nil
	}
	return l.runs[len(l.runs)-1]
}

func (l *Ledger) findID(id protocol.RunID) *run {
	for _, r := range slices.Backward(l.runs) {
		if r.id == id && !r.isBridge {
			return r
		}
	}
	return nil
}

// findRun returns the run of the row at p, or nil.
func (l *Ledger) findRun(p position.Position) *run {
	index := sort.Search(len(l.runs), func(index int) bool { return p.IsBefore(l.runs[index].start) }) - 1
	if index < 0 || !l.runs[index].isBridge && !l.runs[index].start.SharesBoot(p) {
		return nil
	}
	return l.runs[index]
}

// IsSuperseded reports whether another run has been accepted since the last of request.Runs was listed.
func (l *Ledger) IsSuperseded(request *protocol.Register) bool {
	known := l.findID(request.Runs[len(request.Runs)-1].ID)
	return known != nil && known != l.getTip()
}

// FollowsUnstoredRun reports whether request lists the parent of a tip that has skipped numbers. The disk could not
// store such a run, so its successor has a lower number.
func (l *Ledger) FollowsUnstoredRun(request *protocol.Register) bool {
	tip := l.getTip()
	if tip == nil || tip.parent == nil || tip.parent.isBridge || tip.start.BootCount == tip.parent.start.BootCount+1 {
		return false
	}
	return slices.ContainsFunc(request.Runs, func(listed protocol.Run) bool {
		return listed.ParentID == tip.parent.id && listed.Number == tip.parent.start.BootCount+1
	})
}

// AddRegistration follows the acceptance of request, which has Runs and is not superseded, at cluster time nowMs. It
// returns the position of index 0 in the sender's run, and whether a power loss has taken rows that were sent. Call
// AddExtents next.
func (l *Ledger) AddRegistration(request *protocol.Register, nowMs int64) (start position.Position, hasLoss bool) {
	var previous *run
	formerTip := l.getTip()
	// An unknown run before a known one is in a bridge, or forgotten.
	firstNew := len(request.Runs)
	for firstNew > 0 && l.findID(request.Runs[firstNew-1].ID) == nil {
		firstNew--
	}
	for index := range request.Runs {
		listed := &request.Runs[index]
		known := l.findID(listed.ID)
		if known == nil && index >= firstNew {
			known = l.addRun(request.InstallationID, listed, previous, nowMs)
			hasLoss = hasLoss || listed.ParentEnd == protocol.RunTruncated
		}
		if known != nil {
			known.addStatedLists(listed.Lists)
			previous = known
		}
	}
	l.markKeptRuns()
	return l.getTip().start, hasLoss || formerTip != nil && formerTip.hasAbandonedRows()
}

// hasAbandonedRows reports whether the tip's spool lacks a known row of r that a lane with frames has not saved.
func (r *run) hasAbandonedRows() bool {
	return slices.ContainsFunc(r.lanes[:], func(l lane) bool {
		return l.end > r.firstIndex && len(subtract(rangeset.Range{Start: r.keptEnd, End: r.knownEnd}, l.saved)) > 0
	})
}

// addRun appends listed, and a bridge before it if its parent is unknown. previous is the run before it in its list,
// or nil.
func (l *Ledger) addRun(installationID uint64, listed *protocol.Run, previous *run, nowMs int64) *run {
	parent := l.findID(listed.ParentID)
	if parent == nil && listed.Number > 1 {
		// A known run with the preceding number is a sibling of the parent, unless the device has lost that ID.
		limit := listed.Number - min(uint64(listed.ParentID), 1)
		if parent = previous; parent == nil {
			parent = l.getTip()
		}
		for parent != nil && (parent.installationID != installationID || parent.start.BootCount >= limit) {
			parent = parent.parent
		}
		bridge := protocol.Run{Number: 1}
		if parent != nil {
			// The unlisted runs are normally empty. If they are not, their rows count for the parent.
			if parent == previous {
				parent.knownEnd = max(parent.knownEnd, listed.FirstIndex)
			}
			bridge = protocol.Run{
				Number:     parent.start.BootCount + 1,
				FirstIndex: min(parent.knownEnd, listed.FirstIndex),
			}
		}
		if bridge.Number < listed.Number {
			parent = l.appendRun(installationID, &bridge, parent, nowMs)
			parent.isBridge = true
		}
	}
	if parent != nil {
		parent.addEnd(listed)
	}
	return l.appendRun(installationID, listed, parent, nowMs)
}

func (l *Ledger) appendRun(installationID uint64, listed *protocol.Run, parent *run, nowMs int64) *run {
	start := position.Position{Lineage: 1, BootCount: listed.Number}
	if tip := l.getTip(); tip != nil {
		if start.Lineage = tip.start.Lineage; parent != tip || listed.Number <= tip.start.BootCount {
			start.Lineage++
		}
	}
	added := &run{
		id: listed.ID, installationID: installationID, start: start, parent: parent, firstIndex: listed.FirstIndex,
		knownEnd: listed.FirstIndex, listedMs: nowMs,
	}
	// The first run of an upgraded spool can state only the first row that it has kept.
	if listed.Number == 1 {
		added.firstIndex = 0
	}
	for priority := range added.lanes {
		added.lanes[priority] = newLane(added.firstIndex)
	}
	l.runs = append(l.runs, added)
	return added
}

// addEnd records what child states about the end of r.
func (r *run) addEnd(child *protocol.Run) {
	r.isTruncated = r.isTruncated || child.ParentEnd == protocol.RunTruncated
	// The runs of a bridge before its last can have been interrupted.
	isClosed := !r.isBridge && child.ParentEnd == protocol.RunClosed && child.FirstIndex >= r.knownEnd
	r.knownEnd = max(r.knownEnd, child.FirstIndex)
	for priority := 0; isClosed && priority < len(r.lanes); priority++ {
		r.lanes[priority].removeMissing(rangeset.Range{Start: child.FirstIndex, End: endless})
	}
}

// addStatedLists records the lists of r, and gives those before its first row to its ancestors.
func (r *run) addStatedLists(lists []protocol.RunList) {
	for ; len(lists) > 1 && lists[0].FirstIndex < r.firstIndex; lists = lists[1:] {
		listed := rangeset.Range{Start: lists[0].FirstIndex, End: lists[1].FirstIndex}
		r.visitChain(func(ancestor *run, rows rangeset.Range) {
			if rows = intersect(rows, listed); rows.Count() > 0 &&
				ancestor.getListHash(rows.Start) != lists[0].SchemaHash {
				ancestor.addLists([]protocol.RunList{{FirstIndex: rows.Start, SchemaHash: lists[0].SchemaHash}})
			}
		})
	}
	r.addLists(lists)
}

// addLists records lists. An older copy of the disk can state fewer than the ledger has. No missing range spans two.
func (r *run) addLists(lists []protocol.RunList) {
	for _, list := range lists {
		index := sort.Search(len(r.lists), func(index int) bool { return r.lists[index].FirstIndex >= list.FirstIndex })
		if index == len(r.lists) || r.lists[index].FirstIndex != list.FirstIndex {
			r.lists = slices.Insert(r.lists, index, list)
		}
		r.lists[index] = list
		for priority := range r.lanes {
			r.lanes[priority].splitMissing(list.FirstIndex)
		}
	}
}

// GetListStart returns the index at which the tip has last changed its channel list, or 0 if it has not.
func (l *Ledger) GetListStart() uint64 {
	if tip := l.getTip(); tip != nil && len(tip.lists) > 0 && tip.lists[len(tip.lists)-1].FirstIndex > tip.firstIndex {
		return tip.lists[len(tip.lists)-1].FirstIndex
	}
	return 0
}

// UsesList reports whether a missing row has the channel list channels, or times that are indexed by it.
func (l *Ledger) UsesList(channels *schema.Schema) bool {
	for priority := range schema.PriorityCount {
		if slices.ContainsFunc(l.unnumbered.missing[priority], func(m missingRows) bool { return m.list == channels }) {
			return true
		}
		for _, r := range l.runs {
			if slices.ContainsFunc(r.lanes[priority].missing, func(m missingRows) bool {
				return m.list == channels || !r.hasOnlyStoredTimes(&m) && r.getListHash(m.Start) == channels.Hash
			}) {
				return true
			}
		}
	}
	return false
}

// getListHash returns that of the channel list of the row at index, or zero if it is unknown.
func (r *run) getListHash(index uint64) schema.Hash {
	for _, list := range slices.Backward(r.lists) {
		if list.FirstIndex <= index {
			return list.SchemaHash
		}
	}
	return schema.Hash{}
}

// visitChain calls visit with r and its ancestors, and the rows that the spool of r has of each.
func (r *run) visitChain(visit func(ancestor *run, rows rangeset.Range)) {
	for end := uint64(endless); r != nil; r, end = r.parent, min(end, r.firstIndex) {
		visit(r, rangeset.Range{Start: r.firstIndex, End: end})
	}
}

func (l *Ledger) markKeptRuns() {
	for _, r := range l.runs {
		r.keptEnd, r.isKept = 0, false
	}
	l.getTip().visitChain(func(r *run, rows rangeset.Range) { r.keptEnd, r.isKept = rows.End, true })
}

// Locate returns the position of a row in the spool of the run that starts at sender.
func (l *Ledger) Locate(sender position.Position, row protocol.RowPosition) position.Position {
	r := l.findRun(sender)
	for r != nil && r.parent != nil && r.start.BootCount > row.BootCount {
		r = r.parent
	}
	if r != nil {
		sender = r.start
	}
	return position.Position{Lineage: sender.Lineage, BootCount: row.BootCount, Index: row.Index}
}

// HasOtherCopy reports whether another copy of the tip's disk has had a run.
func (l *Ledger) HasOtherCopy() bool {
	tip := l.getTip()
	for r := tip; r != nil; r = r.parent {
		if r.start.Lineage < tip.start.Lineage {
			return true
		}
	}
	return false
}

func (r *run) includeTimes(target *lane, minMs, maxMs int64) {
	target.oldestMs, r.newestMs = min(cmp.Or(target.oldestMs, minMs), minMs), max(r.newestMs, maxMs)
}

// getOldestMs returns the least known accepted timestamp, or 0.
func (r *run) getOldestMs() (oldestMs int64) {
	for priority := range r.lanes {
		if laneMs := r.lanes[priority].oldestMs; laneMs != 0 {
			oldestMs = min(cmp.Or(oldestMs, laneMs), laneMs)
		}
	}
	return oldestMs
}

// AddCheckpoint records that each row before end in the spool of its run is saved, or reported as lost.
func (l *Ledger) AddCheckpoint(end position.Position) {
	l.settled = position.Max(l.settled, end)
	l.findRun(end).visitChain(func(r *run, rows rangeset.Range) {
		for priority := range r.lanes {
			r.lanes[priority].settle(intersect(rows, rangeset.Range{End: end.Index}))
		}
	})
}

// GetSettled returns the latest end of AddCheckpoint.
func (l *Ledger) GetSettled() position.Position { return l.settled }

func intersect(a, b rangeset.Range) rangeset.Range {
	return rangeset.Range{Start: max(a.Start, b.Start), End: min(a.End, b.End)}
}

// subtract returns the rows that none of excluded has.
func subtract(rows rangeset.Range, excluded ...rangeset.Set) (rest rangeset.Set) {
	rest.Add(rows)
	for _, set := range excluded {
		first := sort.Search(len(set), func(index int) bool { return set[index].End > rows.Start })
		for ; first < len(set) && set[first].Start < rows.End; first++ {
			rest.Remove(set[first])
		}
	}
	return rest
}

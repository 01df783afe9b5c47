package ledger

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// capacities limits the size of a Ledger. Beyond one, times move to the Store or become wider, and none is forgotten.
type capacities struct {
	// runCount exceeds protocol.MaxRunCount, so that only a run without pending rows is removed.
	runCount int
	// finishedCount limits the missing ranges without pending rows, which a returning disk can still fill.
	finishedCount int
	// limitCount limits the elements of the limits of a lane's missing ranges in one run.
	limitCount int
	// extentCount limits the extents of a lane in one run.
	extentCount int
}

// defaultCapacities keeps a lane exact for 32 pending ranges of 256 channels with their own timestamps, and for
// thousands if its channels share them.
var defaultCapacities = capacities{
	runCount: 2 * protocol.MaxRunCount, finishedCount: 32 * schema.PriorityCount, limitCount: 8192,
	extentCount: protocol.MaxExtentCount,
}

// Archive takes the times that a Ledger no longer holds.
type Archive struct {
	Lists Lists
	// DeviceLists holds the lists that have the device's channels.
	DeviceLists []*schema.Schema
	Write       func(channel string, times history.MissingTimes)
	// HasRoughLosses means that capability.RoughLosses is active.
	HasRoughLosses bool
}

func (l *Ledger) getCapacities() *capacities { return cmp.Or(l.capacities, &defaultCapacities) }

// Compact must follow each change other than AddFrame. It removes what no read needs, and enforces the capacities.
func (l *Ledger) Compact(archive *Archive) {
	capacities := l.getCapacities()
	if len(l.runs) > capacities.runCount {
		l.removeOldestRuns(len(l.runs)-capacities.runCount, archive)
	}
	finishedCount := 0
	for index, r := range slices.Backward(l.runs) {
		for priority := range schema.Priority(schema.PriorityCount) {
			target := &r.lanes[priority]
			for missing := len(target.missing) - 1; missing >= 0; missing-- {
				if !r.isFinished(target, &target.missing[missing]) {
					continue
				}
				if archive.HasRoughLosses && r.bordersPendingRows(target, missing) {
					continue
				}
				if finishedCount++; finishedCount > capacities.finishedCount {
					l.archiveRange(rangeID{index, priority, missing}, archive)
				}
			}
			r.limitLane(target, capacities)
		}
	}
}

// hasOnlyStoredTimes reports whether m was archived, and no row of it has become known since.
func (r *run) hasOnlyStoredTimes(m *missingRows) bool { return m.isArchived && m.Start >= r.knownEnd }

// isFinished reports whether m has times, and no row that the device has yet to send.
func (r *run) isFinished(target *lane, m *missingRows) bool {
	return !r.hasOnlyStoredTimes(m) && !r.hasPendingRows(target, m)
}

func (r *run) hasPendingRows(target *lane, m *missingRows) bool {
	kept := intersect(m.Range, rangeset.Range{End: r.keptEnd})
	return kept.End == endless || target.saved.CountWithin(kept)+target.lost.CountWithin(kept) != kept.Count()
}

// bordersPendingRows reports whether a neighbour of target.missing[index] has rows whose samples will narrow its times.
func (r *run) bordersPendingRows(target *lane, index int) bool {
	m := &target.missing[index]
	return slices.ContainsFunc(target.missing[max(index-1, 0):min(index+2, len(target.missing))],
		func(other missingRows) bool {
			return (other.End == m.Start || other.Start == m.End) && r.hasPendingRows(target, &other)
		})
}

// archiveRange moves the times of a missing range to archive. An endless one stays for the rows that are not known yet.
func (l *Ledger) archiveRange(id rangeID, archive *Archive) {
	r := l.runs[id.run]
	target := &r.lanes[id.priority]
	m := &target.missing[id.missing]
	lists := archive.DeviceLists
	if list := archive.Lists[r.getListHash(m.Start)]; list != nil {
		lists = []*schema.Schema{list}
	}
	for _, name := range listChannelNames(lists) {
		for _, times := range l.appendTimes(nil, id, name, archive.Lists, archive.HasRoughLosses) {
			archive.Write(name, times)
		}
	}
	if m.End == endless {
		*m = missingRows{Range: rangeset.Range{Start: max(m.Start, r.knownEnd), End: endless}, isArchived: true}
	} else {
		target.missing = slices.Delete(target.missing, id.missing, id.missing+1)
	}
}

func listChannelNames(lists []*schema.Schema) []string {
	names := map[string]bool{}
	for _, list := range lists {
		for index := range list.Channels {
			names[list.Channels[index].Name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// removeOldestRuns archives and forgets count runs. Any pending rows of theirs read as lost.
func (l *Ledger) removeOldestRuns(count int, archive *Archive) {
	if earlier := l.appendTimesBeforeFirstRun(nil); archive.HasRoughLosses && len(earlier) > 0 {
		for _, name := range listChannelNames(archive.DeviceLists) {
			archive.Write(name, earlier[0])
		}
	}
	for index, r := range l.runs[:count] {
		r.keptEnd = 0
		for priority := range schema.Priority(schema.PriorityCount) {
			for missing := range slices.Backward(r.lanes[priority].missing) {
				l.archiveRange(rangeID{index, priority, missing}, archive)
			}
		}
	}
	for _, r := range l.runs[count:] {
		if slices.Contains(l.runs[:count], r.parent) {
			r.parent = nil
		}
	}
	l.runs = slices.Delete(l.runs, 0, count)
	l.unnumbered.runCount = max(l.unnumbered.runCount-count, 0)
}

func (r *run) limitLane(target *lane, capacities *capacities) {
	r.limitMissing(target, capacities.limitCount)
	target.limitExtents(capacities.extentCount)
	// A statement matters only for missing rows.
	first := r.knownEnd
	for priority := range r.lanes {
		if missing := r.lanes[priority].missing; len(missing) > 0 {
			first = min(first, missing[0].Start)
		}
	}
	r.statedRows.Remove(rangeset.Range{End: first})
}

// limitMissing joins the ranges of target with the fewest rows between them, until they have at most maxCount limits.
func (r *run) limitMissing(target *lane, maxCount int) {
	for {
		count, closest, leastCount := 0, -1, uint64(math.MaxUint64)
		for index := range target.missing {
			later := &target.missing[index]
			count += max(len(later.limits), 1)
			// The limits of the last range hold each channel's last sample.
			if index == 0 || later.End == endless || !r.sharesList(&target.missing[index-1], later) {
				continue
			}
			if between := later.Start - target.missing[index-1].End; between < leastCount {
				closest, leastCount = index-1, between
			}
		}
		if count <= maxCount || closest < 0 {
			return
		}
		target.joinMissing(closest)
	}
}

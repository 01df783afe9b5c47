package ledger

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// InheritedLane is what an earlier release knew of one lane's rows in a run.
type InheritedLane struct {
	Saved, Lost rangeset.Set
	// End follows the rows of its frames in the run, and LaneEnd those in all runs.
	End     uint64
	LaneEnd position.Position
	// Missing ascends.
	Missing []InheritedRows
}

// InheritedRows is a range of rows that history lacks. AfterMs and BeforeMs hold the times of the samples around it, or
// 0, by column of the lane in List.
type InheritedRows struct {
	Rows              rangeset.Range
	List              *schema.Schema
	AfterMs, BeforeMs []int64
	FrameMs           int64
}

func (i *InheritedRows) convert() missingRows {
	return missingRows{
		Range: i.Rows, list: i.List, frameMs: i.FrameMs,
		limits: limits(nil).mapColumns(len(i.AfterMs), func(column int, _ interval) interval {
			return interval{i.AfterMs[column], cmp.Or(i.BeforeMs[column], unlimited.beforeMs)}
		}),
	}
}

// Inherit appends a run of an earlier release as the child of the tip. newestMs is its greatest timestamp, or 0.
func (l *Ledger) Inherit(
	installationID uint64, listed *protocol.Run, lineage uint32, lanes *[schema.PriorityCount]InheritedLane,
	newestMs int64,
) {
	parent := l.getTip()
	if parent != nil {
		parent.addEnd(listed)
	}
	r := l.appendRun(installationID, listed, parent, newestMs)
	r.start.Lineage, r.newestMs = lineage, newestMs
	for priority := range lanes {
		source, target := &lanes[priority], &r.lanes[priority]
		target.saved, target.lost, target.end, target.missing = source.Saved, source.Lost, source.End, nil
		l.ends[priority], r.knownEnd = source.LaneEnd, max(r.knownEnd, source.End)
		for _, rows := range source.Missing {
			target.missing = append(target.missing, rows.convert())
		}
		// The Store has the times of those.
		for _, lost := range source.Lost {
			target.removeMissing(lost)
		}
	}
	r.addLists(listed.Lists)
}

// appendTimesOfUnknownLists appends the lost times at the end of l.runs[index], if only the next run is known to have
// the channel called name. An earlier release's spool states only the first row that it has kept of a run, so the
// deleted ones count for the run before.
func (l *Ledger) appendTimesOfUnknownLists(
	dst []history.MissingTimes, index int, name string, lists Lists,
) []history.MissingTimes {
	r, later := l.runs[index], l.runs[index+1:]
	nextIndex := slices.IndexFunc(later, func(other *run) bool { return len(other.lists) > 0 })
	if nextIndex < 0 {
		return dst
	}
	next := later[nextIndex]
	list, nextList := lists[r.getListHash(endless)], lists[next.lists[0].SchemaHash]
	if list == nil || nextList == nil || !next.id.IsDerived(next.installationID, next.start.BootCount) {
		return dst
	}
	_, isListed := list.FindChannel(name)
	channel, isAdded := nextList.FindChannel(name)
	if isListed || !isAdded {
		return dst
	}
	for _, extent := range r.lanes[nextList.Channels[channel].Priority].extents {
		if extent.IsLost && !extent.IsRefused && extent.GetRows().End == r.knownEnd {
			dst = history.AppendUnlessEmpty(dst, history.MissingTimes{
				FirstMs: extent.MinMs, LastMs: extent.MaxMs, IsLost: true, IsUncertain: true, HasAcceptedSamples: true,
			})
		}
	}
	return dst
}

package ledger

import (
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
)

// unnumberedRows describes the runs whose frames stated no positions, as in the first two releases. Their upgraded
// spool states the times of whole files, and no saved row limits those, so the times that the release lacked do.
type unnumberedRows struct {
	// runCount is the number of leading elements of Ledger.runs that it describes.
	runCount int
	// hasSkips means that the frames stated the rows that they skipped, unlike those of the first release.
	hasSkips bool
	// missing holds each lane's times that history lacked at the upgrade. Its elements have no rows.
	missing [schema.PriorityCount][]missingRows
}

// MarkUnnumbered records that the frames of all runs so far stated no positions. missing holds each lane's pending
// times, and those after its last samples. It lacks the former unless hasSkips.
func (l *Ledger) MarkUnnumbered(missing *[schema.PriorityCount][]InheritedRows, hasSkips bool) {
	l.unnumbered = unnumberedRows{runCount: len(l.runs), hasSkips: hasSkips}
	for priority := range missing {
		for _, rows := range missing[priority] {
			l.unnumbered.missing[priority] = append(l.unnumbered.missing[priority], rows.convert())
		}
	}
}

// appendTimes appends the parts of stated in which the channel called name lacked samples in the lane with priority.
// stated also labels the gaps that history has anyway, if the release can have missed them or the rows are lost.
func (u *unnumberedRows) appendTimes(
	dst []history.MissingTimes, stated history.MissingTimes, priority schema.Priority, name string,
) []history.MissingTimes {
	isKnown := false
	for _, m := range u.missing[priority] {
		if index, found := findLaneChannel(m.list, priority, name); found {
			limit, part := m.limits.get(m.list.LaneIndexes[index]), stated
			part.FirstMs, part.LastMs = max(part.FirstMs, limit.afterMs+1), min(part.LastMs, limit.beforeMs-1)
			part.FrameMs, isKnown = m.frameMs, u.hasSkips
			dst = history.AppendUnlessEmpty(dst, part)
		}
	}
	if isKnown && !stated.IsLost {
		return dst
	}
	stated.IsLabel, stated.IsUncertain = true, stated.IsLost
	return append(dst, stated)
}

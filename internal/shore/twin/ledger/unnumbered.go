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
	// checkpointMs is at or before the time of the first pending row, or 0.
	checkpointMs int64
	// missing holds each lane's times that history lacked at the upgrade. Its elements have no rows.
	missing [schema.PriorityCount][]missingRows
}

// MarkUnnumbered records that the frames of all runs so far stated no positions. missing holds each lane's pending
// times, and those after its last samples. checkpointMs is the time of the device's checkpoint, or 0.
func (l *Ledger) MarkUnnumbered(missing *[schema.PriorityCount][]InheritedRows, checkpointMs int64) {
	l.unnumbered = unnumberedRows{runCount: len(l.runs), checkpointMs: checkpointMs}
	for priority := range missing {
		for _, rows := range missing[priority] {
			l.unnumbered.missing[priority] = append(l.unnumbered.missing[priority], rows.convert())
		}
	}
}

// appendTimes appends the parts of stated in which the channel called name lacked samples in the lane with priority.
// The first release recorded no skipped rows, so stated also labels the gaps that history has after the checkpoint.
func (u *unnumberedRows) appendTimes(
	dst []history.MissingTimes, stated history.MissingTimes, priority schema.Priority, name string,
) []history.MissingTimes {
	for _, m := range u.missing[priority] {
		if index, found := findLaneChannel(m.list, priority, name); found {
			limit, part := m.limits.get(m.list.LaneIndexes[index]), stated
			part.FirstMs, part.LastMs = max(part.FirstMs, limit.afterMs+1), min(part.LastMs, limit.beforeMs-1)
			part.FrameMs = m.frameMs
			dst = history.AppendUnlessEmpty(dst, part)
		}
	}
	// Times that all precede the checkpoint are those after a step back of the clock.
	if u.checkpointMs <= stated.LastMs {
		stated.FirstMs = max(stated.FirstMs, u.checkpointMs)
	}
	stated.IsLabel, stated.IsUncertain = true, stated.IsLost
	return append(dst, stated)
}

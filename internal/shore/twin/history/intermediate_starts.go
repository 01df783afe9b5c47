package history

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/position"
)

// hasIntermediateStart reports whether a whole start can lie between two positions. Shore need not know the channel
// list of such a start, so its rows can have any channel in any lane.
func hasIntermediateStart(start, end position.Position) bool {
	return start.BootCount+1 < end.BootCount
}

// hasLaneChannel reports whether one of lists has the channel called name in the lane with priority.
func hasLaneChannel(lists []*schema.Schema, priority schema.Priority, name string) bool {
	return slices.ContainsFunc(lists, func(channels *schema.Schema) bool {
		_, found := findColumn(channels, priority, name)
		return found
	})
}

// getLaneLabel returns the times of r for a channel without neighbours of its own, if r has an intermediate start.
func (m *MissingRows) getLaneLabel(r *missingRange, checkpointMs int64) (label MissingTimes, exists bool) {
	if !hasIntermediateStart(r.rows.Start, r.rows.End) {
		return label, false
	}
	label = MissingTimes{IsLost: r.isLost, IsUncertain: r.isLost, IsLabel: true}
	for column, times := range r.columns {
		if times.hasPrevious && times.afterMs != 0 {
			label.FirstMs = max(label.FirstMs, times.afterMs+1)
		}
		label.LastMs = max(label.LastMs, r.getBeforeMs(column)-1)
	}
	for _, loss := range m.losses {
		if label.FirstMs == 0 && loss.Rows.Overlaps(r.rows) {
			label.FirstMs = loss.FromMs
		}
	}
	label.FirstMs = cmp.Or(label.FirstMs, checkpointMs)
	return label, 0 < label.FirstMs && label.FirstMs <= label.LastMs
}

// hasNeighbours reports whether a range that overlaps r has a column for the channel called name.
func (m *MissingRows) hasNeighbours(r *missingRange, priority schema.Priority, name string) bool {
	return slices.ContainsFunc(m.ranges, func(other missingRange) bool {
		_, found := findColumn(other.schema, priority, name)
		return found && other.rows.Overlaps(r.rows)
	})
}

// writeLaneLabels stores the label of the lost range r for the lane's channels in lists that have no neighbours.
func (w *Writer) writeLaneLabels(
	device string, priority schema.Priority, m *MissingRows, r *missingRange, lists []*schema.Schema,
) {
	label, exists := m.getLaneLabel(r, 0)
	if !exists {
		return
	}
	isVisited := map[string]bool{}
	for _, channels := range lists {
		for _, channel := range channels.Lanes[priority].Channels {
			if !isVisited[channel.Name] && !m.hasNeighbours(r, priority, channel.Name) {
				w.WriteMissingTimes(device, channel.Name, label)
			}
			isVisited[channel.Name] = true
		}
	}
}

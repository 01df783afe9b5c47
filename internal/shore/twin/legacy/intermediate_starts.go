package legacy

import (
	"cmp"
	"slices"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin/history"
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
		_, found := history.FindColumn(channels, priority, name)
		return found
	})
}

// getLaneLabel returns the times of r for a channel without neighbours of its own, if r has an intermediate start.
func (m *MissingRows) getLaneLabel(r *missingRange, checkpointMs int64) (label history.MissingTimes, exists bool) {
	if !hasIntermediateStart(r.rows.Start, r.rows.End) {
		return label, false
	}
	label = history.MissingTimes{IsLost: r.isLost, IsUncertain: r.isLost, IsLabel: true}
	if previousMs := r.getPreviousMs(); previousMs != 0 {
		label.FirstMs = previousMs + 1
	}
	for column := range r.columns {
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
		_, found := history.FindColumn(other.schema, priority, name)
		return found && other.rows.Overlaps(r.rows)
	})
}

// writeLaneLabels stores the label of the lost range r for the lane's channels in lists that have no neighbours.
func writeLaneLabels(
	w *history.Writer, device string, priority schema.Priority, m *MissingRows, r *missingRange, lists []*schema.Schema,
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

// addEarlierChannels repeats the range that frame has ended for those channels of its start that no such range has.
func (m *MissingRows) addEarlierChannels(frame *Frame) {
	index := slices.IndexFunc(m.ranges, func(r missingRange) bool { return r.rows.End == frame.Start })
	if index < 0 {
		return
	}
	source, priority, oldestMs := &m.ranges[index], frame.Span.Priority, frame.getOldestMs()
	if start := source.rows.Start; start.SharesBoot(frame.Start) || start.Index >= frame.Start.Index || oldestMs == 0 {
		return
	}
	// Such a channel can have had samples in another lane, between which only an unusual distance is a gap.
	added, previousMs, hasNewChannel := *source, source.getPreviousMs(), false
	added.schema, added.columns, added.hasAcceptedSamples = frame.Span.Schema, nil, true
	for _, channel := range frame.Span.GetChannels() {
		times := neighbours{hasPrevious: true}
		if !m.hasNeighbours(source, priority, channel.Name) {
			times = neighbours{cmp.Or(previousMs, oldestMs), oldestMs, previousMs != 0, max(previousMs, 1)}
			hasNewChannel = true
		}
		added.columns = append(added.columns, times)
	}
	if hasNewChannel {
		m.ranges = slices.Insert(m.ranges, index, added)
	}
}

// shortenFormerLists makes the samples of frame the later neighbours of the earlier ranges that end at the start of a
// channel list, if they are closer. No frame overlaps the end of such a range, so none cuts it.
func (m *MissingRows) shortenFormerLists(frame *Frame) {
	for index := range m.ranges {
		r := &m.ranges[index]
		if r.rows.End.Index > 0 || frame.Start.IsBefore(r.rows.End) || r.schema == frame.Span.Schema ||
			r.savedMs < frame.getOldestMs() {
			continue
		}
		for column := range r.columns {
			times := &r.columns[column]
			if timeMs := frame.findChannelTime(r.schema, column, false); timeMs > times.afterMs {
				times.beforeMs = min(times.beforeMs, timeMs)
			}
		}
	}
}

// getPreviousMs returns the time of the lane's last sample before r, or 0.
func (r *missingRange) getPreviousMs() (previousMs int64) {
	for _, times := range r.columns {
		if times.hasPrevious {
			previousMs = max(previousMs, times.afterMs)
		}
	}
	return previousMs
}

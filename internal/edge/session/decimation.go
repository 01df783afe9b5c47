package session

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// decimate removes from the buffer every sample that is neither its channel's newest in a frame nor an event. History
// takes a channel whose interval exceeds the frame's advance to have skipped only within that advance, so its samples
// from before sentNewestMs stay too.
func (l *lane) decimate() {
	buffer, overrides := &l.buffer, l.overrides
	var advanceMs int64
	if len(buffer.Times) > 0 {
		advanceMs = max(slices.Max(buffer.Times)-l.sentNewestMs, 0)
	}
	var frameStarts []int
	for row, first := 1, 0; row < len(buffer.infos); row++ {
		if buffer.infos[row].endsFrameOf(&buffer.infos[first]) {
			frameStarts, first = append(frameStarts, row), row
		}
	}
	for column := range l.Channels {
		isSlow := l.Channels[column].Interval.Milliseconds() > advanceMs
		var guards []float64
		if len(overrides) > 0 && overrides[0].Channel == column {
			guards, overrides = overrides[0].Guards, overrides[1:]
		}
		// skippable is the index of the previous sample, if that is in the buffer and no event.
		previous, skippable := l.sentValues[column], -1
		for index := column; index < len(buffer.Values); index += buffer.Width {
			if slices.Contains(frameStarts, index/buffer.Width) {
				skippable = -1
			}
			current := schema.QualifiedValue{Quality: buffer.Qualities[index], Value: buffer.Values[index]}
			if current.Quality == schema.Absent {
				continue
			}
			if skippable >= 0 {
				buffer.Qualities[skippable], buffer.Values[skippable] = schema.Absent, 0
			}
			skippable = index
			isLate := buffer.Times[index/buffer.Width] < l.sentNewestMs
			if isSlow && isLate || l.Channels[column].IsEvent(previous, current, guards) {
				skippable = -1
			}
			previous = current
		}
	}
	buffer.removeEmptyRows()
}

// recordSentValues notes each channel's last sample in rows.
func (l *lane) recordSentValues(rows *schema.RowTable) {
	for column := range l.sentValues {
		for index := len(rows.Values) - rows.Width + column; index >= 0; index -= rows.Width {
			if rows.Qualities[index] != schema.Absent {
				l.sentValues[column] = schema.QualifiedValue{Quality: rows.Qualities[index], Value: rows.Values[index]}
				break
			}
		}
	}
}

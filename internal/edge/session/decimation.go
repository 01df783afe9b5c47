package session

import "twinsync.example/twinsync/internal/schema"

// decimate removes from the buffer every sample that is neither its channel's newest nor an event.
func (l *lane) decimate() {
	buffer, overrides := &l.buffer, l.overrides
	for column := range l.Channels {
		var guards []float64
		if len(overrides) > 0 && overrides[0].Channel == column {
			guards, overrides = overrides[0].Guards, overrides[1:]
		}
		// skippable is the index of the previous sample, if that is in the buffer and no event.
		previous, skippable := l.sentValues[column], -1
		for index := column; index < len(buffer.Values); index += buffer.Width {
			current := schema.QualifiedValue{Quality: buffer.Qualities[index], Value: buffer.Values[index]}
			if current.Quality == schema.Absent {
				continue
			}
			if skippable >= 0 {
				buffer.Qualities[skippable], buffer.Values[skippable] = schema.Absent, 0
			}
			skippable = index
			if l.Channels[column].IsEvent(previous, current, guards) {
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

package session

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// getBackfillParameters keeps each channel's guards, so that a late alarm is as certain as a live one. In an earlier
// channel list, the channel can have another index and another priority.
func (s *Sender) getBackfillParameters(l *lane) (parameters schema.Parameters) {
	current, rowSchema := s.spool.Schema(), l.backfill.schema
	for priority := range s.lanes {
		source := &s.lanes[priority]
		for _, override := range source.overrides {
			channel := &source.Channels[override.Channel]
			index, found := source.Indexes[override.Channel], true
			if rowSchema != current {
				index, found = rowSchema.FindChannel(channel.Name)
			}
			if found && len(override.Guards) > 0 && rowSchema.Channels[index].Priority == l.priority &&
				rowSchema.Channels[index].HasSameMeaning(channel) {
				parameters.Overrides = append(parameters.Overrides,
					schema.Override{Channel: rowSchema.LaneIndexes[index], Guards: override.Guards})
			}
		}
	}
	slices.SortFunc(parameters.Overrides, func(a, b schema.Override) int { return a.Channel - b.Channel })
	return parameters
}

package session

import (
	"slices"

	"twinsync.example/twinsync/internal/schema"
)

// getBackfillParameters keeps each channel's guards, so that a late alarm is as certain as a live one. In an earlier
// channel list, the channel can have another index and another priority.
func (s *Sender) getBackfillParameters(l *lane) (parameters schema.Parameters) {
	rowSchema := l.backfill.schema
	addGuards := func(channel string, guards []float64) {
		index, found := rowSchema.FindChannel(channel)
		if found && len(guards) > 0 && rowSchema.Channels[index].Priority == l.priority {
			parameters.Overrides = append(parameters.Overrides,
				schema.Override{Channel: rowSchema.LaneIndexes[index], Guards: guards})
		}
	}
	for priority := range s.lanes {
		for _, override := range s.lanes[priority].overrides {
			addGuards(s.lanes[priority].Channels[override.Channel].Name, override.Guards)
		}
	}
	for _, former := range s.control.directive.FormerGuards {
		addGuards(former.Channel, sanitizeGuards(former.Guards))
	}
	parameters.Overrides = sortOverrides(parameters.Overrides)
	return parameters
}

// sortOverrides returns the first override of each channel, in ascending order.
func sortOverrides(overrides []schema.Override) []schema.Override {
	slices.SortStableFunc(overrides, func(a, b schema.Override) int { return a.Channel - b.Channel })
	return slices.CompactFunc(overrides, func(a, b schema.Override) bool { return a.Channel == b.Channel })
}

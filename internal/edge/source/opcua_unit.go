package source

import (
	"context"
	"slices"

	"github.com/gopcua/opcua/ua"
)

// semanticsChangedBit marks the first value after a change of a property such as EngineeringUnits.
const semanticsChangedBit ua.StatusCode = 0x0000_4000

// needsUnitCheck reports whether value is the item's first with its present unit.
func (i *monitoredItem) needsUnitCheck(value *ua.DataValue) bool {
	return i.latest == nil || value.Status&semanticsChangedBit != 0
}

// checkUnits sets the nextUnitErr of each item for which notifications has a value that needs the check.
func (s *opcuaSubscription) checkUnits(ctx context.Context, notifications []*ua.MonitoredItemNotification) {
	var channels []int
	for _, notification := range notifications {
		index := int(notification.ClientHandle)
		if item := &s.state.items[index]; item.needsUnitCheck(notification.Value) && !slices.Contains(channels, index) {
			channels = append(channels, index)
		}
	}
	s.readUnits(ctx, channels)
}

// readUnits adds channels to uncheckedChannels if it fails.
func (s *opcuaSubscription) readUnits(ctx context.Context, channels []int) {
	var nodes []*ua.NodeID
	for _, index := range channels {
		nodes = append(nodes, s.state.items[index].node)
	}
	units, err := s.client.ReadUnits(ctx, nodes)
	if err != nil {
		s.state.writer.warn(unitWarning, "cannot compare the nodes' units with the channels'", err)
		s.uncheckedChannels = slices.Compact(slices.Sorted(slices.Values(append(s.uncheckedChannels, channels...))))
	}
	for position, unit := range units {
		index := channels[position]
		channel := &s.state.writer.channels[index]
		savedUnit := channel.SourceUnit
		if s.state.items[index].nextUnitErr = channel.CheckUnit(unit); channel.SourceUnit != savedUnit {
			s.state.writer.hasUnsavedAdaptations = true
		}
	}
}

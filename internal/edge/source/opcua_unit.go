package source

import (
	"fmt"

	"github.com/gopcua/opcua/ua"

	"twinsync.example/twinsync/internal/base/uaclient"
)

// unitMismatchStatus replaces the status of a value whose unit is unknown, or is not its channel's.
var unitMismatchStatus = ua.StatusBadConfigurationError

// applyUnit returns value, which has unit, or else a copy with unitMismatchStatus.
func (s *subscriptionState) applyUnit(channelIndex int, value *ua.DataValue, unit uaclient.Unit) *ua.DataValue {
	item, channel := &s.items[channelIndex], &s.writer.channels[channelIndex]
	if unit != item.unit {
		savedUnit := channel.SourceUnit
		if item.unit, item.unitErr = unit, channel.CheckUnit(unit.Name, unit.Symbol); channel.SourceUnit != savedUnit {
			s.writer.hasUnsavedAdaptations = true
		}
		if unit.IsPending() && channel.NeedsUnitCheck() {
			item.unitErr = fmt.Errorf("cannot read the node's unit: %w", unit.Status)
		}
	}
	if item.unitErr == nil || uaclient.GetValue(value) == nil {
		return value
	}
	item.lastUnitErr = item.unitErr
	refused := *value
	refused.Status = unitMismatchStatus | value.Status&overflowBits
	return &refused
}

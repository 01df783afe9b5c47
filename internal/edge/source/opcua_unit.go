package source

import (
	"context"
	"errors"

	"github.com/gopcua/opcua/id"
	"github.com/gopcua/opcua/ua"
)

// semanticsChangedBit marks the first value after a change of a property such as EngineeringUnits.
const semanticsChangedBit ua.StatusCode = 0x0000_4000

// needsUnitCheck reports whether value is the item's first with its present unit.
func (i *monitoredItem) needsUnitCheck(value *ua.DataValue) bool {
	return i.latest == nil || value.Status&semanticsChangedBit != 0
}

// checkUnits sets the nextUnitErr of each item for which message has a value that needs the check.
func (s *opcuaSubscription) checkUnits(ctx context.Context, message *ua.NotificationMessage) {
	var channels []int
	notifications, _ := listDataChanges(message) // handlePublish reports the error.
	for _, notification := range notifications {
		if index := int(notification.ClientHandle); index >= 0 && index < len(s.state.items) {
			if item := &s.state.items[index]; item.node != nil && item.needsUnitCheck(notification.Value) {
				channels = append(channels, index)
			}
		}
	}
	for batchSize := s.batchSize; len(channels) > 0; {
		count := min(batchSize, len(channels))
		switch err := s.readUnits(ctx, channels[:count]); {
		case errors.Is(err, ua.StatusBadTooManyOperations) && count > 1:
			batchSize = count / 2
		case err != nil:
			s.state.writer.warn(unitWarning, "cannot compare the nodes' units with the channels'", err)
			return
		default:
			channels = channels[count:]
		}
	}
}

func (s *opcuaSubscription) readUnits(ctx context.Context, channels []int) error {
	request := &ua.TranslateBrowsePathsToNodeIDsRequest{}
	path := &ua.RelativePath{Elements: []*ua.RelativePathElement{{
		ReferenceTypeID: ua.NewNumericNodeID(0, id.HasProperty), IncludeSubtypes: true,
		TargetName: &ua.QualifiedName{Name: "EngineeringUnits"},
	}}}
	for _, index := range channels {
		request.BrowsePaths = append(request.BrowsePaths,
			&ua.BrowsePath{StartingNode: s.state.items[index].node, RelativePath: path})
	}
	response, err := sendRequest[*ua.TranslateBrowsePathsToNodeIDsResponse](ctx, s.client, request)
	if err != nil {
		return err
	}
	var owners []int
	var properties []*ua.ReadValueID
	for position, result := range response.Results[:min(len(response.Results), len(channels))] {
		if len(result.Targets) == 0 {
			s.state.items[channels[position]].nextUnitErr = nil
			continue
		}
		owners = append(owners, channels[position])
		properties = append(properties, newReadValueID(result.Targets[0].TargetID.NodeID, ua.AttributeIDValue))
	}
	if len(properties) == 0 {
		return nil
	}
	values, err := readNodes(ctx, s.client, properties)
	for position, value := range values {
		index := owners[position]
		channel := &s.state.writer.channels[index]
		savedUnit := channel.SourceUnit
		if s.state.items[index].nextUnitErr = channel.CheckUnit(getUnitName(value)); channel.SourceUnit != savedUnit {
			s.state.writer.hasUnsavedAdaptations = true
		}
	}
	return err
}

// getUnitName returns "" unless value is an EngineeringUnits property.
func getUnitName(value *ua.DataValue) string {
	if value.Value == nil || value.Value.ExtensionObject() == nil {
		return ""
	}
	information, isUnit := value.Value.ExtensionObject().Value.(*ua.EUInformation)
	if !isUnit || information.DisplayName == nil {
		return ""
	}
	return cleanCell(information.DisplayName.Text, "")
}

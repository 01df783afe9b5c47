package query

import (
	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/api/convert"
	"twinsync.example/twinsync/internal/shore/api/selection"
)

// ListStreams returns t's streams that are live, or have rows in span.
func (s *Site) ListStreams(t *selection.Target, span TimeRange) ([]*apiv1.DeviceChannels, error) {
	devices, err := s.listHistoryDevices(t, span)
	messages, definitions := make([]*apiv1.DeviceChannels, len(devices)), definitionCache{}
	for index, device := range devices {
		messages[index] = &apiv1.DeviceChannels{Site: s.Name, Device: device.name}
		for _, name := range device.channels {
			for _, channel := range device.recorded.ListDefinitions(name) {
				messages[index].Channels = append(messages[index].Channels, definitions.getMessage(channel))
			}
		}
	}
	return messages, ConvertError(err)
}

// definitionCache lets the devices with one channel list share its messages.
type definitionCache map[*schema.Channel]*apiv1.ChannelDefinition

func (c definitionCache) getMessage(channel *schema.Channel) *apiv1.ChannelDefinition {
	if c[channel] == nil {
		c[channel] = &apiv1.ChannelDefinition{
			Name: channel.Name, Unit: channel.Unit, TimeResolution: convert.TimeResolution(channel),
			Counter: channel.IsCounter, Period: channel.GetPeriod(),
		}
	}
	return c[channel]
}

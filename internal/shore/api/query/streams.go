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
		planned := t.Labels.GetDevice(device.name)
		messages[index] = &apiv1.DeviceChannels{Site: s.Name, Device: device.name, Labels: planned.Labels}
		for _, name := range device.channels {
			for _, channel := range device.recorded.ListDefinitions(name) {
				messages[index].Channels = append(messages[index].Channels,
					definitions.getDescribedMessage(channel, planned.Descriptions[name]))
			}
		}
	}
	return messages, ConvertError(err)
}

// definitionCache lets the devices with one channel list share its messages.
type definitionCache map[describedChannel]*apiv1.ChannelDefinition

type describedChannel struct {
	*schema.Channel
	description string
}

func (c definitionCache) getMessage(channel *schema.Channel) *apiv1.ChannelDefinition {
	return c.getDescribedMessage(channel, "")
}

func (c definitionCache) getDescribedMessage(channel *schema.Channel, description string) *apiv1.ChannelDefinition {
	key := describedChannel{channel, description}
	if c[key] == nil {
		c[key] = &apiv1.ChannelDefinition{
			Name: channel.Name, Unit: channel.Unit, TimeResolution: convert.TimeResolution(channel),
			Counter: channel.IsCounter, Period: channel.GetPeriod(), Code: channel.IsCode(), Description: description,
			States: channel.States,
		}
	}
	return c[key]
}

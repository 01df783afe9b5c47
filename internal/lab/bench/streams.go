package bench

import (
	"fmt"
	"strconv"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// streamTable maps between the API's names and the checker's indexes. It is immutable.
type streamTable struct {
	site          string
	devices       []workload.Device
	names         []string
	streams       map[string]check.Stream
	deviceIndexes map[string]int
}

func newStreamTable(site string, devices []workload.Device) *streamTable {
	table := &streamTable{
		site: site, devices: devices, streams: map[string]check.Stream{}, deviceIndexes: map[string]int{},
	}
	for deviceIndex, device := range devices {
		table.deviceIndexes[device.Name] = deviceIndex
		for channelIndex, channel := range device.Channels {
			name := table.formatStream(device.Name, channel.Name)
			table.names = append(table.names, name)
			table.streams[name] = check.Stream{Device: deviceIndex, Channel: channelIndex}
		}
	}
	return table
}

// formatStream returns a stream's name, or a pattern if an argument is "*".
func (t *streamTable) formatStream(device, channel string) string {
	return t.site + "/" + device + "/" + channel
}

func (t *streamTable) getChannel(stream check.Stream) *schema.Channel {
	return &t.devices[stream.Device].Channels[stream.Channel]
}

func (t *streamTable) getName(stream check.Stream) string {
	return t.formatStream(t.devices[stream.Device].Name, t.getChannel(stream).Name)
}

var qualities = map[apiv1.Quality]schema.Quality{
	apiv1.Quality_QUALITY_GOOD:         schema.Good,
	apiv1.Quality_QUALITY_SENSOR_FAULT: schema.SensorFault,
	apiv1.Quality_QUALITY_NO_DATA:      schema.NoData,
}

var priorities = map[apiv1.Priority]schema.Priority{
	apiv1.Priority_PRIORITY_HIGH:   schema.High,
	apiv1.Priority_PRIORITY_NORMAL: schema.Normal,
	apiv1.Priority_PRIORITY_LOW:    schema.Low,
}

// parseValue converts a value of the API. The result is Absent if the stream has no sample yet.
// An error means that the reply is malformed.
func parseValue(channel *schema.Channel, value *apiv1.Value) (sample check.Sample, err error) {
	if value.GetAsOf() == nil {
		return sample, nil
	}
	sample = check.Sample{
		AsOfMs: value.GetAsOf().AsTime().UnixMilli(), Bound: value.GetBound(), Quality: qualities[value.GetQuality()],
		IsHeld: value.GetHeld(),
	}
	number, isFloat := value.GetNumber().(*apiv1.Value_Value)
	switch {
	case sample.Quality == schema.Absent || (sample.Quality == schema.Good) != (value.GetNumber() != nil):
		err = fmt.Errorf("quality is %v and the number is %v", value.GetQuality(), value.GetNumber())
	case sample.Quality != schema.Good:
	case channel.Kind == schema.Float && isFloat:
		sample.Value = schema.FloatValue(number.Value)
	case channel.Kind == schema.Float:
		err = fmt.Errorf("a float channel has intValue %q", value.GetIntValue())
	case channel.Kind == schema.Int:
		var integer int64
		integer, err = strconv.ParseInt(value.GetIntValue(), 10, 64)
		sample.Value = schema.Value(integer)
	default:
		var integer uint64
		integer, err = strconv.ParseUint(value.GetIntValue(), 10, 64)
		sample.Value = schema.Value(integer)
	}
	if err != nil {
		return sample, fmt.Errorf("the value of %s is malformed: %w", value.GetStream(), err)
	}
	return sample, nil
}

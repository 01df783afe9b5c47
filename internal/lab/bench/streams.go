package bench

import (
	"fmt"
	"sort"
	"strconv"
	"strings"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
	"twinsync.example/twinsync/internal/lab/check"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

// streamTable maps between the API's names and the checker's indexes. It is immutable.
type streamTable struct {
	site          string
	devices       []workload.Device
	deviceIndexes map[string]int
	// channelIndexes and firstStreams are indexed like devices. The latter counts the streams of the earlier ones.
	channelIndexes []map[string]int
	firstStreams   []int
	streamCount    int
}

func newStreamTable(site string, devices []workload.Device) *streamTable {
	table := &streamTable{site: site, devices: devices, deviceIndexes: map[string]int{}}
	// Devices often share one slice of channels.
	indexesByList := map[*schema.Channel]map[string]int{}
	for deviceIndex, device := range devices {
		list := &device.Channels[0]
		if indexesByList[list] == nil {
			indexesByList[list] = map[string]int{}
			for channelIndex, channel := range device.Channels {
				indexesByList[list][channel.Name] = channelIndex
			}
		}
		table.deviceIndexes[device.Name] = deviceIndex
		table.channelIndexes = append(table.channelIndexes, indexesByList[list])
		table.firstStreams = append(table.firstStreams, table.streamCount)
		table.streamCount += len(device.Channels)
	}
	return table
}

func (t *streamTable) findChannel(device, channel string) (_ check.Stream, isKnown bool) {
	deviceIndex, isKnown := t.deviceIndexes[device]
	if !isKnown {
		return check.Stream{}, false
	}
	channelIndex, isKnown := t.channelIndexes[deviceIndex][channel]
	return check.Stream{Device: deviceIndex, Channel: channelIndex}, isKnown
}

func (t *streamTable) findStream(name string) (_ check.Stream, isKnown bool) {
	site, rest, _ := strings.Cut(name, "/")
	device, channel, _ := strings.Cut(rest, "/")
	stream, isKnown := t.findChannel(device, channel)
	return stream, isKnown && site == t.site
}

// getStreamAt returns the stream with the given index among those of all devices.
func (t *streamTable) getStreamAt(index int) check.Stream {
	deviceIndex := sort.SearchInts(t.firstStreams, index+1) - 1
	return check.Stream{Device: deviceIndex, Channel: index - t.firstStreams[deviceIndex]}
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

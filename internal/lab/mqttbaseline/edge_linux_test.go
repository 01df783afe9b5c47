//go:build interop

package mqttbaseline

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"twinsync.example/twinsync/internal/consumer/sparkplug"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
)

const groupID = "g"

// edgeNode publishes some channels of several devices over one TCP connection, with QoS 0.
// When the connection is too slow it falls behind, as one with an unlimited queue would.
type edgeNode struct {
	name       string
	isHigh     bool
	interval   time.Duration
	devices    []*edgeDevice
	socket     net.Conn
	compressor payload.Compressor
	aliasCount uint64
	sequence   uint8
	// These count the messages with data, and what is in them.
	messageCount, readingCount, payloadSize int64
}

type edgeDevice struct {
	name   string
	phase  time.Duration
	source workload.Source
	// indexes holds the position of each of channels in the source's rows.
	channels   []schema.Channel
	indexes    []int
	firstAlias uint64
	encoder    *eval.SparkplugEncoder
	// row is the next row to add, and is empty after the last.
	row schema.RowTable
}

func (e *edgeNode) addDevice(w *workload.Workload, index int) (err error) {
	d := &edgeDevice{
		name: w.Devices[index].Name, phase: e.interval * time.Duration(index) / time.Duration(len(w.Devices)),
		firstAlias: e.aliasCount + 1,
	}
	for position, channel := range w.Devices[index].Channels {
		if (channel.Priority == schema.High) == e.isHigh {
			d.channels, d.indexes = append(d.channels, channel), append(d.indexes, position)
		}
	}
	d.encoder = eval.NewSparkplugEncoder(d.channels, d.firstAlias)
	e.devices, e.aliasCount = append(e.devices, d), e.aliasCount+uint64(len(d.channels))
	if d.source, err = w.OpenSource(index); err != nil {
		return err
	}
	return d.source.Next(&d.row)
}

func (e *edgeNode) publishBirths() error {
	nowMs := time.Now().UnixMilli()
	err := e.publish(payload.Append(nil, nowMs, sparkplug.AppendNodeBirthMetrics(nil, 0, nowMs), 0),
		sparkplug.NodeBirth, e.name)
	for _, d := range e.devices {
		var metrics []byte
		for index, channel := range d.channels {
			metric := payload.Metric{
				Name: channel.Name, Alias: d.firstAlias + uint64(index), TimestampMs: nowMs, IsNull: true,
			}
			metric.Type = payload.Int64
			if channel.Kind == schema.Float {
				metric.Type = payload.Float
			}
			metrics = metric.Append(metrics)
		}
		err = cmp.Or(err,
			e.publish(payload.Append(nil, nowMs, metrics, int(e.sequence)), sparkplug.DeviceBirth, e.name, d.name))
	}
	return err
}

// run publishes each device once per interval, in real time from start, until the sources end.
func (e *edgeNode) run(start time.Time) error {
	hasRows := func(d *edgeDevice) bool { return len(d.row.Times) > 0 }
	for cycle := time.Duration(0); slices.ContainsFunc(e.devices, hasRows); cycle += e.interval {
		for _, d := range e.devices {
			time.Sleep(time.Until(start.Add(cycle + d.phase)))
			if err := e.publishData(d, start.UnixMilli(), (cycle + d.phase).Milliseconds()); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishData reports the rows up to untilMs. The payload's timestamp is that of the last of them.
func (e *edgeNode) publishData(d *edgeDevice, startMs, untilMs int64) error {
	qualities := make([]schema.Quality, len(d.indexes))
	values := make([]schema.Value, len(d.indexes))
	lastMs := int64(0)
	for len(d.row.Times) > 0 && d.row.Times[0] <= untilMs {
		for column, index := range d.indexes {
			qualities[column], values[column] = d.row.Qualities[index],
				d.row.Values[index]
			if qualities[column] != schema.Absent {
				e.readingCount++
			}
		}
		lastMs = startMs + d.row.Times[0]
		d.encoder.AddRow(lastMs, qualities, values)
		if err := d.source.Next(&d.row); errors.Is(err, io.EOF) {
			d.row = schema.RowTable{}
		} else if err != nil {
			return err
		}
	}
	data := d.encoder.TakePayload(lastMs, e.sequence)
	if data == nil {
		return nil
	}
	e.messageCount++
	return e.publish(data, sparkplug.DeviceData, e.name, d.name)
}

func (e *edgeNode) publish(data []byte, messageType string, names ...string) (err error) {
	if *isCompressed {
		if data, err = e.compressor.Compress(data); err != nil {
			return err
		}
	}
	e.sequence++
	if messageType == sparkplug.DeviceData {
		e.payloadSize += int64(len(data))
	}
	// One write for the packet gives the fewest TCP segments.
	var buffer bytes.Buffer
	packet := packets.Publish{
		Topic: sparkplug.FormatTopic(groupID, messageType, names...), Payload: data, Properties: &packets.Properties{},
	}
	if _, err = packet.WriteTo(&buffer); err == nil {
		_, err = buffer.WriteTo(e.socket)
	}
	return err
}

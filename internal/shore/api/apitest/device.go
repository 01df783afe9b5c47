package apitest

import (
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/shore/twin"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Interval is the cluster time that passes with each Device.Write.
const Interval = 100 * time.Millisecond

// ListChannels returns the default channel list. Its lanes interleave.
func ListChannels() []schema.Channel {
	return []schema.Channel{
		{Name: "speed", Unit: "rpm", Bound: 0.02, MaxBound: 0.08, Priority: schema.High, Interval: Interval},
		{Name: "temperature", Unit: "°C", Bound: 0.1, MaxBound: 1.6, Priority: schema.Low, Interval: Interval},
		{Name: "power", Unit: "kW", Bound: 0.5, MaxBound: 1, Priority: schema.High, Interval: Interval},
		{Name: "counter", Priority: schema.High, Kind: schema.Uint, Interval: Interval},
		{Name: "code", Priority: schema.Normal, Kind: schema.Int, Interval: Interval},
		{Name: "exact", Priority: schema.Normal, Interval: Interval},
	}
}

// Readings maps a channel's name to a float64, an int64 or a uint64. NaN is a sensor fault.
type Readings map[string]any

// Device encodes frames into a site's log.
type Device struct {
	// Parameters holds what each lane's next frames carry.
	Parameters [schema.PriorityCount]schema.Parameters

	cluster    *Cluster
	site, name string
	bootCount  uint64
	schema     *schema.Schema
	encoders   [schema.PriorityCount]*codec.Encoder
	sequences  [schema.PriorityCount]uint64
	// rowEnds follows the rows of each lane's live frames. A row's index is its time, unless that has stepped back.
	rowEnds [schema.PriorityCount]uint64
	// endedCount is the number of live segments that StartSegments has ended.
	endedCount uint32
}

// AddDevice registers a device with channels, or with ListChannels if there are none.
func (c *Cluster) AddDevice(site, name string, channels ...schema.Channel) *Device {
	if len(channels) == 0 {
		channels = ListChannels()
	}
	d := &Device{cluster: c, site: site, name: name}
	d.Restart(channels)
	return d
}

// Restart registers a new incarnation with channels, in one entry with the frames that precede it.
func (d *Device) Restart(channels []schema.Channel, lastFrames ...protocol.Message) {
	parsed, err := schema.New(channels)
	expect.NoError(d.cluster.t, err)
	first := slices.Max(d.rowEnds[:])
	*d = Device{
		cluster: d.cluster, site: d.site, name: d.name, bootCount: d.bootCount + 1, schema: parsed,
		rowEnds: [...]uint64{first, first, first},
	}
	register := &protocol.Register{
		CodecVersion: codec.Version, InstallationID: 1, BootCount: d.bootCount, SchemaHash: parsed.Hash,
		Runs: []protocol.Run{{
			ID: protocol.RunID(d.bootCount), ParentID: protocol.RunID(d.bootCount - 1), Number: d.bootCount,
			FirstIndex: first, Lists: []protocol.RunList{{FirstIndex: first, SchemaHash: parsed.Hash}},
		}},
	}
	segment := d.getSegment(protocol.ControlSegment)
	d.cluster.Commit(d.site, twin.Input{Messages: append(lastFrames,
		protocol.Message{Segment: segment, Payload: register.Append(nil)},
		protocol.Message{Segment: segment, Sequence: 1, Payload: (&protocol.SchemaUpload{Schema: parsed}).Append(nil)},
	)})
}

func (d *Device) getSegment(number uint32) protocol.SegmentID {
	return protocol.SegmentID{Device: d.name, Incarnation: d.bootCount, Number: number}
}

// StartSegments makes each lane's next frame start a segment.
func (d *Device) StartSegments() {
	d.endedCount += schema.PriorityCount
	clear(d.sequences[:])
}

// Write advances cluster time by Interval, commits one row, and returns the row's time.
func (d *Device) Write(readings Readings) int64 {
	d.cluster.offset.Add(int64(Interval))
	timeMs := d.cluster.NowMs()
	d.cluster.Commit(d.site, twin.Input{Messages: d.EncodeRow(timeMs, readings)})
	return timeMs
}

// EncodeRow returns a frame for each lane that has one of readings.
func (d *Device) EncodeRow(timeMs int64, readings Readings) (messages []protocol.Message) {
	for priority, lane := range d.schema.Lanes {
		rows, isSampled := schema.RowTable{Width: len(lane.Channels)}, false
		qualities, values := rows.AppendRow(timeMs)
		for column, channel := range lane.Channels {
			if reading, found := readings[channel.Name]; found {
				qualities[column] = schema.Good
				if sample, isQualified := reading.(schema.QualifiedValue); isQualified {
					qualities[column], reading = sample.Quality, uint64(sample.Value)
				}
				values[column] = convertReading(reading)
				isSampled = true
			}
		}
		if isSampled {
			messages = append(messages, d.EncodeFrame(schema.Priority(priority), &rows))
		}
	}
	return messages
}

func convertReading(reading any) schema.Value {
	switch number := reading.(type) {
	case int64:
		return schema.Value(number)
	case uint64:
		return schema.Value(number)
	}
	return schema.Value(math.Float64bits(reading.(float64)))
}

// SetParameters commits a frame without rows that changes a lane's parameters.
func (d *Device) SetParameters(priority schema.Priority, parameters schema.Parameters) {
	d.Parameters[priority] = parameters
	rows := schema.RowTable{Width: len(d.schema.Lanes[priority].Channels)}
	d.cluster.Commit(d.site, twin.Input{Messages: []protocol.Message{d.EncodeFrame(priority, &rows)}})
}

// EncodeFrame returns the next frame of a lane.
func (d *Device) EncodeFrame(priority schema.Priority, rows *schema.RowTable) protocol.Message {
	message := protocol.Message{
		Segment: d.getSegment(d.endedCount + uint32(priority) + 1), Sequence: d.sequences[priority],
	}
	d.sequences[priority]++
	if message.Sequence == 0 {
		d.encoders[priority] = codec.NewEncoder(d.schema.Lanes[priority].Channels, message.Segment.Hash())
		message.Payload = protocol.SegmentHeader{Priority: priority}.Append(nil)
	}
	parameters := d.Parameters[priority]
	covered := &parameters.Rows
	covered.IsStated, covered.Start, covered.End = true, d.rowEnds[priority], d.rowEnds[priority]
	if len(rows.Times) > 0 {
		if parameters.Skip != schema.SkipNone {
			covered.Start = max(covered.Start, uint64(rows.Times[0]))
		}
		covered.End = max(covered.Start, uint64(slices.Max(rows.Times))) + 1
	}
	d.rowEnds[priority] = covered.End
	message.Payload = d.encoders[priority].Encode(message.Payload, rows, parameters)
	return message
}

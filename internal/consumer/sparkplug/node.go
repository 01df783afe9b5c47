package sparkplug

import (
	"slices"
	"time"

	"twinsync.example/twinsync/client"
	"twinsync.example/twinsync/internal/consumer/sparkplug/payload"
)

const (
	// maxDataSize is the size of the metrics at which a DDATA message is sent without waiting for more.
	maxDataSize = 64 << 10
	// rebirthInterval is the least time between a birth and one that a changed channel list causes.
	rebirthInterval = 5 * time.Second
	// The heartbeat lets a host detect a frozen publisher or a backlog, in which no metric can turn stale.
	heartbeatInterval = 500 * time.Millisecond
	heartbeatName     = "Heartbeat"
	heartbeatAlias    = 1

	rebirthName = "Node Control/Rebirth"
)

// edgeNode turns one site's subscription into the messages of a Sparkplug edge node. It does no I/O.
type edgeNode struct {
	group, site  string
	subscription *client.Subscription
	isNewestOnly bool
	// devices is indexed by client.Device.Index.
	devices []*device
	// aliasCount counts the aliases after heartbeatAlias. None is reused, so none changes its meaning.
	aliasCount uint64

	// publish is nil unless the node is born. It must copy the payload.
	publish func(topic string, payload []byte)
	// birthSequence is the bdSeq of the current connection, and sequence the seq of the next message.
	birthSequence, sequence uint8
	bornAt, heartbeatAt     time.Time
	buffer                  []byte
}

// device is a Sparkplug device. It is born while its node is born and one of its metrics is fresh.
type device struct {
	source    *client.Device
	dataTopic string
	metrics   []metric
	// pending holds the encoded metrics of the next message.
	pending []byte
	isBorn  bool
	// needsNodeBirth means that the host knows the device with another channel list.
	needsNodeBirth bool
}

// applyUpdate publishes the samples of update that change a metric.
func (n *edgeNode) applyUpdate(update *client.Update) {
	for _, source := range update.Devices {
		n.setDevice(source)
	}
	if n.isNewestOnly {
		return
	}
	for index := range update.Rows {
		row := &update.Rows[index]
		d := n.devices[row.Device.Index]
		if d.source != row.Device {
			continue // The row has the channel list that this update replaced.
		}
		for column := range row.Len() {
			value := row.GetValue(column)
			d.setValue(row.At(column).Channel, &value)
		}
		if len(d.pending) >= maxDataSize {
			n.publishData(d)
		}
	}
	for _, d := range n.devices {
		n.publishData(d)
	}
}

func (n *edgeNode) setDevice(source *client.Device) {
	n.devices = append(n.devices, make([]*device, max(source.Index+1-len(n.devices), 0))...)
	previous := n.devices[source.Index]
	if previous != nil && previous.source == source {
		return
	}
	if previous != nil {
		n.publishDeviceDeath(previous)
	}
	d := &device{
		source: source, dataTopic: FormatTopic(n.group, DeviceData, n.site, source.Name),
		metrics: make([]metric, len(source.Channels)), needsNodeBirth: previous != nil,
	}
	for channel := range d.metrics {
		n.aliasCount++
		d.metrics[channel] = metric{alias: heartbeatAlias + n.aliasCount, value: n.subscription.GetValue(source, channel)}
	}
	n.devices[source.Index] = d
}

func (d *device) setValue(channel int, value *client.Value) {
	d.metrics[channel].setValue(value)
	if d.isBorn {
		d.pending = d.metrics[channel].appendChange(d.pending)
	}
}

// refresh publishes what changes without a sample: staleness, and the births and deaths it causes.
func (n *edgeNode) refresh() {
	for _, d := range n.devices {
		switch isFresh := n.refreshDevice(d); {
		case !isFresh:
			n.publishData(d)
			n.publishDeviceDeath(d)
		case d.isBorn:
			n.publishData(d)
		case !d.needsNodeBirth:
			n.publishDeviceBirth(d)
		case time.Since(n.bornAt) >= rebirthInterval:
			n.publishBirths()
		}
	}
	if time.Since(n.heartbeatAt) >= heartbeatInterval {
		n.send(FormatTopic(n.group, NodeData, n.site), n.appendHeartbeat(nil, ""))
	}
}

// appendHeartbeat appends the publisher's time in Unix milliseconds.
func (n *edgeNode) appendHeartbeat(dst []byte, name string) []byte {
	n.heartbeatAt = time.Now()
	nowMs := n.heartbeatAt.UnixMilli()
	heartbeat := payload.Metric{Name: name, Alias: heartbeatAlias, TimestampMs: nowMs, Value: payload.Value{Type: payload.Int64, Bits: uint64(nowMs)}}
	return heartbeat.Append(dst)
}

// refreshDevice evaluates the staleness of d's metrics, and reports whether one is fresh.
func (n *edgeNode) refreshDevice(d *device) (isFresh bool) {
	for channel := range d.metrics {
		m, value := &d.metrics[channel], n.subscription.GetValue(d.source, channel)
		if !n.isNewestOnly && !value.AsOf.Equal(m.value.AsOf) {
			// The subscription is one update ahead. Taking its value would skip that update's samples.
			value = m.value
		}
		d.setValue(channel, &value)
		isFresh = isFresh || !m.isStale
	}
	return isFresh
}

// startSession publishes the births for a new connection.
func (n *edgeNode) startSession(birthSequence uint8, publish func(topic string, payload []byte)) {
	n.birthSequence, n.publish = birthSequence, publish
	n.publishBirths()
}

// endSession records that the host receives the node's death, which implies that of every device.
func (n *edgeNode) endSession() {
	n.publish = nil
	for _, d := range n.devices {
		d.isBorn = false
	}
}

// publishBirths publishes NBIRTH and the DBIRTHs. It includes a born device that has just become
// stale, because a host need not reset the devices that a rebirth leaves out.
func (n *edgeNode) publishBirths() {
	n.sequence, n.bornAt = 0, time.Now()
	n.send(FormatTopic(n.group, NodeBirth, n.site), n.appendHeartbeat(AppendNodeBirthMetrics(nil, n.birthSequence, n.bornAt.UnixMilli()), heartbeatName))
	for _, d := range n.devices {
		d.needsNodeBirth = false
		if n.refreshDevice(d) || d.isBorn {
			n.publishDeviceBirth(d)
		}
	}
}

func (n *edgeNode) publishDeviceBirth(d *device) {
	var metrics []byte
	for channel := range d.metrics {
		metrics = d.metrics[channel].appendBirth(metrics, &d.source.Channels[channel])
	}
	n.send(FormatTopic(n.group, DeviceBirth, n.site, d.source.Name), metrics)
	d.isBorn, d.pending = true, d.pending[:0]
}

func (n *edgeNode) publishDeviceDeath(d *device) {
	if d.isBorn {
		n.send(FormatTopic(n.group, DeviceDeath, n.site, d.source.Name), nil)
		d.isBorn = false
	}
}

func (n *edgeNode) publishData(d *device) {
	if len(d.pending) > 0 {
		n.send(d.dataTopic, d.pending)
		d.pending = d.pending[:0]
	}
}

func (n *edgeNode) send(topic string, metrics []byte) {
	n.buffer = payload.Append(n.buffer[:0], time.Now().UnixMilli(), metrics, int(n.sequence))
	n.sequence++
	n.publish(topic, n.buffer)
}

func appendBirthSequence(dst []byte, birthSequence uint8, nowMs int64) []byte {
	bdSeq := payload.Metric{Name: "bdSeq", TimestampMs: nowMs, Value: payload.Value{Type: payload.Int64, Bits: uint64(birthSequence)}}
	return bdSeq.Append(dst)
}

// AppendNodeBirthMetrics appends the metrics that every NBIRTH must have.
func AppendNodeBirthMetrics(dst []byte, birthSequence uint8, nowMs int64) []byte {
	rebirth := payload.Metric{Name: rebirthName, TimestampMs: nowMs, Value: payload.Value{Type: payload.Boolean}}
	return rebirth.Append(appendBirthSequence(dst, birthSequence, nowMs))
}

func encodeNodeDeath(birthSequence uint8) []byte {
	nowMs := time.Now().UnixMilli()
	return payload.Append(nil, nowMs, appendBirthSequence(nil, birthSequence, nowMs), payload.NoSequence)
}

// isRebirthRequest decodes an NCMD payload.
func isRebirthRequest(command []byte) (bool, error) {
	decoded, err := payload.Decode(command)
	return err == nil && slices.ContainsFunc(decoded.Metrics, func(m payload.Metric) bool { return m.Name == rebirthName && m.Bits != 0 }), err
}

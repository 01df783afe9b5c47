package sparkplug

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	apiv1 "twinsync.example/twinsync/api/twinsync/v1"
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

	// maxEnvelopeSize covers a payload's timestamp and seq.
	maxEnvelopeSize = 12

	rebirthName = "Node Control/Rebirth"
)

// broker is the connection that an edgeNode publishes on.
type broker interface {
	// Publish must copy the payload.
	Publish(topic string, payload []byte)
	GetMaxPayloadSize(topic string) int
}

// edgeNode turns one site's subscription into the messages of a Sparkplug edge node. It does no I/O.
type edgeNode struct {
	group, site  string
	subscription *client.Subscription
	isNewestOnly bool
	// hasBackfill means that a backfiller publishes the ranges that the metrics record as missed.
	hasBackfill bool
	logger      *slog.Logger
	// detectionTime is the result of getDetectionTime, and checkpointAt the time of the newest checkpoints.
	detectionTime time.Duration
	checkpointAt  time.Time
	rewindCount   int
	// startedAt is the publisher's first start, from which on the host needs every sample.
	startedAt time.Time
	// restored holds the state file's coverages, by device, until the first snapshot.
	restored         map[string][]coverage
	host             hostSession
	hostStartTimeout time.Duration
	slowdown         slowdown
	// needsRebirth means that backfill waits for an NBIRTH.
	needsRebirth bool
	// devices also holds those that only the state file lists. subscribed is indexed by client.Device.Index.
	devices, subscribed []*device
	// indexByName locates the elements of devices.
	indexByName map[string]int
	// aliasCount counts the aliases after heartbeatAlias. None is reused, so none changes its meaning.
	aliasCount uint64

	// broker is nil unless the node is born.
	broker broker
	// birthSequence is the bdSeq of the current connection, and sequence the seq of the next message.
	birthSequence, sequence uint8
	bornAt, heartbeatAt     time.Time
	// buffer holds a payload, and metricBuffer its metrics.
	buffer, metricBuffer []byte
}

// deviceState is what the host knows of a device since the last NBIRTH.
type deviceState uint8

const (
	unborn deviceState = iota
	// born lasts while the node is born and one of the device's metrics is fresh, or while isBornForBackfill.
	born
	// dead has had a DDEATH. A host can keep its aliases until the next NBIRTH, and Eclipse Tahu then
	// rejects a DBIRTH that defines them again, so the next DBIRTH gets new ones.
	dead
	// replaced is known to the host with another channel list, and waits for an NBIRTH.
	replaced
	// oversized has a DBIRTH that exceeds the broker's packet size, and is not published.
	oversized
)

// device is a Sparkplug device.
type device struct {
	source        *client.Device
	dataTopic     string
	metrics       []metric
	channelByName map[string]int
	// pending holds the metrics of the next message.
	pending metricList
	state   deviceState
	// removed holds the coverage of the channels that only earlier channel lists have.
	removed map[string]*coverage
	// formerMetrics holds the definitions that backfill has needed beside metrics.
	formerMetrics []formerMetric
	// isBornForBackfill keeps a device born that has not been fresh since its DBIRTH at staleBirthAt.
	isBornForBackfill bool
	staleBirthAt      time.Time
	// isSuperseded means that the node has a device with the same name and a later channel list.
	isSuperseded bool
	// awaitsRefill lasts from a restore or recovery of the site until the device's next row.
	awaitsRefill bool
	// tail belongs to the backfiller, which needs no mutex for it.
	tail tailSchedule
}

// applyUpdate publishes the samples of update that change a metric.
func (n *edgeNode) applyUpdate(update *client.Update) {
	for _, source := range update.Devices {
		n.subscribed = append(n.subscribed, make([]*device, max(source.Index+1-len(n.subscribed), 0))...)
		if previous := n.subscribed[source.Index]; previous == nil || previous.source != source {
			n.subscribed[source.Index] = n.setDevice(source)
		}
	}
	if update.Snapshot {
		// History outlives a device, so one that has left the subscription still gets its backfill.
		for _, name := range slices.Sorted(maps.Keys(n.restored)) {
			n.setDevice(&client.Device{Site: n.site, Name: name})
		}
	}
	if n.isNewestOnly {
		return
	}
	if update.EpochChanged {
		n.rewind() // Backfill can have read the restored history before this update.
	}
	resumed := findResumedLanes(update.Announcements)
	for _, d := range n.devices {
		d.awaitsRefill = d.awaitsRefill || update.EpochChanged
		d.expectSkips(update.Missed != nil, resumed)
	}
	for index := range update.Rows {
		row := &update.Rows[index]
		d := n.subscribed[row.Device.Index]
		if d.source != row.Device {
			continue // The row has the channel list that this update replaced.
		}
		d.awaitsRefill = d.awaitsRefill && update.Snapshot
		for column := range row.Len() {
			value, channel := row.GetValue(column), row.At(column).Channel
			// An update does not say which of its rows follow the resumption.
			if row.FollowsInterruption() || len(resumed) > 0 && resumed[d.getLane(channel)] {
				d.metrics[channel].expectsSkip = true
			}
			n.setValue(d, channel, &value)
		}
		if len(d.pending.data) >= maxDataSize {
			n.publishData(d)
		}
	}
	for _, d := range n.devices {
		// A slow channel's first sample after the resumption can come in a later update.
		d.expectSkips(false, resumed)
		n.publishData(d)
	}
}

// laneKey identifies a lane of the site.
type laneKey struct {
	device   string
	priority client.Priority
}

func (d *device) getLane(channel int) laneKey {
	return laneKey{d.source.Name, d.source.Channels[channel].Priority}
}

// findResumedLanes returns the lanes whose shedding has ended.
func findResumedLanes(announcements []*apiv1.Announcement) map[laneKey]bool {
	resumed := map[laneKey]bool{}
	for _, announcement := range announcements {
		if announcement.GetKind() == apiv1.AnnouncementKind_ANNOUNCEMENT_KIND_RESUME {
			resumed[laneKey{announcement.GetDevice(), client.Priority(announcement.GetPriority() - 1)}] = true
		}
	}
	return resumed
}

// expectSkips marks the metrics of the lanes in resumed, or all of them.
func (d *device) expectSkips(isAll bool, resumed map[laneKey]bool) {
	for channel := 0; channel < len(d.metrics) && (isAll || len(resumed) > 0); channel++ {
		if isAll || resumed[d.getLane(channel)] {
			d.metrics[channel].expectsSkip = true
		}
	}
}

// setDevice adds a device for source, or replaces the one with its name.
func (n *edgeNode) setDevice(source *client.Device) *device {
	if n.indexByName == nil {
		n.indexByName = map[string]int{}
	}
	index, found := n.indexByName[source.Name]
	if !found {
		index, n.devices = len(n.devices), append(n.devices, nil)
		n.indexByName[source.Name] = index
	}
	previous := n.devices[index]
	d := &device{
		source: source, dataTopic: FormatTopic(n.group, DeviceData, n.site, source.Name),
		metrics: make([]metric, len(source.Channels)), channelByName: map[string]int{},
		removed: map[string]*coverage{},
	}
	for channel := range d.metrics {
		d.channelByName[source.Channels[channel].Name] = channel
		d.metrics[channel].channelName = source.Channels[channel].Name
		d.metrics[channel].value = n.subscription.GetValue(source, channel)
	}
	for _, c := range n.restored[source.Name] {
		d.inheritCoverage(c)
	}
	delete(n.restored, source.Name)
	if previous != nil {
		n.publishDeviceDeath(previous)
		d.state, previous.isSuperseded = replaced, true
		for c := range previous.listCoverages() {
			d.inheritCoverage(*c)
		}
	}
	n.assignAliases(d)
	n.devices[index] = d
	return d
}

func (n *edgeNode) assignAliases(d *device) {
	for channel := range d.metrics {
		d.metrics[channel].alias = n.newAlias()
	}
}

func (n *edgeNode) newAlias() uint64 {
	n.aliasCount++
	return heartbeatAlias + n.aliasCount
}

func (n *edgeNode) setValue(d *device, channel int, value *client.Value) {
	m := &d.metrics[channel]
	m.setValue(value)
	if n.hasBackfill {
		m.addSample(&m.value, n.startedAt)
	}
	if d.state == born {
		// A historian would hold the range's last historical sample, so the one that ends it is sent even if unchanged.
		endsMissedRange := m.isIncomplete && m.seenMs != m.deliveredMs
		m.markPublished()
		d.pending.add(getTimestampMs(m.value.AsOf), m.appendChange(d.pending.data, endsMissedRange))
	}
}

// refresh publishes what changes without a sample: staleness, and the births and deaths it causes.
func (n *edgeNode) refresh() {
	n.takeCheckpoints(time.Now())
	for _, d := range n.devices {
		switch isFresh := n.refreshDevice(d); {
		case !isFresh && !d.isBornForBackfill:
			n.publishData(d)
			n.publishDeviceDeath(d)
		case d.state == born:
			n.publishData(d)
		case d.state == unborn || d.state == dead:
			n.publishDeviceBirth(d)
		case d.state == replaced:
			n.needsRebirth = true
		}
	}
	if n.needsRebirth && time.Since(n.bornAt) >= rebirthInterval {
		n.publishBirths()
	}
	if time.Since(n.heartbeatAt) >= heartbeatInterval {
		n.send(FormatTopic(n.group, NodeData, n.site), n.appendHeartbeat(nil, ""))
	}
}

// appendHeartbeat appends the publisher's time in Unix milliseconds.
func (n *edgeNode) appendHeartbeat(dst []byte, name string) []byte {
	n.heartbeatAt = time.Now()
	nowMs := n.heartbeatAt.UnixMilli()
	heartbeat := payload.Metric{
		Name: name, Alias: heartbeatAlias, TimestampMs: nowMs,
		Value: payload.Value{Type: payload.Int64, Bits: uint64(nowMs)},
	}
	return heartbeat.Append(dst)
}

// refreshDevice evaluates the staleness of d's metrics, and reports whether one is fresh. It leaves the samples that no
// live message will carry to backfill.
func (n *edgeNode) refreshDevice(d *device) (isFresh bool) {
	for channel := range d.metrics {
		m, value := &d.metrics[channel], n.subscription.GetValue(d.source, channel)
		if !n.isNewestOnly && !value.AsOf.Equal(m.value.AsOf) {
			// The subscription is one update ahead. Taking its value would skip that update's samples.
			value = m.value
		}
		n.setValue(d, channel, &value)
		isFresh = isFresh || !m.isStale
	}
	d.isBornForBackfill = d.isBornForBackfill && !isFresh
	if !isFresh && d.state != born {
		for channel := range d.metrics {
			d.metrics[channel].markMissed()
		}
	}
	for _, c := range d.removed {
		c.markMissed()
	}
	return isFresh
}

// startSession publishes the births for a new connection.
func (n *edgeNode) startSession(birthSequence uint8, connection broker) {
	n.birthSequence, n.broker = birthSequence, connection
	n.publishBirths()
}

// endSession records that the host receives the node's death, which implies that of every device.
func (n *edgeNode) endSession() {
	n.broker = nil
	n.rewind()
	for _, d := range n.devices {
		d.state = unborn
		d.pending.reset()
	}
}

// publishRebirth answers a host that has restarted or found a gap in seq.
func (n *edgeNode) publishRebirth() {
	n.slowdown.recordRebirthRequest(time.Now(), n.detectionTime)
	n.rewind()
	n.publishBirths()
}

// publishBirths publishes NBIRTH and the DBIRTHs. It includes a born device that has just become
// stale, because a host need not reset the devices that a rebirth leaves out.
func (n *edgeNode) publishBirths() {
	n.sequence, n.bornAt, n.needsRebirth = 0, time.Now(), false
	metrics := AppendNodeBirthMetrics(nil, n.birthSequence, n.bornAt.UnixMilli())
	n.send(FormatTopic(n.group, NodeBirth, n.site), n.appendHeartbeat(metrics, heartbeatName))
	for _, d := range n.devices {
		wasBorn := d.state == born
		d.state = unborn
		if n.refreshDevice(d) || wasBorn {
			n.publishDeviceBirth(d)
		}
	}
}

// publishDeviceBirth sends one message or none: a second DBIRTH would replace the first.
func (n *edgeNode) publishDeviceBirth(d *device) {
	if d.state == dead {
		n.assignAliases(d)
	}
	d.pending.reset()
	for channel := range d.metrics {
		m := &d.metrics[channel]
		d.pending.add(getTimestampMs(m.value.AsOf), m.appendBirth(d.pending.data, &d.source.Channels[channel]))
	}
	topic := FormatTopic(n.group, DeviceBirth, n.site, d.source.Name)
	maxSize := n.broker.GetMaxPayloadSize(topic) - maxEnvelopeSize
	if excess := len(d.pending.data) - maxSize; excess > 0 {
		n.logger.Error("not publishing a device, because its DBIRTH exceeds the broker's maximum packet size; "+
			"raise that limit or select fewer streams", "device", d.source.Name, "excess_bytes", excess)
		d.state = oversized
		d.pending.reset()
		return
	}
	n.addFormerBirths(d, maxSize)
	d.state = born
	for channel := range d.metrics {
		// After a change of unit, kind or resolution, no_data stands in for the sample at that time.
		if m := &d.metrics[channel]; m.value.Quality == client.NoData {
			m.markMissed()
		} else {
			m.markPublished()
		}
	}
	n.sendMetrics(&d.pending, topic)
}

func (n *edgeNode) publishDeviceDeath(d *device) {
	if d.state == born {
		n.send(FormatTopic(n.group, DeviceDeath, n.site, d.source.Name), nil)
		d.state = dead
	}
}

func (n *edgeNode) publishData(d *device) {
	if len(d.pending.entries) > 0 {
		n.sendMetrics(&d.pending, d.dataTopic)
	}
}

func (n *edgeNode) sendMetrics(list *metricList, topic string) {
	maxSize := n.broker.GetMaxPayloadSize(topic) - maxEnvelopeSize
	n.metricBuffer = list.drain(n.metricBuffer, maxSize, func(metrics []byte) { n.send(topic, metrics) })
}

func (n *edgeNode) send(topic string, metrics []byte) {
	n.buffer = payload.Append(n.buffer[:0], time.Now().UnixMilli(), metrics, int(n.sequence))
	n.sequence++
	n.broker.Publish(topic, n.buffer)
}

func appendBirthSequence(dst []byte, birthSequence uint8, nowMs int64) []byte {
	bdSeq := payload.Metric{
		Name: "bdSeq", TimestampMs: nowMs, Value: payload.Value{Type: payload.Int64, Bits: uint64(birthSequence)},
	}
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
	return err == nil &&
		slices.ContainsFunc(decoded.Metrics, func(m payload.Metric) bool {
			return m.Name == rebirthName && m.Bits != 0
		}), err
}

package twin

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/base/wordhash"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

// digestTaskDeviceCount is the number of devices that one task hashes, in about 0.2 ms.
const digestTaskDeviceCount = 128

// Each device is audited once in auditPeriodMs of uptime, with at most auditStreamCount of its streams.
const auditPeriodMs, auditStreamCount = 10_000, 32

// GetDigest summarizes the last entry: its Output, its Batch, its writes to the Store, and what it has changed in
// devices. That is the lane of each live frame, with its streams and its part of the ledger, or after any other change
// the device's whole record. Devices are also audited in turn, so a difference in idle state is found too.
// It must not run concurrently with Apply.
//
// The digest is the same on all replicas, so it leaves out what depends on Options, and the decoders, which the frames'
// checksums verify and each replica repairs by itself.
func (s *Site) GetDigest() uint64 { return s.digest }

// computeDigest ends the entry that has produced batch. isSweep is true once in sweepIntervalMs.
func (i *ingester) computeDigest(batch *Batch, isSweep bool) uint64 {
	// The parts are summed, because their order depends on the parallelism.
	var sum uint64
	firstTurn, endTurn := i.index, i.index+1
	hasFrameDigests := i.capabilities.Has(capability.FrameDigests)
	if hasFrameDigests {
		sum = i.hashRecords(i.listChangedDevices())
	} else {
		sum = i.hashRecords(i.listNamedDevices()) + i.hashLiveLanes()
	}
	for _, w := range i.workers {
		sum += w.writer.TakeDigest() + w.frameDigest
		w.frameDigest = 0
	}
	w := i.workers[0]
	w.buffer = batch.appendComparedFields(i.entry.output.appendComparedFields(wire.AppendUint64(w.buffer[:0], sum)))
	for _, counter := range i.counters.listFields() {
		w.buffer = binary.AppendUvarint(w.buffer, *counter)
	}
	w.buffer = i.capabilities.AppendTail(w.buffer)
	for _, audit := range [...]struct {
		deviceCount int
		appendTurn  func(dst []byte, turn uint64) []byte
	}{{len(i.devices), i.appendAuditedDevice}, {i.alarms.GetDeviceCount(), i.appendAuditedAlarms}} {
		if hasFrameDigests {
			firstTurn, endTurn = i.selectAuditTurns(audit.deviceCount)
		}
		for turn := firstTurn; turn < endTurn && audit.deviceCount > 0; turn++ {
			w.buffer = audit.appendTurn(w.buffer, turn)
		}
	}
	if isSweep {
		w.buffer = i.alarms.AppendSiteState(i.appendControls(w.buffer))
	}
	return xxhash.Sum64(w.buffer)
}

// hashLiveFrame follows the live frame of the message at index, while its state is in the cache.
func (w *worker) hashLiveFrame(device *deviceState, priority schema.Priority, index int) {
	live := &device.lanes[priority]
	hash := wordhash.New(uint64(index)).Add(uint64(device.lastMessageMs)).Add(uint64(device.health.heardMs))
	for column := range live.values {
		// Each stream has a chain of its own, so that the processor overlaps them.
		value := &live.values[column]
		stream := wordhash.New(uint64(value.Quality)).Add(uint64(value.Value)).AddFloat(value.Bound).
			Add(uint64(value.AsOfMs)).Add(uint64(value.OriginMs))
		hash = hash.Add(uint64(live.summaries[column].HashAccumulators(stream)))
	}
	w.buffer = live.appendState(wire.AppendUint64(w.buffer[:0], uint64(hash)))
	if device.legacy == nil {
		w.buffer = device.ledger.AppendLane(w.buffer, priority, w.positions.Start, device.schemas)
	}
	w.frameDigest += xxhash.Sum64(w.buffer)
}

// listChangedDevices returns those in which the entry can have changed more than hashLiveFrame covers.
func (i *ingester) listChangedDevices() []*deviceState {
	devices := i.entry.changed
	for index := range i.entry.outcomes {
		message, result := &i.entry.Messages[index], &i.entry.outcomes[index]
		// A keyframe starts a segment, and gatherBatch records the causes of announcements.
		if result.update.Device == nil || message.Sequence == 0 || len(result.announcements) > 0 {
			if device := i.deviceByName[message.Segment.Device]; device != nil {
				devices = append(devices, device)
			}
		}
	}
	for _, reply := range i.entry.output.Replies {
		if device := i.deviceByName[reply.Device]; device != nil {
			devices = append(devices, device)
		}
	}
	slices.SortFunc(devices, func(a, b *deviceState) int { return strings.Compare(a.name, b.name) })
	return slices.Compact(devices)
}

// hashRecords covers devices, except for their streams.
func (i *ingester) hashRecords(devices []*deviceState) uint64 {
	if len(devices) == 0 {
		return 0
	}
	var sum atomic.Uint64
	tasks := slices.Collect(slices.Chunk(devices, digestTaskDeviceCount))
	i.runParallel(len(tasks), i.selectWorkerCount(len(tasks)/tasksPerWorker), func(w *worker, index int) {
		for _, device := range tasks[index] {
			w.buffer = device.appendFields(w.buffer[:0], 0)
			sum.Add(xxhash.Sum64(w.buffer))
		}
	})
	return sum.Load()
}

// selectAuditTurns returns the turns that the entry's step of uptime has made due, at most one for each device.
func (i *ingester) selectAuditTurns(deviceCount int) (first, end uint64) {
	firstMs := max(i.entry.previousUptimeMs, i.uptimeMs-auditPeriodMs)
	return uint64(firstMs * int64(deviceCount) / auditPeriodMs), uint64(i.uptimeMs * int64(deviceCount) / auditPeriodMs)
}

func (s *state) appendAuditedDevice(dst []byte, turn uint64) []byte {
	count := uint64(len(s.devices))
	device := s.devices[turn%count]
	return appendList(device.appendAuditedStreams(device.appendFields(dst, 0), turn/count), device.segments,
		func(dst []byte, open *segment) []byte { return open.appendState(dst) })
}

func (s *state) appendAuditedAlarms(dst []byte, turn uint64) []byte {
	return s.alarms.AppendDeviceState(dst, int(turn%uint64(s.alarms.GetDeviceCount())))
}

// appendValueWords has the fields of appendValue, without the cost of its variable lengths.
func appendValueWords(dst []byte, value *Value) []byte {
	dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(value.Quality)), uint64(value.Value))
	dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(value.AsOfMs)), uint64(value.OriginMs))
	return wire.AppendFloat64(dst, value.Bound)
}

// appendAuditedStreams appends at most auditStreamCount streams, and other ones in each following round.
func (d *deviceState) appendAuditedStreams(dst []byte, round uint64) []byte {
	if d.info == nil {
		return dst
	}
	streamCount := len(d.info.Schema.Channels)
	start := int(round%uint64((streamCount-1)/auditStreamCount+1)) * auditStreamCount
	for index := start; index < min(start+auditStreamCount, streamCount); index++ {
		source, column := d.locateStream(index)
		dst = source.summaries[column].Append(appendValue(dst, &source.values[column]))
	}
	return dst
}

func (o *Output) appendComparedFields(dst []byte) []byte {
	dst = appendList(dst, o.Rejected, func(dst []byte, message protocol.Message) []byte {
		return binary.AppendUvarint(wire.AppendUint64(dst, message.Segment.Hash()), message.Sequence)
	})
	return appendList(dst, o.Replies, func(dst []byte, reply protocol.Reply) []byte {
		dst = wire.AppendUint64(wire.AppendString(dst, reply.Device), reply.Incarnation)
		return wire.AppendBytes(dst, reply.Payload)
	})
}

// appendComparedFields leaves out the announcements and the alarm events, which are writes to the Store, and the
// devices, which are copied from the state.
func (b *Batch) appendComparedFields(dst []byte) []byte {
	dst = appendList(dst, b.Updates.headers, func(dst []byte, header updateHeader) []byte {
		parameters := &header.parameters
		dst = append(binary.AppendUvarint(dst, uint64(header.device.ID)), byte(header.priority), parameters.Level)
		dst = wire.AppendBool(wire.AppendBool(dst, parameters.Decimated), parameters.Shed)
		return appendTimes(dst, int64(parameters.ClockErrorMs), int64(header.end.row))
	})
	rows := &b.Updates.rows
	dst = appendFloats(appendTimes(dst, rows.Times...), rows.Bounds)
	for index, quality := range rows.Qualities {
		if dst = append(dst, byte(quality)); quality.HasValue() {
			dst = wire.AppendUint64(dst, uint64(rows.Values[index]))
		}
	}
	for _, restated := range b.Restated {
		for column := range restated.Values {
			dst = appendValueWords(dst, &restated.Values[column])
		}
	}
	return appendList(dst, b.Expired, func(dst []byte, expired ExpiredValue) []byte {
		return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(expired.Device.ID)), uint64(expired.Channel))
	})
}

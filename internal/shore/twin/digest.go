package twin

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// The numbers of devices and of frames that one task hashes, in about 0.2 ms.
const digestTaskDeviceCount, digestTaskFrameCount = 128, 256

// auditStreamCount keeps the cost of an entry independent of the width of the site's devices.
const auditStreamCount = 32

// GetDigest summarizes the last entry: its Output, its Batch, its writes to the Store, the state of the devices that
// it names, and of their streams those in a lane with a live frame. Each entry also covers one device in turn, with
// some of its streams, so a difference in idle state is found too.
// It must not run concurrently with Apply.
//
// The digest is the same on all replicas, so it leaves out what depends on Options, and the decoders, which the frames'
// checksums verify and each replica repairs by itself.
func (s *Site) GetDigest() uint64 { return s.digest }

// computeDigest ends the entry that has produced batch. isSweep is true once in sweepIntervalMs.
func (i *ingester) computeDigest(batch *Batch, isSweep bool) uint64 {
	// The writes and the devices are summed, because their order depends on the parallelism.
	sum := i.hashNamedDevices() + i.hashLiveLanes()
	for _, w := range i.workers {
		sum += w.writer.TakeDigest()
	}
	w := i.workers[0]
	w.buffer = batch.appendComparedFields(i.entry.output.appendComparedFields(wire.AppendUint64(w.buffer[:0], sum)))
	for _, counter := range i.counters.listFields() {
		w.buffer = binary.AppendUvarint(w.buffer, *counter)
	}
	w.buffer = i.appendAuditedState(i.capabilities.AppendTail(w.buffer), isSweep)
	return xxhash.Sum64(w.buffer)
}

func (i *ingester) hashNamedDevices() uint64 {
	// A control message changes a device's ledgers without touching it.
	devices := slices.Clip(i.entry.touched)
	for index := range i.entry.Messages {
		if device := i.deviceByName[i.entry.Messages[index].Segment.Device]; device != nil && !device.isTouched {
			devices = append(devices, device)
		}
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

// hashLiveLanes covers the streams of each lane that had a live frame.
func (i *ingester) hashLiveLanes() uint64 {
	var sum atomic.Uint64
	tasks := slices.Collect(slices.Chunk(i.entry.outcomes, digestTaskFrameCount))
	i.runParallel(len(tasks), i.selectWorkerCount(len(tasks)/tasksPerWorker), func(w *worker, index int) {
		for outcomeIndex := range tasks[index] {
			if update := &tasks[index][outcomeIndex].update; update.Device != nil {
				live := &i.deviceByName[update.Device.Name].lanes[update.Priority]
				w.buffer = w.buffer[:0]
				for column := range live.values {
					w.buffer = appendValueWords(w.buffer, &live.values[column])
					w.buffer = live.summaries[column].AppendAccumulators(w.buffer)
				}
				sum.Add(xxhash.Sum64(w.buffer))
			}
		}
	})
	return sum.Load()
}

// appendValueWords has the fields of appendValue, without the cost of its variable lengths.
func appendValueWords(dst []byte, value *Value) []byte {
	dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(value.Quality)), uint64(value.Value))
	dst = wire.AppendUint64(wire.AppendUint64(dst, uint64(value.AsOfMs)), uint64(value.OriginMs))
	return wire.AppendFloat64(dst, value.Bound)
}

// appendAuditedState appends the part of the whole state whose turn it is.
func (s *state) appendAuditedState(dst []byte, isSweep bool) []byte {
	if count := uint64(len(s.devices)); count > 0 {
		device := s.devices[s.index%count]
		dst = appendList(device.appendAuditedStreams(device.appendFields(dst, 0), s.index/count), device.segments,
			func(dst []byte, open *segment) []byte { return open.appendState(dst) })
	}
	if count := uint64(s.alarms.GetDeviceCount()); count > 0 {
		dst = s.alarms.AppendDeviceState(dst, int(s.index%count))
	}
	if isSweep {
		dst = s.alarms.AppendSiteState(s.appendControls(dst))
	}
	return dst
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

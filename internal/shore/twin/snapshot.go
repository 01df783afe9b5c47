package twin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/clock"
	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/capability"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A snapshot of an earlier version can be in a data directory or a backup.
	snapshotVersion = 6

	fourthReleaseVersion, thirdReleaseVersion, secondReleaseVersion, versionWithoutEpoch = 5, 3, 2, 1
	// recordHeaderSize is the size of a record's little-endian length.
	recordHeaderSize = 4
)

// Snapshot captures the state and returns a function that writes it, which may run concurrently
// with later Applies. Frames that are not in the Store yet are part of the snapshot, so the
// Store's content does not depend on when snapshots are taken. Like Apply, it requires BeginTurn.
func (s *Site) Snapshot() (func(io.Writer) error, error) {
	s.replay.reset(&s.state)
	return s.CaptureState()
}

// CaptureState is Snapshot for a state that this replica does not store, so IsSnapshotWorthwhile ignores it.
func (s *Site) CaptureState() (func(io.Writer) error, error) {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.err != nil {
		return nil, s.err
	}
	header := s.appendHeader(nil)
	controls := slices.Insert(s.captureAlarms(), 0, s.appendControls(nil))
	devices := make([]deviceCapture, len(s.devices))
	s.ingester.runParallel(len(s.devices), len(s.ingester.workers), func(w *worker, index int) {
		devices[index] = w.captureDevice(s.devices[index])
	})
	return func(writer io.Writer) error {
		err := writeRecord(writer, header)
		for index := 0; index < len(devices) && err == nil; index++ {
			err = writeRecord(writer, devices[index].listParts()...)
		}
		if err != nil {
			return err
		}
		return writeRecord(writer, controls...)
	}, nil
}

// writeRecord writes the total length of parts, and then each.
func writeRecord(writer io.Writer, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	for _, part := range slices.Insert(parts, 0, binary.LittleEndian.AppendUint32(nil, uint32(length))) {
		if _, err := writer.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// Restore replaces the state with a snapshot, and reads no further than its end. The Store must
// hold what it held at the snapshot, or at a later entry. After an error the state is unchanged.
func (s *Site) Restore(source io.Reader) error {
	restored, err := s.readState(source)
	if err != nil {
		return err
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	s.replaceState(restored)
	s.replay.reset(&s.state)
	return nil
}

// replaceState requires stateMutex.
func (s *Site) replaceState(restored state) {
	s.state, s.storeGeneration, s.err = restored, s.archive.GetStoreGeneration(), nil
	s.policy.stored = nil
	s.resetView(&s.state)
}

func (s *Site) readState(source io.Reader) (state, error) {
	var buffer bytes.Buffer
	var decoders decoderBatch
	readRecord := func(parse func(*wire.Reader)) error {
		buffer.Reset()
		if _, err := io.CopyN(&buffer, source, recordHeaderSize); err != nil {
			return err
		}
		// The buffer grows with the bytes that arrive, not with the stated length.
		if _, err := io.CopyN(&buffer, source,
			int64(binary.LittleEndian.Uint32(buffer.Next(recordHeaderSize)))); err != nil {
			return err
		}
		reader := wire.NewReader(buffer.Bytes())
		parse(reader)
		return reader.Finish()
	}
	restored, deviceCount := newState(), 0
	var version uint8
	err := readRecord(func(reader *wire.Reader) { version, deviceCount = restored.readHeader(reader) })
	for ; deviceCount > 0 && err == nil; deviceCount-- {
		err = readRecord(func(reader *wire.Reader) { restored.readDeviceState(reader, version, &decoders) })
		if err == nil && (deviceCount == 1 || decoders.isFull()) {
			err = s.restoreDecoders(&decoders)
		}
	}
	if err == nil {
		err = readRecord(func(reader *wire.Reader) { restored.readControls(reader, version) })
	}
	if err != nil {
		return state{}, fmt.Errorf("restore the snapshot of site %q: %w", s.name, err)
	}
	return restored, nil
}

func (s *state) appendHeader(dst []byte) []byte {
	dst = wire.AppendUint64(append(dst, snapshotVersion), uint64(s.epoch))
	dst = appendTimes(binary.LittleEndian.AppendUint32(dst, uint32(s.era)), s.lastLossMs)
	dst = s.alarmRetention.appendState(s.models.appendState(s.config.appendState(dst)))
	dst = binary.AppendUvarint(s.rollupRetention.appendState(dst), s.index)
	dst = s.retention.appendState(appendTimes(dst, s.timeMs, s.uptimeMs, s.trafficMs, s.lastTrafficUptimeMs))
	for _, counter := range s.counters.listFields() {
		dst = binary.AppendUvarint(dst, *counter)
	}
	dst = s.nodeRevisions.appendState(binary.AppendUvarint(dst, s.skippedSequenceCount))
	dst = s.capabilities.Append(dst)
	hashes := slices.SortedFunc(maps.Keys(s.schemas), func(a, b schema.Hash) int { return bytes.Compare(a[:], b[:]) })
	dst = appendList(dst, hashes, func(dst []byte, hash schema.Hash) []byte {
		return wire.AppendBytes(dst, s.schemas[hash].Append(nil))
	})
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.nextDeviceID)), uint64(len(s.devices)))
}

func (s *state) readHeader(reader *wire.Reader) (version uint8, deviceCount int) {
	switch version = reader.ReadUint8(); version {
	case snapshotVersion, fourthReleaseVersion, thirdReleaseVersion, secondReleaseVersion:
		s.epoch = protocol.Epoch(reader.ReadUint64())
		s.era = clock.Era(reader.ReadUint32())
		readTimes(reader, &s.lastLossMs)
		s.config = readConfigState(reader, version)
		s.models.readState(reader, version)
		s.alarmRetention.readState(reader)
	case versionWithoutEpoch:
	default:
		reader.Fail(fmt.Errorf("twin snapshot version %d is not supported: this build reads %d to %d, except 4",
			version, versionWithoutEpoch, snapshotVersion))
	}
	if version > fourthReleaseVersion {
		s.rollupRetention.readState(reader)
	}
	s.index = reader.ReadUvarint()
	readTimes(reader, &s.timeMs, &s.uptimeMs, &s.trafficMs, &s.lastTrafficUptimeMs)
	s.retention.readState(reader)
	for _, counter := range s.counters.listFields() {
		*counter = reader.ReadUvarint()
	}
	if version > thirdReleaseVersion {
		s.skippedSequenceCount = reader.ReadUvarint()
	}
	if version > fourthReleaseVersion {
		s.nodeRevisions, s.capabilities = readNodeRevisions(reader), capability.Read(reader)
	}
	readEach(reader, func() {
		channels, err := schema.Parse(reader.ReadBytes())
		if err != nil {
			reader.Fail(err)
			return
		}
		s.schemas[channels.Hash] = channels
	})
	s.nextDeviceID = reader.ReadUvarint32()
	return version, int(reader.ReadUvarintMax(maxDeviceCount))
}

// appendControls appends the gateway reports, the leases and the command results.
func (s *state) appendControls(dst []byte) []byte {
	dst = appendList(dst, s.gateways, func(dst []byte, gateway Gateway) []byte {
		return appendTimes(gateway.Append(dst), gateway.ReceivedMs)
	})
	dst = appendList(dst, s.leases, func(dst []byte, lease *Lease) []byte {
		dst = appendList(wire.AppendString(dst, lease.ID), lease.Streams, appendStream)
		return append(appendTimes(wire.AppendFloat64(dst, lease.Bound), lease.ExpiryMs), byte(lease.State))
	})
	return appendList(dst, s.results.records, func(dst []byte, record resultRecord) []byte {
		result := s.results.byKey[record.key]
		dst = appendTimes(wire.AppendString(dst, record.key.requestID), record.timeMs)
		dst = appendTimes(wire.AppendString(append(dst, byte(result.Outcome)), result.Message), result.ExpiryMs)
		dst = wire.AppendUint64(wire.AppendString(dst, record.key.issuer), result.RequestHash)
		return binary.AppendUvarint(dst, uint64(result.StreamCount))
	})
}

func (s *state) readControls(reader *wire.Reader, version uint8) {
	s.gateways = readList(reader, func(reader *wire.Reader) Gateway {
		return Gateway{GatewayStatus: protocol.ReadGatewayStatus(reader), ReceivedMs: reader.ReadVarint()}
	})
	readEach(reader, func() {
		lease := &Lease{
			ID: reader.ReadString(), Streams: readList(reader, readStream), Bound: reader.ReadFloat64(),
			ExpiryMs: reader.ReadVarint(), State: LeaseState(reader.ReadUvarintMax(uint64(LeaseRevoked))),
		}
		if slices.ContainsFunc(lease.Streams, func(stream Stream) bool {
			return s.deviceByName[stream.Device] == nil
		}) {
			reader.Fail(errors.New("a lease names an unknown device"))
			return
		}
		s.addLease(lease)
	})
	readEach(reader, func() {
		record := resultRecord{key: resultKey{requestID: reader.ReadString()}, timeMs: reader.ReadVarint()}
		result := Result{
			Outcome: Outcome(reader.ReadUvarintMax(uint64(Exhausted))), Message: reader.ReadString(),
			ExpiryMs: reader.ReadVarint(),
		}
		if version != versionWithoutEpoch {
			record.key.issuer = reader.ReadString()
			result.RequestHash, result.StreamCount = reader.ReadUint64(), reader.ReadUvarint32()
		}
		s.results.add(record, result)
	})
	if version != versionWithoutEpoch {
		s.readAlarms(reader)
	}
}

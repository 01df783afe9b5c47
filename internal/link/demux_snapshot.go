package link

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
)

// AppendState appends a snapshot to dst. Call it between log entries. Replicas that applied the
// same entries produce the same bytes.
func (d *Demux) AppendState(dst []byte) []byte {
	dst = binary.AppendVarint(append(dst, Version), d.view.Load().timeMs)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.lastSerial)), uint64(len(d.sessions)))
	for _, session := range d.sessions {
		dst = session.append(dst)
	}
	return dst
}

// Restore replaces the state with what AppendState wrote. After an error the state is unchanged.
func (d *Demux) Restore(state []byte) error {
	reader := wire.NewReader(state)
	reader.ExpectVersion("link state", Version)
	timeMs, lastSerial := reader.ReadVarint(), reader.ReadUvarint32()
	sessions := make([]*demuxSession, reader.ReadUvarintMax(maxSessionCount))
	for index := range sessions {
		sessions[index] = readDemuxSession(reader)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("restore link state: %w", err)
	}
	d.sessions, d.lastSerial, d.statuses = sessions, lastSerial, nil
	d.Publish(timeMs)
	return nil
}

func (s *demuxSession) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(s.identity.append(dst), uint64(s.serial)), s.heardMs)
	for _, set := range s.applied {
		dst = set.append(dst)
	}
	dst = wire.AppendBytes(binary.AppendUvarint(dst, s.outboxStart), s.outbox)
	dst = binary.AppendUvarint(dst, uint64(len(s.flows)))
	for _, id := range slices.SortedFunc(maps.Keys(s.flows), func(a, b flowID) int { return cmp.Compare(a.pack(), b.pack()) }) {
		dst = s.flows[id].append(id.append(dst))
	}
	return dst
}

func readDemuxSession(reader *wire.Reader) *demuxSession {
	s := newDemuxSession(readIdentity(reader), reader.ReadUvarint32())
	s.heardMs = reader.ReadVarint()
	for class := range s.applied {
		s.applied[class] = readRangeSet(reader)
	}
	s.outboxStart, s.outbox = reader.ReadUvarint(), bytes.Clone(reader.ReadBytes())
	for range reader.ReadCount() {
		id, flow := readFlowID(reader), readDemuxFlow(reader)
		if s.flows[id] != nil {
			reader.Fail(fmt.Errorf("flow %d of class %d is listed twice", id.handle, id.class))
		}
		if reader.Err() != nil {
			break
		}
		s.flows[id] = flow
		s.bufferedBytes += flow.getBufferedBytes()
		if id.class == Control && flow.isBound {
			s.indexControlFlow(id.handle, flow)
		}
	}
	return s
}

func (f *demuxFlow) append(dst []byte) []byte {
	dst = wire.AppendBytes(binary.AppendUvarint(dst, f.nextIndex), f.partial)
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, f.isRejected), f.isCurrent), f.isBound)
	if f.isBound {
		dst = f.binding.append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(f.waiting)))
	for _, item := range f.waiting {
		dst = wire.AppendBytes(wire.AppendBool(binary.AppendUvarint(dst, item.index), item.isFragment), item.payload)
	}
	return dst
}

func readDemuxFlow(reader *wire.Reader) *demuxFlow {
	f := &demuxFlow{
		nextIndex: reader.ReadUvarint(), partial: bytes.Clone(reader.ReadBytes()),
		isRejected: reader.ReadBool(), isCurrent: reader.ReadBool(), isBound: reader.ReadBool(),
	}
	if f.isBound {
		f.binding = readBinding(reader)
	}
	for range reader.ReadCount() {
		f.waiting = append(f.waiting, chunk{index: reader.ReadUvarint(), isFragment: reader.ReadBool(), payload: bytes.Clone(reader.ReadBytes())})
	}
	return f
}

package receive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
)

// AppendState appends a snapshot to dst. Call it between log entries. Replicas that applied the
// same entries produce the same bytes.
func (d *Demux) AppendState(dst []byte) []byte {
	dst = binary.AppendVarint(append(dst, stateVersion), d.timeMs)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(d.lastSerial)), uint64(len(d.sessions)))
	for _, session := range d.sessions {
		dst = session.links.append(session.append(dst))
	}
	return d.ledger.append(dst)
}

// Restore replaces the state with what AppendState wrote. After an error the state is unchanged.
func (d *Demux) Restore(state []byte) error {
	reader := wire.NewReader(state)
	version := readStoredVersion(reader, "link state", stateVersion)
	timeMs, lastSerial := reader.ReadVarint(), reader.ReadUvarint32()
	sessions := make([]*demuxSession, reader.ReadUvarintMax(maxSessionCount))
	for index := range sessions {
		sessions[index] = readDemuxSession(reader, version)
		if version >= ledgerVersion {
			sessions[index].links = readSessionLinks(reader)
		}
	}
	var ledger usageLedger
	if version >= ledgerVersion {
		ledger = readUsageLedger(reader)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("restore link state: %w", err)
	}
	d.sessions, d.lastSerial = sessions, lastSerial
	d.statuses, d.ledger = nil, ledger
	d.Publish(timeMs)
	return nil
}

func (s *demuxSession) append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendUvarint(s.identity.Append(dst), uint64(s.serial)), s.heardMs)
	for _, set := range s.applied {
		dst = link.AppendRangeSet(dst, set)
	}
	dst = binary.AppendUvarint(dst, uint64(len(s.flows)))
	for _, id := range slices.SortedFunc(maps.Keys(s.flows), func(a, b link.FlowID) int {
		return cmp.Compare(a.Pack(), b.Pack())
	}) {
		dst = s.flows[id].append(id.Append(dst))
	}
	s.removeObsoleteItems()
	for _, f := range s.feeds {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, f.lastSerial), uint64(len(f.items)))
		for _, item := range f.items {
			dst = wire.AppendBytes(item.Flow.Append(binary.AppendUvarint(dst, item.Serial)), item.Payload)
		}
	}
	for class, blocks := range s.deferred {
		dst = binary.AppendUvarint(link.AppendRangeSet(dst, s.refused[class]), uint64(len(blocks)))
		for _, b := range blocks {
			dst = wire.AppendBytes(dst, b.Data)
		}
	}
	return dst
}

func readDemuxSession(reader *wire.Reader, version uint8) *demuxSession {
	s := newDemuxSession(link.ReadIdentity(reader), reader.ReadUvarint32())
	s.heardMs = reader.ReadVarint()
	for class := range s.applied {
		s.applied[class] = link.ReadRangeSet(reader)
	}
	if version == outboxVersion {
		reader.ReadUvarint()
		reader.ReadBytes()
	}
	for range reader.ReadCount() {
		id, flow := link.ReadFlowID(reader), readDemuxFlow(reader)
		if s.flows[id] != nil {
			reader.Fail(fmt.Errorf("flow %d of class %d is listed twice", id.Handle, id.Class))
		}
		if reader.Err() != nil {
			break
		}
		s.flows[id] = flow
		s.bufferedBytes += flow.getBufferedBytes()
		if id.Class == link.Control && flow.isBound {
			s.indexControlFlow(id.Handle, flow)
		}
	}
	if version == outboxVersion {
		return s
	}
	for kind := range s.feeds {
		s.readFeed(reader, kind)
	}
	for class := range s.refused {
		s.refused[class] = link.ReadRangeSet(reader)
		for range reader.ReadUvarintMax(maxDeferredBlockCount) {
			if !s.deferBlock(reader.ReadBytes()) {
				reader.Fail(fmt.Errorf("a deferred block of class %d is malformed", class))
			}
		}
	}
	return s
}

func (s *demuxSession) readFeed(reader *wire.Reader, kind int) {
	f := &s.feeds[kind]
	f.lastSerial = reader.ReadUvarintMax(link.MaxNumber)
	var previousSerial uint64
	for range reader.ReadCount() {
		item := link.FeedItem{
			Serial: reader.ReadUvarintMax(f.lastSerial), Flow: link.ReadFlowID(reader),
			Payload: bytes.Clone(reader.ReadBytes()),
		}
		flow := s.flows[item.Flow]
		if flow == nil || flow.itemSerials[kind] != 0 || item.Serial <= previousSerial {
			reader.Fail(fmt.Errorf("item %d of feed %d is out of order or has no flow of its own", item.Serial, kind))
			return
		}
		flow.itemSerials[kind], previousSerial = item.Serial, item.Serial
		f.items = append(f.items, item)
	}
}

func (f *demuxFlow) append(dst []byte) []byte {
	dst = wire.AppendBytes(binary.AppendUvarint(dst, f.nextIndex), f.partial)
	dst = wire.AppendBool(wire.AppendBool(wire.AppendBool(dst, f.isRejected), f.isCurrent), f.isBound)
	if f.isBound {
		dst = f.binding.Append(dst)
	}
	dst = binary.AppendUvarint(dst, uint64(len(f.waiting)))
	for _, item := range f.waiting {
		dst = wire.AppendBytes(wire.AppendBool(binary.AppendUvarint(dst, item.Index), item.IsFragment), item.Payload)
	}
	return dst
}

func readDemuxFlow(reader *wire.Reader) *demuxFlow {
	f := &demuxFlow{
		nextIndex: reader.ReadUvarint(), partial: bytes.Clone(reader.ReadBytes()),
		isRejected: reader.ReadBool(), isCurrent: reader.ReadBool(), isBound: reader.ReadBool(),
	}
	if f.isBound {
		f.binding = link.ReadBinding(reader)
	}
	for range reader.ReadCount() {
		f.waiting = append(f.waiting, link.Chunk{
			Index: reader.ReadUvarint(), IsFragment: reader.ReadBool(), Payload: bytes.Clone(reader.ReadBytes()),
		})
	}
	return f
}

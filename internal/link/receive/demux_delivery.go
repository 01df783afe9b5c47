package receive

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
)

// delivery applies the blocks of one command: block, then chunk, then message.
type delivery struct {
	demux   *Demux
	session *demuxSession
	// version is that of the command.
	version  uint8
	messages []protocol.Message
	// err is the first violation of the protocol or of a limit.
	err error
}

func (d *delivery) applyBlock(b link.EncodedBlock) {
	applied := &d.session.applied[b.Class]
	if first := applied.GetFirstMissing(); b.Number >= first+link.BlockWindow {
		d.err = cmp.Or(d.err,
			fmt.Errorf("block %d is more than %d after the first missing block %d", b.Number, link.BlockWindow, first))
		return
	}
	_, isDeferred := d.session.findDeferredBlock(b.Class, b.Number)
	switch {
	case applied.Contains(b.Number):
		return
	case b.Sharing == nil:
		d.applyChunks(b.Class, b.IndexWidth, b.Chunks...)
	case isDeferred || d.session.refused[b.Class].Contains(b.Number) || !d.applySharedBlock(b):
		return
	}
	d.session.markApplied(b.Class, b.Number)
	d.retryDeferredBlocks(b.Class, b.Number)
}

func (d *delivery) applyChunks(class link.Class, indexWidth int, chunks ...link.Chunk) {
	for _, item := range chunks {
		id := link.FlowID{Class: class, Handle: item.Handle}
		flow := d.session.flows[id]
		if flow == nil {
			flow = &demuxFlow{}
			d.session.flows[id] = flow
		}
		if flow.isRejected {
			continue
		}
		item.Index = link.ExpandNumber(item.Index, indexWidth, flow.nextIndex)
		if err := d.applyChunk(id, flow, item); err != nil {
			d.err = cmp.Or(d.err, fmt.Errorf("flow %d of class %d: %w", id.Handle, id.Class, err))
			d.session.rejectFlow(id, flow)
		}
	}
}

func (d *delivery) applyChunk(id link.FlowID, flow *demuxFlow, item link.Chunk) error {
	if item.Index > flow.nextIndex {
		return d.bufferChunk(flow, item)
	}
	for {
		if err := d.deliverChunk(id, flow, item); err != nil {
			return err
		}
		if len(flow.waiting) == 0 || flow.waiting[0].Index != flow.nextIndex {
			return nil
		}
		item, flow.waiting = flow.waiting[0], flow.waiting[1:]
		d.session.bufferedBytes -= len(item.Payload) + bufferedChunkCost
	}
}

func (d *delivery) bufferChunk(flow *demuxFlow, item link.Chunk) error {
	position, found := slices.BinarySearchFunc(flow.waiting, item.Index, func(waiting link.Chunk, index uint64) int {
		return cmp.Compare(waiting.Index, index)
	})
	if found {
		return fmt.Errorf("chunk %d is in two blocks", item.Index)
	}
	item.Payload = bytes.Clone(item.Payload)
	flow.waiting = slices.Insert(flow.waiting, position, item)
	return d.chargeBuffer(len(item.Payload) + bufferedChunkCost)
}

func (d *delivery) chargeBuffer(size int) error {
	d.session.bufferedBytes += size
	if d.session.bufferedBytes > maxBufferedBytes {
		return fmt.Errorf("the gateway's incomplete messages exceed %d bytes", maxBufferedBytes)
	}
	return nil
}

func (d *delivery) deliverChunk(id link.FlowID, flow *demuxFlow, item link.Chunk) error {
	flow.nextIndex++
	if len(flow.partial)+len(item.Payload) > protocol.MaxPayloadSize {
		return fmt.Errorf("message exceeds %d bytes", protocol.MaxPayloadSize)
	}
	if item.IsFragment {
		flow.partial = append(flow.partial, item.Payload...)
		return d.chargeBuffer(len(item.Payload))
	}
	if len(flow.partial) > 0 {
		d.session.bufferedBytes -= len(flow.partial)
		item.Payload, flow.partial = append(flow.partial, item.Payload...), nil
	}
	switch {
	case id == link.SessionFlowID:
		return d.applyReport(item.Payload)
	case !flow.isBound:
		return d.bindFlow(id, flow, item.Payload)
	}
	d.messages = append(d.messages, protocol.Message{
		Segment: flow.binding.Segment, Sequence: flow.binding.Sequence, Payload: item.Payload,
		Route: uint64(d.session.serial)<<32 | id.Pack(),
	})
	flow.binding.Sequence++
	return nil
}

func (d *delivery) bindFlow(id link.FlowID, flow *demuxFlow, payload []byte) error {
	reader := wire.NewReader(payload)
	parsed := link.ReadBinding(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("parse binding: %w", err)
	}
	if parsed.Segment.Device == "" {
		control := d.session.flows[link.FlowID{Class: link.Control, Handle: parsed.ControlHandle}]
		if control == nil || !control.isBound {
			return fmt.Errorf("the binding names control flow %d, which is not bound", parsed.ControlHandle)
		}
		number := parsed.Segment.Number
		parsed.Segment, parsed.ControlHandle = control.binding.Segment, 0
		parsed.Segment.Number = number
	}
	flow.isBound, flow.binding = true, parsed
	if id.Class == link.Control {
		for _, session := range d.demux.sessions {
			session.releaseDevice(parsed.Segment.Device)
		}
		flow.isCurrent = true
		d.session.indexControlFlow(id.Handle, flow)
	}
	return nil
}

func (d *delivery) applyReport(payload []byte) error {
	reader := wire.NewReader(payload)
	if d.version == outboxVersion {
		reader.ReadUvarint()
	}
	parsed := link.ReadReport(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("parse gateway report: %w", err)
	}
	for _, id := range parsed.Closed {
		d.session.closeFlow(id)
	}
	if parsed.Status != nil {
		if links := parsed.Status.Links; len(links) > 0 {
			d.demux.ledger, d.session.links = d.demux.ledger.addReport(d.session.heardMs, d.session.links, links)
		}
		d.demux.statuses = append(d.demux.statuses, *parsed.Status)
		d.session.capacityKbps = 0
		if parsed.Status.DeviceCount > 0 {
			d.session.capacityKbps = parsed.Status.CapacityKbps
		}
	}
	return nil
}

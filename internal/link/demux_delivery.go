package link

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
)

// delivery applies the blocks of one command: block, then chunk, then message.
type delivery struct {
	demux    *Demux
	session  *demuxSession
	messages []protocol.Message
	// err is the first violation of the protocol or of a limit.
	err error
}

func (d *delivery) applyBlock(b block) {
	applied := &d.session.applied[b.class]
	if first := applied.getFirstMissing(); b.number >= first+blockWindow {
		d.err = cmp.Or(d.err, fmt.Errorf("block %d is more than %d after the first missing block %d", b.number, blockWindow, first))
		return
	}
	if !applied.add(b.number) {
		return
	}
	for _, item := range b.chunks {
		id := flowID{b.class, item.handle}
		flow := d.session.flows[id]
		if flow == nil {
			flow = &demuxFlow{}
			d.session.flows[id] = flow
		}
		if flow.isRejected {
			continue
		}
		item.index = expandNumber(item.index, b.indexWidth, flow.nextIndex)
		if err := d.applyChunk(id, flow, item); err != nil {
			d.err = cmp.Or(d.err, fmt.Errorf("flow %d of class %d: %w", id.handle, id.class, err))
			d.session.rejectFlow(id, flow)
		}
	}
}

func (d *delivery) applyChunk(id flowID, flow *demuxFlow, item chunk) error {
	if item.index > flow.nextIndex {
		return d.bufferChunk(flow, item)
	}
	for {
		if err := d.deliverChunk(id, flow, item); err != nil {
			return err
		}
		if len(flow.waiting) == 0 || flow.waiting[0].index != flow.nextIndex {
			return nil
		}
		item, flow.waiting = flow.waiting[0], flow.waiting[1:]
		d.session.bufferedBytes -= len(item.payload) + bufferedChunkCost
	}
}

func (d *delivery) bufferChunk(flow *demuxFlow, item chunk) error {
	position, found := slices.BinarySearchFunc(flow.waiting, item.index, func(waiting chunk, index uint64) int {
		return cmp.Compare(waiting.index, index)
	})
	if found {
		return fmt.Errorf("chunk %d is in two blocks", item.index)
	}
	item.payload = bytes.Clone(item.payload)
	flow.waiting = slices.Insert(flow.waiting, position, item)
	return d.chargeBuffer(len(item.payload) + bufferedChunkCost)
}

func (d *delivery) chargeBuffer(size int) error {
	if d.session.bufferedBytes += size; d.session.bufferedBytes > maxBufferedBytes {
		return fmt.Errorf("the gateway's incomplete messages exceed %d bytes", maxBufferedBytes)
	}
	return nil
}

func (d *delivery) deliverChunk(id flowID, flow *demuxFlow, item chunk) error {
	flow.nextIndex++
	if len(flow.partial)+len(item.payload) > protocol.MaxPayloadSize {
		return fmt.Errorf("message exceeds %d bytes", protocol.MaxPayloadSize)
	}
	if item.isFragment {
		flow.partial = append(flow.partial, item.payload...)
		return d.chargeBuffer(len(item.payload))
	}
	if len(flow.partial) > 0 {
		d.session.bufferedBytes -= len(flow.partial)
		item.payload, flow.partial = append(flow.partial, item.payload...), nil
	}
	switch {
	case id == sessionFlowID:
		return d.applyReport(item.payload)
	case !flow.isBound:
		return d.bindFlow(id, flow, item.payload)
	}
	d.messages = append(d.messages, protocol.Message{
		Segment: flow.binding.segment, Sequence: flow.binding.sequence, Payload: item.payload,
		Route: uint64(d.session.serial)<<32 | id.pack(),
	})
	flow.binding.sequence++
	return nil
}

func (d *delivery) bindFlow(id flowID, flow *demuxFlow, payload []byte) error {
	reader := wire.NewReader(payload)
	parsed := readBinding(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("parse binding: %w", err)
	}
	flow.isBound, flow.binding = true, parsed
	if id.class == Control {
		for _, session := range d.demux.sessions {
			session.releaseDevice(parsed.segment.Device)
		}
		flow.isCurrent = true
		d.session.indexControlFlow(id.handle, flow)
	}
	return nil
}

func (d *delivery) applyReport(payload []byte) error {
	parsed, err := parseReport(payload)
	if err != nil {
		return err
	}
	d.session.trimOutbox(parsed.outboxOffset)
	for _, id := range parsed.closed {
		d.session.closeFlow(id)
	}
	if parsed.status != nil {
		d.demux.statuses = append(d.demux.statuses, *parsed.status)
		if d.session.capacityKbps = 0; parsed.status.DeviceCount > 0 {
			d.session.capacityKbps = parsed.status.CapacityKbps
		}
	}
	return nil
}

package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// FlowID names a flow within a session. A handle is used again only after its close is committed.
type FlowID struct {
	Class  Class
	Handle uint16
}

// SessionFlowID names the flow of the Sender's own reports. It has no binding.
var SessionFlowID = FlowID{Control, 0}

func (id FlowID) Pack() uint64 { return uint64(id.Handle)*uint64(ClassCount) + uint64(id.Class) }

func UnpackFlowID(packed uint64) FlowID {
	return FlowID{Class(packed % uint64(ClassCount)), uint16(packed / uint64(ClassCount))}
}

func (id FlowID) Append(dst []byte) []byte { return binary.AppendUvarint(dst, id.Pack()) }

func ReadFlowID(reader *wire.Reader) FlowID {
	return UnpackFlowID(reader.ReadUvarintMax(MaxFlowCount*uint64(ClassCount) - 1))
}

// Binding is the first message of a flow, so a flow needs no round trip before its payloads.
type Binding struct {
	Segment protocol.SegmentID
	// Sequence belongs to the flow's next message.
	Sequence uint64
}

func (b Binding) Append(dst []byte) []byte {
	dst = wire.AppendUint64(wire.AppendString(dst, b.Segment.Device), b.Segment.Incarnation)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Segment.Number)), b.Sequence)
}

func ReadBinding(reader *wire.Reader) Binding {
	b := Binding{
		Segment:  protocol.SegmentID{Device: reader.ReadString(), Incarnation: reader.ReadUint64(), Number: reader.ReadUvarint32()},
		Sequence: reader.ReadUvarint(),
	}
	if err := schema.ValidateName(b.Segment.Device); err != nil {
		reader.Fail(fmt.Errorf("device %w", err))
	}
	return b
}

// Report is a message of the session flow.
type Report struct {
	// OutboxOffset is the end of the outbox bytes that the Sender holds.
	OutboxOffset uint64
	// Closed lists flows of which every block is committed and no more follow.
	Closed []FlowID
	Status *protocol.GatewayStatus
}

func (r Report) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.OutboxOffset), uint64(len(r.Closed)))
	for _, id := range r.Closed {
		dst = id.Append(dst)
	}
	if r.Status != nil {
		dst = r.Status.Append(dst)
	}
	return dst
}

func ParseReport(payload []byte) (Report, error) {
	reader := wire.NewReader(payload)
	r := Report{OutboxOffset: reader.ReadUvarint()}
	for range reader.ReadCount() {
		r.Closed = append(r.Closed, ReadFlowID(reader))
	}
	if reader.Len() > 0 {
		status := protocol.ReadGatewayStatus(reader)
		r.Status = &status
	}
	if err := reader.Finish(); err != nil {
		return Report{}, fmt.Errorf("parse gateway report: %w", err)
	}
	return r, nil
}

// OutboxItem is an element of the byte stream from the Demux to one Sender.
type OutboxItem struct {
	Flow FlowID
	// Directive is for the device of a control flow. An item without one rejects the flow.
	Directive []byte
}

func (item OutboxItem) Append(dst []byte) []byte {
	return wire.AppendBytes(item.Flow.Append(dst), item.Directive)
}

func ReadOutboxItem(reader *wire.Reader) OutboxItem {
	return OutboxItem{Flow: ReadFlowID(reader), Directive: reader.ReadBytes()}
}

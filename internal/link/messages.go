package link

import (
	"encoding/binary"
	"fmt"

	"twinsync.example/twinsync/internal/base/wire"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// flowID names a flow within a session. A handle is used again only after its close is committed.
type flowID struct {
	class  Class
	handle uint16
}

// sessionFlowID names the flow of the Sender's own reports. It has no binding.
var sessionFlowID = flowID{Control, 0}

func (id flowID) pack() uint64 { return uint64(id.handle)*uint64(ClassCount) + uint64(id.class) }

func unpackFlowID(packed uint64) flowID {
	return flowID{Class(packed % uint64(ClassCount)), uint16(packed / uint64(ClassCount))}
}

func (id flowID) append(dst []byte) []byte { return binary.AppendUvarint(dst, id.pack()) }

func readFlowID(reader *wire.Reader) flowID {
	return unpackFlowID(reader.ReadUvarintMax(maxFlowCount*uint64(ClassCount) - 1))
}

// binding is the first message of a flow, so a flow needs no round trip before its payloads.
type binding struct {
	segment protocol.SegmentID
	// sequence belongs to the flow's next message.
	sequence uint64
}

func (b binding) append(dst []byte) []byte {
	dst = wire.AppendUint64(wire.AppendString(dst, b.segment.Device), b.segment.Incarnation)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.segment.Number)), b.sequence)
}

func readBinding(reader *wire.Reader) binding {
	b := binding{
		segment:  protocol.SegmentID{Device: reader.ReadString(), Incarnation: reader.ReadUint64(), Number: reader.ReadUvarint32()},
		sequence: reader.ReadUvarint(),
	}
	if err := schema.ValidateName(b.segment.Device); err != nil {
		reader.Fail(fmt.Errorf("device %w", err))
	}
	return b
}

// report is a message of the session flow.
type report struct {
	// outboxOffset is the end of the outbox bytes that the Sender holds.
	outboxOffset uint64
	// closed lists flows of which every block is committed and no more follow.
	closed []flowID
	status *protocol.GatewayStatus
}

func (r report) append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, r.outboxOffset), uint64(len(r.closed)))
	for _, id := range r.closed {
		dst = id.append(dst)
	}
	if r.status != nil {
		dst = r.status.Append(dst)
	}
	return dst
}

func parseReport(payload []byte) (report, error) {
	reader := wire.NewReader(payload)
	r := report{outboxOffset: reader.ReadUvarint()}
	for range reader.ReadCount() {
		r.closed = append(r.closed, readFlowID(reader))
	}
	if reader.Len() > 0 {
		status := protocol.ReadGatewayStatus(reader)
		r.status = &status
	}
	if err := reader.Finish(); err != nil {
		return report{}, fmt.Errorf("parse gateway report: %w", err)
	}
	return r, nil
}

// outboxItem is an element of the byte stream from the Demux to one Sender.
type outboxItem struct {
	flow flowID
	// directive is for the device of a control flow. An item without one rejects the flow.
	directive []byte
}

func (item outboxItem) append(dst []byte) []byte {
	return wire.AppendBytes(item.flow.append(dst), item.directive)
}

func readOutboxItem(reader *wire.Reader) outboxItem {
	return outboxItem{flow: readFlowID(reader), directive: reader.ReadBytes()}
}

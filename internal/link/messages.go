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

// Pack returns one number for the class and the handle.
func (id FlowID) Pack() uint64 { return uint64(id.Handle)*uint64(ClassCount) + uint64(id.Class) }

// UnpackFlowID inverts FlowID.Pack.
func UnpackFlowID(packed uint64) FlowID {
	return FlowID{Class(packed % uint64(ClassCount)), uint16(packed / uint64(ClassCount))}
}

// Append appends the packed ID to dst.
func (id FlowID) Append(dst []byte) []byte { return binary.AppendUvarint(dst, id.Pack()) }

// ReadFlowID reads what FlowID.Append wrote.
func ReadFlowID(reader *wire.Reader) FlowID {
	return UnpackFlowID(reader.ReadUvarintMax(MaxFlowCount*uint64(ClassCount) - 1))
}

// Binding is the first message of a flow, so a flow needs no round trip before its payloads.
type Binding struct {
	// If Segment has no Device, its device and incarnation are those of the Control flow with ControlHandle.
	Segment       protocol.SegmentID
	ControlHandle uint16
	// Sequence belongs to the flow's next message.
	Sequence uint64
}

// Append appends the message to dst.
func (b Binding) Append(dst []byte) []byte {
	dst = wire.AppendString(dst, b.Segment.Device)
	if b.Segment.Device == "" {
		dst = binary.AppendUvarint(dst, uint64(b.ControlHandle))
	} else {
		dst = wire.AppendUint64(dst, b.Segment.Incarnation)
	}
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(b.Segment.Number)), b.Sequence)
}

// ReadBinding reads what Binding.Append wrote.
func ReadBinding(reader *wire.Reader) Binding {
	b := Binding{Segment: protocol.SegmentID{Device: reader.ReadString()}}
	if b.Segment.Device == "" {
		b.ControlHandle = uint16(reader.ReadUvarintMax(MaxFlowCount - 1))
	} else if err := schema.ValidateName(b.Segment.Device); err != nil {
		reader.Fail(fmt.Errorf("device %w", err))
	} else {
		b.Segment.Incarnation = reader.ReadUint64()
	}
	b.Segment.Number, b.Sequence = reader.ReadUvarint32(), reader.ReadUvarint()
	return b
}

// revisionMarker, the connection of no device, precedes a protocol.RevisionReport among a Report's health changes.
var revisionMarker = protocol.HealthChange{Fields: protocol.FieldConnection}

// Report is a message of the session flow.
type Report struct {
	// Closed lists flows of which every block is committed and no more follow.
	Closed []FlowID
	Status *protocol.GatewayStatus
}

// Append appends the message to dst.
func (r Report) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(r.Closed)))
	for _, id := range r.Closed {
		dst = id.Append(dst)
	}
	if r.Status != nil {
		dst = r.Status.Append(dst)
		for _, change := range r.Status.HealthChanges {
			dst = change.Append(dst)
		}
		for _, report := range r.Status.Revisions {
			dst = report.Append(revisionMarker.Append(dst))
		}
	}
	return dst
}

// ReadReport reads what Report.Append wrote, up to the end of reader.
func ReadReport(reader *wire.Reader) Report {
	var r Report
	for range reader.ReadCount() {
		r.Closed = append(r.Closed, ReadFlowID(reader))
	}
	if reader.Len() > 0 {
		status := protocol.ReadGatewayStatus(reader)
		for reader.Len() > 0 && reader.Err() == nil {
			if change := protocol.ReadHealthChange(reader); change == revisionMarker {
				status.Revisions = append(status.Revisions, protocol.ReadRevisionReport(reader))
			} else {
				status.HealthChanges = append(status.HealthChanges, change)
			}
		}
		r.Status = &status
	}
	return r
}

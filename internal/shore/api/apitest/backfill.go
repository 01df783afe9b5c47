package apitest

import (
	"slices"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/schema"
)

// EncodeBackfill returns a backfill segment of one frame. number must be new, and above those of the live lanes.
func (d *Device) EncodeBackfill(number uint32, priority schema.Priority, rows *schema.RowTable) protocol.Message {
	message := protocol.Message{Segment: d.getSegment(number)}
	header := protocol.SegmentHeader{
		Priority: priority, Backfill: true, BootCount: d.bootCount, SchemaHash: d.schema.Hash,
	}
	encoder := codec.NewEncoder(d.schema.Lanes[priority].Channels, message.Segment.Hash())
	message.Payload = encoder.Encode(header.Append(nil), rows, schema.Parameters{Rows: schema.FrameRows{
		IsStated: true, Start: uint64(slices.Min(rows.Times)),
		End: uint64(slices.Max(rows.Times) + Interval.Milliseconds()),
	}})
	return message
}

package link

import (
	"errors"

	"twinsync.example/twinsync/internal/base/wire"
)

// OneWayFrame is a payload that is sent once, outside any flow, while no acknowledgement arrives. It is never reported
// as saved.
type OneWayFrame struct {
	// Binding names the device, and has the sequence number of Payload.
	Binding
	Payload []byte
}

// Append appends the element to dst.
func (f OneWayFrame) Append(dst []byte) []byte {
	return wire.AppendBytes(f.Binding.Append(append(dst, oneWayMarker)), f.Payload)
}

func readOneWayFrame(reader *wire.Reader) OneWayFrame {
	frame := OneWayFrame{Binding: ReadBinding(reader), Payload: reader.ReadBytes()}
	if frame.Segment.Device == "" {
		reader.Fail(errors.New("a one-way frame must name its device"))
	}
	return frame
}

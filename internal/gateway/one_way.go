package gateway

import (
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/protocol"
	"twinsync.example/twinsync/internal/protocol/lan"
)

// oneWayInterval is the time between a device's one-way frames while the link has room. On a link of 300 ms, High is
// then flagged stale only if two in a row are lost.
const oneWayInterval = 500 * time.Millisecond

// oneWayRequester asks the devices in turn for High's latest samples, while no acknowledgement arrives.
type oneWayRequester struct {
	// credit counts the requests that are due. cursor is the index of the device that was asked last.
	credit float64
	cursor int
}

func (r *oneWayRequester) requestFrames(devices []*device) {
	due := float64(len(devices)) * TickInterval.Seconds() / oneWayInterval.Seconds()
	for r.credit += due; r.credit >= 1 && len(devices) > 0; r.credit-- {
		r.cursor = (r.cursor + 1) % len(devices)
		devices[r.cursor].requestsOneWayFrame = true
	}
}

func (d *device) handleOneWayFrame(now time.Duration, frame *lan.Frame) {
	id := protocol.SegmentID{Device: d.name, Incarnation: d.incarnation, Number: frame.Segment}
	d.core.sender.WriteOneWay(now, link.OneWayFrame{
		Binding: link.Binding{Segment: id, Sequence: frame.Sequence}, Payload: frame.Payload,
	})
}

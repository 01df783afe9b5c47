package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// oneWayTimeout is the silence of all replicas after which only the downlink may have failed. It leaves devices the
	// time to move to a gateway that hears shore, with their segments.
	oneWayTimeout = outageTimeout + time.Second
	// oneWayShare of the last known capacity is used, because no fade can be noticed.
	oneWayShare = 0.5
	// oneWayPathTime is how long one replica gets the frames. A dead one then costs a device no two in a row.
	oneWayPathTime = 500 * time.Millisecond
)

// oneWayQueue holds encoded link.OneWayFrames, of which the oldest has waited since queueTime.
type oneWayQueue struct {
	elements  [][]byte
	size      int
	queueTime time.Duration
	pacer     link.Pacer
}

// findOneWayLink returns the link that last brought a datagram, if all have been silent for oneWayTimeout since shore
// had the session, and otherwise nil. It excludes links with a budget, which an outage of both directions would use up.
func (s *Sender) findOneWayLink(now time.Duration) (newest *uplink) {
	for _, u := range s.links {
		if s.session.identity.SessionID == 0 || now-u.receiveTime < oneWayTimeout {
			return nil
		}
		if !u.hasBudget() && u.receiveTime > 0 && (newest == nil || u.receiveTime > newest.receiveTime) {
			newest = u
		}
	}
	return newest
}

// NeedsOneWayFrames reports whether nothing arrives from shore, and a link has room for WriteOneWay.
func (s *Sender) NeedsOneWayFrames(now time.Duration) bool {
	u := s.findOneWayLink(now)
	return u != nil && s.oneWay.size < u.getPacketSize()
}

// WriteOneWay queues frame for one transmission. It is dropped if it exceeds a packet, or shore answers first.
func (s *Sender) WriteOneWay(now time.Duration, frame link.OneWayFrame) {
	q, element := &s.oneWay, frame.Append(nil)
	if len(q.elements) == 0 {
		q.queueTime = now
	}
	if q.size < maxQueuedBytes {
		q.elements, q.size = append(q.elements, element), q.size+len(element)
	}
}

func (s *Sender) sendOneWayFrames(now time.Duration, transmit Transmit) {
	q, u := &s.oneWay, s.findOneWayLink(now)
	var connected []*path
	if u != nil {
		connected = slices.DeleteFunc(slices.Clone(u.paths), func(item *path) bool { return !item.isConnected })
	}
	if len(connected) == 0 {
		q.elements, q.size = nil, 0
		return
	}
	q.pacer.Refill(now, oneWayShare*u.getCapacity())
	for q.size > 0 && q.pacer.CanSend() && u.pacer.CanSend() &&
		(q.size >= u.getPacketSize() || now-q.queueTime >= bulkBatchDelay) {
		packet := u.startPacket(now, connected[int(now/oneWayPathTime)%len(connected)])
		headerSize := len(packet.data)
		for len(q.elements) > 0 && (len(packet.data) == headerSize || len(q.elements[0]) <= packet.getFreeBytes()) {
			if len(q.elements[0]) <= packet.getFreeBytes() {
				packet.data = append(packet.data, q.elements[0]...)
			}
			q.elements, q.size = q.elements[1:], q.size-len(q.elements[0])
		}
		q.queueTime = now
		q.pacer.Charge(len(packet.data) + link.PacketOverhead)
		u.sendPacket(now, packet, transmit)
	}
}

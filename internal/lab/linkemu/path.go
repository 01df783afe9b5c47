package linkemu

import "time"

// ClearConditions returns a path that neither delays nor loses packets, at the highest rate.
func ClearConditions() Conditions { return Conditions{RateKbps: 1e7} }

// Reverse returns the other direction.
func (d Direction) Reverse() Direction { return Uplink + Downlink - d }

// SetConditions replaces the conditions of one direction. They must be valid.
func (r *Relay) SetConditions(direction Direction, conditions Conditions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.bottlenecks[direction].SetConditions(time.Since(r.startTime), conditions)
	r.wakeDelivery()
}

// CarryIPPacket queues packet, which has at least HeaderSize bytes, with the routes' datagrams. It calls deliver,
// which must not block, for each copy that arrives.
func (r *Relay) CarryIPPacket(direction Direction, packet []byte, deliver func()) {
	r.sendPacket(direction, packet[HeaderSize:], destination{deliver: deliver})
}

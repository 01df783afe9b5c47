package linkemu

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

const (
	// minQueueBytes lets a slow link queue two full packets.
	minQueueBytes = 3000
	// maxPacketCount bounds memory at any rate and delay.
	maxPacketCount = 1 << 18
)

// Packet is one UDP datagram. The bottleneck keeps Payload without copying or modifying it.
type Packet struct {
	Payload []byte
	// Destination is the caller's own routing information.
	Destination any
}

func (p Packet) getWireSize() int { return len(p.Payload) + HeaderSize }

type scheduledPacket struct {
	Packet
	arrival time.Duration
}

// Bottleneck is one direction of the link: a drop-tail queue, a serializer and a lossy path.
// It has no clock. Departures are computed from the time of each Send, so a late call changes
// neither the rate nor the result. The argument now must not decrease.
type Bottleneck struct {
	direction  Direction
	conditions Conditions
	random     *rand.Rand
	counters   Counters
	// queue[0] is being transmitted, until departure.
	queue     []Packet
	departure time.Duration
	// inFlight is ordered by arrival. lastArrival is that of the last packet that was not reordered.
	inFlight    []scheduledPacket
	lastArrival time.Duration
	inLossBurst bool
}

// NewBottleneck returns an idle bottleneck. conditions must be valid.
func NewBottleneck(direction Direction, conditions Conditions, seed uint64) *Bottleneck {
	return &Bottleneck{
		direction: direction, conditions: conditions, random: rand.New(rand.NewPCG(seed, uint64(direction))),
	}
}

// SetConditions changes the link at time now. A new rate also applies to queued packets, and an
// outage drops the packets in the queue and in flight.
func (b *Bottleneck) SetConditions(now time.Duration, conditions Conditions) {
	b.transmitUntil(now)
	if len(b.queue) > 0 {
		b.departure = now + time.Duration(float64(b.departure-now)*b.conditions.RateKbps/conditions.RateKbps)
	}
	b.conditions = conditions
	if conditions.isDown(b.direction) {
		arrivedCount := b.countArrived(now)
		b.counters.OutagePackets += int64(len(b.queue) + len(b.inFlight) - arrivedCount)
		b.queue = nil
		b.inFlight = b.inFlight[:arrivedCount]
		b.counters.QueuedBytes = 0
	}
}

// Send offers packet to the link at time now.
func (b *Bottleneck) Send(now time.Duration, packet Packet) {
	b.transmitUntil(now)
	size := packet.getWireSize()
	b.counters.recordOffered(now, size)
	capacity := max(minQueueBytes, cmp.Or(b.conditions.QueueMs, DefaultQueueMs)*b.conditions.RateKbps/8)
	switch {
	case b.conditions.isDown(b.direction):
		b.counters.OutagePackets++
	case b.conditions.MTUBytes > 0 && size > b.conditions.MTUBytes:
		b.counters.OversizePackets++
	case float64(b.counters.QueuedBytes+size) > capacity || len(b.queue)+len(b.inFlight) >= maxPacketCount:
		b.counters.OverflowPackets++
	default:
		if len(b.queue) == 0 {
			b.departure = now + b.getTransmissionTime(packet)
		}
		b.queue = append(b.queue, packet)
		b.counters.QueuedBytes += size
	}
}

// NextDeadline returns the earliest time at which Receive can return a packet, or false if the
// link is empty. Receive returns nothing at that time if the packet is lost or delayed further.
func (b *Bottleneck) NextDeadline() (time.Duration, bool) {
	deadline, found := b.departure+convertMilliseconds(b.conditions.DelayMs), len(b.queue) > 0
	if len(b.inFlight) > 0 && (!found || b.inFlight[0].arrival < deadline) {
		return b.inFlight[0].arrival, true
	}
	return deadline, found
}

// Receive returns the next packet that has arrived by now. Call it until it returns false.
func (b *Bottleneck) Receive(now time.Duration) (Packet, bool) {
	b.transmitUntil(now)
	if len(b.inFlight) == 0 || b.inFlight[0].arrival > now {
		return Packet{}, false
	}
	packet := b.inFlight[0].Packet
	b.inFlight = b.inFlight[1:]
	b.counters.DeliveredPackets++
	b.counters.DeliveredBytes += int64(packet.getWireSize())
	return packet, true
}

// GetCounters returns the totals at time now, with the intervals from number firstInterval on.
func (b *Bottleneck) GetCounters(now time.Duration, firstInterval int) Counters {
	b.transmitUntil(now)
	return b.counters.copyFrom(now, firstInterval)
}

func (b *Bottleneck) getTransmissionTime(packet Packet) time.Duration {
	return convertMilliseconds(float64(packet.getWireSize()*8) / b.conditions.RateKbps)
}

func (b *Bottleneck) transmitUntil(now time.Duration) {
	for len(b.queue) > 0 && b.departure <= now {
		packet := b.queue[0]
		b.queue = b.queue[1:]
		b.counters.QueuedBytes -= packet.getWireSize()
		b.counters.TransmittedBytes += int64(packet.getWireSize())
		if b.drawLoss() {
			b.counters.LostPackets++
		} else {
			b.scheduleArrival(packet)
			if b.drawPercent(b.conditions.DuplicatePercent) {
				b.scheduleArrival(packet)
			}
		}
		if len(b.queue) > 0 {
			b.departure += b.getTransmissionTime(b.queue[0])
		}
	}
}

func (b *Bottleneck) scheduleArrival(packet Packet) {
	delay := convertMilliseconds(b.conditions.DelayMs + b.random.Float64()*b.conditions.JitterMs)
	b.lastArrival = max(b.lastArrival, b.departure+delay)
	arrival := b.lastArrival
	if b.drawPercent(b.conditions.ReorderPercent) {
		arrival += time.Duration(b.random.Int64N(int64(MaxReorderDelay)))
	}
	b.inFlight = slices.Insert(b.inFlight, b.countArrived(arrival), scheduledPacket{packet, arrival})
}

func (b *Bottleneck) countArrived(now time.Duration) int {
	return sort.Search(len(b.inFlight), func(index int) bool { return b.inFlight[index].arrival > now })
}

func (b *Bottleneck) drawPercent(percent float64) bool { return b.random.Float64()*100 < percent }

// drawLoss steps a Gilbert-Elliott chain that loses every packet in its bad state and none in its
// good state. Bursts lengthen where LossBurst is too short to reach LossPercent.
func (b *Bottleneck) drawLoss() bool {
	loss := b.conditions.LossPercent / 100
	if b.conditions.LossBurst <= 1 || loss == 0 || loss == 1 {
		b.inLossBurst = false
		return b.drawPercent(b.conditions.LossPercent)
	}
	exitProbability := min(1/b.conditions.LossBurst, (1-loss)/loss)
	if b.inLossBurst {
		b.inLossBurst = b.random.Float64() >= exitProbability
	} else {
		b.inLossBurst = b.random.Float64() < exitProbability*loss/(1-loss)
	}
	return b.inLossBurst
}

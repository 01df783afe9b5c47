package send

import (
	"time"

	"twinsync.example/twinsync/internal/base/rangeset"
	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

const (
	initialRoundTrip = time.Second
	// silenceMargin tolerates one lost acknowledgement before a path counts as silent.
	silenceMargin = 2*link.AckInterval + 80*time.Millisecond
	// packetRetention is how long a packet's record waits for a late acknowledgement.
	packetRetention = 10 * time.Second
	// A packet that a later one overtook is lost after the reorder window. The window grows by
	// reorderStep with each packet that was wrongly declared lost, and shrinks with each true loss.
	reorderStep      = 20 * time.Millisecond
	maxReorderWindow = 150 * time.Millisecond
)

type packetState uint8

const (
	inFlight packetState = iota
	// overtaken means that a later packet was received. The packet is lost from its lossTime on.
	overtaken
	timedOut
	lost
	received
)

type sentPacket struct {
	number   uint64
	sendTime time.Duration
	lossTime time.Duration
	size     int
	// sentTotal counts the bytes sent on all paths, up to and including this packet.
	sentTotal  int64
	state      packetState
	isMTUProbe bool
	// blocks is nil once the packet is no longer in flight.
	blocks []*sentBlock
}

// path is a Sender's connection to one replica. It detects loss and measures delay.
type path struct {
	index       int
	isConnected bool
	nextNumber  uint64
	// sendTime is that of the last packet, and emptySendTime that of the last empty one.
	sendTime, emptySendTime time.Duration
	// mtu is the Sender's, which learns the fate of every packet.
	mtu *mtuDiscovery
	// packets holds consecutive numbers up to nextNumber. Those from ackedEnd on are unanswered.
	packets  []sentPacket
	ackedEnd uint64
	// unansweredTime is when the first unanswered packet was sent; progressTime is when ackedEnd rose.
	unansweredTime, progressTime time.Duration

	// readyTime is when an acknowledgement last said that the replica is ready.
	replica            link.ReplicaState
	readyTime          time.Duration
	acceptsShortHeader bool
	backoffUntil       time.Duration

	// obsoleteDownloadIDs holds, by kind, a download that the replica still sends, or 0. The next request
	// to end them is due at downloadEndTime.
	obsoleteDownloadIDs [link.DownloadKindCount]uint64
	downloadEndTime     time.Duration

	roundTrip, reorderWindow                time.Duration
	minRoundTrip, minOneWay, minReturnDelay capacity.WindowedMinimum
}

// reset starts a new connection or incarnation. Packet numbers continue.
func (p *path) reset(isConnected bool) {
	for index := range p.packets {
		p.packets[index].release(nil, 0)
		p.reportFate(0, &p.packets[index], fateUnknown)
	}
	*p = path{
		index: p.index, mtu: p.mtu, isConnected: isConnected, nextNumber: p.nextNumber, ackedEnd: p.nextNumber,
		sendTime: -idleProbeInterval, roundTrip: initialRoundTrip,
	}
}

// release ends the packet's flight. holder is the path that received it, or nil.
func (s *sentPacket) release(holder *path, now time.Duration) {
	for _, sent := range s.blocks {
		if sent.inFlightCount--; holder != nil {
			sent.holder, sent.holdTime = holder, now
		}
	}
	s.blocks = nil
}

// reportFate passes the first known fate of packet to path MTU discovery.
func (p *path) reportFate(now time.Duration, packet *sentPacket, fate packetFate) {
	size := packet.size - link.PacketOverhead
	switch {
	case packet.state != inFlight && packet.state != timedOut:
	case packet.isMTUProbe:
		p.mtu.recordProbe(now, size, fate)
	case fate == fateReceived:
		p.mtu.recordArrival(packet.sendTime, size)
	case fate == fateLost:
		p.mtu.recordLoss(packet.sendTime, size)
	}
}

func (p *path) getHeader(id link.Identity) link.PacketHeader {
	isShort := p.acceptsShortHeader && p.nextNumber-p.ackedEnd < 1<<(link.ShortNumberWidth-2)
	return link.PacketHeader{IsLong: !isShort, Number: p.nextNumber, Identity: id}
}

func (p *path) recordPacket(packet sentPacket) {
	if p.ackedEnd == p.nextNumber {
		p.unansweredTime = packet.sendTime
	}
	packet.number, p.sendTime = p.nextNumber, packet.sendTime
	p.packets = append(p.packets, packet)
	p.nextNumber++
}

// isSilent reports whether an acknowledgement is overdue. A growing queue delays packets, but
// they keep arriving, so it does not make a path silent.
func (p *path) isSilent(now time.Duration) bool {
	return p.ackedEnd < p.nextNumber && now-p.unansweredTime > p.roundTrip+silenceMargin &&
		now-p.progressTime > silenceMargin
}

func (p *path) isHealthy(now time.Duration) bool {
	return p.isConnected && p.replica.Ready && !p.isSilent(now)
}

// getRank orders the paths; lower is better. A follower keeps what it was sent when the leader
// dies, and the leader does not.
func (p *path) getRank(now time.Duration) (rank int) {
	for _, isWorse := range [...]bool{
		!p.isConnected, p.isSilent(now), !p.replica.Ready, now < p.backoffUntil, p.replica.Leader,
	} {
		if rank *= 2; isWorse {
			rank++
		}
	}
	return rank
}

// isBetterThan reports whether the path should replace primary. A replica that has just stopped
// being ready may be in an election, and the dead leader's last word was that it is ready: only a
// later acknowledgement shows that p is better off.
func (p *path) isBetterThan(now time.Duration, primary *path) bool {
	isElectionPossible := primary.isConnected && !primary.replica.Ready && !primary.isSilent(now)
	return p.getRank(now) < primary.getRank(now) &&
		(!isElectionPossible || p.readyTime > primary.readyTime+2*link.AckInterval)
}

// applyAck updates the packets' states. It returns a sample if message acknowledges a new highest packet.
func (p *path) applyAck(now time.Duration, message *link.Ack) (capacity.Sample, bool) {
	end := message.Received.GetEnd()
	if end < p.ackedEnd && end > 0 || end > p.nextNumber {
		return capacity.Sample{}, false
	}
	p.replica, p.acceptsShortHeader = message.Replica, message.AcceptsShortHeader
	if p.replica.Ready {
		p.readyTime = now
	}
	position := len(p.packets) - int(min(p.nextNumber-end, uint64(len(p.packets)))) - 1
	if position < 0 {
		return capacity.Sample{}, false
	}
	newest := p.packets[position]
	sample := capacity.Sample{SendTime: newest.sendTime, SentTotal: newest.sentTotal}
	for index := range position + 1 {
		p.resolvePacket(now, &p.packets[index], message.Received, &sample)
	}
	if end == p.ackedEnd {
		return capacity.Sample{}, false
	}
	p.ackedEnd, p.progressTime = end, now
	if position+1 < len(p.packets) {
		p.unansweredTime = p.packets[position+1].sendTime
	}
	p.roundTrip = max(now-newest.sendTime-message.AckDelay, 0)
	// The one-way delay ignores the downlink, and the round trip survives a jump of the replica's clock.
	sample.QueueDelay = min(p.minRoundTrip.GetExcess(now, p.roundTrip),
		p.minOneWay.GetExcess(now, message.ReceiveTime-newest.sendTime))
	return sample, true
}

func (p *path) resolvePacket(now time.Duration, packet *sentPacket, set rangeset.Set, sample *capacity.Sample) {
	switch {
	case packet.state == received:
	case set.Contains(packet.number):
		if packet.state == lost {
			p.reorderWindow = min(p.reorderWindow+reorderStep, maxReorderWindow)
		}
		if packet.state == inFlight {
			sample.ReceivedBytes += packet.size
		}
		p.reportFate(now, packet, fateReceived)
		packet.state = received
		packet.release(p, now)
	case packet.state == inFlight || packet.state == timedOut:
		if packet.state == inFlight && !packet.isMTUProbe {
			sample.LostBytes += packet.size
		}
		p.reportFate(now, packet, fateLost)
		packet.state, packet.lossTime = overtaken, now+p.reorderWindow-(sample.SendTime-packet.sendTime)
	}
}

// detectLosses releases the blocks of packets whose acknowledgement is no longer expected.
func (p *path) detectLosses(now time.Duration) {
	isSilent := p.isSilent(now)
	for index := range p.packets {
		switch packet := &p.packets[index]; {
		case packet.state == overtaken && now >= packet.lossTime:
			packet.state, p.reorderWindow = lost, p.reorderWindow-p.reorderWindow/32
			packet.release(nil, now)
		case packet.state == inFlight &&
			(isSilent && now-packet.sendTime > p.roundTrip+silenceMargin || now-packet.sendTime > packetRetention):
			p.reportFate(now, packet, fateUnknown)
			packet.state = timedOut
			packet.release(nil, now)
		}
	}
	for len(p.packets) > 0 && p.packets[0].canDrop(now) {
		p.packets = p.packets[1:]
	}
}

func (s *sentPacket) canDrop(now time.Duration) bool {
	return s.state == received || s.state == lost && now-s.lossTime > maxReorderWindow+link.AckInterval ||
		s.state == timedOut && now-s.sendTime > packetRetention
}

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
	sentTotal                      int64
	state                          packetState
	isPrimary, isMTUProbe, isTrial bool
	// isDiverted is capacity.Packet.IsDiverted.
	isDiverted bool
	// blocks is nil once the packet is no longer in flight.
	blocks []*sentBlock
}

// path is a Sender's connection to one replica over one link. It detects loss and measures delay.
type path struct {
	index int
	// uplink is nil once its link has been removed. replicaName relates the paths of different links.
	uplink      *uplink
	replicaName string
	isConnected bool
	// firstNumber is that of the first packet of the present connection and incarnation.
	firstNumber, nextNumber uint64
	// sendTime is that of the last packet, emptySendTime that of the last empty one, and blockSendTime that of the last
	// with a block.
	sendTime, emptySendTime, blockSendTime time.Duration
	*measurements
	// packets holds consecutive numbers up to nextNumber. Those from ackedEnd on are unanswered.
	packets  []sentPacket
	ackedEnd uint64
	// unansweredTime is when the first unanswered packet was sent; progressTime is when ackedEnd rose.
	unansweredTime, progressTime time.Duration

	// The acknowledgement of the packets below delayedEnd can take extraAckDelay longer than link.AckInterval.
	delayedEnd    uint64
	extraAckDelay time.Duration

	// readyTime is when an acknowledgement last said that the replica is ready.
	replica            link.ReplicaState
	readyTime          time.Duration
	acceptsShortHeader bool
	backoffUntil       time.Duration

	// obsoleteDownloadIDs holds, by kind, a download that the replica still sends, or 0. The next request
	// to end them is due at downloadEndTime.
	obsoleteDownloadIDs [link.DownloadKindCount]uint64
	downloadEndTime     time.Duration

	// connectionCount tells the clocks of the replica's processes apart.
	connectionCount int
	// dialTime is that of the last handshake, and firstDialTime that of the first since the replica last answered.
	dialTime, firstDialTime time.Duration
	// isDialDeferred means that its first handshake waits for a standbyTurn.
	isDialDeferred bool
	// greetingEnd is greetingTime after the connection's first probe, or 0.
	greetingEnd time.Duration
	// lastLoss is the last packet that was declared lost.
	lastLoss sentPacket

	roundTrip, reorderWindow  time.Duration
	minOneWay, minReturnDelay capacity.WindowedMinimum
}

// reset starts a new connection or incarnation. Packet numbers continue.
func (p *path) reset(isConnected bool) {
	for index := range p.packets {
		p.packets[index].release(nil, 0)
		p.reportFate(0, &p.packets[index], fateUnknown)
	}
	*p = path{
		index:           p.index,
		uplink:          p.uplink,
		replicaName:     p.replicaName,
		dialTime:        p.dialTime,
		firstDialTime:   p.firstDialTime,
		measurements:    p.measurements,
		isConnected:     isConnected,
		nextNumber:      p.nextNumber,
		firstNumber:     p.nextNumber,
		ackedEnd:        p.nextNumber,
		sendTime:        -idleProbeInterval,
		roundTrip:       initialRoundTrip,
		connectionCount: p.connectionCount + 1,
	}
}

// release ends the packet's flight. holder is the path that received it, or nil.
func (s *sentPacket) release(holder *path, now time.Duration) {
	for _, sent := range s.blocks {
		if holder != nil {
			sent.recordArrival(now, holder)
		} else {
			sent.recordLoss()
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
		if p.mtu.recordArrival(packet.sendTime, size) {
			p.estimator.DiscardLoss(now)
		}
	case fate == fateLost && !p.isQueued():
		p.mtu.recordLoss(packet.sendTime, size)
	}
}

// isQueued reports whether the last round trip met a queue. A full queue drops large packets and admits small ones,
// as a black hole does.
func (p *path) isQueued() bool {
	const minQueueDelay = 60 * time.Millisecond
	return p.roundTrip >= p.baseRoundTrip.GetValue()+p.estimator.GetSendingTime(link.MaxMTU)+
		3*p.roundTripDeviation+minQueueDelay
}

func (p *path) getHeader(id link.Identity) link.PacketHeader {
	isShort := p.acceptsShortHeader && p.nextNumber-p.ackedEnd < 1<<(link.ShortNumberWidth-2)
	return link.PacketHeader{IsLong: !isShort, Number: p.nextNumber, Identity: id}
}

// recordAckMode takes the mode of the next packet, at now. A Receiver answers at once after a longer pause.
func (p *path) recordAckMode(now time.Duration, mode link.AckMode) {
	if interval := mode.GetInterval(); interval > link.AckInterval && now-p.sendTime < 2*interval {
		p.delayedEnd, p.extraAckDelay = p.nextNumber+1, interval-link.AckInterval
	}
}

func (p *path) getExtraAckDelay() time.Duration {
	if p.ackedEnd < p.delayedEnd {
		return p.extraAckDelay
	}
	return 0
}

func (p *path) recordPacket(packet sentPacket) {
	if p.ackedEnd == p.nextNumber {
		p.unansweredTime = packet.sendTime
	}
	packet.number, p.sendTime = p.nextNumber, packet.sendTime
	p.packets = append(p.packets, packet)
	p.nextNumber++
}

// getMaxRoundTrip returns the longest round trip that jitter and a relaxed link.AckMode explain.
func (p *path) getMaxRoundTrip() time.Duration {
	return p.roundTrip + 3*p.roundTripDeviation + p.getExtraAckDelay()
}

// isOverdue reports whether a packet has been unanswered for margin beyond a round trip. A path that was idle has
// made no progress either, but owes no answer.
func (p *path) isOverdue(now, margin time.Duration) bool {
	return p.ackedEnd < p.nextNumber && now-p.unansweredTime > p.getMaxRoundTrip()+margin
}

// isSilent reports whether acknowledgements have stopped. A growing queue delays packets, but
// they keep arriving, so it does not make a path silent.
func (p *path) isSilent(now time.Duration) bool {
	extraDelay := p.getExtraAckDelay()
	return p.isOverdue(now, silenceMargin+extraDelay) &&
		now-p.progressTime > silenceMargin+2*extraDelay+3*p.roundTripDeviation
}

func (p *path) isHealthy(now time.Duration) bool {
	return p.isConnected && p.replica.Ready && !p.isSilent(now)
}

// isCommitting also accepts a replica that is late. Repetitions and more acknowledgements would only add to its load.
func (p *path) isCommitting(now time.Duration) bool {
	return p.isConnected && (p.replica.Ready || p.replica.IsLate) && !p.isSilent(now)
}

// getRank orders the paths; lower is better. A follower keeps what it was sent when the leader
// dies, and the leader does not.
func (p *path) getRank(now time.Duration) (rank int) {
	for _, isWorse := range [...]bool{
		!p.isConnected, p.isSilent(now), !p.replica.Ready, !p.replica.Ready && !p.replica.IsLate,
		now < p.backoffUntil, p.replica.Leader,
	} {
		rank *= 2
		if isWorse {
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

// applyAck updates the packets' states. It returns the highest acknowledged packet if that is a new one.
func (p *path) applyAck(now time.Duration, message *link.Ack) (newest sentPacket, isNew bool) {
	end := message.Received.GetEnd()
	if end < p.ackedEnd && end > 0 || end > p.nextNumber {
		return sentPacket{}, false
	}
	p.replica, p.acceptsShortHeader = message.Replica, message.AcceptsShortHeader
	if p.replica.Ready {
		p.readyTime = now
	}
	position := len(p.packets) - int(min(p.nextNumber-end, uint64(len(p.packets)))) - 1
	if position < 0 {
		return sentPacket{}, false
	}
	newest = p.packets[position]
	for index := range position + 1 {
		p.resolvePacket(now, &p.packets[index], message.Received, newest.sendTime)
	}
	if end == p.ackedEnd {
		return sentPacket{}, false
	}
	p.ackedEnd, p.progressTime = end, now
	if position+1 < len(p.packets) {
		p.unansweredTime = p.packets[position+1].sendTime
	}
	p.recordRoundTrip(now, max(now-newest.sendTime-message.AckDelay, 0), newest)
	p.minOneWay.GetExcess(now, message.ReceiveTime-newest.sendTime-p.estimator.GetSendingTime(newest.size))
	return newest, true
}

func (p *path) recordRoundTrip(now, roundTrip time.Duration, packet sentPacket) {
	// Only a decrease counts, twice: a growing queue must not postpone the timeouts that it makes urgent.
	if p.roundTrip != initialRoundTrip {
		decrease := min(max(p.roundTrip-roundTrip, 0), p.roundTripDeviation*2+silenceMargin/4)
		p.roundTripDeviation += (2*decrease - p.roundTripDeviation) / 16
	}
	p.roundTrip = roundTrip
	p.recordQueueDelay(now, roundTrip, &packet)
	p.quality.recordRoundTrip(roundTrip)
	if packet.isPrimary && !packet.isTrial {
		p.baseRoundTrip.Record(now, max(roundTrip-p.estimator.GetSendingTime(packet.size), 0), baseRoundTripWindow)
	}
}

func (p *path) newSample(newest sentPacket, message *link.Ack) capacity.Sample {
	return capacity.Sample{
		SendTime: newest.sendTime, Size: newest.size, SentTotal: newest.sentTotal,
		Clock: p.connectionCount<<8 | p.index, ArrivalTime: message.ReceiveTime, MinDelay: p.minOneWay.GetValue(),
	}
}

// resolvePacket updates a packet that is not newer than the newest received one.
func (p *path) resolvePacket(now time.Duration, packet *sentPacket, set rangeset.Set, newestSendTime time.Duration) {
	switch {
	case packet.state == received:
	case set.Contains(packet.number):
		if packet.state == lost {
			p.reorderWindow = min(p.reorderWindow+reorderStep, maxReorderWindow)
		} else {
			p.estimator.AddPacket(capacity.Packet{
				SendTime: packet.sendTime, Size: packet.size, IsPrimary: packet.isPrimary,
				IsDiverted: packet.isDiverted,
			})
		}
		p.reportFate(now, packet, fateReceived)
		p.disturbances.recordPacket(now, false)
		p.quality.recordPacket(packet, false)
		p.trial.recordArrival(now, packet)
		packet.state = received
		packet.release(p, now)
	case packet.state == inFlight || packet.state == timedOut:
		p.reportFate(now, packet, fateLost)
		packet.state, packet.lossTime = overtaken, now+p.reorderWindow-(newestSendTime-packet.sendTime)
		if now >= packet.lossTime {
			p.declareLost(now, packet)
		}
	}
}

func (p *path) declareLost(now time.Duration, packet *sentPacket) {
	packet.state, p.reorderWindow = lost, p.reorderWindow-p.reorderWindow/32
	packet.release(nil, now)
	// A probe that exceeds the MTU says nothing about the link's loss (RFC 8899, section 3).
	if packet.isMTUProbe {
		return
	}
	report := capacity.Packet{
		SendTime: packet.sendTime, Size: packet.size, IsLost: true, IsPrimary: packet.isPrimary,
		IsDiverted: packet.isDiverted,
	}
	if p.lastLoss.state == lost && p.lastLoss.number+1 == packet.number {
		report.RunTime = max(packet.sendTime-p.lastLoss.sendTime, time.Nanosecond)
	}
	p.bursts.recordLoss(now, packet, p.uplink.paths)
	p.lastLoss = *packet
	p.disturbances.recordPacket(now, true)
	p.quality.recordPacket(packet, true)
	p.estimator.AddPacket(report)
}

// detectLosses releases the blocks of packets whose acknowledgement is no longer expected.
func (p *path) detectLosses(now time.Duration) {
	isSilent := p.isSilent(now)
	for index := range p.packets {
		switch packet := &p.packets[index]; {
		case packet.state == overtaken && now >= packet.lossTime:
			p.declareLost(now, packet)
		case packet.state == inFlight &&
			(isSilent && now-packet.sendTime > p.getMaxRoundTrip()+silenceMargin ||
				now-packet.sendTime > packetRetention):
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

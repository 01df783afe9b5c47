package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// Empty packets keep every path measured. They are more frequent on the primary path of a
	// gateway with devices, and on all paths while the primary one is silent.
	idleProbeInterval    = time.Second
	primaryProbeInterval = 250 * time.Millisecond
	outageProbeInterval  = 100 * time.Millisecond
	// maxProbeShare limits them on a slow link. They bypass the pacer, and so do their acknowledgements.
	maxProbeShare = 0.1
	// bulkBatchDelay is how long a message outside Control and High may wait for a packet to fill.
	bulkBatchDelay = 50 * time.Millisecond
)

// Transmit sends packet, which it may keep, to the replica of a path.
type Transmit func(pathIndex int, packet []byte)

// packetBuilder collects the blocks of one packet.
type packetBuilder struct {
	path                *path
	data                []byte
	blocks              []*sentBlock
	maxSize             int
	isMTUProbe, isTrial bool
}

func (b *packetBuilder) getFreeBytes() int { return b.maxSize - len(b.data) }

func (b *packetBuilder) addBlock(sent *sentBlock) {
	b.data, b.blocks = append(b.data, sent.data...), append(b.blocks, sent)
	sent.recordPacket()
}

// Poll sends what is due and what the pacer allows. Call it every PollInterval.
func (s *Sender) Poll(now time.Duration, transmit Transmit) {
	for _, item := range s.paths {
		item.detectLosses(now)
	}
	for _, queue := range s.session.queues {
		queue.dropStoppedMessages()
	}
	if len(s.session.queues[link.Control].messages) == 0 {
		s.session.isControlFirst = false
	}
	s.session.queueReport(now)
	if s.primary != nil && s.primary.isSilent(now) {
		s.silenceEnd = now + s.primary.roundTrip
	}
	s.choosePrimary(now)
	s.estimator.SetPacketSize(s.GetPacketSize() + link.PacketOverhead)
	s.isHolding = s.estimator.IsHolding(now)
	s.pacer.Refill(now, s.estimator.GetPacingRate(now))
	s.backfill.update(now, s.GetCapacity(), s.IsUp(now) && s.session.queues[link.Backfill].canFormBlock())
	if s.isStandby || !s.IsUp(now) {
		s.estimator.Suspend(now)
	} else {
		s.estimator.Poll(now)
	}
	s.updateStall(now)
	if s.primary != nil {
		s.sendRequests(now, transmit)
		s.sendMTUProbe(now, transmit)
		s.sendTrial(now, transmit)
	}
	if s.IsUp(now) {
		for s.pacer.CanSend() && s.primary.isConnected {
			packet := s.buildPacket(now)
			if packet == nil {
				break
			}
			s.sendPacket(now, packet, transmit)
		}
	}
	for _, item := range s.paths {
		// A path that drops only large packets answers an empty one, so after a silence only those count.
		sendTime := item.sendTime
		if now < s.silenceEnd {
			sendTime = item.emptySendTime
		}
		if item.isConnected && now-sendTime >= s.getProbeInterval(now, item) {
			item.emptySendTime = now
			s.sendPacket(now, s.startPacket(now, item), transmit)
		}
	}
}

// sendMTUProbe sends padding of the size that path MTU discovery wants to test, if any.
func (s *Sender) sendMTUProbe(now time.Duration, transmit Transmit) {
	if !s.primary.isConnected || s.primary.isSilent(now) || !s.pacer.CanSend() {
		return
	}
	if size := s.mtu.takeProbeSize(now); size > 0 {
		packet := s.startPacket(now, s.primary)
		packet.data, packet.isMTUProbe = link.AppendPadding(packet.data, size), true
		s.counters.Optional += int64(size + link.PacketOverhead)
		s.sendPacket(now, packet, transmit)
	}
}

func (s *Sender) choosePrimary(now time.Duration) {
	for _, item := range s.paths {
		if s.primary == nil || item.isBetterThan(now, s.primary) {
			s.primary = item
		}
	}
}

func (s *Sender) getProbeInterval(now time.Duration, item *path) time.Duration {
	seconds := float64(len(s.paths)*emptyPacketSize) / (maxProbeShare * s.GetCapacity())
	// Two probes within outageTimeout keep the link up through the loss of one.
	shortest := min(time.Duration(seconds*float64(time.Second)), idleProbeInterval/2)
	switch {
	case s.deviceCount == 0:
		return idleProbeInterval
	case !s.IsUp(now) || !s.primary.isHealthy(now) || now < s.silenceEnd:
		return max(outageProbeInterval, shortest)
	case item == s.primary:
		return max(primaryProbeInterval, shortest)
	}
	return idleProbeInterval
}

func (s *Sender) startPacket(now time.Duration, destination *path) *packetBuilder {
	header := destination.getHeader(s.session.identity)
	header.IsStalled, header.IsUnanswered = s.isStalled, s.NeedsRedial(now, destination.index)
	size := s.mtu.confirmedSize
	return &packetBuilder{path: destination, data: header.Append(make([]byte, 0, size)), maxSize: size}
}

func (s *Sender) sendPacket(now time.Duration, packet *packetBuilder, transmit Transmit) {
	size := len(packet.data) + link.PacketOverhead
	if !packet.isTrial {
		s.pacer.Charge(size)
	}
	s.counters.Total += int64(size)
	packet.path.recordPacket(sentPacket{
		sendTime: now, size: size, sentTotal: s.counters.Total, blocks: packet.blocks,
		isPrimary: packet.path == s.primary, isMTUProbe: packet.isMTUProbe, isTrial: packet.isTrial,
	})
	transmit(packet.path.index, packet.data)
}

// buildPacket returns the most important packet that is due, or nil: repairs, copies, High, Control,
// the other live classes, unreserved copies, backfill, and then the padding of a capacity probe. Copies
// precede High because on a slow link High is always due.
func (s *Sender) buildPacket(now time.Duration) *packetBuilder {
	if detour := s.buildDetour(now); detour != nil {
		return detour
	}
	packet, lastClass := s.startPacket(now, s.primary), link.Backfill
	if s.isHolding || s.isHighLate(now) {
		lastClass = link.High
	}
	s.addRetransmissions(now, packet, lastClass)
	isProbing := s.estimator.NeedsPadding(now)
	if len(packet.blocks) == 0 {
		if copies := s.buildCopies(now, !s.isDue(now, link.Low)); copies != nil {
			return copies
		}
		if !isProbing && !s.isDue(now, link.Backfill) {
			return nil
		}
	}
	for _, class := range s.orderClasses(now) {
		if s.canSend(class) {
			s.addNewBlock(now, packet, class)
		}
	}
	if isProbing {
		// Packets of one size have the same sending time, whatever the link's rate has become.
		s.counters.Optional += int64(max(s.GetPacketSize()-len(packet.data), 0))
		packet.data = link.AppendPadding(packet.data, s.GetPacketSize())
	} else if len(packet.blocks) == 0 {
		return nil
	}
	return packet
}

// buildDetour returns urgent retransmissions for another replica if the primary's acknowledgement is overdue, or
// nil. The primary may be dead, and to wait until it counts as silent would cost them a further round.
func (s *Sender) buildDetour(now time.Duration) *packetBuilder {
	if !s.primary.isOverdue(now, 0) || now-s.primary.progressTime <= urgentMargin {
		return nil
	}
	packet := s.startPacket(now, s.chooseCopyPath(now, 0))
	if packet.path != s.primary && packet.path.replica.Ready {
		s.addRetransmissions(now, packet, link.High)
	}
	if len(packet.blocks) == 0 {
		return nil
	}
	return packet
}

func (s *Sender) canSend(class link.Class) bool {
	return s.session.queues[class].canFormBlock() && (class <= link.High || !s.isHolding) &&
		(class != link.Backfill || s.backfill.CanSend())
}

// isDue reports whether the classes up to last fill a packet or have waited long enough.
func (s *Sender) isDue(now time.Duration, last link.Class) bool {
	size := 0
	for _, queue := range s.session.queues[:last+1] {
		if !s.canSend(queue.class) {
			continue
		}
		delay := bulkBatchDelay
		if queue.class <= link.High {
			delay = s.policy.BatchDelay
		}
		size += queue.queuedBytes
		if size >= s.GetPacketSize()-blockOverhead || queue.getWait(now) >= delay {
			return true
		}
	}
	return false
}

// orderClasses serves Normal and Low by earliest deadline, so that both can use their whole lag
// limit as a buffer, and the frame that announces a shedding does not starve. High precedes Control
// because after a takeover every device registers again, which its frames need not wait for, unless shore rejects them.
func (s *Sender) orderClasses(now time.Duration) [link.ClassCount]link.Class {
	limits, queues := s.options.LagLimits, s.session.queues
	order := [...]link.Class{link.High, link.Control, link.Normal, link.Low, link.Backfill}
	if s.session.isControlFirst {
		order[0], order[1] = order[1], order[0]
	}
	if limits[schema.Low]-queues[link.Low].getWait(now) < limits[schema.Normal]-queues[link.Normal].getWait(now) {
		order[2], order[3] = order[3], order[2]
	}
	return order
}

func (s *Sender) addNewBlock(now time.Duration, packet *packetBuilder, class link.Class) {
	queueTime := now - s.GetWait(now, class)
	sent := s.session.queues[class].formBlock(s.GetPacketSize() - len(packet.data))
	if sent == nil {
		return
	}
	sent.recordTransmission(now)
	if class == link.High {
		sent.deadline = s.getHighDeadline(queueTime)
		s.planCopies(now, sent, false)
	}
	packet.addBlock(sent)
	if class == link.Backfill {
		s.counters.Optional += int64(len(sent.data))
		s.backfill.Charge(len(sent.data))
	}
}

// addRetransmissions starts a packet with lost blocks up to lastClass, since a block cannot be split to fit behind
// new data. It stops at a class that a more important one's backlog would keep waiting.
func (s *Sender) addRetransmissions(now time.Duration, packet *packetBuilder, lastClass link.Class) {
	backlog := 0
	for _, queue := range s.session.queues[:lastClass+1] {
		// High ranks with Control, and Low with Normal.
		if backlog >= s.GetPacketSize()-blockOverhead &&
			(queue.class == link.Normal || queue.class == link.Backfill) {
			return
		}
		for index := 0; index < len(queue.blocks); index++ { //nolint:intrange // sliceBlock extends queue.blocks.
			sent := queue.blocks[index]
			if !sent.needsRetransmission(now, s.primary) {
				continue
			}
			if sent.phase == phaseHeld {
				// Shore may have deferred the block for a predecessor that was emptied.
				sent.useFullForm()
			}
			queue.emptyIfObsolete(sent)
			if len(packet.blocks) == 0 && len(sent.data) > packet.getFreeBytes() {
				queue.sliceBlock(index, packet.getFreeBytes())
				sent = queue.blocks[index]
			}
			if len(sent.data) > packet.getFreeBytes() {
				return
			}
			sent.recordTransmission(now)
			if queue.class == link.High {
				s.planCopies(now, sent, true)
			}
			packet.addBlock(sent)
			s.counters.Retransmitted += int64(len(sent.data))
		}
		backlog += queue.queuedBytes
	}
}

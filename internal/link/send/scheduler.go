package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

// bulkBatchDelay is how long a message outside Control and High may wait for a packet to fill, unless twice
// Policy.BatchDelay is longer.
const bulkBatchDelay = 50 * time.Millisecond

// maxReportWait is the time after which a report precedes High.
const maxReportWait = 1500 * time.Millisecond

// maxRepairWait is the time after which a repair of Normal or Low may take a packet although High is late.
const maxRepairWait = 2 * time.Second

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
	sent.recordPacket(b.path)
}

// sendMTUProbe sends padding of the size that path MTU discovery wants to test, if any.
func (u *uplink) sendMTUProbe(now time.Duration, transmit Transmit) {
	if !u.primary.isConnected || u.primary.isSilent(now) || !u.pacer.CanSend() || !u.canSpend(now) ||
		u.hasBudget() && u.sender.deviceCount == 0 || !u.mayProbeMTU(now) {
		return
	}
	if size := u.mtu.takeProbeSize(now); size > 0 {
		packet := u.startPacket(now, u.primary)
		packet.data, packet.isMTUProbe = link.AppendPadding(packet.data, size), true
		u.counters.Optional += int64(size + link.PacketOverhead)
		u.startTurn(now, size+link.PacketOverhead)
		u.sendPacket(now, packet, transmit)
	}
}

func (u *uplink) startPacket(now time.Duration, destination *path) *packetBuilder {
	header := destination.getHeader(u.sender.session.identity)
	header.IsStalled, header.IsUnanswered = u.sender.isStalled, destination.isSilent(now-redialDelay)
	header.AckMode = u.getAckMode(now, destination)
	size := u.mtu.confirmedSize
	return &packetBuilder{path: destination, data: header.Append(make([]byte, 0, size)), maxSize: size}
}

func (u *uplink) sendPacket(now time.Duration, packet *packetBuilder, transmit Transmit) {
	size := len(packet.data) + link.PacketOverhead
	if !packet.isTrial {
		u.chargePacer(size)
	}
	u.counters.Total += int64(size)
	u.meter.addBytes(size)
	if u.sendTime = now; len(packet.blocks) > 0 {
		u.blockSendTime, packet.path.blockSendTime = now, now
		u.recordBlocks(len(packet.data))
	}
	packet.path.recordAckMode(now, u.getAckMode(now, packet.path))
	packet.path.recordPacket(sentPacket{
		sendTime: now, size: size, sentTotal: u.counters.Total, blocks: packet.blocks,
		isPrimary: packet.path == u.primary, isMTUProbe: packet.isMTUProbe, isTrial: packet.isTrial,
		isDiverted: u.isSparse && packet.path != u.primary && len(packet.blocks) > 0,
	})
	transmit(packet.path.index, packet.data)
}

// buildPacket returns the most important packet that is due, or nil: repairs, copies, High, Control,
// the other live classes, unreserved copies, backfill, and then the padding of a capacity probe. Copies
// precede High because on a slow link High is always due.
func (u *uplink) buildPacket(now time.Duration) *packetBuilder {
	if detour := u.buildDetour(now); detour != nil {
		return detour
	}
	packet := u.startPacket(now, u.choosePath(now))
	if u.addLateReport(now, packet) {
		return packet
	}
	hasParity := u.addParityOrRetransmissions(now, packet)
	isProbing := u.estimator.NeedsPadding(now)
	if u.isSparse {
		if len(packet.blocks) == 0 && !hasParity && !u.isDue(now, link.Backfill) && !u.isCopyDue(now, packet.path) {
			return nil
		}
		u.addCopies(now, packet)
	} else if len(packet.blocks) == 0 && !hasParity {
		if copies := u.buildCopies(now, !u.isDue(now, link.Low)); copies != nil {
			return copies
		}
		if !isProbing && !u.isDue(now, link.Backfill) {
			return nil
		}
	}
	for _, class := range u.sender.orderClasses(now) {
		if u.canSend(class) {
			u.addNewBlock(now, packet, class)
		}
	}
	if isProbing {
		// Packets of one size have the same sending time, whatever the link's rate has become.
		u.counters.Optional += int64(max(u.getPacketSize()-len(packet.data), 0))
		packet.data = link.AppendPadding(packet.data, u.getPacketSize())
	} else if len(packet.blocks) == 0 && !hasParity {
		return nil
	}
	return packet
}

// addLateReport reports whether it has added a report that has waited for maxReportWait. After a collapse, High's
// backlog would otherwise hide the new capacity from shore and the standby, and make the link count as stalled.
func (u *uplink) addLateReport(now time.Duration, packet *packetBuilder) bool {
	session := u.sender.session
	queue, unsentCount := session.queues[link.Control], session.reportFlow.queuedCount
	if unsentCount == 0 || !u.canSend(link.Control) ||
		now-session.unsavedReports[len(session.unsavedReports)-unsentCount].queueTime < maxReportWait {
		return false
	}
	size := 2 * blockOverhead
	for _, message := range queue.messages[:unsentCount] {
		size += message.getSize()
	}
	sent := queue.formBlock(min(size, u.getPacketSize()-len(packet.data)))
	if sent != nil {
		sent.recordTransmission(now, u)
		packet.addBlock(sent)
	}
	return sent != nil
}

// buildDetour returns urgent retransmissions for another replica if the primary's acknowledgement is overdue, or
// nil. The primary may be dead, and to wait until it counts as silent would cost them a further round.
func (u *uplink) buildDetour(now time.Duration) *packetBuilder {
	if !u.primary.isOverdue(now, 0) || now-u.primary.progressTime <= urgentMargin {
		return nil
	}
	packet := u.startPacket(now, u.chooseCopyPath(now, 0))
	if packet.path != u.primary && packet.path.replica.Ready {
		u.addRetransmissions(now, packet, true)
	}
	if len(packet.blocks) == 0 {
		return nil
	}
	return packet
}

func (u *uplink) canSend(class link.Class) bool {
	return u.classes[class] && u.sender.session.queues[class].canFormBlock() && (class <= link.High || !u.isHolding) &&
		(class != link.Backfill || u.sender.backfill.CanSend())
}

// isDue reports whether the classes up to last fill a packet or have waited long enough.
func (u *uplink) isDue(now time.Duration, last link.Class) bool {
	size := 0
	for _, queue := range u.sender.session.queues[:last+1] {
		if !u.canSend(queue.class) {
			continue
		}
		delay := max(bulkBatchDelay, 2*u.sender.policy.BatchDelay)
		if queue.class <= link.High {
			delay = u.sender.policy.BatchDelay
		}
		size += queue.queuedBytes
		if size >= u.getPacketSize()-blockOverhead || queue.getWait(now) >= delay {
			return true
		}
	}
	return false
}

// orderClasses serves Normal and Low in the order of their arrival. The gateway requests their frames by earliest
// deadline, so a queued frame has used up its lag limit, however long that is. High precedes Control
// because after a takeover every device registers again, which its frames need not wait for, unless shore rejects them.
func (s *Sender) orderClasses(now time.Duration) [link.ClassCount]link.Class {
	queues := s.session.queues
	order := [...]link.Class{link.High, link.Control, link.Normal, link.Low, link.Backfill}
	if s.session.isControlFirst || s.hasStarvedRegistration(now) {
		order[0], order[1] = order[1], order[0]
	}
	if queues[link.Low].getWait(now) > queues[link.Normal].getWait(now) {
		order[2], order[3] = order[3], order[2]
	}
	return order
}

// hasStarvedRegistration reports whether High keeps up while a device that has just started waits behind it. The
// allocator sees no backlog then, and that device can send no frame at all.
func (s *Sender) hasStarvedRegistration(now time.Duration) bool {
	control, limit := s.session.queues[link.Control], s.options.LagLimits[schema.High]
	return control.getWait(now) >= limit/2 && s.session.queues[link.High].getWait(now) < limit/4 &&
		slices.ContainsFunc(control.messages, func(message queuedMessage) bool {
			return message.flow != nil && message.flow != s.session.reportFlow && message.flow.GetFirstUnsaved() == 0
		})
}

func (u *uplink) addNewBlock(now time.Duration, packet *packetBuilder, class link.Class) {
	queueTime := now - u.sender.GetWait(now, class)
	maxBytes := u.getPacketSize() - len(packet.data)
	hasParity := class == link.High && u.sender.policy.ParityDelay > 0
	if hasParity {
		maxBytes -= link.MaxParityOverhead
	}
	sent := u.sender.session.queues[class].formBlock(maxBytes)
	if sent == nil {
		return
	}
	sent.recordTransmission(now, u)
	if class == link.High {
		sent.deadline = u.sender.getHighDeadline(queueTime)
		u.planCopies(now, sent, false)
	} else if class != link.Backfill && u.sender.policy.AwaitsRegistrations {
		sent.copyLimit = min(u.sender.policy.CopyCount, 1)
	}
	if class == link.Normal || class == link.Low {
		u.bulkSendTime = now
	}
	if hasParity {
		u.parity.addBlock(now, packet.path, sent)
	}
	packet.addBlock(sent)
	if class == link.Backfill {
		u.counters.Optional += int64(len(sent.data))
		u.sender.backfill.Charge(len(sent.data))
	}
}

// hasStarvedRepair reports whether a block of Normal or Low has waited for maxRepairWait while High left room for new
// ones. Those fit behind High and a repair does not, and on a narrow link High is late at the start of every packet.
func (u *uplink) hasStarvedRepair(now time.Duration) bool {
	maxSendTime := u.bulkSendTime - u.getRepairRoundTime() - maxRepairWait
	isStarved := func(sent *sentBlock) bool {
		return sent.sendTime <= maxSendTime && sent.needsRetransmission(now, u.sender.active)
	}
	queues := u.sender.session.queues
	return slices.ContainsFunc(queues[link.Normal].blocks, isStarved) ||
		slices.ContainsFunc(queues[link.Low].blocks, isStarved)
}

// addRetransmissions starts a packet with lost blocks, since a block cannot be split to fit behind new data. It stops
// at a class that a more important one's backlog would keep waiting, and with isUrgentOnly after High.
func (u *uplink) addRetransmissions(now time.Duration, packet *packetBuilder, isUrgentOnly bool) {
	backlog := 0
	for _, queue := range u.sender.session.queues {
		if !u.classes[queue.class] || isUrgentOnly && queue.class > link.High {
			continue
		}
		// High ranks with Control, and Low with Normal.
		if backlog >= u.getPacketSize()-blockOverhead &&
			(queue.class == link.Normal || queue.class == link.Backfill) {
			return
		}
		for index := 0; index < len(queue.blocks); index++ { //nolint:intrange // sliceBlock extends queue.blocks.
			sent := queue.blocks[index]
			if !sent.needsRetransmission(now, u.sender.active) || u.isProbablyReceived(sent) {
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
			sent.recordTransmission(now, u)
			if queue.class == link.High {
				u.planCopies(now, sent, true)
			}
			if queue.class == link.Normal || queue.class == link.Low {
				u.bulkSendTime = 0
			}
			packet.addBlock(sent)
			u.counters.Retransmitted += int64(len(sent.data))
		}
		backlog += queue.queuedBytes
	}
}

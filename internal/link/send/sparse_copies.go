package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// On a sparse link a High block's copy travels with the next packet, so it shares the original's burst of loss and its
// replica's failure. A link without a budget pays for further copies against both.

const (
	// secondPathInterval is the least time between the packets for other replicas, each of which is acknowledged. With
	// one Policy.BatchDelay it stays within the 600 ms that rows of 1 Hz and a delay of 300 ms leave of a limit of 2 s.
	secondPathInterval = 360 * time.Millisecond
	// A burst is remembered for burstMemory, or until maxSingleLossCount losses have had no neighbor.
	burstMemory, maxSingleLossCount = 10 * time.Minute, 10
)

// burstDetector tells whether a link loses consecutive packets, which may be those of different paths.
type burstDetector struct {
	endTime         time.Duration
	singleLossCount int
}

func (d *burstDetector) isRecent(now time.Duration) bool {
	return now < d.endTime && d.singleLossCount < maxSingleLossCount
}

// recordLoss takes a lost packet before it becomes the lastLoss of one of paths.
func (d *burstDetector) recordLoss(now time.Duration, packet *sentPacket, paths []*path) {
	precedes := func(a, b *sentPacket) bool { return a.state == lost && a.sentTotal+int64(b.size) == b.sentTotal }
	isNeighbor := func(item *path) bool { return precedes(&item.lastLoss, packet) || precedes(packet, &item.lastLoss) }
	if d.singleLossCount++; slices.ContainsFunc(paths, isNeighbor) {
		*d = burstDetector{endTime: now + burstMemory}
	}
}

// planSparseCopies extends the plan of a High block's transmission at now.
func (u *uplink) planSparseCopies(now time.Duration, sent *sentBlock) {
	sent.hasSpreadCopies = u.maySpreadCopies() && u.bursts.isRecent(now)
	if sent.hasSpreadCopies && u.isSparse {
		sent.copyLimit = maxAttemptCount - 1
	} else if sent.hasSpreadCopies {
		sent.copyLimit = max(sent.copyLimit, MaxCopyCount)
	}
	sent.needsSecondPath = u.isSparse && u.mayAddCopies() && sent.firstPath == nil && u.isDetourLate(sent)
}

// mayAddCopies is false for a replica that is late, which would log each copy.
func (u *uplink) mayAddCopies() bool { return !u.hasBudget() && !u.primary.replica.IsLate }

// maySpreadCopies also holds for a larger site of slow rows whose link has room. Its packets are few too.
func (u *uplink) maySpreadCopies() bool {
	policy := &u.sender.policy
	return u.mayAddCopies() && (u.isSparse || policy.BatchDelay >= minCopySpacing && policy.CopyCount > 0)
}

// isDetourLate reports whether the failure of the block's replica would be noticed too late for its deadline.
func (u *uplink) isDetourLate(sent *sentBlock) bool {
	return sent.sendTime+u.primary.getMaxRoundTrip()+urgentMargin+u.getTransitTime() > sent.deadline
}

// getSparseCopyDelay returns the time after a block's transmission at which its next copy is sent at the latest.
func (u *uplink) getSparseCopyDelay(sent *sentBlock) time.Duration {
	if sent.hasSpreadCopies {
		return u.sender.policy.BatchDelay << sent.copyCount
	}
	return time.Duration(sent.copyCount+1) * u.sender.policy.BatchDelay
}

// choosePath returns the path of the next packet. That is another replica's if a block waits for one. The others take
// turns, because a path with such packets needs no probes.
func (u *uplink) choosePath(now time.Duration) *path {
	isWaiting := func(sent *sentBlock) bool { return sent.needsSecondPath && sent.firstPath == u.primary }
	chosen := u.primary
	if !u.isSparse || !slices.ContainsFunc(u.sender.session.queues[link.High].blocks, isWaiting) {
		return chosen
	}
	for _, item := range u.paths {
		switch {
		case item == u.primary || !item.isHealthy(now):
		case now-item.blockSendTime <= secondPathInterval:
			return u.primary
		case chosen == u.primary || item.blockSendTime < chosen.blockSendTime:
			chosen = item
		}
	}
	return chosen
}

// repeatWaitingBlocks follows the end of the sparse mode, which a replica's failure may have caused. The blocks that
// only one replica has are sent again, with the copies of a link that is not sparse.
func (u *uplink) repeatWaitingBlocks() {
	for _, sent := range u.sender.session.queues[link.High].blocks {
		if sent.needsSecondPath && sent.phase != phaseRefused {
			sent.phase, sent.holder = phaseLost, nil
		}
	}
}

// isCopyDue reports whether a copy for destination can wait for no other packet.
func (u *uplink) isCopyDue(now time.Duration, destination *path) bool {
	batchDelay := u.sender.policy.BatchDelay
	return slices.ContainsFunc(u.sender.session.queues[link.High].blocks, func(sent *sentBlock) bool {
		age, delay := now-sent.sendTime, u.getSparseCopyDelay(sent)
		if u.mayAddCopies() && !sent.hasSpreadCopies && u.canSend(link.High) && u.isDetourLate(sent) {
			// The new messages' own packet is due soon. Waiting for it saves what a second replica's answers cost.
			delay += batchDelay / 4
		}
		return age >= delay && u.needsCopy(now, sent, true) || age >= 2*batchDelay && sent.isAwaitedBy(destination)
	})
}

// addCopies adds the copies that are due, and that fit, to a packet of a sparse link.
func (u *uplink) addCopies(now time.Duration, packet *packetBuilder) {
	for _, sent := range u.sender.session.queues[link.High].blocks {
		if u.needsCopy(now, sent, true) {
			sent.copyCount++
		} else if !sent.isAwaitedBy(packet.path) {
			continue
		}
		if len(sent.data) > packet.getFreeBytes() {
			sent.needsSecondPath = false
			continue
		}
		packet.addBlock(sent)
		u.counters.Optional += int64(len(sent.data))
	}
}

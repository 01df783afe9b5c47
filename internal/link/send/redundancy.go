package send

import (
	"cmp"
	"math"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// MaxCopyCount limits Policy.CopyCount: one copy for each other replica.
	MaxCopyCount = 2
	// maxMissProbability is the chance that a High block may miss its deadline by random loss. It is under
	// a third of the 0.1% of the time for which High may be stale.
	maxMissProbability = 3e-4
	// maxSingleRepairLoss is the loss up to which a repair's copies may be late, because a block and its repair are
	// then both lost for under half of that 0.1%.
	maxSingleRepairLoss = 0.022
	// minAttemptCount covers the failure of a replica on a link that loses nothing.
	minAttemptCount = 2
	// maxAttemptCount limits the transmissions of a block in one round, which suffices up to 13% loss.
	maxAttemptCount = 4
	// minCopySpacing lets the original commit first, so that its copy is not logged.
	minCopySpacing = 50 * time.Millisecond
	// maxCopyPrecedence is the wait of new High messages from which they precede copies and the repairs of other
	// classes. After an overflow those would otherwise starve them.
	maxCopyPrecedence = 150 * time.Millisecond
)

// getCopyCount is the rule for redundancy. It returns the copies that a High block needs now, if it must
// arrive within slack: the measured loss gives the transmissions that it needs in all, and they are
// divided among the rounds of repair that still fit.
func (u *uplink) getCopyCount(slack time.Duration) int {
	roundCount := 1 + max(slack-u.getTransitTime(), 0)/u.getRepairRoundTime()
	return u.divideAttempts(int(roundCount)) - 1
}

// divideAttempts returns the transmissions in each of roundCount rounds.
func (u *uplink) divideAttempts(roundCount int) int {
	attemptCount := max(math.Log(maxMissProbability)/math.Log(u.getLossRate()), minAttemptCount)
	return int(min(math.Ceil(attemptCount/float64(roundCount)), maxAttemptCount))
}

// getTimelyCopyCount returns the copies of a High block's repair that must arrive by the deadline too.
func (u *uplink) getTimelyCopyCount() int {
	if u.getLossRate() <= maxSingleRepairLoss {
		return 0
	}
	return u.divideAttempts(1) - 1
}

// planCopies sets the copies of a High block's transmission at now.
func (u *uplink) planCopies(now time.Duration, sent *sentBlock, isRepair bool) {
	sent.copyLimit = u.getCopyCount(sent.deadline - now)
	sent.reservedCopyCount = sent.copyLimit
	if !isRepair {
		// Repairs are few, but the copies of all first transmissions take a share that the caller decides.
		sent.reservedCopyCount = u.sender.policy.CopyCount
		sent.copyLimit = max(sent.copyLimit, u.sender.policy.CopyCount)
	}
	u.planSparseCopies(now, sent)
}

// getHighDeadline returns when a High message that was written at queueTime must be saved.
func (s *Sender) getHighDeadline(queueTime time.Duration) time.Duration {
	return queueTime + s.options.LagLimits[schema.High] - max(s.policy.FrameInterval, s.policy.HighWait)
}

// isHighLate reports whether new High data has waited for maxCopyPrecedence, here or at the caller.
func (u *uplink) isHighLate(now time.Duration) bool {
	policy := &u.sender.policy
	return u.canSend(link.High) &&
		max(u.sender.GetWait(now, link.High)-u.getPlannedWait(),
			policy.HighWait-policy.FrameInterval) >= maxCopyPrecedence
}

// getPlannedWait returns how long High waits on a sparse link although that has room.
func (u *uplink) getPlannedWait() time.Duration {
	if u.isSparse {
		return u.sender.policy.BatchDelay
	}
	return 0
}

// getCopySpacing returns the time between a transmission and each of its copyCount copies. It exceeds most
// bursts of loss, as long as the last copy leaves within half a round trip.
func (u *uplink) getCopySpacing(copyCount int) time.Duration {
	spacing := min(3*u.estimator.GetBurstTime(), u.baseRoundTrip.GetValue()/time.Duration(2*copyCount))
	return max(spacing, minCopySpacing)
}

// needsCopy reports whether the block's next copy is due. One that is a round trip late is dropped.
func (u *uplink) needsCopy(now time.Duration, sent *sentBlock, isLinkIdle bool) bool {
	if sent.copyCount >= sent.copyLimit || sent.copyCount >= sent.reservedCopyCount && !isLinkIdle {
		return false
	}
	age := now - sent.sendTime
	if sent.hasSpreadCopies && u.maySpreadCopies() {
		return sent.phase != phaseHeld && age >= u.getSparseCopyDelay(sent)-u.sender.policy.BatchDelay/2
	}
	spacing := u.getCopySpacing(sent.copyLimit)
	if sent.hasFailed && sent.sendTime+u.getTransitTime() > sent.deadline {
		// Each millisecond of a late repair's copy is staleness, which outweighs a second entry in the log.
		spacing = min(spacing, 3*u.estimator.GetBurstTime())
	}
	return age >= time.Duration(sent.copyCount+1)*spacing &&
		age < max(u.baseRoundTrip.GetValue(), maxAttemptCount*minCopySpacing)
}

// chooseCopyPath returns the path of a block's copy number index. Each copy goes to another
// replica while there is one, so that no death and single loss together remove them all.
func (u *uplink) chooseCopyPath(now time.Duration, index int) *path {
	others := slices.DeleteFunc(slices.Clone(u.paths), func(item *path) bool {
		return item == u.primary || !item.isConnected || item.isSilent(now)
	})
	if index >= len(others) {
		return u.primary
	}
	slices.SortStableFunc(others, func(a, b *path) int { return compareCopyPaths(now, a, b) })
	return others[index]
}

// compareCopyPaths puts the better path first. A dead leader's last report was that it is ready and leads, so unless
// one path is known to be better, a follower precedes a leader, and a new leader the former one.
func compareCopyPaths(now time.Duration, a, b *path) int {
	switch {
	case a.isBetterThan(now, b):
		return -1
	case b.isBetterThan(now, a):
		return 1
	case a.replica.Leader && b.replica.Leader:
		return cmp.Compare(b.readyTime, a.readyTime)
	case a.replica.Leader:
		return 1
	case b.replica.Leader:
		return -1
	}
	return 0
}

// buildCopies returns a packet of one class's blocks whose next copy is due, or nil. Copies beyond the reserved ones
// are sent only if isLinkIdle.
func (u *uplink) buildCopies(now time.Duration, isLinkIdle bool) *packetBuilder {
	for _, class := range [...]link.Class{link.High, link.Control, link.Normal, link.Low} {
		if packet := u.buildClassCopies(now, class, isLinkIdle); packet != nil || !u.sender.policy.AwaitsRegistrations {
			return packet
		}
	}
	return nil
}

func (u *uplink) buildClassCopies(now time.Duration, class link.Class, isLinkIdle bool) *packetBuilder {
	blocks := u.sender.session.queues[class].blocks
	first := slices.IndexFunc(blocks, func(sent *sentBlock) bool { return u.needsCopy(now, sent, isLinkIdle) })
	if first < 0 || u != u.sender.active || u.isHolding || u.isHighLate(now) {
		return nil
	}
	index := blocks[first].copyCount
	packet := u.startPacket(now, u.chooseCopyPath(now, index))
	if len(blocks[first].data) > packet.getFreeBytes() {
		// The MTU has shrunk or the path needs a long header. The block's retransmission is sliced instead.
		blocks[first].copyCount++
		return nil
	}
	for _, sent := range blocks[first:] {
		// Taking copies a little early halves the number of packets.
		isDue := sent == blocks[first] ||
			sent.copyCount == index && u.needsCopy(now+link.PollInterval, sent, isLinkIdle)
		if isDue && len(sent.data) <= packet.getFreeBytes() {
			sent.copyCount++
			packet.addBlock(sent)
		}
	}
	u.counters.Optional += int64(len(packet.data) + link.PacketOverhead)
	return packet
}

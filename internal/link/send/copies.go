package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// From heavyLossRate on, a retransmission gets every copy of copyDelays, and High gets spare copies.
	heavyLossRate = 0.025
	// copyExpiry drops a copy that has waited so long that a retransmission would be as fast.
	copyExpiry = 400 * time.Millisecond
	// A spare copy is due after spareCopyDelay, which outlasts most loss bursts on a slow link. Those
	// that are due within spareCopyWindow share its packet.
	spareCopyDelay  = 280 * time.Millisecond
	spareCopyWindow = 80 * time.Millisecond
)

// MaxCopyCount limits Policy.CopyCount.
const MaxCopyCount = 2

// copyDelays holds the time from a block's transmission to each copy. The first lets the
// original commit, so that the copy is not logged; the others outlast a long loss burst.
var copyDelays = [...]time.Duration{50 * time.Millisecond, 120 * time.Millisecond, spareCopyDelay}

// copyPrecedences holds the longest wait of new High messages that each copy may add to. A copy's
// rows are older than theirs, but after an overflow the copies of many repairs would starve them.
var copyPrecedences = [len(copyDelays)]time.Duration{
	500 * time.Millisecond, 150 * time.Millisecond, 150 * time.Millisecond,
}

func (s *Sender) isLossHeavy() bool { return s.estimator.LossRate >= heavyLossRate }

// getRepairCopyCount returns the number of copies of a retransmitted High block. It is never 0:
// a second loss would break the lag limit, and retransmissions are few.
func (s *Sender) getRepairCopyCount() int {
	if s.isLossHeavy() {
		return len(copyDelays)
	}
	return max(s.policy.CopyCount, 1)
}

// needsCopy reports whether the next copy is due and precedes High messages that have waited highWait.
func (r *repairState) needsCopy(now, highWait time.Duration) bool {
	age := now - r.sendTime
	return r.copyCount < r.copyLimit && age >= copyDelays[r.copyCount] && age < copyExpiry &&
		highWait < copyPrecedences[r.copyCount]
}

// chooseCopyPath returns the path of a block's copy number index. Each copy goes to another
// replica while there is one, so that no death and single loss together remove them all.
func (s *Sender) chooseCopyPath(now time.Duration, index int) *path {
	others := slices.DeleteFunc(slices.Clone(s.paths), func(item *path) bool {
		return item == s.primary || !item.isConnected || item.isSilent(now)
	})
	if index >= len(others) {
		return s.primary
	}
	slices.SortStableFunc(others, func(a, b *path) int { return a.getRank(now) - b.getRank(now) })
	return others[index]
}

// buildCopies returns a packet of High blocks whose next copy is due, or nil.
func (s *Sender) buildCopies(now time.Duration) *packetBuilder {
	blocks, highWait := s.session.queues[link.High].blocks, s.GetWait(now, link.High)
	first := slices.IndexFunc(blocks, func(sent *sentBlock) bool { return sent.needsCopy(now, highWait) })
	if first < 0 {
		return nil
	}
	index := blocks[first].copyCount
	packet := s.startPacket(s.chooseCopyPath(now, index))
	if len(blocks[first].data) > packet.getFreeBytes() {
		// The MTU has shrunk or the path needs a long header. The block's retransmission is sliced instead.
		blocks[first].copyCount++
		return nil
	}
	for _, sent := range blocks[first:] {
		// Taking copies a little early halves the number of packets.
		isDue := sent == blocks[first] || sent.copyCount == index && sent.needsCopy(now+link.PollInterval, highWait)
		if isDue && len(sent.data) <= packet.getFreeBytes() {
			sent.copyCount++
			packet.addBlock(sent)
		}
	}
	s.counters.Optional += int64(len(packet.data) + link.PacketOverhead)
	return packet
}

// addSpareCopies fills an empty packet with one more copy of recent High blocks if loss is heavy and
// the link has no queue, and reports whether it did.
// The allocator reserves nothing for them: call it only if no live data is due.
func (s *Sender) addSpareCopies(now time.Duration, packet *packetBuilder) bool {
	if !s.isLossHeavy() || s.estimator.Saturation != nil {
		return false
	}
	minAge := spareCopyDelay
	for _, sent := range s.session.queues[link.High].blocks {
		age := now - sent.sendTime
		if !sent.hasSpareCopy && age >= minAge && age < copyExpiry+spareCopyWindow &&
			len(sent.data) <= packet.getFreeBytes() {
			sent.hasSpareCopy, minAge = true, spareCopyDelay-spareCopyWindow
			packet.addBlock(sent)
		}
	}
	if len(packet.blocks) == 0 {
		return false
	}
	s.counters.Optional += int64(len(packet.data) + link.PacketOverhead)
	return true
}

package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// assistanceMemory is how long after its last block a link counts as assisting.
	assistanceMemory = 3 * time.Second
	// demandHeadroom keeps the load of the demand below the allocator's threshold of restoration.
	demandHeadroom = 1.2
	// deadlineMargin is the error that the predicted arrival of a High block may have.
	deadlineMargin = 200 * time.Millisecond
)

// assistance is the state of a link that is less preferred than the active one, and carries what that cannot.
type assistance struct {
	// assistRate is the part of its payload rate, in bytes per second, that a lasting demand needs.
	assistRate  float64
	assistPacer link.Pacer
}

func (u *uplink) isAssisting(now time.Duration) bool {
	return u != u.sender.active && now-u.blockSendTime < assistanceMemory
}

// iterateAssistants yields the links that may assist the active one.
func (s *Sender) iterateAssistants(yield func(*uplink) bool) {
	for _, u := range s.links[slices.Index(s.links, s.active)+1:] {
		if u.isUsable() && !yield(u) {
			return
		}
	}
}

// SetDemand takes the bytes per second of live frames at their nominal bounds, and with all but High at max_bound.
// Where the active link falls short, a link without a budget supplies the first, and one with a budget the second.
func (s *Sender) SetDemand(nominalRate, widenedRate float64) {
	for _, u := range s.links {
		u.assistRate = 0
	}
	rate := s.active.getPayloadRate()
	for u := range s.iterateAssistants {
		demand := nominalRate
		if u.hasBudget() {
			demand = widenedRate
		}
		u.assistRate = min(max(demand*demandHeadroom-rate, 0), u.getPayloadRate())
		rate += u.assistRate
	}
}

// findMainLink returns the link that carries the most. Frames are scheduled for its delay and loss.
func (s *Sender) findMainLink() *uplink {
	main, rate := s.active, s.active.getPayloadRate()
	for _, u := range s.links {
		if u.assistRate > rate {
			main, rate = u, u.assistRate
		}
	}
	return main
}

// assistUrgently moves High and Control to other links while the active one is silent, or would deliver High late.
func (s *Sender) assistUrgently(now time.Duration, transmit Transmit) {
	for u := range s.iterateAssistants {
		classes := classSet{link.High: true, link.Control: s.active.isBypassed}
		for s.active.isBypassed || s.isHighSoonerOn(now, u) {
			if u.sendNextPacket(now, classes, transmit) == 0 {
				break
			}
		}
	}
}

// isHighSoonerOn reports whether the oldest waiting High data would miss its deadline on the active link, and arrive
// sooner on u.
func (s *Sender) isHighSoonerOn(now time.Duration, u *uplink) bool {
	deadline, isWaiting := s.findHighDeadline(now)
	if !isWaiting || !s.IsUp(now) {
		return false
	}
	active := s.active
	delay := active.getTransitTime() + active.getQueueDelay(now) +
		active.estimator.GetSendingTime(s.GetBacklog(now, link.High))
	if active.isHolding {
		// The link's queue may be overflowing.
		delay += active.getRepairRoundTime()
	}
	return now+delay > deadline-deadlineMargin && u.getTransitTime()+u.getQueueDelay(now) < delay
}

// findHighDeadline returns the deadline of the High data that would be sent next.
func (s *Sender) findHighDeadline(now time.Duration) (deadline time.Duration, isWaiting bool) {
	queue := s.session.queues[link.High]
	for _, sent := range queue.blocks {
		if sent.needsRetransmission(now, s.active) {
			return sent.deadline, true
		}
	}
	return s.getHighDeadline(now - queue.getWait(now)), queue.canFormBlock()
}

// getQueueDelay returns how long a packet would now wait, for the pacer and in the link's queue.
func (u *uplink) getQueueDelay(now time.Duration) time.Duration {
	queueDelay := u.primary.roundTrip - u.baseRoundTrip.GetValue() - u.estimator.GetSendingTime(link.MaxMTU)
	return max(u.estimator.GetPause(now), queueDelay, 0)
}

// assistWithLoad sends what the active link has left in the queues, at each link's assistRate, and the backfill
// that must not use the active link. High stays off a slower link unless that carries most of the load.
func (s *Sender) assistWithLoad(now time.Duration, transmit Transmit) {
	if !s.IsUp(now) {
		return
	}
	for u := range s.iterateAssistants {
		if u.assistRate > 0 || u == s.backfillLink && u.isAssisting(now) {
			u.sendMTUProbe(now, transmit)
		}
		carriesHigh := u == s.findMainLink() || u.getTransitTime() <= s.active.getTransitTime()
		for u.assistRate > 0 && u.assistPacer.CanSend() {
			size := u.sendNextPacket(now, u.listClasses(carriesHigh, true), transmit)
			if size == 0 {
				break
			}
			u.assistPacer.Charge(size)
		}
		if u == s.backfillLink {
			u.sendBlocks(now, u.listClasses(false, false), transmit)
		}
	}
}

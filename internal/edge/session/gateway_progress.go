package session

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A frame is late once it has been unsaved for lateSaveDelay, which is P2's limit, and for saveDelayMargin more
	// than the standby can need. The margin covers the intervals of acknowledgements and heartbeats.
	lateSaveDelay, saveDelayMargin = 2 * time.Second, 600 * time.Millisecond
	// switchLead is how long only the standby must have reached shore. It exceeds the difference between the times at
	// which two gateways notice an outage of both. A lead shrinks leadDecayDivisor times slower than it grows, so that
	// the faults of a flapping gateway add up.
	switchLead, leadDecayDivisor = 2 * lan.HeartbeatInterval, 10
)

// progress ranks how well a gateway gets a device's data saved.
type progress uint8

const (
	progressNone progress = iota
	progressLate
	progressTimely
)

// standby is a connection that has sent no Hello.
type standby struct {
	connection GatewayConnection
	// isQueried means that the query from queriedAt is unanswered.
	isQueried bool
	queriedAt time.Duration
	// answer is the last one.
	answer lan.LinkAnswer
	// isBetter is the result of the comparison with the active gateway at comparedAt, and lead their balance.
	isBetter         bool
	comparedAt, lead time.Duration
}

// recordComparison credits the time between two comparisons that the standby has both won, and debits any other.
func (s *standby) recordComparison(now time.Duration, isBetter bool) {
	if elapsed := now - s.comparedAt; isBetter && s.isBetter {
		s.lead += elapsed
	} else {
		s.lead = max(s.lead-elapsed/leadDecayDivisor, 0)
	}
	s.isBetter, s.comparedAt = isBetter, now
}

// rankActive judges the active gateway by this device's frames. It is not blamed for a delay that the standby's answer
// explains too.
func (g *GatewaySelector) rankActive(now time.Duration, answer *lan.LinkAnswer) progress {
	switch {
	case g.isActiveCutOff:
		return progressNone
	case g.hasLateFrames(now, answer.SaveDelay) || answer.IsFaster && g.isStarved(now):
		return progressLate
	}
	return progressTimely
}

// hasLateFrames reports whether a frame has not reached the active gateway, or takes longer than standbyDelay explains.
func (g *GatewaySelector) hasLateFrames(now, standbyDelay time.Duration) bool {
	delay := min(g.sender.getUnsavedAge(now, 0), now-g.activatedAt)
	return g.isInputStalled || delay >= max(lateSaveDelay, standbyDelay+saveDelayMargin)
}

// isStarved reports whether a lane is shed, or a row of High is late before its frame is even requested.
func (g *GatewaySelector) isStarved(now time.Duration) bool {
	for priority := range g.sender.lanes {
		if g.sender.lanes[priority].allocation.Shed {
			return true
		}
	}
	high := &g.sender.lanes[schema.High]
	return high.buffer.getRowCount() > 0 && now-max(high.sentAt, g.activatedAt) >= lateSaveDelay
}

// rankStandby judges a standby by its own messages. A link that disturbs those would delay frames too.
func rankStandby(answer *lan.LinkAnswer) progress {
	switch {
	case !answer.LinkUp:
		return progressNone
	case answer.IsDisturbed:
		return progressLate
	}
	return progressTimely
}

// getUnsavedAge returns the age of the oldest unsaved live frame of High that was sent from the time start on, or 0.
// The frames of other lanes may wait for High at any gateway.
func (s *Sender) getUnsavedAge(now, start time.Duration) time.Duration {
	if g := s.lanes[schema.High].live; g != nil {
		for index := range g.unsaved {
			// Nobody waits for a frame that only prepares the lane.
			if sentAt := g.unsaved[index].sentAt; sentAt >= start && !g.unsaved[index].isPreparation {
				return now - sentAt
			}
		}
	}
	return 0
}

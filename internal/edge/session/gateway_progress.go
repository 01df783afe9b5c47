package session

import (
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

const (
	// A frame is late once it has been unsaved for lateSaveDelay, which is P2's limit, and for saveDelayMargin more
	// than the standby needs. The margin covers one repair.
	lateSaveDelay, saveDelayMargin = 2 * time.Second, time.Second
	// trialAdvance is how long before a frame is late the standby is asked for a trial, which takes a round trip.
	trialAdvance = 500 * time.Millisecond
	// switchLead is how long a standby must have made better progress. It exceeds the difference between the times at
	// which two gateways notice a fault of both. A lead shrinks leadDecayDivisor times slower than it grows, so that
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
	// saveDelay is from the last answer.
	saveDelay time.Duration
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

// rankActive judges the active gateway by this device's frames. standbyDelay is the standby's LinkAnswer.SaveDelay.
func (g *GatewaySelector) rankActive(now, standbyDelay time.Duration) progress {
	switch delay := min(g.sender.getUnsavedAge(now, 0), now-g.activatedAt); {
	case g.isActiveCutOff:
		return progressNone
	case g.isInputStalled || delay >= max(lateSaveDelay, standbyDelay+saveDelayMargin):
		return progressLate
	}
	return progressTimely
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
			if sentAt := g.unsaved[index].sentAt; sentAt >= start {
				return now - sentAt
			}
		}
	}
	return 0
}

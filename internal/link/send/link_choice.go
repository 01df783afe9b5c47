package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// rankMemory exceeds the time between two gateways' reactions to one fault of a link, or to its end.
const rankMemory = 15 * time.Second

// GetLinkRanks returns the least and the greatest index of the links that have been active within rankMemory.
func (s *Sender) GetLinkRanks(now time.Duration) (best, worst uint8) {
	best = uint8(slices.Index(s.links, s.active))
	worst = best
	for index, u := range s.links {
		if now < u.rankExpiry {
			best, worst = min(best, uint8(index)), max(worst, uint8(index))
		}
	}
	return best, worst
}

// chooseLinks sets the active link and the one for backfill.
func (s *Sender) chooseLinks(now time.Duration) {
	for _, u := range s.links {
		s.updateUsage(now, u)
		u.updateHealth(now)
	}
	if next := s.findActiveLink(now); next != s.active {
		s.activateLink(now, next)
	}
	u := s.active
	wasBypassed := u.isBypassed
	u.isBypassed = false
	for other := range s.iterateAssistants {
		u.isBypassed = wasBypassed || s.deviceCount > 0 && u.hasAnswered && u.isSilent(now)
		if u.isBypassed && !wasBypassed {
			other.adoptReplicaStates(now, u)
		}
	}
	s.backfillLink = s.findBackfillLink(now)
}

// findActiveLink returns the most preferred link that works, or else any that is better than the present one.
func (s *Sender) findActiveLink(now time.Duration) *uplink {
	active := s.active
	for _, u := range s.links[:slices.Index(s.links, active)] {
		if u.condition == linkHealthy && u.isUsable() && u.isUp(now) {
			return u
		}
	}
	isLost := active.condition == linkFailed || active.meter.isExhausted
	if active.isUp(now) {
		s.alternativeTime = 0
	}
	for _, condition := range [...]linkCondition{linkHealthy, linkRecovering} {
		for _, u := range s.links {
			if u == active || u.condition != condition || !u.isUsable() {
				continue
			}
			if isLost {
				return u
			}
			if active.quality.isWorseThan(now, &u.quality) || s.isOnlyReadyLink(now, u) {
				active.recordFailure(now, linkRecovering)
				return u
			}
		}
	}
	return active
}

// isOnlyReadyLink reports whether u reaches a ready replica while the active link, which answers, does not. The end
// of an election shows on both links within outageTimeout.
func (s *Sender) isOnlyReadyLink(now time.Duration, u *uplink) bool {
	if u.progressTime <= s.active.progressTime+outageTimeout || !s.active.hasAnswered {
		return false
	}
	if s.alternativeTime == 0 {
		s.alternativeTime = now
	}
	return now-s.alternativeTime >= outageTimeout && u.progressTime >= s.alternativeTime+outageTimeout/2
}

// activateLink moves the session to next. A standby counts as up until its first answer is overdue, so that devices
// see no outage.
func (s *Sender) activateLink(now time.Duration, next *uplink) {
	previous := s.active
	if !next.isUp(now) {
		next.adoptReplicaStates(now, previous)
	}
	next.condition, next.quality.impairedCount, next.assistRate = linkHealthy, 0, 0
	next.expectationTime = now + next.primary.roundTrip - outageTimeout/2
	if next.primary.replica.Ready {
		next.progressTime = max(next.progressTime, next.expectationTime)
	}
	// The other gateway's frames are late after the same switch, which its devices must not blame on it.
	next.disturbances.record(now)
	s.active, s.alternativeTime, s.otherCapacityKbps = next, 0, 0
	previous.isBypassed, previous.rankExpiry = false, now+rankMemory
	for _, item := range slices.Concat(previous.paths, next.paths) {
		// The next packet tells each Receiver of the link's new role.
		item.sendTime = -maxProbeInterval
	}
}

// adoptReplicaStates replaces what the link's rare probes have learned about the replicas by what source knows.
func (u *uplink) adoptReplicaStates(now time.Duration, source *uplink) {
	for _, item := range u.paths {
		index := slices.IndexFunc(source.paths, func(other *path) bool { return other.replicaName == item.replicaName })
		if index < 0 || source.answerTime <= item.progressTime {
			continue
		}
		if sibling := source.paths[index]; sibling.isConnected && !sibling.isSilent(source.answerTime) {
			item.replica, item.readyTime = sibling.replica, sibling.readyTime
		} else {
			item.backoffUntil = now + replicaBackoff
		}
	}
	u.updatePaths(now)
}

// findBackfillLink returns the first working link without a budget. A site that has only links with budgets would
// never complete its history that way, so it uses its first link while that is ahead of its budget.
func (s *Sender) findBackfillLink(now time.Duration) *uplink {
	for _, u := range s.links {
		if !u.hasBudget() && (u == s.active || u.condition == linkHealthy && u.isUsable()) {
			return u
		}
	}
	hasFreeLink := slices.ContainsFunc(s.links, func(u *uplink) bool { return !u.hasBudget() })
	if clusterTime, _ := s.GetClusterTime(now); !hasFreeLink && s.active == s.links[0] &&
		s.active.hasSpareBudget(clusterTime.Lower.Milliseconds()) {
		return s.active
	}
	return nil
}

// isProbablyReceived reports whether sent should not be repeated on u yet, because it has probably crossed its link
// before that failed, and u is about to bring its acknowledgement.
func (u *uplink) isProbablyReceived(sent *sentBlock) bool {
	failed := sent.carrier
	if failed == nil || failed == u || sent.phase == phaseRefused || sent.isSlice ||
		!failed.isBypassed && failed.condition != linkFailed {
		return false
	}
	// The newest acknowledged packet left a round trip before answerTime. A failure of both directions at once spares
	// those of one more one-way time.
	age, oneWayTime := failed.answerTime-sent.sendTime, failed.baseRoundTrip.GetValue()/2
	return age > oneWayTime && age < 2*oneWayTime+link.AckInterval && failed.receiveTime == failed.answerTime &&
		u.answerTime < failed.answerTime+minSilenceTimeout
}

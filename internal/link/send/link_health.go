package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// failureTimeout is just below outageTimeout, so that devices see no outage if another link takes over.
	failureTimeout = outageTimeout - link.AckInterval
	// startupTimeout lets the first handshakes on a link end before a less preferred link takes over.
	startupTimeout = 4 * time.Second
	// standbyTimeout replaces failureTimeout where probes are rare: on an idle link, and at a gateway without devices.
	// It covers three probes of each path.
	standbyTimeout = 6 * time.Second

	// A link counts as silent after minSilenceTimeout, which exceeds the longest pause between acknowledgements. A
	// false alarm raises that timeout for silenceMemory, up to maxSilenceTimeout.
	minSilenceTimeout, maxSilenceTimeout = 350 * time.Millisecond, time.Second
	silenceMemory                        = 10 * time.Minute

	// A link that has failed must work for as long as it was away, within minHoldTime and firstHoldTime, before it is
	// used again. Each further failure within stableTime doubles that, up to maxHoldTime.
	minHoldTime, firstHoldTime, maxHoldTime = 2 * time.Second, 10 * time.Second, 20 * time.Second
	stableTime                              = time.Minute
)

// linkCondition says whether a link may be chosen.
type linkCondition uint8

const (
	linkHealthy linkCondition = iota
	// linkFailed has not answered since changeTime.
	linkFailed
	// linkRecovering has answered since changeTime, and is tested until it has worked for holdTime. Only a link that
	// is preferred to the active one is in this condition.
	linkRecovering
)

// linkHealth decides when a link is left, and when the site returns to it.
type linkHealth struct {
	condition  linkCondition
	changeTime time.Duration
	// isStarted is set by the first Poll. No answer is expected before expectationTime.
	isStarted, hasAnswered bool
	expectationTime        time.Duration
	// failureTime is when the link was last left, and returnTime when it last answered again after that.
	failureTime, returnTime, holdTime time.Duration
	// rankExpiry is rankMemory after the link was last active.
	rankExpiry time.Duration
	// testPacketTime is when the link's recovery was last tested with a packet.
	testPacketTime time.Duration
	// isBypassed means that the active link is silent, and that other links carry its urgent blocks meanwhile.
	isBypassed bool
	// silenceTimeout replaces minSilenceTimeout until silenceExpiry.
	silenceTimeout, silenceExpiry time.Duration
}

// isUsable reports whether the link has answered since its last failure, and its budget allows data.
func (u *uplink) isUsable() bool {
	return u.hasAnswered && u.condition != linkFailed && !u.meter.isExhausted && (u.meter.isKnown || !u.hasBudget())
}

// isBelowActive reports whether the link is less preferred than the active one.
func (u *uplink) isBelowActive() bool {
	return slices.Index(u.sender.links, u) > slices.Index(u.sender.links, u.sender.active)
}

// isIdle reports whether the link is less preferred than the active one, which works.
func (u *uplink) isIdle() bool {
	active := u.sender.active
	return u.isBelowActive() && active.condition != linkFailed && !active.meter.isExhausted
}

func (u *uplink) recordAnswer(now time.Duration) {
	if u.isBypassed && now-u.answerTime < maxSilenceTimeout {
		u.silenceTimeout, u.silenceExpiry = min((now-u.answerTime)*5/4, maxSilenceTimeout), now+silenceMemory
	}
	if !u.hasAnswered {
		u.expectationTime = now
	}
	u.answerTime, u.hasAnswered, u.isBypassed = now, true, false
	if u.condition != linkFailed {
		return
	}
	hold := min(max(now-u.failureTime, minHoldTime), firstHoldTime)
	u.holdTime, u.returnTime = max(u.holdTime, hold), now
	u.startRecovery(now)
}

func (u *uplink) startRecovery(now time.Duration) {
	u.condition, u.changeTime, u.expectationTime = linkRecovering, now, now+u.primary.roundTrip
	u.quality.window, u.quality.validTime = qualityWindow{}, now
}

// recordFailure sets the link's condition to linkFailed or linkRecovering.
func (u *uplink) recordFailure(now time.Duration, condition linkCondition) {
	if u.returnTime > 0 && now-u.returnTime < stableTime+u.holdTime {
		u.holdTime = min(2*u.holdTime, maxHoldTime)
	} else {
		u.holdTime = minHoldTime
	}
	u.condition, u.changeTime, u.failureTime = condition, now, now
	if condition == linkRecovering {
		u.holdTime, u.returnTime = max(u.holdTime, firstHoldTime), now
		u.startRecovery(now)
	}
}

// updateHealth detects the failure of the link, and the end of its recovery.
func (u *uplink) updateHealth(now time.Duration) {
	if !u.isStarted {
		u.isStarted, u.expectationTime = true, now+startupTimeout-failureTimeout
	}
	switch {
	case u.condition == linkFailed:
	case u.isUnanswered(now):
		u.recordFailure(now, linkFailed)
	case u.condition == linkHealthy:
		u.quality.update(now)
	case u == u.sender.active || u.isIdle():
		u.condition = linkHealthy
	case now-u.changeTime >= u.holdTime && u.quality.canJudgeRecovery():
		if u.quality.judgeRecovery(now) && u.isUp(now) {
			u.condition, u.returnTime = linkHealthy, now
		} else {
			u.startRecovery(now)
		}
	}
}

func (u *uplink) isUnanswered(now time.Duration) bool {
	silence := now - max(u.answerTime, u.expectationTime)
	switch {
	case u.isBelowActive():
		return silence >= standbyTimeout && !slices.ContainsFunc(u.paths, func(item *path) bool {
			return item.isConnected && !item.isSilent(now-standbyTimeout)
		})
	case u.sender.deviceCount == 0 || u.isTestPaused(now):
		return silence >= standbyTimeout+u.ackSlack
	}
	return silence >= failureTimeout+u.ackSlack
}

// isSilent reports whether the active link seems to have failed. One silent path is the failure of a replica.
func (u *uplink) isSilent(now time.Duration) bool {
	timeout := minSilenceTimeout + u.ackSlack
	if now < u.silenceExpiry {
		timeout = max(timeout, u.silenceTimeout)
	}
	if now-max(u.answerTime, u.expectationTime) <= timeout {
		return false
	}
	var overdueCount, silentCount int
	for _, item := range u.paths {
		if item.isOverdue(now, 0) {
			overdueCount++
		}
		if item.isSilent(now) {
			silentCount++
		}
	}
	return overdueCount > 0 && now-u.receiveTime > timeout || silentCount >= 2
}

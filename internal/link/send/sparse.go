package send

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// A link is sparse while its packets are few and small. Headers and acknowledgements would then be most of its bytes,
// so copies travel with the next packet, and acknowledgements and probes become rarer.

const (
	// maxSparseRate, in bytes of blocks per second, is twice what prompt acknowledgements and probes take.
	maxSparseRate = 4000
	// blockRateMemory is the time constant of that rate.
	blockRateMemory = time.Second
	// promptTime is how long acknowledgements stay prompt after a start, a fault or a download.
	promptTime = 3 * time.Second
)

// trafficLevel chooses the link.AckMode of the active link.
type trafficLevel struct {
	// blockRate is in bytes per second, as of rateTime.
	blockRate float64
	rateTime  time.Duration
	// No mode but link.AckPrompt is used before promptEnd.
	promptEnd time.Duration
	isSparse  bool
	// ackSlack is what the mode at the last answer adds to the link's timeouts.
	ackSlack time.Duration
}

func (t *trafficLevel) recordBlocks(size int) {
	t.blockRate += float64(size) / blockRateMemory.Seconds()
}

func (u *uplink) updateTrafficLevel(now time.Duration) {
	s := u.sender
	u.blockRate *= math.Exp((u.rateTime - now).Seconds() / blockRateMemory.Seconds())
	u.rateTime = now
	isCalm := u == s.active && u.isUp(now) && u.primary.isCommitting(now) && !u.isBypassed && !s.isStalled &&
		!u.trial.isRequested && len(s.fetches) == 0
	if !isCalm {
		u.promptEnd = now + promptTime
	}
	wasSparse := u.isSparse
	u.isSparse = now >= u.promptEnd && s.policy.BatchDelay >= minCopySpacing && !u.estimator.IsFaded() &&
		!u.isHolding && u.blockRate < min(maxSparseRate, u.getCapacity()/2)
	if wasSparse && !u.isSparse {
		u.repeatWaitingBlocks()
	}
}

// getAckMode returns the mode of the next packet on item.
func (u *uplink) getAckMode(now time.Duration, item *path) link.AckMode {
	isQuiet := u.isSparse || u.sender.deviceCount == 0
	switch {
	case u != u.sender.active:
		return link.AckSecondary
	case u.options.RateKbps*bytesPerKilobit < maxSparseRate/2 && u.sender.session.isFeedBehind():
		// Prompt acknowledgements fill a downlink of this rate, whose queue then drops the larger parts of a feed.
		return link.AckRelaxed
	case now < u.promptEnd || item.isSilent(now-redialDelay):
		return link.AckPrompt
	case isQuiet && u.hasBudget():
		return link.AckRare
	case isQuiet || u.hasBudget() && item != u.primary:
		return link.AckRelaxed
	}
	return link.AckPrompt
}

// getAckSlack returns by how much the pause between answers can exceed that of link.AckPrompt, if one is lost.
func (u *uplink) getAckSlack(now time.Duration) time.Duration {
	mode := u.getAckMode(now, u.primary)
	switch {
	case u.sender.deviceCount > 0:
		return 2 * (mode.GetInterval() - link.AckInterval)
	case mode == link.AckRare:
		return 2 * getRelaxedProbeInterval(mode) / time.Duration(len(u.paths))
	}
	return 0
}

// getRelaxedProbeInterval returns the time between the probes of a path without traffic. It leaves the time to repeat
// a lost one before the Receiver's timeout.
func getRelaxedProbeInterval(mode link.AckMode) time.Duration {
	return mode.GetIdleTimeout() - 9*idleProbeInterval/8
}

// isRelaxedProbeDue reports whether item, whose mode is link.AckRelaxed or link.AckRare, needs a probe. A gateway
// without devices spreads its probes evenly, because only they keep its link up.
func (u *uplink) isRelaxedProbeDue(now time.Duration, item *path, mode link.AckMode) bool {
	interval := getRelaxedProbeInterval(mode)
	switch {
	case item.isSilent(now):
		return now-item.sendTime >= min(item.roundTrip+silenceMargin, idleProbeInterval)
	case u.sender.deviceCount == 0:
		return now-u.sendTime >= interval/time.Duration(len(u.paths)) && u.isNextInTurn(now, item) ||
			now-item.sendTime >= interval
	case item == u.primary:
		interval = link.AckRare.GetInterval()
	}
	return now-item.sendTime >= interval
}

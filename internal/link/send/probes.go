package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// Empty packets keep every path measured. They are more frequent on the primary path of a
	// gateway with devices, and on all paths while the primary one is silent.
	idleProbeInterval    = time.Second
	primaryProbeInterval = 250 * time.Millisecond
	outageProbeInterval  = 100 * time.Millisecond
	// maxProbeShare limits them on a slow link. They bypass the pacer, and so do their acknowledgements.
	maxProbeShare = 0.1

	// An idle link gets one probe in each standbyProbeInterval, on its paths in turn, and one in each maxProbeInterval
	// from a gateway without devices. With their acknowledgements, those of two gateways take 23 MB in a month.
	standbyProbeInterval = 25 * time.Second
	maxProbeInterval     = 2 * time.Minute
	// On an idle link, an unanswered probe is repeated after minRetryInterval. That pause grows to 1/standbyBackoff of
	// the time without an answer, and so does the one between handshakes, up to maxDialInterval.
	minRetryInterval = 2 * time.Second
	standbyBackoff   = 4
	maxDialInterval  = 30 * time.Minute
	// On a link with a budget that is needed and does not work, the pauses grow to 1/outageBackoff of that time, up to
	// maxOutageInterval. Twins that start wait 10 s for a gateway's time, and a handshake is repeated for 8 s.
	outageBackoff     = 20
	maxOutageInterval = 10 * time.Second
	// testPacketInterval is the time between the padded packets that test a recovering link.
	testPacketInterval = 100 * time.Millisecond
)

// sendProbes sends the packets without blocks that are due.
func (u *uplink) sendProbes(now time.Duration, transmit Transmit) {
	switch {
	case u.meter.isExhausted:
		return
	case u.isIdle():
		u.sendStandbyProbes(now, transmit)
		return
	case u.condition == linkRecovering && u != u.sender.active && !u.isRationed():
		u.sendTestPacket(now, transmit)
	}
	for _, item := range u.paths {
		if mode := u.getAckMode(now, item); mode >= link.AckRelaxed {
			if item.isConnected && u.isRelaxedProbeDue(now, item, mode) {
				u.sendProbe(now, item, transmit)
			}
			continue
		}
		// A path that drops only large packets answers an empty one, so after a silence only those count.
		sendTime := item.sendTime
		if now < u.silenceEnd {
			sendTime = item.emptySendTime
		}
		if item.isConnected && now-sendTime >= u.getProbeInterval(now, item) {
			u.sendProbe(now, item, transmit)
		}
	}
}

func (u *uplink) sendProbe(now time.Duration, item *path, transmit Transmit) {
	if item.greetingEnd == 0 {
		item.greetingEnd = now + greetingTime
	}
	if !u.mayProbe(now, item) {
		return
	}
	if item.isSilent(now) {
		// The replica may hear it, and answer in vain.
		u.meter.addBytes(typicalAckSize)
	}
	item.emptySendTime = now
	u.sendPacket(now, u.startPacket(now, item), transmit)
}

func (u *uplink) getProbeInterval(now time.Duration, item *path) time.Duration {
	seconds := float64(len(u.paths)*emptyPacketSize) / (maxProbeShare * u.getCapacity())
	// Two probes within outageTimeout keep the link up through the loss of one.
	shortest := min(time.Duration(seconds*float64(time.Second)), idleProbeInterval/2)
	if u.hasBudget() && u.condition == linkFailed {
		shortest = max(shortest, min((now-u.changeTime)/outageBackoff, maxOutageInterval))
	}
	switch {
	case u.sender.deviceCount == 0 || u.isTestPaused(now):
		return max(idleProbeInterval, shortest)
	case u.hasBudget() && now-u.progressTime > maxOutageInterval:
		return max(idleProbeInterval/2, shortest)
	case !u.isUp(now) || !u.primary.isHealthy(now) || now < u.silenceEnd:
		return max(outageProbeInterval, shortest)
	case item == u.primary:
		return max(primaryProbeInterval, shortest)
	}
	return idleProbeInterval
}

// sendStandbyProbes finds out, with as few bytes as possible, whether an idle link works.
func (u *uplink) sendStandbyProbes(now time.Duration, transmit Transmit) {
	if u.mtu.raiseTime == 0 && u.hasAnswered && u.condition != linkFailed && !u.isRationed() {
		// The blocks that another link has lost should fit this one's packets.
		u.sendMTUProbe(now, transmit)
	}
	interval := u.getStandbyInterval(now)
	var lastSendTime, lossTime time.Duration
	for _, item := range u.paths {
		lastSendTime = max(lastSendTime, item.sendTime)
		if item.isSilent(now) {
			lossTime = max(lossTime, item.unansweredTime)
		}
	}
	for _, item := range u.paths {
		var isDue bool
		switch {
		case !item.isConnected:
		case item.isSilent(now):
			retryInterval := max((now-item.unansweredTime)/standbyBackoff, minRetryInterval)
			isDue = now-item.sendTime >= min(retryInterval, interval*time.Duration(len(u.paths)))
		default:
			// After a loss, the other paths tell whether the replica has failed or the link.
			isDue = item.sendTime < lossTime || now-lastSendTime >= interval && u.isNextInTurn(now, item)
		}
		if isDue {
			u.sendProbe(now, item, transmit)
			lastSendTime = now
		}
	}
}

// getStandbyInterval returns the time between an idle link's probes. They are more frequent while the active link
// reaches no ready replica, since this one might.
func (u *uplink) getStandbyInterval(now time.Duration) time.Duration {
	active := u.sender.active
	switch {
	case u.sender.deviceCount == 0:
		return maxProbeInterval
	case !active.isUp(now) && active.hasAnswered:
		return min(max((now-active.progressTime)/outageBackoff, idleProbeInterval/2), standbyProbeInterval)
	}
	return standbyProbeInterval
}

func (u *uplink) isNextInTurn(now time.Duration, item *path) bool {
	return !slices.ContainsFunc(u.paths, func(other *path) bool {
		return other.isConnected && !other.isSilent(now) && other.sendTime < item.sendTime
	})
}

// isTestPaused reports whether a recovering link with a budget has failed its test for so long that the test runs
// only for a part of the time.
func (u *uplink) isTestPaused(now time.Duration) bool {
	return u.condition == linkRecovering && u.hasBudget() &&
		now-u.changeTime < (u.changeTime-u.returnTime)/standbyBackoff
}

// sendTestPacket sends padding of the size that every link must carry, as empty packets pass where data cannot.
func (u *uplink) sendTestPacket(now time.Duration, transmit Transmit) {
	if u.primary.isConnected && u.pacer.CanSend() && now-u.testPacketTime >= testPacketInterval &&
		!u.isTestPaused(now) {
		packet := u.startPacket(now, u.primary)
		packet.data, u.testPacketTime = link.AppendPadding(packet.data, link.BasePacketSize), now
		u.counters.Optional += link.BaseMTU
		u.sendPacket(now, packet, transmit)
	}
}

// TakeDialPermit reports whether a handshake may start on the path with index, and if so counts it.
func (s *Sender) TakeDialPermit(now time.Duration, index int) bool {
	item := s.paths[index]
	u, isFirst := item.uplink, item.dialTime == 0 && !item.isConnected
	// In an outage, twins that start wait for a gateway's time, and the other gateway pays for the handshakes.
	needsTurn := isFirst || s.IsUp(now)
	isDeferred := needsTurn && !u.hasTurn(now)
	if item.isDialDeferred = isFirst && isDeferred; isDeferred ||
		u.hasBudget() && !u.takeBudgetPermit(now, item) {
		return false
	}
	if item.dialTime = now; isFirst || needsTurn && s.deviceCount == 0 {
		u.startTurn(now, HandshakeSize)
	}
	return true
}

// takeBudgetPermit makes handshakes, which cost as much as 20 probes, rare on a link that is idle or has long failed.
func (u *uplink) takeBudgetPermit(now time.Duration, item *path) bool {
	if u.meter.isExhausted || !u.hasRation(now) && !u.mayDialForTotal(now, item) || u.awaitsTotal(now) {
		return false
	}
	if item.dialTime > 0 && item.progressTime < item.dialTime {
		pause := (item.dialTime - item.firstDialTime) / outageBackoff
		if u.isIdle() {
			pause = max((item.dialTime-item.firstDialTime)/standbyBackoff, standbyTimeout)
		} else {
			pause = min(pause, maxOutageInterval)
		}
		if now-item.dialTime < min(pause, maxDialInterval) {
			return false
		}
	} else {
		item.firstDialTime = now
	}
	if item.dialTime == 0 && !u.hasAnswered {
		u.expectationTime = max(u.expectationTime, now+startupTimeout)
	}
	return true
}

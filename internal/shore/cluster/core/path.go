package core

import (
	"math"
	"time"
)

// infiniteDelay is that of a path on which nothing passes.
const infiniteDelay = time.Duration(math.MaxInt64 / 4)

// pathStamp is the part of an envelope's header that measures the path. Its times are running times.
type pathStamp struct {
	sentAt time.Duration
	// echo is the latest sentAt that the sender has received, holdTime ago.
	echo, holdTime time.Duration
}

type roundTripRange struct{ shortest, longest time.Duration }

// path measures the progress of the envelopes to and from one peer, for all sites. Stamps travel behind the sites'
// entries, so they show queues and retransmissions as well as distance. All times are running times.
type path struct {
	sentAt time.Duration
	// peerSentAt is the sentAt of the peer's latest envelope, which arrived at receivedAt.
	peerSentAt, receivedAt time.Duration
	// confirmedAt is when the latest envelope was sent that the peer is known to have received.
	confirmedAt time.Duration
	// lastRoundTrip is the latest sample. windows holds those of this roundTripWindow and of the previous.
	lastRoundTrip time.Duration
	windows       [2]roundTripRange
	windowEnd     time.Duration
	// isMeasured holds from the first envelope of a session until its end.
	isMeasured bool
}

// getRunningTime returns Node.uptime without its rounding to ticks.
func (n *Node) getRunningTime() time.Duration {
	return n.uptime + min(n.now-n.lastTick, 2*TickInterval)
}

func (p *path) newStamp(now time.Duration) pathStamp {
	p.sentAt = now
	return pathStamp{sentAt: now, echo: p.peerSentAt, holdTime: now - p.receivedAt}
}

// recordStamp takes that of any envelope. isNewSession means that it may be from another process than the last.
func (p *path) recordStamp(now time.Duration, stamp pathStamp, isNewSession bool) {
	if isNewSession || stamp.sentAt > p.peerSentAt {
		p.peerSentAt, p.receivedAt = stamp.sentAt, now
	}
}

// measureRoundTrip takes the stamp of an envelope that belongs to the session.
func (p *path) measureRoundTrip(now time.Duration, stamp pathStamp) {
	sample := max(now-stamp.echo-stamp.holdTime, 0)
	if !p.isMeasured {
		p.windows = [2]roundTripRange{{sample, sample}, {sample, sample}}
	} else if now >= p.windowEnd {
		p.windows, p.windowEnd = [2]roundTripRange{{sample, sample}, p.windows[0]}, now+roundTripWindow
	}
	p.windows[0] = roundTripRange{min(p.windows[0].shortest, sample), max(p.windows[0].longest, sample)}
	if stamp.echo >= p.confirmedAt || !p.isMeasured {
		p.confirmedAt, p.lastRoundTrip = stamp.echo, sample
	}
	p.isMeasured = true
}

// getDistance returns the round trip without queues, in whole ticks, so that it is 0 on a LAN.
func (p *path) getDistance() time.Duration {
	return min(p.windows[0].shortest, p.windows[1].shortest).Truncate(TickInterval)
}

// getDelay returns how long an answer from p, which may be nil, takes at present.
func (n *Node) getDelay(p *peer) delay {
	if p == nil || !p.path.isMeasured {
		return noAnswer
	}
	// Each side may wait for a keepaliveInterval before it sends.
	current := max(p.path.lastRoundTrip, n.getRunningTime()-p.path.confirmedAt-2*keepaliveInterval)
	return delay{current, max(current, p.path.windows[0].longest, p.path.windows[1].longest)}
}

// isResponsive reports whether p, which may be nil, is neither silent nor slow.
func (n *Node) isResponsive(p *peer) bool {
	return n.getDelay(p).current <= n.getSlowDelay() && n.uptime-p.heardAt < n.getLeaderTimeout()
}

// tickPaths sends the keepalives, and updates the round trip that the timers follow: the longest to a peer that is not
// slow, or the shortest if all are.
func (n *Node) tickPaths() {
	shortest, longest := infiniteDelay, time.Duration(0)
	for _, p := range n.peers {
		if n.uptime-p.path.sentAt >= keepaliveInterval-TickInterval/2 {
			n.openEnvelope(p)
		}
		p.slowness.update(n.uptime, p.path.isMeasured && n.getDelay(p).current > slowDelay)
		if distance := p.path.getDistance(); n.isHeard(p) {
			shortest = min(shortest, distance)
			if distance <= slowDelay {
				longest = max(longest, distance)
			}
		}
	}
	if shortest != infiniteDelay {
		n.roundTrip = min(max(shortest, longest), maxRoundTrip)
	}
}

// getLeaderTimeout allows for one retransmission's share of the round trip.
func (n *Node) getLeaderTimeout() time.Duration {
	return leaderTimeout + n.roundTrip/2 + n.getTolerance()
}

// GetRoundTrip returns the round trip that the timers follow. It is 0 on a LAN.
func (n *Node) GetRoundTrip() time.Duration { return n.roundTrip }

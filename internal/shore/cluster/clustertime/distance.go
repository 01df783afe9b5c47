package clustertime

import (
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// A round trip above clock.Tolerance is the distance to a peer, and not a delayed message, once minSteadyCount readings
// over steadyDuration have confirmed it.
const (
	minSteadyCount = 5
	steadyDuration = 250 * time.Millisecond
)

// distance is the least round trip to a peer, which count readings from since to lastAt have confirmed.
type distance struct {
	roundTrip     time.Duration
	count         int
	since, lastAt time.Duration
}

// isRecent takes the round trip of a reading, and reports whether it is about as short as the path allows.
func (d *distance) isRecent(now, roundTrip time.Duration) bool {
	switch {
	case d.count == 0 || roundTrip < d.roundTrip-clock.Tolerance || now-d.lastAt > readingLifetime:
		*d = distance{roundTrip: roundTrip, since: now}
	case roundTrip > d.roundTrip+clock.Tolerance:
		return false
	}
	d.roundTrip, d.count, d.lastAt = min(d.roundTrip, roundTrip), d.count+1, now
	return roundTrip <= clock.Tolerance || d.count >= minSteadyCount && now-d.since >= steadyDuration
}

// hearsEra reports whether a peer has cluster time. A new era would then interrupt the sites that it serves.
func (c *Clock) hearsEra(now time.Duration) bool {
	for _, peer := range c.peers {
		if peer.Era != 0 && peer.getSentAt() >= now-readingLifetime {
			return true
		}
	}
	return false
}

// peerLeads bounds the peers' cluster times from above. A node can be behind a peer by the delay from it, and a gateway
// may have measured a value's origin against that peer.
type peerLeads struct {
	era clock.Era
	// offsets holds the bounds minus monotonic time. That of the peers' earlier processes has the empty name.
	offsets map[string]time.Duration
}

func (l *peerLeads) setOffset(era clock.Era, name string, offset time.Duration) {
	if era != l.era {
		*l = peerLeads{era: era, offsets: map[string]time.Duration{}}
	}
	l.offsets[name] = offset
}

func (l *peerLeads) retirePeer(name string) {
	if offset, found := l.offsets[name]; found {
		if retired, hasRetired := l.offsets[""]; hasRetired {
			offset = max(offset, retired)
		}
		l.offsets[""] = offset
		delete(l.offsets, name)
	}
}

// slew lets the bound of a silent peer fall only as fast as cluster time may, which the drift margin of an age covers.
func (l *peerLeads) slew(elapsed time.Duration) {
	for name := range l.offsets {
		l.offsets[name] -= clock.GetMaxSlew(elapsed)
	}
}

// GetMaxPeerLead returns the most by which a peer's cluster time can be ahead of this node's.
func (c *Clock) GetMaxPeerLead() (lead time.Duration) {
	if c.leads.era == c.era {
		for _, offset := range c.leads.offsets {
			lead = max(lead, offset-c.offset)
		}
	}
	return lead
}

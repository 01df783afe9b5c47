package send

import (
	"cmp"
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// LinkOptions describes one of a site's links.
type LinkOptions struct {
	Name string
	// PreviousName, unless it is empty, is the name that the link has had until this SetLinks.
	PreviousName string
	// RateKbps is the most that the site's gateways together may send.
	RateKbps int
	// DailyBudget and MonthlyBudget limit the bytes of both directions and all gateways. 0 means no limit.
	DailyBudget, MonthlyBudget uint64
	// MinDelay is a time that every packet takes at least, in either direction.
	MinDelay time.Duration
}

// SetLinks replaces the list of links, which is in the order of preference and not empty. A link that keeps its name
// keeps its paths and its measurements. The paths of a removed link lose their connections.
func (s *Sender) SetLinks(list []LinkOptions) {
	previous := s.links
	s.links = nil
	for _, options := range list {
		u := findLink(previous, cmp.Or(options.PreviousName, options.Name))
		if u == nil {
			u = newUplink(s, options)
		}
		u.setOptions(options)
		s.links = append(s.links, u)
	}
	for _, u := range previous {
		if !slices.Contains(s.links, u) {
			for _, item := range slices.Clone(u.paths) {
				s.detachPath(item)
			}
			s.removedCounters.add(u.counters)
		}
	}
	if !slices.Contains(s.links, s.active) {
		s.active = s.links[0]
	}
	s.backfillLink, s.linkReportTime = nil, -linkReportInterval
}

func findLink(links []*uplink, name string) *uplink {
	if index := slices.IndexFunc(links, func(u *uplink) bool { return u.options.Name == name }); index >= 0 {
		return links[index]
	}
	return nil
}

// AssignPath makes the small number index stand for a replica over the link with linkName, which must exist. The path
// has no connection until SetPathConnected. A path that was never assigned belongs to the first link.
func (s *Sender) AssignPath(index int, linkName, replicaName string) {
	item := s.getPath(index)
	s.detachPath(item)
	item.replicaName, item.dialTime = replicaName, 0
	findLink(s.links, linkName).addPath(item)
}

func (s *Sender) getPath(index int) *path {
	for len(s.paths) <= index {
		item := &path{index: len(s.paths)}
		s.paths = append(s.paths, item)
		s.links[0].addPath(item)
	}
	return s.paths[index]
}

func (s *Sender) detachPath(item *path) {
	item.reset(false)
	s.stopDownloads(item)
	if item.uplink != nil {
		item.uplink.removePath(item)
	}
}

// SetPathConnected reports that the path with index has a new connection, with a new Receiver, or has none any more.
func (s *Sender) SetPathConnected(index int, isConnected bool) {
	changed := s.getPath(index)
	changed.reset(isConnected)
	s.stopDownloads(changed)
	if changed.uplink != s.active || !isConnected {
		return
	}
	// The replica may have restarted, which a standby link would notice only at its next probe.
	for _, item := range s.paths {
		if item.uplink != s.active && item.replicaName == changed.replicaName {
			item.sendTime = -maxProbeInterval
		}
	}
}

// NeedsRedial reports whether a connected path's replica has been silent for so long that it may
// have restarted and lost the session.
func (s *Sender) NeedsRedial(now time.Duration, index int) bool {
	item := s.paths[index]
	if item.uplink.isIdle() {
		return item.isSilent(now - standbyTimeout)
	}
	return item.isSilent(now - redialDelay)
}

// IsPathSilent reports whether a path has no connection, or its acknowledgements have stopped.
func (s *Sender) IsPathSilent(now time.Duration, index int) bool {
	return !s.paths[index].isConnected || s.paths[index].isSilent(now)
}

// maxHandshakeDebt covers the handshakes of two gateways with three replicas.
const maxHandshakeDebt = 2 * 3 * HandshakeSize

// ChargeHandshakes takes size bytes, which handshakes have sent on a link, from its pacer. On a full link their queue
// would otherwise look like a fade. The other gateway dials the same replicas, so they count twice.
func (s *Sender) ChargeHandshakes(linkName string, size int) {
	findLink(s.links, linkName).chargePacer(2 * size)
}

// chargePacer also counts the probes that a gateway with devices sends while its handshakes are unpaid.
func (u *uplink) chargePacer(size int) {
	if u.sender.deviceCount > 0 {
		u.pacer.ChargeUpTo(size, maxHandshakeDebt)
	} else {
		u.pacer.Charge(size)
	}
}

// ChargeBudget counts size bytes that crossed a link, other than those of the Sender's own datagrams.
func (s *Sender) ChargeBudget(linkName string, size int) {
	findLink(s.links, linkName).meter.addBytes(size)
}

// IsUp reports whether a replica that can commit is receiving packets.
func (s *Sender) IsUp(now time.Duration) bool {
	return s.active.isUp(now) && !s.active.meter.isExhausted
}

// IsMetered reports whether the active link has a budget, so that spare capacity should be left unused.
func (s *Sender) IsMetered() bool { return s.active.hasBudget() }

// GetCapacity returns this gateway's share of the active link's estimated capacity, in bytes per second.
func (s *Sender) GetCapacity() float64 { return s.active.getCapacity() }

// IsFaded reports whether the active link's estimated capacity is below its configured rate.
func (s *Sender) IsFaded() bool { return s.active.estimator.IsFaded() }

// IsHolding reports whether only Control and High are sent at present, because the active link's queue may be growing
// or the link may have failed.
func (s *Sender) IsHolding() bool { return s.active.isHolding || s.active.isBypassed }

// GetPacketSize returns the bytes up to which new blocks fill a packet.
func (s *Sender) GetPacketSize() int { return s.active.getPacketSize() }

// GetMTU returns the largest IP packet that is known to arrive on the active link, and whether the search for a
// larger one has ended.
func (s *Sender) GetMTU() (size int, isFinal bool) {
	mtu := &s.active.mtu
	return mtu.confirmedSize + link.PacketOverhead, mtu.state == mtuSearchComplete
}

// GetLossRate returns the share of High's packets that are lost while their link is not saturated.
func (s *Sender) GetLossRate() float64 { return s.findMainLink().getLossRate() }

// GetTransitTime returns the time from the sending of a block until it is committed, without loss.
func (s *Sender) GetTransitTime() time.Duration { return s.findMainLink().getTransitTime() }

// GetRepairTime returns the time from the sending of a High block that is lost until its repair is committed,
// with the copies that must be timely.
func (s *Sender) GetRepairTime() time.Duration { return s.findMainLink().getRepairTime() }

// GetPayloadRate returns the bytes per second that chunks can get, on the active link and on those that assist it.
func (s *Sender) GetPayloadRate() float64 {
	rate := s.active.getPayloadRate()
	for _, u := range s.links {
		rate += u.assistRate
	}
	return rate
}

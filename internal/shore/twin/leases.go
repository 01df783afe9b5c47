package twin

import (
	"slices"
	"strings"

	"twinsync.example/twinsync/internal/protocol"
)

const (
	// maxLeaseCount limits the active and the ended leases together.
	maxLeaseCount = 256
	// endedLeaseDurationMs is how long an ended lease stays listed.
	endedLeaseDurationMs = 10 * 60_000
	// reportTimeoutMs is the age from which a gateway's report says nothing about the link.
	reportTimeoutMs = 5000
	// gatewayTimeoutMs is the age at which a report is forgotten.
	gatewayTimeoutMs = 24 * 3600_000
)

// LeaseState is the stage of a Lease.
type LeaseState uint8

const (
	// LeaseActive means that the lease is granted and has not ended.
	LeaseActive LeaseState = iota
	// LeaseExpired means that its duration has passed.
	LeaseExpired
	// LeaseReleased means that a client ended it.
	LeaseReleased
	// LeaseRevoked means that the link no longer had spare capacity for it.
	LeaseRevoked
)

func (s LeaseState) String() string {
	return [...]string{"active", "expired", "released", "revoked"}[s]
}

// Lease is a precision lease. An ended lease stays listed for a few minutes.
type Lease struct {
	ID      string
	Streams []Stream
	Bound   float64
	// ExpiryMs is the cluster time at which the lease ends or ended.
	ExpiryMs int64
	State    LeaseState
}

// leaseShare is one stream of an active lease.
type leaseShare struct {
	channel string
	lease   *Lease
}

// ListLeases returns the active and the recently ended leases, oldest first.
func (s *Site) ListLeases() []Lease {
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	leases := make([]Lease, len(s.leases))
	for index, lease := range s.leases {
		leases[index] = *lease
	}
	return leases
}

// applyGatewayReports stores reports, and revokes all leases if one shows no spare capacity for them.
func (s *Site) applyGatewayReports(reports []protocol.GatewayStatus) {
	for _, report := range reports {
		s.applyHealthChanges(report.Name, report.HealthChanges)
		report.HealthChanges = nil
		s.gateways = slices.DeleteFunc(s.gateways, func(old Gateway) bool {
			return old.Name == report.Name || s.timeMs-old.ReceivedMs > gatewayTimeoutMs
		})
		s.gateways = append(s.gateways, Gateway{GatewayStatus: report, ReceivedMs: s.timeMs})
		slices.SortFunc(s.gateways, func(a, b Gateway) int { return strings.Compare(a.Name, b.Name) })
		if report.DeviceCount > 0 && !report.LeasesAllowed {
			s.revokeLeases()
		}
	}
}

// revokeLeasesOnDegradation revokes all leases if the entry degrades a lane. A frame can overtake the report.
func (s *Site) revokeLeasesOnDegradation() {
	for index := range s.entry.outcomes {
		if slices.ContainsFunc(s.entry.outcomes[index].announcements, func(announcement Announcement) bool {
			return announcement.Kind == Widen || announcement.Kind == DecimationStart || announcement.Kind == Shed
		}) {
			s.revokeLeases()
			return
		}
	}
}

func (s *Site) revokeLeases() {
	for _, lease := range s.leases {
		s.endLease(lease, LeaseRevoked)
	}
}

// checkSpareCapacity succeeds if some gateway serves devices, and each that does reports spare capacity.
func (s *Site) checkSpareCapacity() Result {
	result := newFailure(Exhausted, "no gateway with devices has reported in the last %d ms", reportTimeoutMs)
	for _, gateway := range s.gateways {
		if gateway.DeviceCount == 0 || s.timeMs-gateway.ReceivedMs > reportTimeoutMs {
			continue
		}
		if !gateway.LeasesAllowed {
			return newFailure(Exhausted, "the link has no spare capacity: gateway %q sends %d of %d kbps live",
				gateway.Name, gateway.LiveKbps, gateway.CapacityKbps)
		}
		result = Result{}
	}
	return result
}

func (s *Site) grantLease(command *Command) Result {
	for _, stream := range command.Streams {
		if nominalBound := s.findChannel(stream).Bound; command.Bound >= nominalBound {
			return newFailure(Invalid, "lease bound %v must be below the nominal bound %v of stream %s", command.Bound,
				nominalBound, s.formatStream(stream))
		}
	}
	if s.findLease(command.RequestID) != nil {
		return newFailure(Invalid, "lease %q exists already", command.RequestID)
	}
	if result := s.checkSpareCapacity(); result.Outcome != Succeeded {
		return result
	}
	if len(s.leases) >= maxLeaseCount {
		ended := slices.IndexFunc(s.leases, func(lease *Lease) bool { return lease.State != LeaseActive })
		if ended < 0 {
			return newFailure(Exhausted, "the site has the limit of %d active leases", maxLeaseCount)
		}
		s.leases = slices.Delete(s.leases, ended, ended+1)
	}
	lease := &Lease{
		ID: command.RequestID, Streams: command.Streams, Bound: command.Bound,
		ExpiryMs: s.timeMs + command.Duration.Milliseconds(),
	}
	s.addLease(lease)
	s.notifyDevices(lease.Streams)
	return Result{ExpiryMs: lease.ExpiryMs}
}

// addLease lists lease, whose devices must exist.
func (s *state) addLease(lease *Lease) {
	s.leases = append(s.leases, lease)
	if lease.State == LeaseActive {
		for _, stream := range lease.Streams {
			device := s.deviceByName[stream.Device]
			device.leases = append(device.leases, leaseShare{channel: stream.Channel, lease: lease})
		}
	}
}

func (s *Site) findLease(id string) *Lease {
	if index := slices.IndexFunc(s.leases, func(lease *Lease) bool { return lease.ID == id }); index >= 0 {
		return s.leases[index]
	}
	return nil
}

func (s *Site) releaseLease(id string) Result {
	lease := s.findLease(id)
	if lease == nil {
		return newFailure(NotFound, "lease %q does not exist", id)
	}
	s.endLease(lease, LeaseReleased)
	return Result{}
}

func (s *Site) expireLeases() {
	s.leases = slices.DeleteFunc(s.leases, func(lease *Lease) bool {
		if s.timeMs >= lease.ExpiryMs {
			s.endLease(lease, LeaseExpired)
		}
		return s.timeMs-lease.ExpiryMs > endedLeaseDurationMs
	})
}

// endLease moves lease to state, unless it has ended before.
func (s *Site) endLease(lease *Lease, state LeaseState) {
	if lease.State != LeaseActive {
		return
	}
	lease.State, lease.ExpiryMs = state, min(lease.ExpiryMs, s.timeMs)
	for _, stream := range lease.Streams {
		device := s.deviceByName[stream.Device]
		device.leases = slices.DeleteFunc(device.leases, func(share leaseShare) bool { return share.lease == lease })
	}
	s.notifyDevices(lease.Streams)
}

// findTightestLeases returns, by channel name, the longest of the leases with the tightest bound.
func (d *deviceState) findTightestLeases() map[string]*Lease {
	tightest := map[string]*Lease{}
	for _, share := range d.leases {
		best := tightest[share.channel]
		if best == nil || share.lease.Bound < best.Bound ||
			share.lease.Bound == best.Bound && share.lease.ExpiryMs > best.ExpiryMs {
			tightest[share.channel] = share.lease
		}
	}
	return tightest
}

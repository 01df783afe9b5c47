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
func (q *querier) ListLeases() []Lease {
	q.stateMutex.Lock()
	defer q.stateMutex.Unlock()
	leases := make([]Lease, len(q.leases))
	for index, lease := range q.leases {
		leases[index] = *lease
	}
	return leases
}

// applyGatewayReports stores reports, and revokes all leases if one shows no spare capacity for them.
func (c *controller) applyGatewayReports(reports []protocol.GatewayStatus) {
	for _, report := range reports {
		c.applyHealthChanges(report.Name, report.HealthChanges)
		c.nodeRevisions = c.nodeRevisions.withReports(report.Name, report.Revisions, c.getRegisteredInstallation)
		report.HealthChanges, report.Revisions = nil, nil
		c.reportedCapabilities.Store(report.Name, capabilityReport{report.Capabilities, c.timeMs})
		c.gateways = slices.DeleteFunc(c.gateways, func(old Gateway) bool {
			if old.Name == report.Name && report.Links == nil {
				report.Links = old.Links
			}
			return old.Name == report.Name || c.timeMs-old.ReceivedMs > gatewayTimeoutMs
		})
		c.gateways = append(c.gateways, Gateway{GatewayStatus: report, ReceivedMs: c.timeMs})
		slices.SortFunc(c.gateways, func(a, b Gateway) int { return strings.Compare(a.Name, b.Name) })
		if report.DeviceCount > 0 && !report.LeasesAllowed {
			c.revokeLeases()
		}
	}
}

// revokeLeasesOnDegradation revokes all leases if the entry degrades a lane. A frame can overtake the report.
func (c *controller) revokeLeasesOnDegradation() {
	for index := range c.entry.outcomes {
		if slices.ContainsFunc(c.entry.outcomes[index].announcements, func(announcement Announcement) bool {
			return announcement.Kind == Widen || announcement.Kind == DecimationStart || announcement.Kind == Shed
		}) {
			c.revokeLeases()
			return
		}
	}
}

func (c *controller) revokeLeases() {
	for _, lease := range c.leases {
		c.endLease(lease, LeaseRevoked)
	}
}

// checkSpareCapacity succeeds if some gateway serves devices, and each that does reports spare capacity.
func (c *controller) checkSpareCapacity() Result {
	result := newFailure(Exhausted, "no gateway with devices has reported in the last %d ms", reportTimeoutMs)
	for _, gateway := range c.gateways {
		if gateway.DeviceCount == 0 || c.timeMs-gateway.ReceivedMs > reportTimeoutMs {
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

func (c *controller) grantLease(command *Command) Result {
	for _, stream := range command.Streams {
		if nominalBound := c.findChannel(stream).Bound; command.Bound >= nominalBound {
			return newFailure(Invalid, "lease bound %v must be below the nominal bound %v of stream %s", command.Bound,
				nominalBound, c.formatStream(stream))
		}
	}
	if c.findLease(command.RequestID) != nil {
		return newFailure(Invalid, "lease %q exists already", command.RequestID)
	}
	if result := c.checkSpareCapacity(); result.Outcome != Succeeded {
		return result
	}
	if len(c.leases) >= maxLeaseCount {
		ended := slices.IndexFunc(c.leases, func(lease *Lease) bool { return lease.State != LeaseActive })
		if ended < 0 {
			return newFailure(Exhausted, "the site has the limit of %d active leases", maxLeaseCount)
		}
		c.leases = slices.Delete(c.leases, ended, ended+1)
	}
	lease := &Lease{
		ID: command.RequestID, Streams: command.Streams, Bound: command.Bound,
		ExpiryMs: c.timeMs + command.Duration.Milliseconds(),
	}
	c.addLease(lease)
	c.notifyDevices(lease.Streams)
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

func (c *controller) findLease(id string) *Lease {
	if index := slices.IndexFunc(c.leases, func(lease *Lease) bool { return lease.ID == id }); index >= 0 {
		return c.leases[index]
	}
	return nil
}

func (c *controller) releaseLease(id string) Result {
	lease := c.findLease(id)
	if lease == nil {
		return newFailure(NotFound, "lease %q does not exist", id)
	}
	c.endLease(lease, LeaseReleased)
	return Result{}
}

func (c *controller) expireLeases() {
	c.leases = slices.DeleteFunc(c.leases, func(lease *Lease) bool {
		if c.timeMs >= lease.ExpiryMs {
			c.endLease(lease, LeaseExpired)
		}
		return c.timeMs-lease.ExpiryMs > endedLeaseDurationMs
	})
}

// endLease moves lease to state, unless it has ended before.
func (c *controller) endLease(lease *Lease, state LeaseState) {
	if lease.State != LeaseActive {
		return
	}
	lease.State, lease.ExpiryMs = state, min(lease.ExpiryMs, c.timeMs)
	for _, stream := range lease.Streams {
		device := c.deviceByName[stream.Device]
		device.leases = slices.DeleteFunc(device.leases, func(share leaseShare) bool { return share.lease == lease })
	}
	c.notifyDevices(lease.Streams)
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

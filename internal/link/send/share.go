package send

import "time"

const (
	// sessionRate is the bytes per second that a gateway needs however few its devices are, for
	// keepalives to three replicas, reports and the headers of packets that are far from full.
	sessionRate = 1000
	// maxStandbyShare is the share below which a gateway adopts the others' capacity estimate.
	maxStandbyShare = 0.1
)

// SetDeviceCount sets the weight of this gateway's share of the link. Call it before each Poll.
func (s *Sender) SetDeviceCount(now time.Duration, count int) {
	s.deviceCount = uint64(count)
	otherCount := s.otherDeviceCount
	if otherCount > 0 {
		// Shore counts a device at its former gateway until its control flow is bound at this one.
		otherCount -= min(uint64(max(count-s.session.countBoundDevices(), 0)), otherCount)
	}
	deviceShare := float64(count) / float64(max(s.deviceCount+otherCount, 1))
	// The devices can have moved since the last call, because of a trial that has passed meanwhile.
	s.active.compareTrial(now)
	for _, u := range s.links {
		u.estimator.SetShare(u.getShare(deviceShare))
		u.adoptedRate = 0
	}
	s.isStandby = count == 0
	if u := s.active; deviceShare < maxStandbyShare && s.otherCapacityKbps > 0 {
		// The report is rounded, which must not make the configured rate look like a fade.
		u.adoptedRate = float64(s.otherCapacityKbps+1) * bytesPerKilobit / u.getShare(1-deviceShare)
		u.estimator.AdoptCapacity(u.adoptedRate)
		u.compareTrial(now)
		s.isStandby = true
	}
}

// getShare returns the part of the link for a gateway with deviceShare of the devices. The shares of two gateways
// with devices add up to the link. One without any sends only standbyRate, for which the other leaves room.
func (u *uplink) getShare(deviceShare float64) float64 {
	if deviceShare == 1 {
		return 1
	}
	reserved := min(sessionRate/u.estimator.GetLinkRate(), 0.25)
	return reserved + (1-2*reserved)*deviceShare
}

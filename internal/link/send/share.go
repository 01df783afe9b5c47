package send

const (
	// minShare is the part of the link that a gateway without devices may use.
	minShare = 0.01
	// sessionRate is the bytes per second that a gateway with devices needs however few they are, for
	// keepalives to three replicas, reports and the headers of packets that are far from full.
	sessionRate = 1000
	// maxStandbyShare is the share below which a gateway adopts the others' capacity estimate.
	maxStandbyShare = 0.1
)

// SetDeviceCount sets the weight of this gateway's share of the link. Call it before each Poll.
func (s *Sender) SetDeviceCount(count int) {
	s.deviceCount = uint64(count)
	otherCount := s.otherDeviceCount
	if otherCount > 0 {
		// Shore counts a device at its former gateway until its control flow is bound at this one.
		otherCount -= min(uint64(max(count-s.session.countBoundDevices(), 0)), otherCount)
	}
	share := float64(count) / float64(max(s.deviceCount+otherCount, 1))
	isMinority := share < maxStandbyShare
	if count > 0 && otherCount > 0 {
		// Both gateways reserve the same part, so their shares still add up to the link.
		reserved := min(sessionRate/s.estimator.GetLinkRate(), 0.25)
		share = reserved + (1-2*reserved)*share
	}
	s.estimator.SetShare(max(share, minShare))
	s.isStandby = count == 0
	if isMinority && s.otherCapacityKbps > 0 {
		// The report is rounded, which must not make the configured rate look like a fade.
		s.estimator.AdoptCapacity(float64(s.otherCapacityKbps+1) * bytesPerKilobit / (1 - share))
		s.isStandby = true
	}
}

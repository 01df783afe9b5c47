package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// trialInterval is the least time between two trials, and how long a pass holds.
	trialInterval = 3 * time.Second
	// A trial occupies the link for trialTime at its known rate, within these limits of the packet count.
	trialTime                                = 100 * time.Millisecond
	minTrialPacketCount, maxTrialPacketCount = 3, 8
)

// trial is a burst of full packets. A standby's small packets pass a short queue or a path that drops large ones, so
// they cannot show that it would carry a site's frames. A trial passes if at most one packet is lost.
type trial struct {
	isRequested bool
	// startTime is when the last one was sent, which passes once missingCount more packets have arrived.
	startTime    time.Duration
	missingCount int
	// No trial starts before nextTime. The last one that passed holds until passExpiry.
	nextTime, passExpiry time.Duration
}

func (t *trial) recordArrival(now time.Duration, packet *sentPacket) {
	if packet.isTrial && packet.sendTime == t.startTime {
		if t.missingCount--; t.missingCount == 0 {
			t.passExpiry = now + trialInterval
		}
	}
}

// RequestTrial has the next Poll start a trial, unless one is recent or the link is known to be disturbed.
func (s *Sender) RequestTrial() { s.trial.isRequested = true }

// HasPassedTrial reports whether the link has recently carried a burst of this gateway's full packets.
func (s *Sender) HasPassedTrial(now time.Duration) bool { return now < s.trial.passExpiry }

// sendTrial bypasses the pacer, since a standby's share would spread the burst over seconds.
func (s *Sender) sendTrial(now time.Duration, transmit Transmit) {
	t := &s.trial
	isDue := t.isRequested && now >= t.nextTime && s.primary.isHealthy(now) && !s.IsDisturbed(now)
	t.isRequested = false
	if !isDue {
		return
	}
	size := s.GetPacketSize()
	count := s.estimator.GetLinkRate() * trialTime.Seconds() / float64(size+link.PacketOverhead)
	packetCount := int(min(max(count, minTrialPacketCount), maxTrialPacketCount))
	t.startTime, t.nextTime, t.missingCount = now, now+trialInterval, packetCount-1
	for range packetCount {
		packet := s.startPacket(now, s.primary)
		packet.data, packet.isTrial = link.AppendPadding(packet.data, size), true
		s.counters.Optional += int64(size + link.PacketOverhead)
		s.sendPacket(now, packet, transmit)
	}
}

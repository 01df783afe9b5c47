package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// trialValidity is how long a pass holds.
	trialValidity = 5 * time.Second
	// The interval doubles within these limits while trials keep being requested, as they are in a deep fade.
	minTrialInterval, maxTrialInterval = time.Second, 32 * time.Second
	// The full packets of a trial occupy the link for trialTime at its known rate, within these limits of their
	// count. On a slow link they are smaller, down to minTrialPacketSize, or the active gateway would see a fade.
	trialTime                                = 100 * time.Millisecond
	minTrialPacketCount, maxTrialPacketCount = 3, 8
	minTrialPacketSize                       = link.PacketOverhead + 40
	// Empty packets measure the loss. They take at most trialTime too.
	maxEmptyPacketCount = 16
	// fasterRatio is the least ratio of a trial's rate to the active gateway's estimate that contradicts the estimate.
	fasterRatio = 2
)

// trial is a burst of packets. A standby's small packets pass a short queue or a path that drops large ones, and are
// too few to measure loss, so they cannot show that it would carry a site's frames. A trial passes if at most one full
// packet is lost.
type trial struct {
	isRequested, isFaster bool
	// The last one was sent at startTime, after startTotal bytes. It passes once missingCount more full packets arrive.
	startTime    time.Duration
	startTotal   int64
	missingCount int
	// No trial starts before nextTime, which is at least interval after startTime.
	nextTime, interval time.Duration
	// The last one that passed holds until passExpiry. It crossed the link with at least rate, in bytes per second.
	passExpiry time.Duration
	rate       float64
	// fadeExpiry lies beyond the trial that follows one that has confirmed a fade. If the fade ends meanwhile, the
	// active gateway thus has time to raise its estimate.
	fadeExpiry time.Duration
}

func (t *trial) includes(packet *sentPacket) bool {
	return packet.isTrial && packet.sendTime == t.startTime
}

func (t *trial) recordArrival(now time.Duration, packet *sentPacket) {
	if t.includes(packet) && packet.size >= minTrialPacketSize {
		if t.missingCount--; t.missingCount == 0 {
			t.passExpiry, t.rate = now+trialValidity, 0
			t.nextTime = max(t.nextTime, t.startTime+trialValidity-minTrialInterval/2)
		}
	}
}

// recordQueueDelay takes the delay of the newest acknowledged packet, which is known within tolerance. estimate is the
// link's known rate.
func (t *trial) recordQueueDelay(packet *sentPacket, delay, tolerance time.Duration, estimate float64) {
	byteCount := float64(packet.sentTotal - t.startTotal)
	if t.missingCount <= 0 && t.rate == 0 {
		t.rate = byteCount / (packet.sendTime - t.startTime + delay + tolerance).Seconds()
	}
	if t.includes(packet) && byteCount < fasterRatio*estimate*(delay-tolerance).Seconds() {
		t.fadeExpiry = t.nextTime + disturbanceMemory
	}
}

// RequestTrial has the next Poll start a trial, unless one is recent or the link has just been disturbed.
func (s *Sender) RequestTrial() { s.active.trial.isRequested = true }

// RequestFadeTrial is RequestTrial if a trial could contradict the active gateway's estimate of the capacity.
func (s *Sender) RequestFadeTrial() {
	if fasterRatio*s.active.adoptedRate <= float64(s.active.options.RateKbps)*bytesPerKilobit &&
		s.active.adoptedRate > 0 {
		s.RequestTrial()
	}
}

// HasPassedTrial reports whether the link has recently carried a burst of this gateway's full packets, and shore
// has saved the reports from before it. A shore that answers and saves nothing is no fault of the active gateway.
func (s *Sender) HasPassedTrial(now time.Duration) bool {
	t, reports := &s.active.trial, s.session.unsavedReports
	return now < t.passExpiry && (len(reports) == 0 || reports[0].queueTime > t.startTime-reportInterval)
}

// IsFaster reports whether a recent trial has shown that the active gateway's fade is not the link's. Heavy loss
// would mislead this gateway's estimate too.
func (s *Sender) IsFaster() bool { return s.active.trial.isFaster }

// compareTrial sets trial.isFaster, and has the estimator adopt the rate of a faster trial.
func (u *uplink) compareTrial(now time.Duration) {
	t := &u.trial
	t.isFaster = u.adoptedRate > 0 && t.rate >= fasterRatio*u.adoptedRate && u.sender.HasPassedTrial(now) &&
		now >= t.fadeExpiry && !u.sender.IsDisturbed(now) && u.disturbances.getRoundCount() <= minRoundCount+1
	if t.isFaster {
		u.estimator.AdoptCapacity(t.rate)
	}
}

// sendTrial bypasses the pacer, since a standby's share would spread the burst over seconds.
func (u *uplink) sendTrial(now time.Duration, transmit Transmit) {
	t := &u.trial
	// Trials precede the end of a disturbance, so that they renew it if its cause lasts.
	isDue := t.isRequested && now >= t.nextTime && u.primary.isHealthy(now) &&
		!u.sender.IsDisturbed(now+disturbanceMemory/2)
	t.isRequested = false
	if !isDue {
		return
	}
	byteCount := int(u.estimator.GetLinkRate() * trialTime.Seconds())
	size := min(max(byteCount/minTrialPacketCount, minTrialPacketSize), u.getPacketSize()+link.PacketOverhead)
	fullCount := min(max(byteCount/size, minTrialPacketCount), maxTrialPacketCount)
	emptyCount := min(byteCount/emptyPacketSize, maxEmptyPacketCount)
	if t.interval *= 2; now-t.nextTime > disturbanceMemory {
		t.interval = 0
	}
	t.interval = min(max(t.interval, minTrialInterval), maxTrialInterval)
	t.startTime, t.startTotal, t.nextTime = now, u.counters.Total, now+t.interval
	t.missingCount = fullCount - 1
	for index := range emptyCount + fullCount {
		packet := u.startPacket(now, u.primary)
		if packet.isTrial = true; index >= emptyCount {
			packet.data = link.AppendPadding(packet.data, size-link.PacketOverhead)
		}
		u.counters.Optional += int64(len(packet.data) + link.PacketOverhead)
		u.sendPacket(now, packet, transmit)
	}
}

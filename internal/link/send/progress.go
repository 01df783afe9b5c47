package send

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

const (
	// disturbanceMemory covers the time that the active gateway needs to drain its backlog after a fade or an outage.
	disturbanceMemory = 10 * time.Second
	// minSharedQueueDelay exceeds the queue that a capacity probe builds.
	minSharedQueueDelay = 200 * time.Millisecond
	// lossMemory is the time constant of the loss share. A standby sends about as many packets in it as a trial has.
	lossMemory = 5 * time.Second
	// GetSaveDelay allows for the transmissions that leave a message unsaved with unsavedProbability, within
	// minRoundCount and maxRoundCount.
	unsavedProbability           = 0.003
	minRoundCount, maxRoundCount = 2, 10
	// maxStandbyLoss needs more than maxRoundCount.
	maxStandbyLoss = 0.9
	// standbyAckDelay is how long shore may hold back the acknowledgement of a standby's report.
	standbyAckDelay = time.Second
)

// disturbances remembers what the link has recently done to this gateway's packets.
type disturbances struct {
	// end is disturbanceMemory after the last queue or outage.
	end time.Duration
	// minRoundTrip is not corrected by the estimated rate, which a standby may have adopted from an impaired gateway.
	minRoundTrip capacity.WindowedMinimum
	// The counts decay with the time constant lossMemory, and were last updated at packetTime.
	packetCount, lossCount float64
	packetTime             time.Duration
}

func (d *disturbances) record(now time.Duration) { d.end = max(d.end, now+disturbanceMemory) }

// recordPacket takes the fate of a packet.
func (d *disturbances) recordPacket(now time.Duration, isLost bool) {
	decay := math.Exp((d.packetTime - now).Seconds() / lossMemory.Seconds())
	d.packetTime, d.packetCount, d.lossCount = now, d.packetCount*decay+1, d.lossCount*decay
	if isLost {
		d.lossCount++
	}
}

// getRoundCount returns the transmissions that a message can need at the recent loss. A standby has few packets, and
// each late frame of a lossy link tests its count again, so that is raised by its standard deviation.
func (d *disturbances) getRoundCount() float64 {
	lossShare := min((d.lossCount+math.Sqrt(d.lossCount))/(d.packetCount+1), maxStandbyLoss)
	return min(max(math.Log(unsavedProbability)/math.Log(lossShare), minRoundCount), maxRoundCount)
}

// recordQueueDelay detects a queue beyond what the size of packet, or of its trial, and the jitter explain.
func (m *measurements) recordQueueDelay(now, roundTrip time.Duration, packet *sentPacket) {
	m.disturbances.minRoundTrip.Record(now, roundTrip, baseRoundTripWindow)
	delay, size := roundTrip-m.disturbances.minRoundTrip.GetValue(), packet.size
	tolerance := 3*m.roundTripDeviation + link.PollInterval
	m.trial.recordQueueDelay(packet, delay, tolerance, m.estimator.GetLinkRate())
	if m.trial.includes(packet) {
		size = int(packet.sentTotal - m.trial.startTotal)
	}
	if delay >= m.estimator.GetSendingTime(size)+tolerance+minSharedQueueDelay {
		m.disturbances.record(now)
	}
}

// IsDisturbed reports whether this gateway's packets have recently met a queue or an outage. A standby causes
// neither, so it then shares the fault of the gateway that has the devices.
func (s *Sender) IsDisturbed(now time.Duration) bool { return now < s.active.disturbances.end }

// GetSaveDelay returns how long a message can now take from its sending until it is known to be saved, with the repairs
// that the recent loss makes likely, and at least one. The Sender must be up.
func (s *Sender) GetSaveDelay(now time.Duration) time.Duration {
	roundTrip := s.active.primary.getMaxRoundTrip()
	repairTime := time.Duration((s.active.disturbances.getRoundCount() - 1) * float64(roundTrip))
	delay := roundTrip + s.active.applyDelay
	if reports := s.session.unsavedReports; len(reports) > 0 {
		delay = max(delay, now-reports[0].queueTime-standbyAckDelay-s.active.ackSlack)
	}
	return delay + repairTime
}

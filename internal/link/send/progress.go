package send

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link/capacity"
)

const (
	// disturbanceMemory covers the time that the active gateway needs to drain its backlog after a fade or an outage.
	disturbanceMemory = 10 * time.Second
	// minSharedQueueDelay exceeds the queue that a capacity probe builds.
	minSharedQueueDelay = 200 * time.Millisecond
	// Loss is a disturbance from both of these on. A standby sends 30 packets in disturbanceMemory.
	minLossCount, minLossShare = 2.5, 0.08
	// standbyAckDelay is how long shore may hold back the acknowledgement of a standby's report.
	standbyAckDelay = time.Second
)

// disturbances remembers what the link has recently done to this gateway's packets.
type disturbances struct {
	// end is disturbanceMemory after the last disturbance.
	end time.Duration
	// minRoundTrip is not corrected by the estimated rate, which a standby may have adopted from an impaired gateway.
	minRoundTrip capacity.WindowedMinimum
	// The counts decay with the time constant disturbanceMemory, and were last updated at packetTime.
	packetCount, lossCount float64
	packetTime             time.Duration
}

func (d *disturbances) record(now time.Duration) { d.end = max(d.end, now+disturbanceMemory) }

// recordRoundTrip detects a queue. tolerance is the excess that the packet's size and jitter explain.
func (d *disturbances) recordRoundTrip(now, roundTrip, tolerance time.Duration) {
	d.minRoundTrip.Record(now, roundTrip, baseRoundTripWindow)
	if roundTrip >= d.minRoundTrip.GetValue()+tolerance+minSharedQueueDelay {
		d.record(now)
	}
}

// recordPacket takes the fate of a packet.
func (d *disturbances) recordPacket(now time.Duration, isLost bool) {
	decay := math.Exp((d.packetTime - now).Seconds() / disturbanceMemory.Seconds())
	d.packetTime, d.packetCount, d.lossCount = now, d.packetCount*decay+1, d.lossCount*decay
	if isLost {
		if d.lossCount++; d.lossCount >= max(minLossCount, minLossShare*d.packetCount) {
			d.record(now)
		}
	}
}

// IsDisturbed reports whether this gateway's packets have recently met a queue, repeated loss or an outage. A standby
// causes none of them, so it then shares the fault of the gateway that has the devices.
func (s *Sender) IsDisturbed(now time.Duration) bool { return now < s.disturbances.end }

// GetSaveDelay returns how long a message now takes from its sending until it is known to be saved. The Sender must
// be up.
func (s *Sender) GetSaveDelay(now time.Duration) time.Duration {
	delay := s.primary.roundTrip + s.applyDelay
	if reports := s.session.unsavedReports; len(reports) > 0 {
		delay = max(delay, now-reports[0].queueTime-standbyAckDelay)
	}
	return delay
}

// Package capacity estimates the rate and the random loss of the link from acknowledgements.
//
// A link is saturated if bytes keep arriving more slowly than they are sent, and then their rate of arrival
// is its capacity. Jitter, a step of the delay and a burst of loss each cause a deficit once, not in several
// periods in a row. Random loss persists too, but unlike an overflow it does not end when the rate falls.
package capacity

import (
	"math"
	"time"

	"twinsync.example/twinsync/internal/link"
)

// Packet is the fate of one packet on any path.
type Packet struct {
	SendTime time.Duration
	// Size counts from the IP header inward.
	Size              int
	IsLost, IsPrimary bool
	// RunTime is the time since the path's previous packet if both are lost, and otherwise 0.
	RunTime time.Duration
	// IsDiverted means that another path carried it in place of the primary. Its fate counts for the random loss.
	IsDiverted bool
}

// Sample describes the newest packet of an acknowledgement on the primary path.
type Sample struct {
	SendTime time.Duration
	Size     int
	// SentTotal counts the bytes sent on all paths, up to and including the packet.
	SentTotal int64
	// ArrivalTime is on the clock of a replica, which Clock names. MinDelay is the least recent
	// difference between that and a sending time, and relates one clock to the next.
	Clock                 int
	ArrivalTime, MinDelay time.Duration
}

// State is what an Estimator is doing.
type State uint8

const (
	// Steady sends at up to the capacity.
	Steady State = iota
	// Verifying sends at the rate that arrived when loss rose. If the loss ends, that is the capacity.
	Verifying
	// Draining follows a lower estimate, and sends nothing until the link's queue is empty.
	Draining
	// Probing looks for more capacity, and measures the present one, while that is below the configured rate.
	Probing
)

func (s State) String() string { return [...]string{"steady", "verifying", "draining", "probing"}[s] }

const (
	// The capacity is below the measured rate by its error, within these limits. The least drains a
	// queue of minQueueDelay between two probes.
	minMargin, maxMargin = 0.015, 0.1
	// rateDrift is the assumed standard deviation of the link's rate from one probe to the next.
	rateDrift = 0.01
	// minRate, in bytes per second, keeps acknowledgements coming: it is 14 kbps.
	minRate = 3 * link.BaseMTU
	// probePause follows a saturation, so that the backlog that it caused has a repair's time to clear.
	probePause = 1500 * time.Millisecond
)

// Estimator finds the link's capacity. Rates are in bytes per second and describe the whole link.
type Estimator struct {
	// ceiling is the configured rate, and share this gateway's part of the link.
	ceiling, share float64
	// packetSize is that of a full packet, from the IP header inward.
	packetSize int
	// rate is the measured rate of the bottleneck, or infinite while the link carries the ceiling.
	// rateError is its relative standard deviation.
	rate, rateError float64
	loss            Loss

	state State
	// Nothing is sent before resumeTime. Packets sent before validTime are ignored, except by Draining.
	resumeTime, validTime time.Duration
	// holdEnd is the end of IsHolding outside Draining.
	holdEnd time.Duration
	// finding started Verifying or Draining at stateTime. previousRate is the rate before that.
	finding      finding
	stateTime    time.Duration
	previousRate float64
	// queueSize is the most bytes that the link's queue has held in the last Draining, or 0 after a Verifying.
	queueSize float64
	// verifiedCounts describes the packets that were sent in Verifying.
	verifiedCounts packetCounts
	// probe is the running one in Probing. Otherwise it has the earliest start and the gain of the next.
	probe probe
	// probeEnd is the end of the last probe that was started.
	probeEnd time.Duration
	// settledMinDelay is minDelay as of the last probe or change of state.
	settledMinDelay time.Duration

	history       history
	lossWatch     lossWatch
	standingQueue standingQueue
	// The last sample was on clock, with clockMinDelay. clockOffset converts that clock to the history's.
	clock                      int
	clockMinDelay, clockOffset time.Duration
	minDelay                   WindowedMinimum
}

// NewEstimator returns an Estimator that assumes the configured rate, ceiling.
func NewEstimator(ceiling float64) *Estimator {
	return &Estimator{ceiling: ceiling, share: 1, packetSize: link.MaxMTU, rate: math.Inf(1), loss: newLoss()}
}

// SetCeiling changes the configured rate.
func (e *Estimator) SetCeiling(ceiling float64) { e.ceiling = ceiling }

// GetPause returns for how long nothing may be sent from now on.
func (e *Estimator) GetPause(now time.Duration) time.Duration {
	if e.NeedsPadding(now) {
		return 0
	}
	return max(e.resumeTime-now, 0)
}

// GetState returns the state.
func (e *Estimator) GetState() State { return e.state }

// GetLossRate returns the share of packets that the link loses at random.
func (e *Estimator) GetLossRate() float64 { return e.loss.rate }

// GetBurstTime returns the mean time from the first to the last loss of a run. A burst may last for a time, or for
// a number of packets, which take longer after a fade.
func (e *Estimator) GetBurstTime() time.Duration {
	return max(e.loss.burstTime, e.GetSendingTime(int(e.loss.furtherCount*float64(e.packetSize))))
}

// GetJitter returns the standard deviation of the one-way delay.
func (e *Estimator) GetJitter() time.Duration { return convertSeconds(e.history.noise) }

// IsFaded reports whether the capacity is below the configured rate.
func (e *Estimator) IsFaded() bool { return e.getLinkCapacity() < e.ceiling }

func (e *Estimator) getLinkCapacity() float64 {
	margin := e.rateError
	if e.state == Draining {
		// No packet has been sent at the new rate and acknowledged yet, and too high a rate would refill the queue.
		margin *= 2
	}
	return min(e.rate*(1-min(max(margin, minMargin), maxMargin)), e.ceiling)
}

// GetCapacity returns this gateway's share of the capacity.
func (e *Estimator) GetCapacity() float64 { return e.getLinkCapacity() * e.share }

// GetSendingTime returns how long the link takes for size bytes.
func (e *Estimator) GetSendingTime(size int) time.Duration {
	return convertSeconds(float64(size) / e.getLinkCapacity())
}

// GetProbeDelay returns the queueing delay that probes add from time to time.
func (e *Estimator) GetProbeDelay() time.Duration {
	if !e.IsFaded() {
		return 0
	}
	duration, gain := getProbeShape(e.history.noise, e.GetSendingTime(e.packetSize))
	return convertSeconds(duration.Seconds() * (gain - 1))
}

// SetShare sets this gateway's part of the link, above 0 and up to 1.
func (e *Estimator) SetShare(share float64) { e.share = share }

// GetLinkRate returns the estimate for all gateways together, in bytes per second.
func (e *Estimator) GetLinkRate() float64 { return min(e.rate, e.ceiling) }

// SetPacketSize sets the size of a full packet, from the IP header inward.
func (e *Estimator) SetPacketSize(size int) { e.packetSize = size }

// AdoptCapacity takes another gateway's estimate for the whole link.
func (e *Estimator) AdoptCapacity(capacity float64) {
	e.rate, e.rateError = max(capacity/(1-minMargin), minRate), minMargin
	if capacity >= e.ceiling {
		e.rate = math.Inf(1)
	}
}

// NeedsPadding reports whether the pacing rate must be used even without data.
func (e *Estimator) NeedsPadding(now time.Duration) bool {
	return e.state == Probing && now < e.probe.end
}

// GetPacingRate returns the rate at which this gateway may send now.
func (e *Estimator) GetPacingRate(now time.Duration) float64 {
	switch {
	case e.NeedsPadding(now):
		return e.probe.rate * e.share
	case now < e.resumeTime:
		return 0
	case e.state == Verifying:
		return min(e.finding.rate*(1-e.finding.rateError), e.GetCapacity())
	case now < e.standingQueue.drainEnd && !e.IsFaded():
		return e.GetCapacity() * (1 - drainShare)
	}
	return e.GetCapacity()
}

// Suspend discards the measurement in progress. Call it in place of Poll while the link is down, or the
// gateway sends too little to measure it.
func (e *Estimator) Suspend(now time.Duration) {
	if e.state != Draining || now >= e.resumeTime {
		e.lossWatch = lossWatch{}
		e.becomeSteady(now, now)
	}
}

// Poll starts a probe if one is due.
func (e *Estimator) Poll(now time.Duration) {
	if e.state == Steady && e.IsFaded() && now >= max(e.probe.start, e.resumeTime, e.holdEnd) {
		e.becomeProbing(now)
	}
}

// becomeSteady starts a new history with the packets from validTime on.
func (e *Estimator) becomeSteady(now, validTime time.Duration) {
	e.state, e.validTime, e.settledMinDelay = Steady, validTime, e.minDelay.GetValue()
	e.probe = probe{start: now + probePause}
	e.history.clear()
}

// AddPacket takes the fate of a packet, before the Sample of the same acknowledgement.
func (e *Estimator) AddPacket(packet Packet) {
	if packet.SendTime < e.validTime {
		return
	}
	e.history.addPacket(packet)
	if (packet.IsPrimary || packet.IsDiverted) && e.state != Draining && !e.isProbePacket(packet.SendTime) {
		e.loss.addPacket(packet)
	}
}

// AddSample takes a sample at a time when sentTotal bytes have been sent.
func (e *Estimator) AddSample(now time.Duration, sample Sample, sentTotal int64) {
	added := e.convertSample(sample)
	queueDelay := e.minDelay.GetExcess(now, convertSeconds(added.delay)).Seconds()
	if sample.SendTime < e.validTime || !e.history.accepts(added) {
		return
	}
	e.history.addPoint(added)
	if e.state == Draining {
		e.updateDraining(now, sample.SendTime, queueDelay, sentTotal)
		return
	}
	// The delays of a probe's packets, and of those that follow it, are not jitter.
	if points := e.history.points; len(points) >= 3 && (points[len(points)-3].sendTime > e.probeEnd.Seconds() ||
		e.state == Probing && sample.SendTime < e.probe.start) {
		e.history.updateNoise()
	}
	e.updateHold(now)
	e.updateStandingQueue(now)
	hasLossRisen := !e.isProbePacket(sample.SendTime) && e.lossWatch.addPoint(e.history.getLast())
	found := findSaturation(&e.history, e.minDelay.GetValue().Seconds())
	// A probe saturates the link on purpose.
	includesProbe := found.window.first.sendTime < e.probeEnd.Seconds()
	switch {
	case e.isBelowCapacity(found) || found.verdict != unsaturated && !includesProbe:
		e.becomeDraining(now, found)
		e.updateDraining(now, sample.SendTime, queueDelay, sentTotal)
	case e.state == Verifying:
		e.updateVerifying(now, sample.SendTime)
	case hasLossRisen:
		e.becomeVerifying(now)
	case e.state == Probing && sample.SendTime >= e.probe.end:
		e.finishProbe(now)
	}
}

// isBelowCapacity reports whether found shows a saturation at a clearly lower rate than the estimate.
func (e *Estimator) isBelowCapacity(found finding) bool {
	return found.verdict != unsaturated && found.rate*(1+3*found.rateError) < e.GetCapacity()
}

func (e *Estimator) convertSample(sample Sample) point {
	if sample.Clock != e.clock {
		e.clockOffset += e.clockMinDelay - sample.MinDelay
	}
	e.clock, e.clockMinDelay = sample.Clock, sample.MinDelay
	arrivalTime := sample.ArrivalTime + e.clockOffset
	return point{
		sendTime: sample.SendTime.Seconds(), arrivalTime: arrivalTime.Seconds(), sentTotal: float64(sample.SentTotal),
		delay: (arrivalTime - sample.SendTime - e.GetSendingTime(sample.Size)).Seconds(), loss: e.loss,
	}
}

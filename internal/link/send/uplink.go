package send

import (
	"slices"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/link/capacity"
)

// classSet selects classes.
type classSet [link.ClassCount]bool

// uplink is a Sender's state for one of the site's links. All links take their blocks from the Sender's queues.
type uplink struct {
	sender  *Sender
	options LinkOptions

	paths []*path
	// primary is the path that carries the link's blocks. It is a path without a connection while paths is empty.
	primary *path
	// receiveTime is when a datagram last arrived, answerTime when it acknowledged a new packet, and progressTime when
	// a ready replica did so.
	receiveTime, answerTime, progressTime time.Duration
	// silenceEnd is a round trip after the primary path was last silent.
	silenceEnd time.Duration
	// applyDelay is the last link.Ack.ApplyDelay on the primary path.
	applyDelay time.Duration

	measurements
	pacer        link.Pacer
	downloadRate downloadRate
	counters     Counters
	parity       parityEncoder
	meter        usageMeter
	turn         standbyTurn
	linkHealth
	assistance
	delayEvidence
	trafficLevel

	// redialEndTime ends getRedialReserve.
	redialEndTime time.Duration
	// isHolding is the estimator's IsHolding at the last Poll.
	isHolding bool
	// hasSentParity is the last result of addParityOrRetransmissions.
	hasSentParity bool
	// classes selects what the running sendBlocks may send. blockSendTime is when the link last carried a block.
	classes       classSet
	blockSendTime time.Duration
	// bulkSendTime is when it last carried a new block of Normal or Low, or 0 if it has repaired one since.
	bulkSendTime time.Duration
	// sendTime is that of the last packet.
	sendTime time.Duration
}

func newUplink(sender *Sender, options LinkOptions) *uplink {
	u := &uplink{sender: sender, options: options, progressTime: -outageTimeout, blockSendTime: -assistanceMemory}
	u.estimator, u.mtu = capacity.NewEstimator(0), newMTUDiscovery()
	u.primary = u.newPlaceholderPath()
	u.downloadRate.share, u.turn.endTime = initialDownloadShare, -maxTurnCredit
	return u
}

func (u *uplink) newPlaceholderPath() *path {
	return &path{uplink: u, measurements: &u.measurements, roundTrip: initialRoundTrip}
}

func (u *uplink) setOptions(options LinkOptions) {
	if options.MinDelay < u.getTrustedDelay() {
		u.sender.clusterClock.distrust(u.getTrustedDelay())
	}
	if options.Name != u.options.Name {
		u.meter.restartSession()
	}
	u.options = options
	u.estimator.SetCeiling(u.getCeiling())
}

// getCeiling returns the bytes per second that the gateways with devices may send.
func (u *uplink) getCeiling() float64 {
	rate := float64(u.options.RateKbps) * bytesPerKilobit
	return max(min(rate*utilization, rate-standbyRate), rate/2)
}

func (u *uplink) addPath(item *path) {
	item.uplink, item.measurements = u, &u.measurements
	if len(u.paths) == 0 {
		u.primary = item
	}
	u.paths = append(u.paths, item)
}

func (u *uplink) removePath(item *path) {
	u.paths, item.uplink = slices.DeleteFunc(u.paths, func(other *path) bool { return other == item }), nil
	if u.primary == item {
		u.primary = u.newPlaceholderPath()
	}
}

// isUp reports whether a replica that can commit is receiving the link's packets.
func (u *uplink) isUp(now time.Duration) bool { return now-u.progressTime < outageTimeout+u.ackSlack }

// updatePaths detects losses and chooses the primary path.
func (u *uplink) updatePaths(now time.Duration) {
	for _, item := range u.paths {
		item.detectLosses(now)
	}
	if u.primary.isSilent(now) {
		u.silenceEnd = now + u.primary.roundTrip
	}
	for _, item := range u.paths {
		if item.isBetterThan(now, u.primary) {
			u.primary = item
		}
	}
}

// updatePacing refills the pacers and advances the estimator. Only a link with a lasting load is probed for capacity.
func (u *uplink) updatePacing(now time.Duration) {
	u.estimator.SetCeiling(u.getCeiling() - u.getRedialReserve(now))
	u.estimator.SetPacketSize(u.getPacketSize() + link.PacketOverhead)
	u.isHolding = u.estimator.IsHolding(now)
	u.updateTrafficLevel(now)
	u.pacer.Refill(now, u.estimator.GetPacingRate(now))
	u.assistPacer.Refill(now, u.assistRate*u.getCapacity()/max(u.getPayloadRate(), 1))
	switch {
	case u.sender.isStandby || !u.isUp(now):
		u.estimator.Suspend(now)
	case u == u.sender.active || u.assistRate > 0 || u == u.sender.backfillLink && u.isAssisting(now):
		u.estimator.Poll(now)
	case !u.isAssisting(now):
		u.estimator.Suspend(now)
	}
}

// listClasses returns the classes that the link may carry: the urgent ones, the other live ones, and backfill if
// the link is the one for it.
func (u *uplink) listClasses(hasUrgent, hasOthers bool) classSet {
	return classSet{
		link.Control: hasUrgent, link.High: hasUrgent, link.Normal: hasOthers, link.Low: hasOthers,
		link.Backfill: u == u.sender.backfillLink,
	}
}

// sendBlocks sends packets of classes for as long as the pacer allows and any is due.
func (u *uplink) sendBlocks(now time.Duration, classes classSet, transmit Transmit) {
	for isSent := true; isSent; {
		isSent = u.sendNextPacket(now, classes, transmit) > 0
	}
}

// sendNextPacket returns the size of the packet that it has sent, or 0.
func (u *uplink) sendNextPacket(now time.Duration, classes classSet, transmit Transmit) int {
	if !u.pacer.CanSend() || !u.primary.isConnected || !u.canSpend(now) {
		return 0
	}
	u.classes = classes
	packet := u.buildPacket(now)
	if packet == nil {
		return 0
	}
	u.sendPacket(now, packet, transmit)
	return len(packet.data) + link.PacketOverhead
}

func (u *uplink) recordDatagram(now time.Duration, size int) {
	u.receiveTime = now
	u.meter.addBytes(int(float64(size+link.PacketOverhead) * (1 + u.getLossRate())))
}

// observeAck takes an acknowledgement on source whose highest packet, newest, is new.
func (u *uplink) observeAck(now time.Duration, source *path, newest sentPacket, message *link.Ack) {
	s := u.sender
	// The deviation measures jitter, and no growing queue.
	excess := source.minReturnDelay.GetExcess(now, now-message.ReceiveTime-message.AckDelay)
	u.downloadRate.recordAck(now, excess-2*u.roundTripDeviation)
	u.measureClusterTime(now, message.Replica, source.roundTrip)
	u.recordAnswer(now)
	if message.Replica.Ready || message.Replica.IsLate {
		// A standby shares the delay of a replica that is late, so devices have no reason to move to it.
		if u.progressTime > 0 && !u.isUp(now) && !u.isIdle() || message.Replica.IsLate {
			u.disturbances.record(now)
		}
		u.progressTime, u.ackSlack = now, u.getAckSlack(now)
	}
	if source == u.primary {
		u.applyDelay = message.ApplyDelay
		if u == s.backfillLink {
			s.backfill.observeDelay(now, message.ApplyDelay, u.getCapacity())
		}
	}
	if newest.isPrimary && !newest.isMTUProbe && !newest.isTrial {
		u.estimator.AddSample(now, source.newSample(newest, message), u.counters.Total)
	}
}

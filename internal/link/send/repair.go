package send

import (
	"cmp"
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// link.CommitTimeout doubles with each attempt, up to maxCommitBackoff times.
	maxCommitBackoff = 2
	// handoverTimeout replaces link.CommitTimeout if the holder has failed and another replica has not.
	// In that time an acknowledgement would have reported a commit from before the failure.
	handoverTimeout = 2 * link.AckInterval
	// replicaBackoff is how long a replica that did not commit a block ranks behind the others.
	replicaBackoff = 2 * time.Second
	// urgentMargin, beyond a round trip, is how long an urgent block waits for an acknowledgement. It
	// covers one link.AckInterval and the timers of both ends, but no lost acknowledgement.
	urgentMargin = link.AckInterval + 6*link.PollInterval
)

// repairPhase says what an uncommitted block is waiting for.
type repairPhase uint8

const (
	// phaseLost means that no packet with the block is in flight, and no replica is known to hold it.
	phaseLost repairPhase = iota
	// phaseInFlight waits for an acknowledgement of a packet.
	phaseInFlight
	// phaseHeld waits for holder to commit it.
	phaseHeld
	// phaseRefused means that shore needs the block's full form, whatever becomes of the packets in flight.
	phaseRefused
)

// repairState decides when an uncommitted block is sent again.
type repairState struct {
	phase repairPhase
	// isUrgent marks a Control or High block, which cannot wait for proof of its loss.
	isUrgent, isSlice bool
	// hasFailed means that the block was lost or refused.
	hasFailed bool
	// deadline is when a High block must be saved.
	deadline time.Duration
	// sendTime and carrier are those of the first transmission or the latest retransmission.
	sendTime time.Duration
	carrier  *uplink
	// inFlightCount counts the packets with the block that are neither received nor lost.
	inFlightCount int
	// copyCount of the copyLimit copies of that transmission are sent. The first reservedCopyCount
	// precede new data.
	copyCount, copyLimit, reservedCopyCount int
	// hasSpreadCopies means that each copy waits twice as long as the one before.
	hasSpreadCopies bool
	// needsSecondPath holds until a packet takes the block to another replica than firstPath's.
	needsSecondPath bool
	firstPath       *path
	// holder last reported the block received, at holdTime. It is set in phaseHeld.
	holder       *path
	holdTime     time.Duration
	timeoutCount int
}

// recordTransmission starts a first transmission or a retransmission.
func (r *repairState) recordTransmission(now time.Duration, carrier *uplink) {
	if r.phase == phaseHeld {
		// A slice is not committed while another is missing, which is no fault of its holder.
		if !r.isSlice {
			r.holder.backoffUntil = now + replicaBackoff
		}
		r.timeoutCount++
	}
	r.phase, r.holder = phaseInFlight, nil
	r.sendTime, r.carrier, r.copyCount = now, carrier, 0
}

// recordPacket counts a packet with the block or a copy of it.
func (r *repairState) recordPacket(destination *path) {
	r.firstPath = cmp.Or(r.firstPath, destination)
	r.needsSecondPath = r.needsSecondPath && destination == r.firstPath
	r.inFlightCount++
	if r.phase == phaseLost {
		r.phase = phaseInFlight
	}
}

// isAwaitedBy reports whether a packet on destination would give the block its second replica.
func (r *repairState) isAwaitedBy(destination *path) bool {
	return r.needsSecondPath && destination != r.firstPath
}

// recordArrival takes the acknowledgement of a packet with the block.
func (r *repairState) recordArrival(now time.Duration, holder *path) {
	r.inFlightCount--
	if r.phase != phaseRefused {
		r.phase = phaseHeld
		r.holder, r.holdTime = holder, now
	}
}

// recordRefusal takes the report that shore could not verify the block's shared chunks.
func (r *repairState) recordRefusal() {
	r.phase, r.holder = phaseRefused, nil
	r.hasFailed = true
}

// recordLoss takes the loss of a packet with the block.
func (r *repairState) recordLoss() {
	r.inFlightCount--
	if r.phase == phaseInFlight && r.inFlightCount == 0 {
		r.phase, r.hasFailed = phaseLost, true
	}
}

// needsRetransmission reports whether every transmission was lost or has failed to commit, or,
// for an urgent block, has gone unacknowledged for too long.
func (r *repairState) needsRetransmission(now time.Duration, active *uplink) bool {
	switch {
	case r.phase == phaseLost || r.phase == phaseRefused:
		return true
	case r.phase == phaseInFlight:
		return r.isUrgent && (r.carrier.isBypassed || now-r.sendTime > r.carrier.primary.getMaxRoundTrip()+urgentMargin)
	case r.inFlightCount > 0:
		return false
	case r.holder.uplink != active || active.isBypassed:
		// The commit may have to be reported over another link than the arrival was.
		return now-r.holdTime > outageTimeout+link.CommitTimeout
	case !r.holder.isCommitting(now) && active.primary.isHealthy(now):
		return now-r.holdTime > handoverTimeout
	}
	timeout := link.CommitTimeout << min(r.timeoutCount, maxCommitBackoff)
	if replica := r.holder.replica; r.holder.isCommitting(now) &&
		(replica.IsLate || replica.Level > 0 && !r.isUrgent || replica.Level > link.StageDecimateLow.GetStart()) {
		// The block waits for CPU time, which a repetition would only take from it.
		timeout = link.CommitTimeout << maxCommitBackoff
	}
	if active.getAckMode(now, r.holder) >= link.AckRelaxed {
		// The commit is reported only in answer to a later packet.
		timeout += max(active.ackSlack, link.CommitTimeout)
	}
	return now-r.holdTime > timeout
}

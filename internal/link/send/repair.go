package send

import (
	"time"

	"twinsync.example/twinsync/internal/link"
)

const (
	// The commit timeout doubles with each attempt, up to maxCommitBackoff times.
	maxCommitBackoff = 2
	// handoverTimeout replaces commitTimeout if the holder has failed and another replica has not.
	handoverTimeout = 200 * time.Millisecond
	// replicaBackoff is how long a replica that did not commit a block is avoided.
	replicaBackoff = 2 * time.Second
	// urgentMargin, beyond a round trip, is how long an urgent block waits for an acknowledgement. It
	// covers one ackInterval, jitter and the sending of a packet, but no lost acknowledgement.
	urgentMargin = link.AckInterval + 60*time.Millisecond
	// repairOverhead is what batching, the wait for an acknowledgement and the commit add to a repair.
	repairOverhead = link.AckInterval + 70*time.Millisecond
)

// repairState decides when an uncommitted block is sent again.
type repairState struct {
	// isUrgent marks a Control or High block, which cannot wait for proof of its loss.
	isUrgent bool
	isSlice  bool
	// sendTime is that of the first transmission or the latest retransmission.
	sendTime time.Duration
	// inFlightCount counts the packets with the block that are neither received nor lost.
	inFlightCount int
	// copyCount of the copyLimit copies of that transmission are sent.
	copyCount, copyLimit int
	hasSpareCopy         bool
	// holder is the path that last reported the block received, at holdTime. It is nil after a
	// retransmission.
	holder       *path
	holdTime     time.Duration
	timeoutCount int
}

// needsRetransmission reports whether every transmission was lost or has failed to commit, or,
// for an urgent block, has gone unacknowledged for too long.
func (r *repairState) needsRetransmission(now time.Duration, primary *path) bool {
	if r.inFlightCount > 0 {
		return r.isUrgent && r.holder == nil && now-r.sendTime > primary.roundTrip+urgentMargin
	}
	if r.holder == nil {
		return true
	}
	if !r.holder.isHealthy(now) && primary.isHealthy(now) {
		return now-r.holdTime > handoverTimeout
	}
	return now-r.holdTime > link.CommitTimeout<<min(r.timeoutCount, maxCommitBackoff)
}

// recordTransmission starts a transmission that copyLimit copies follow.
func (r *repairState) recordTransmission(now time.Duration, copyLimit int) {
	r.sendTime = now
	r.copyCount = 0
	r.copyLimit = copyLimit
	if r.holder != nil {
		// A slice is not committed while another is missing, which is no fault of its holder.
		if !r.isSlice {
			r.holder.backoffUntil = now + replicaBackoff
		}
		r.holder = nil
		r.timeoutCount++
	}
}

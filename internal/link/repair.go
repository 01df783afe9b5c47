package link

import "time"

const (
	// commitTimeout is how long a replica may hold a block before it is sent again. It exceeds an
	// election, and doubles with each attempt up to maxCommitBackoff times.
	commitTimeout    = 800 * time.Millisecond
	maxCommitBackoff = 2
	// handoverTimeout replaces commitTimeout if the holder has failed and another replica has not.
	handoverTimeout = 200 * time.Millisecond
	// suspicionPeriod is how long a replica that did not commit a block is avoided.
	suspicionPeriod = 2 * time.Second
	// From heavyLossRate on, a retransmitted High block is always copied: a second loss would break
	// the lag limit, and retransmissions are few.
	heavyLossRate = 0.025
	// copyExpiry drops a copy that has waited so long that a retransmission would be as fast.
	copyExpiry = 400 * time.Millisecond
)

// MaxCopyCount limits Policy.CopyCount.
const MaxCopyCount = 2

// copyDelays holds the time from a block's first transmission to each copy. The first lets the
// original commit, so that the copy is not logged; the second outlasts a long loss burst.
var copyDelays = [MaxCopyCount]time.Duration{50 * time.Millisecond, 120 * time.Millisecond}

// repairState decides when an uncommitted block is sent again.
type repairState struct {
	// sendTime is that of the first transmission or the latest retransmission.
	sendTime time.Duration
	// inFlightCount counts the packets with the block that are neither received nor lost.
	inFlightCount int
	// copyCount of the copyLimit copies of that transmission are sent.
	copyCount, copyLimit int
	// holder is the path that last reported the block received, at holdTime. It is nil after a
	// retransmission.
	holder       *path
	holdTime     time.Duration
	timeoutCount int
}

// needsRetransmission reports whether every transmission was lost or has failed to commit.
func (r *repairState) needsRetransmission(now time.Duration, primary *path) bool {
	if r.inFlightCount > 0 {
		return false
	}
	if r.holder == nil {
		return true
	}
	if !r.holder.isHealthy(now) && primary.isHealthy(now) {
		return now-r.holdTime > handoverTimeout
	}
	return now-r.holdTime > commitTimeout<<min(r.timeoutCount, maxCommitBackoff)
}

// recordTransmission starts a transmission that copyLimit copies follow.
func (r *repairState) recordTransmission(now time.Duration, copyLimit int) {
	r.sendTime, r.copyCount, r.copyLimit = now, 0, copyLimit
	if r.holder != nil {
		r.holder.suspectUntil = now + suspicionPeriod
		r.holder = nil
		r.timeoutCount++
	}
}

func (r *repairState) needsCopy(now time.Duration) bool {
	age := now - r.sendTime
	return r.copyCount < r.copyLimit && age >= copyDelays[r.copyCount] && age < copyExpiry
}

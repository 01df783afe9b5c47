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
	// copyExpiry drops a copy that has waited so long that a retransmission would be as fast.
	copyExpiry = 400 * time.Millisecond
)

// MaxCopyCount limits Policy.CopyCount.
const MaxCopyCount = 2

// copyDelays holds the time from a block's first transmission to each copy. The first lets the
// original commit, so that the copy is not logged; the second outlasts a long loss burst.
var copyDelays = [MaxCopyCount]time.Duration{40 * time.Millisecond, 120 * time.Millisecond}

// repairState decides when an uncommitted block is sent again.
type repairState struct {
	firstSendTime time.Duration
	// inFlightCount counts the packets with the block that are neither received nor lost.
	inFlightCount int
	copyCount     int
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

func (r *repairState) recordRetransmission(now time.Duration) {
	if r.holder != nil {
		r.holder.suspectUntil = now + suspicionPeriod
		r.holder = nil
		r.timeoutCount++
	}
}

func (r *repairState) needsCopy(now time.Duration, copyCount int) bool {
	age := now - r.firstSendTime
	return r.copyCount < copyCount && age >= copyDelays[r.copyCount] && age < copyExpiry
}

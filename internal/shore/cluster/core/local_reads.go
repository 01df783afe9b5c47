package core

import (
	"fmt"
	"time"
)

// MayReadLocally reports whether site's replica may answer without a barrier a client that presents a position which
// the replica has verified. It has verified its disk, follows a leader, and is at most maxApplyLagMs behind.
func (n *Node) MayReadLocally(now time.Duration, site string) bool {
	n.now = now
	r := n.findReplica(site)
	return n.err == nil && r != nil && r.mayReadLocally()
}

func (r *replica) mayReadLocally() bool { return r.isReady() && r.hasRedundancy() && !r.isDiskSlow() }

// CheckLastState returns nil if site's state machine may be shown as unverified: it has been up to date since the
// process started, and no peer contradicts it. That needs no quorum. Otherwise it returns an ErrUnavailable.
func (n *Node) CheckLastState(now time.Duration, site string) error {
	r, err := n.getReplica(now, site)
	if err != nil {
		return err
	}
	hasCurrentState := r.verifier.hasCaughtUp && r.recovery.state == recovered && r.applier.hasAgreedState() &&
		!r.applier.isSuspended && r.applier.era == n.clock.GetEra() && len(r.verifier.listDissentingPeers()) == 0
	if hasCurrentState {
		return nil
	}
	return fmt.Errorf("%w: site %s on %s has no state that is known to have been current: %s",
		ErrUnavailable, site, n.options.Name, statusExplainer{r}.explainUnready())
}

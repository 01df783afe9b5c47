package clustertime

import (
	"cmp"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// Shore cannot tell a long downtime from wall clocks that are ahead, and cluster time never returns from the latter. A
// gateway that has kept running has measured the downtime, so a start that would jump far waits for one.
const (
	// maxUnwitnessedJump is how far a start may move cluster time beyond the stored time, or a gateway's.
	maxUnwitnessedJump = 30 * time.Second
	// startWitnessTimeout ends the wait for a gateway. A node that gateways contradict waits half as long for one that
	// agrees, so it begins the era before a peer that hears none.
	startWitnessTimeout = 10 * time.Second
	// confirmationDelay separates the two reports that confirm an era. A single one can be a delayed report of the
	// previous era's time.
	confirmationDelay = 5 * time.Second
)

// startWitness holds the latest of the times that gateways have stated, so that one slow gateway does not decide.
type startWitness struct {
	isExpected, isHeard bool
	// offsetMs is that time minus monotonic time.
	offsetMs int64
	// waited is how long the wall clocks alone could have decided.
	waited time.Duration
	// agreedAt is when a report first agreed with the time of agreedEra.
	agreedAt  time.Duration
	agreedEra clock.Era
	// nodeCount is the number of nodes that can have a stored time.
	nodeCount int
}

// ExpectGatewayTimes makes a start from the wall clocks wait for ObserveGatewayTime.
func (c *Clock) ExpectGatewayTimes() { c.witness.isExpected = true }

// SetNodeCount takes the number of nodes in the topology.
func (c *Clock) SetNodeCount(nodeCount int) { c.witness.nodeCount = nodeCount }

// ObserveGatewayTime takes the cluster time that a gateway has carried forward, and that its wall clock confirms.
// An era that such reports confirm did not start behind, so its stepPeriod ends.
func (c *Clock) ObserveGatewayTime(now time.Duration, timeMs int64) {
	w := &c.witness
	if offsetMs := timeMs - now.Milliseconds(); !w.isHeard || offsetMs > w.offsetMs {
		w.isHeard, w.offsetMs = true, offsetMs
	}
	switch {
	case !c.IsSynchronized() || getDistance(timeMs, c.GetTimeMs(now)) > clock.MaxSkew.Milliseconds()/2:
	case w.agreedEra != c.era:
		w.agreedAt, w.agreedEra = now, c.era
	case now-w.agreedAt >= confirmationDelay:
		c.step.deadline = min(c.step.deadline, now)
	}
}

// confirmsTime reports whether the gateways' time at now is within clock.MaxSkew of timeMs.
func (w *startWitness) confirmsTime(now time.Duration, timeMs int64) bool {
	return w.isHeard && getDistance(now.Milliseconds()+w.offsetMs, timeMs) <= clock.MaxSkew.Milliseconds()
}

// findFloorMs returns the stored time. A node without one uses the latest of its peers', which may be 0 too.
func (c *Clock) findFloorMs() (floorMs int64) {
	for _, peer := range c.peers {
		floorMs = max(floorMs, peer.Time.Milliseconds())
	}
	return cmp.Or(c.state.FloorMs, floorMs)
}

// chooseStartTime returns wallMs, or the gateways' time if that is far behind it. It returns false while it waits.
func (c *Clock) chooseStartTime(now time.Duration, wallMs int64) (timeMs int64, isDecided bool) {
	w := &c.witness
	witnessMs, jumpMs := now.Milliseconds()+w.offsetMs, maxUnwitnessedJump.Milliseconds()
	floorMs := c.findFloorMs()
	isNewDeployment := floorMs == 0 && !w.isHeard && len(c.peers)+1 >= w.nodeCount
	switch {
	case !w.isExpected || isNewDeployment || wallMs <= floorMs+jumpMs:
		return wallMs, true
	case !w.isHeard || witnessMs+jumpMs < floorMs:
		return wallMs, w.waited >= startWitnessTimeout
	case wallMs <= witnessMs+jumpMs:
		return wallMs, true
	}
	return witnessMs, w.waited >= startWitnessTimeout/2
}

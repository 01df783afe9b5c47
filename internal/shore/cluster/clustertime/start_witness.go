package clustertime

import "time"

// Shore cannot tell a long downtime from wall clocks that are ahead, and cluster time never returns from the latter. A
// gateway that has kept running has measured the downtime, so a start that would jump far waits for one.
const (
	// maxUnwitnessedJump is how far a start may move cluster time beyond the stored time, or a gateway's.
	maxUnwitnessedJump = 30 * time.Second
	// startWitnessTimeout ends the wait for a gateway. A node that gateways contradict waits half as long for one that
	// agrees, so it begins the era before a peer that hears none.
	startWitnessTimeout = 10 * time.Second
)

// startWitness holds the latest of the times that gateways have stated, so that one slow gateway does not decide.
type startWitness struct {
	isExpected, isHeard bool
	// offsetMs is that time minus monotonic time.
	offsetMs int64
	// waited is how long the wall clocks alone could have decided.
	waited time.Duration
}

// ExpectGatewayTimes makes a start from the wall clocks wait for ObserveGatewayTime.
func (c *Clock) ExpectGatewayTimes() { c.witness.isExpected = true }

// ObserveGatewayTime takes the cluster time that a gateway has carried forward, and that its wall clock confirms.
func (c *Clock) ObserveGatewayTime(now time.Duration, timeMs int64) {
	if offsetMs := timeMs - now.Milliseconds(); !c.witness.isHeard || offsetMs > c.witness.offsetMs {
		c.witness.isHeard, c.witness.offsetMs = true, offsetMs
	}
}

// chooseStartTime returns wallMs, or the gateways' time if that is far behind it. It returns false while it waits.
func (c *Clock) chooseStartTime(now time.Duration, wallMs int64) (timeMs int64, isDecided bool) {
	w := &c.witness
	witnessMs, jumpMs := now.Milliseconds()+w.offsetMs, maxUnwitnessedJump.Milliseconds()
	switch {
	case !w.isExpected || c.state.FloorMs == 0 || wallMs <= c.state.FloorMs+jumpMs:
		return wallMs, true
	case !w.isHeard || witnessMs+jumpMs < c.state.FloorMs:
		return wallMs, w.waited >= startWitnessTimeout
	case wallMs <= witnessMs+jumpMs:
		return wallMs, true
	}
	return witnessMs, w.waited >= startWitnessTimeout/2
}

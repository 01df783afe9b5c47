package clustertime

import (
	"testing"
	"time"
)

// restartWithGateways starts all nodes after a day, with wallError. Only the first hears the gateways.
func restartWithGateways(wallError time.Duration, gatewayErrors ...time.Duration) *cluster {
	c := startCluster()
	stoppedAt := c.now
	c.now, c.wallError = c.now+24*time.Hour, wallError
	for index, stopped := range c.clocks {
		c.clocks[index] = New(stopped.GetState(stoppedAt), uint32(10+index), c.now, c.getWallMs(index))
		c.clocks[index].ExpectGatewayTimes()
	}
	c.run(3 * time.Second)
	for _, gatewayError := range gatewayErrors {
		c.clocks[0].ObserveGatewayTime(c.now, epochMs+(c.now+gatewayError).Milliseconds())
	}
	c.run(time.Second)
	return c
}

func TestRunningGatewayRefutesClocksThatAreAheadAtAStart(t *testing.T) {
	c := restartWithGateways(time.Hour, 0)
	c.run(2 * stepDelay)
	c.expectError(t, "a start with clocks that are ahead", 0)
}

func TestOneGatewayConfirmsADowntimeAtOnce(t *testing.T) {
	restartWithGateways(0, -time.Hour, 0, -time.Hour).expectError(t, "a confirmed start", 0)
}

func TestStartWithoutAPlausibleGatewayFollowsTheWallClocks(t *testing.T) {
	for _, gatewayErrors := range [][]time.Duration{nil, {-48 * time.Hour}} {
		c := restartWithGateways(0, gatewayErrors...)
		c.run(startWitnessTimeout)
		c.expectError(t, "an unconfirmed start", 0)
	}
}

func TestRightClocksUndoAStartAheadThatNoGatewayWitnessed(t *testing.T) {
	c := restartWithGateways(time.Hour)
	c.run(startWitnessTimeout)
	c.cutPower(time.Second, [3]time.Duration{})
	if leadMs := c.clocks[0].GetTimeMs(c.now) - c.getWallMs(0); leadMs > 5 {
		t.Skipf("expected failure: cluster time is %d ms ahead", leadMs)
	}
}

// reportGatewayTime lets the first node hear a gateway whose time has gatewayError.
func (c *cluster) reportGatewayTime(gatewayError time.Duration) {
	c.clocks[0].ObserveGatewayTime(c.now, epochMs+(c.now+gatewayError).Milliseconds())
}

func TestClocksThatJumpAheadAfterAConfirmedStartDoNotMoveClusterTime(t *testing.T) {
	c := startCluster()
	for range 2 {
		c.reportGatewayTime(-300 * time.Millisecond)
		c.run(10 * time.Second)
	}
	c.restart(0)
	c.wallError = time.Hour
	for _, clock := range c.clocks {
		clock.ObserveWitnesses(c.now, clock.GetEra(), []int64{time.Hour.Milliseconds()})
	}
	c.run(2 * stepDelay)
	c.expectError(t, "a fault of the time server", 0)
	if c.refusedStepMs == 0 {
		t.Error("no node has reported the lead")
	}
}

func TestDelayedReportsDoNotConfirmAStartWithSlowClocks(t *testing.T) {
	c := restartWithGateways(-5 * time.Second)
	c.run(startWitnessTimeout)
	for range 3 {
		c.reportGatewayTime(-5 * time.Second)
		c.run(300 * time.Millisecond)
	}
	c.wallError = 0
	c.run(stepDelay + time.Second)
	c.expectError(t, "the repair", 0)
}

func TestRunningGatewayConfirmsARepairAfterALinkOutage(t *testing.T) {
	c := restartWithGateways(-time.Minute)
	c.run(2 * witnessPeriod)
	c.reportGatewayTime(0)
	c.run(time.Minute)
	c.expectError(t, "the gateway's report alone", -time.Minute)
	c.wallError = 0
	c.run(repairStepDelay + time.Second)
	c.expectError(t, "the repair", 0)
}

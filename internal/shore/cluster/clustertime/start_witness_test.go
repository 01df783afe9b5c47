package clustertime

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/testutil/expect"
)

// restartWithGateways starts all nodes after a day, with wallError. Only the first hears the gateways.
func restartWithGateways(wallError time.Duration, gatewayErrors ...time.Duration) *cluster {
	return restartWithEmptyDisks(0, wallError, gatewayErrors...)
}

// restartWithEmptyDisks is restartWithGateways after the last emptyCount nodes have lost their stored time.
func restartWithEmptyDisks(emptyCount int, wallError time.Duration, gatewayErrors ...time.Duration) *cluster {
	c := startCluster()
	stoppedAt := c.now
	c.now, c.wallError = c.now+24*time.Hour, wallError
	for index, stopped := range c.clocks {
		var state State
		if index < len(c.clocks)-emptyCount {
			state = stopped.GetState(stoppedAt)
		}
		c.clocks[index] = New(state, uint32(10+index), c.now, c.getWallMs(index))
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

func TestEmptyNodesWaitForTheGatewayLikeTheirPeers(t *testing.T) {
	for _, emptyCount := range []int{1, 2} {
		c := restartWithEmptyDisks(emptyCount, time.Hour, 0)
		c.run(2 * stepDelay)
		c.expectError(t, "a start with clocks that are ahead", 0)
	}
}

// startEmptyNodes starts three of nodeCount nodes without a stored time, with clocks that are an hour ahead.
func startEmptyNodes(nodeCount int) *cluster {
	c := &cluster{wallError: time.Hour}
	for index := range c.clocks {
		c.clocks[index] = New(State{}, uint32(1+index), c.now, c.getWallMs(index))
		c.clocks[index].ExpectGatewayTimes()
		c.clocks[index].SetNodeCount(nodeCount)
	}
	c.run(time.Second)
	return c
}

func TestNewDeploymentWaitsForNoGateway(t *testing.T) {
	startEmptyNodes(3).expectError(t, "the first start", time.Hour)
}

func TestEmptyNodesWaitForTheGatewayWhileAPeerIsUnheard(t *testing.T) {
	c := startEmptyNodes(6)
	c.reportGatewayTime(0)
	c.run(2 * stepDelay)
	c.expectError(t, "a start of the new nodes before the old ones", 0)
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
	leadMs := c.clocks[0].GetTimeMs(c.now) - c.getWallMs(0)
	expect.Failure(t, leadMs > 5, "cluster time is %d ms ahead", leadMs)
}

func TestStopForTheDurationOfTheLeadUndoesAStartAhead(t *testing.T) {
	c := restartWithGateways(time.Hour)
	c.run(startWitnessTimeout)
	c.cutPower(time.Hour, [3]time.Duration{})
	c.expectError(t, "a stop of all nodes for an hour", 0)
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

func TestWitnessOfARepairSurvivesARollingRestart(t *testing.T) {
	for name, observe := range map[string]func(*cluster){
		"gateway": func(c *cluster) { c.reportGatewayTime(0) },
		"device": func(c *cluster) {
			c.clocks[0].ObserveWitnesses(c.now, c.clocks[0].GetEra(), []int64{time.Minute.Milliseconds()})
		},
	} {
		for correction, expected := range map[time.Duration]time.Duration{time.Minute: 0, time.Hour: -time.Minute} {
			c := restartWithGateways(-time.Minute)
			c.run(startWitnessTimeout)
			observe(c)
			for _, index := range []int{2, 1, 0} {
				c.extraErrors[index] = correction
				c.restart(index)
			}
			c.run(repairStepDelay + time.Second)
			c.expectError(t, "a correction by "+correction.String()+" with a "+name, expected)
		}
	}
}

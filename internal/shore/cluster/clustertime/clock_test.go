package clustertime

import (
	"fmt"
	"maps"
	"testing"
	"time"
)

const (
	epochMs      = 1_800_000_000_000
	tickInterval = 100 * time.Millisecond
)

// cluster is three clocks whose messages take no time, and whose wall clocks share wallError.
type cluster struct {
	clocks    [3]*Clock
	now       time.Duration
	wallError time.Duration
	// extraErrors holds each wall clock's own error.
	extraErrors [3]time.Duration
	startCount  uint32
	// refusedStepMs is the last step that a clock has refused.
	refusedStepMs int64
}

func (c *cluster) getWallMs(index int) int64 {
	return epochMs + (c.now + c.wallError + c.extraErrors[index]).Milliseconds()
}

// restart replaces the clocks at indexes with new ones that have their stored state.
func (c *cluster) restart(indexes ...int) {
	for _, index := range indexes {
		var state State
		if c.clocks[index] != nil {
			state = c.clocks[index].GetState(c.now)
		}
		c.startCount++
		c.clocks[index] = New(state, c.startCount, c.now, c.getWallMs(index))
	}
	c.run(time.Second)
}

// cutPower stops all nodes for downtime, and starts them with the given errors of their wall clocks.
func (c *cluster) cutPower(downtime time.Duration, wallErrors [3]time.Duration) {
	for index, clock := range c.clocks {
		c.clocks[index] = New(clock.GetState(c.now), 0, c.now, 0)
	}
	c.now += downtime
	c.wallError, c.extraErrors = 0, wallErrors
	c.restart(0, 1, 2)
}

func (c *cluster) run(duration time.Duration) {
	names := [...]string{"a", "b", "c"}
	for end := c.now + duration; c.now < end; {
		c.now += tickInterval
		for index, clock := range c.clocks {
			if lead := clock.Tick(c.now, c.getWallMs(index)); lead.Ms != 0 && !lead.IsFollowed {
				c.refusedStepMs = lead.Ms
			}
			for peerIndex, peer := range c.clocks {
				if peer != clock {
					peer.Observe(c.now, names[index], clock.GetReading(c.now, names[peerIndex]))
				}
			}
		}
	}
}

func (c *cluster) expectError(t *testing.T, event string, expected time.Duration) {
	t.Helper()
	for index, clock := range c.clocks {
		actual := time.Duration(clock.GetTimeMs(c.now)-epochMs)*time.Millisecond - c.now
		if (actual - expected).Abs() > 5*time.Millisecond {
			t.Fatalf("after %s, clock %d is %v ahead of true time, expected %v", event, index, actual, expected)
		}
	}
}

func TestFaultyTimeServerDoesNotMoveClusterTime(t *testing.T) {
	for _, wallError := range []time.Duration{3 * time.Second, 10 * 365 * 24 * time.Hour} {
		t.Run(fmt.Sprint(wallError), func(t *testing.T) {
			var c cluster
			c.restart(0, 1, 2)
			c.run(stepPeriod)
			c.wallError = wallError
			c.run(time.Hour)
			c.expectError(t, "an hour of wrong clocks", 0)
			actual := time.Duration(c.refusedStepMs) * time.Millisecond
			if (actual - wallError).Abs() > 5*time.Millisecond {
				t.Errorf("the reported lead is %v, expected %v", actual, wallError)
			}
			for index := range c.clocks {
				c.restart(index)
			}
			c.run(2 * stepDelay)
			c.expectError(t, "a rolling restart", 0)
			c.wallError = 0
			c.restart(0, 1, 2)
			c.expectError(t, "the repair and a restart of all nodes", 0)
		})
	}
}

func TestClusterThatStartsWithSlowClocksCatchesUp(t *testing.T) {
	early := cluster{wallError: -time.Hour}
	early.restart(0, 1, 2)
	early.run(stepPeriod / 2)
	early.wallError = 0
	early.run(stepDelay + time.Second)
	early.expectError(t, "an early correction", 0)

	late := cluster{wallError: -time.Hour}
	late.restart(0, 1, 2)
	late.run(stepPeriod)
	late.wallError = 0
	late.run(2 * stepDelay)
	late.expectError(t, "a late correction", -time.Hour)
	late.restart(0, 1, 2)
	late.expectError(t, "a restart of all nodes", 0)
}

func TestDeviceThatWasAheadSinceTheStartConfirmsARepair(t *testing.T) {
	for _, test := range []struct {
		name          string
		reportDelay   time.Duration
		leadMs        int64
		expectedError time.Duration
	}{
		{"the repair's lead", 2 * time.Second, 5000, 0},
		{"another lead", 2 * time.Second, 60_000, -5 * time.Second},
		{"a report long after the start", witnessPeriod, 5000, -5 * time.Second},
	} {
		c := cluster{wallError: -5 * time.Second}
		c.restart(0, 1, 2)
		c.run(test.reportDelay)
		for _, clock := range c.clocks {
			clock.ObserveWitnesses(c.now, clock.GetEra(), []int64{0, test.leadMs})
		}
		c.run(2 * witnessPeriod)
		c.expectError(t, test.name+" alone", -5*time.Second)
		c.wallError = 0
		c.run(repairStepDelay + time.Second)
		c.expectError(t, "a repair and "+test.name, test.expectedError)
		if isWarned := c.refusedStepMs != 0; isWarned != (test.expectedError != 0) {
			t.Errorf("with %s, the refused step is %d ms", test.name, c.refusedStepMs)
		}
	}
}

func startCluster() *cluster {
	c := &cluster{}
	c.restart(0, 1, 2)
	c.run(10 * time.Second)
	return c
}

func TestClocksThatWereBehindBeforeAPowerLossLeaveNoLead(t *testing.T) {
	c := startCluster()
	c.wallError = -time.Minute
	c.run(10 * time.Second)
	c.cutPower(5*time.Second, [3]time.Duration{})
	c.expectError(t, "a start with corrected clocks", 0)
}

func TestStoredTimeRefutesClocksThatAreBehindIt(t *testing.T) {
	c := startCluster()
	c.cutPower(20*time.Second, [3]time.Duration{-time.Minute, 0, -time.Minute})
	c.expectError(t, "a start with two refuted clocks", 0)

	c.cutPower(20*time.Second, [3]time.Duration{-time.Minute, -time.Minute, -time.Minute})
	c.extraErrors = [3]time.Duration{}
	c.run(4 * time.Second)
	c.expectError(t, "the repair of three refuted clocks", 0)
}

func TestUnconfirmedStoredTimeRefutesNoClock(t *testing.T) {
	c := cluster{wallError: time.Hour}
	c.restart(0, 1, 2)
	c.wallError = 0
	c.run(time.Second)
	c.cutPower(0, [3]time.Duration{0, 0, 1000 * time.Hour})
	if leadMs := c.clocks[0].GetTimeMs(c.now) - c.getWallMs(0); leadMs > time.Hour.Milliseconds() {
		t.Errorf("cluster time is %d ms ahead, expected at most the hour from before the start", leadMs)
	}
}

func TestOnlyAStartOfAllNodesBeginsAnEra(t *testing.T) {
	c := startCluster()
	first := c.clocks[0].GetEra()
	for index := range c.clocks {
		c.restart(index)
	}
	if era := c.clocks[0].GetEra(); era != first {
		t.Errorf("a rolling restart changed the era from %d to %d", first, era)
	}
	c.cutPower(0, [3]time.Duration{})
	for _, clock := range c.clocks {
		if era := clock.GetEra(); era == first || era != c.clocks[0].GetEra() {
			t.Errorf("the era is %d, expected one new era after %d on all nodes", era, first)
		}
	}
}

// Ages are differences within an era, so a node must not claim the era of a step that it knows only in part.
func TestNodeThatMissesAStepStaysInTheEraBeforeIt(t *testing.T) {
	c := cluster{wallError: -time.Minute}
	c.restart(0, 1, 2)
	paused, oldEra := *c.clocks[0], c.clocks[0].GetEra()
	paused.peers = maps.Clone(paused.peers)
	c.wallError = 0
	c.run(stepDelay + time.Second)
	c.expectError(t, "the step", 0)
	if newEra := c.clocks[1].GetEra(); newEra <= oldEra || newEra != c.clocks[2].GetEra() {
		t.Fatalf("the eras after the step are %d and %d, expected one above %d", newEra, c.clocks[2].GetEra(), oldEra)
	}

	delayed := c.clocks[1].GetReading(c.now, "a")
	c.run(time.Second)
	paused.Observe(c.now, "b", delayed)
	if paused.GetEra() != oldEra {
		t.Fatalf("a message that is 1 s old moved the node to era %d, expected %d", paused.GetEra(), oldEra)
	}
	c.clocks[0] = &paused
	c.run(tickInterval)
	c.expectError(t, "a recent message", 0)
	if paused.GetEra() != c.clocks[1].GetEra() {
		t.Errorf("the era after a recent message is %d, expected %d", paused.GetEra(), c.clocks[1].GetEra())
	}
}

func TestStepAfterARepairSurvivesARollingRestart(t *testing.T) {
	c := startCluster()
	c.cutPower(6*time.Second, [3]time.Duration{-time.Minute, -time.Minute, -time.Minute})
	for index := range c.clocks {
		c.restart(index)
	}
	c.extraErrors = [3]time.Duration{}
	c.run(4 * time.Second)
	c.expectError(t, "the repair", 0)
}

// After a restore, only one node has a stored time that refutes the clocks. Any node can begin the highest era.
func TestStepAfterARepairNeedsOnlyOneStoredTime(t *testing.T) {
	for restored := range 3 {
		c := startCluster()
		for index := range c.clocks {
			if index != restored {
				c.clocks[index] = New(State{}, 0, c.now, 0)
			}
		}
		c.cutPower(6*time.Second, [3]time.Duration{-time.Minute, -time.Minute, -time.Minute})
		c.extraErrors = [3]time.Duration{}
		c.run(4 * time.Second)
		c.expectError(t, fmt.Sprint("the repair with a stored time on node ", restored), 0)
	}
}

package clustertime

import (
	"fmt"
	"testing"
	"time"
)

const (
	epochMs      = 1_800_000_000_000
	tickInterval = 100 * time.Millisecond
)

// cluster is three clocks whose messages take no time, and whose wall clocks share one error.
type cluster struct {
	clocks    [3]*Clock
	now       time.Duration
	wallError time.Duration
	// refusedStepMs is the last step that a clock has refused.
	refusedStepMs int64
}

func (c *cluster) getWallMs() int64 { return epochMs + (c.now + c.wallError).Milliseconds() }

// restart replaces the clocks at indexes with new ones that have their stored state.
func (c *cluster) restart(indexes ...int) {
	for _, index := range indexes {
		var state State
		if c.clocks[index] != nil {
			state = c.clocks[index].GetState(c.now)
		}
		c.clocks[index] = New(state, c.now, c.getWallMs())
	}
	c.run(time.Second)
}

func (c *cluster) run(duration time.Duration) {
	names := [...]string{"a", "b", "c"}
	for end := c.now + duration; c.now < end; {
		c.now += tickInterval
		for index, clock := range c.clocks {
			if stepMs := clock.Tick(c.now, c.getWallMs()); stepMs != 0 {
				c.refusedStepMs = stepMs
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
		if actual := time.Duration(clock.GetTimeMs(c.now)-epochMs)*time.Millisecond - c.now; (actual - expected).Abs() > 5*time.Millisecond {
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
			if actual := time.Duration(c.refusedStepMs) * time.Millisecond; (actual - wallError).Abs() > 5*time.Millisecond {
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
	early.run(stepDelay + 2*errorWindow + time.Second)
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

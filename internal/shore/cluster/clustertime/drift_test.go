package clustertime

import (
	"fmt"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

// Ages are upper bounds only while cluster time stays within the drift margin of every monotonic clock.
func TestClusterTimeFollowsTheWallClocksWhileMonotonicClocksDrift(t *testing.T) {
	for _, ratesPPM := range [][3]time.Duration{
		{300, 0, -300}, {300, 300, 300}, {-300, -300, -300}, {-300, -300, 300},
	} {
		t.Run(fmt.Sprintf("%d", ratesPPM), func(t *testing.T) { runWithDrift(t, ratesPPM) })
	}
}

func runWithDrift(t *testing.T, ratesPPM [3]time.Duration) {
	const checkInterval = 10 * time.Second
	names := [...]string{"a", "b", "c"}
	var clocks [3]*Clock
	var previousMs [3]int64
	for index := range clocks {
		clocks[index] = New(State{}, uint32(1+index), 0, epochMs)
	}
	for trueTime := tickInterval; trueTime <= 3*time.Hour; trueTime += tickInterval {
		getNow := func(index int) time.Duration { return trueTime + trueTime/1e6*ratesPPM[index] }
		wallMs := epochMs + trueTime.Milliseconds()
		for index, node := range clocks {
			if lead := node.Tick(getNow(index), wallMs); lead != (Lead{}) {
				t.Fatalf("after %v, clock %d reports the lead %+v", trueTime, index, lead)
			}
			for _, peer := range []int{(index + 1) % 3, (index + 2) % 3} {
				clocks[peer].Observe(getNow(peer), names[index], node.GetReading(getNow(index), names[peer]))
			}
			if trueTime%checkInterval != 0 {
				continue
			}
			timeMs := node.GetTimeMs(getNow(index))
			rateErrorMs := getDistance(timeMs-previousMs[index], checkInterval.Milliseconds())
			if getDistance(timeMs, wallMs) > 5 ||
				previousMs[index] != 0 && rateErrorMs > clock.GetMaxSlew(checkInterval).Milliseconds() {
				t.Fatalf("after %v, clock %d is %d ms ahead, and has advanced by %d ms", trueTime, index, timeMs-wallMs,
					timeMs-previousMs[index])
			}
			previousMs[index] = timeMs
		}
	}
}

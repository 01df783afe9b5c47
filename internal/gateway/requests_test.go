package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/gateway/allocator"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/schema"
)

func TestP2LateTicksDoNotStarveTheLanes(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, linkemu.Conditions{RateKbps: 4000, DelayMs: 300}, 1, 600)
	// The pacer makes up for 30 ms of each tick, so the link still carries 1,200 kbps.
	s.tickInterval, s.sampleBits = 100*time.Millisecond, 2
	s.run(time.Minute)
	s.expectLag(schema.High, 1, 2*time.Second)
	s.expectLag(schema.Low, 1, 10*time.Second)
}

func TestLanesWithEqualDeadlinesAlternateBetweenPriorities(t *testing.T) {
	var r requester
	var lanes [4]lane
	for index := range lanes {
		lanes[index] = newLane(&r, schema.Normal+schema.Priority(index%2), &testHello)
		lanes[index].setState(laneWaiting)
	}
	schedule := allocator.Schedule{Interval: time.Second, MaxInterval: 9 * time.Second}
	for index := range lanes {
		next := r.findEarliestDeadline(time.Minute, &schedules{schedule, schedule, schedule},
			[]schema.Priority{schema.Normal, schema.Low})
		if next != &lanes[index] {
			t.Fatalf("request %d went to lane %d, expected %d", index, next.serial, lanes[index].serial)
		}
		next.setState(laneRequested)
		next.handleFrame(time.Minute, 0)
	}
}

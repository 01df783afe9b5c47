package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

// makeInput returns 100 devices with 10 channels per lane, 10 rows a second and 2 bits per sample.
// With headers they need about 8,400 bytes per second at the longest intervals.
func makeInput(capacity float64) *allocatorInput {
	input := &allocatorInput{capacity: capacity}
	for priority := range input.lanes {
		for range 100 {
			input.lanes[priority] = append(input.lanes[priority], &lane{channelCount: 10, topLevel: 2, byteCount: 25, rowCount: 10, seconds: 1})
		}
	}
	return input
}

func TestP5DegradationFollowsTheOrderOfPriority(t *testing.T) {
	stagesSeen := map[int]bool{}
	for capacity := 1000.0; capacity < 12_000; capacity += 100 {
		input, a := makeInput(capacity), newAllocator(schema.DefaultLagLimits(), false)
		input.backlog[schema.Low] = 4 * capacity
		a.allocate(0, input)
		// counts is in the order of degradation: each stage is complete before the next starts.
		var counts [2 * schema.PriorityCount]int
		for priority, lanes := range input.lanes {
			counts[2-priority], counts[5-priority] = countLanes(lanes)
		}
		lastStage := -1
		for stage, count := range counts {
			if count > 0 && stage > 0 && counts[stage-1] < 100 {
				t.Fatalf("capacity %v: stage %d began early: %v", capacity, stage, counts)
			} else if count > 0 {
				lastStage = stage
			}
		}
		stagesSeen[lastStage] = true
	}
	if len(stagesSeen) < 5 {
		t.Errorf("the capacities reached only stages %v", stagesSeen)
	}
}

func TestNoisyLaneIsWidenedAlone(t *testing.T) {
	input, a := makeInput(20_000), newAllocator(schema.DefaultLagLimits(), false)
	a.allocate(0, input)
	noisy := input.lanes[schema.Low][7]
	noisy.channelCount, noisy.byteCount, noisy.topLevel = 4000, 35_000, 7
	a.allocate(allocationInterval, input)
	for priority, lanes := range input.lanes {
		for _, item := range lanes {
			if isDegraded := item.level > 0 || item.isShed; isDegraded != (item == noisy) {
				t.Fatalf("a lane of priority %d with %v channels has level %d", priority, item.channelCount, item.level)
			}
		}
	}
}

func TestLeasesEndBeforeAnyWideningAndReturnAfterAHold(t *testing.T) {
	input, a := makeInput(11_000), newAllocator(schema.DefaultLagLimits(), false)
	if a.allocate(0, input); a.allowsLeases || a.isDegraded() {
		t.Fatalf("leases allowed: %v, degraded: %v; expected neither", a.allowsLeases, a.isDegraded())
	}
	input.capacity = 100_000
	now := time.Duration(0)
	for ; !a.allowsLeases && now < time.Minute; now += allocationInterval {
		a.allocate(now, input)
	}
	if now < leaseHold || now > 2*leaseHold {
		t.Errorf("leases returned after %v", now)
	}
}

func TestShedLaneIsTriedAgain(t *testing.T) {
	input, a := makeInput(20_000), newAllocator(schema.DefaultLagLimits(), false)
	noisy := input.lanes[schema.Low][7]
	noisy.byteCount, input.backlog[schema.Low] = 100_000, 200_000
	a.allocate(0, input)
	if !noisy.isShed {
		t.Fatal("a lane of five times the capacity was not shed")
	}
	input.backlog[schema.Low] = 0
	for now := allocationInterval; noisy.isShed; now += allocationInterval {
		for _, lanes := range input.lanes {
			for _, item := range lanes {
				item.frameTime = now
			}
		}
		if a.allocate(now, input); now > time.Minute {
			t.Fatal("the lane is still shed after a minute with spare capacity on the link")
		}
	}
}

func TestBatchRowsKeepsAnIntervalAndLeasesOnAnIdleLink(t *testing.T) {
	for batchRows, expected := range map[bool]time.Duration{false: 0, true: 200 * time.Millisecond} {
		a := newAllocator(schema.DefaultLagLimits(), batchRows)
		a.allocate(time.Minute, makeInput(1e6))
		if interval := a.current.intervals[schema.High]; interval != expected || !a.allowsLeases {
			t.Errorf("batchRows %v: interval = %v, leases allowed: %v", batchRows, interval, a.allowsLeases)
		}
	}
}

func TestP5HighIsShedLastAndResumedFirst(t *testing.T) {
	const capacity = 10_000
	input, a := makeInput(capacity), newAllocator(schema.DefaultLagLimits(), false)
	input.backlog[schema.High] = 5.5 * capacity
	a.allocate(0, input)
	if counts := a.shedCounts; counts[schema.High] == 0 || counts[schema.Normal] < 100 || counts[schema.Low] < 100 {
		t.Fatalf("shed counts = %v, expected some of High and all others", counts)
	}
	input.backlog = [schema.PriorityCount]float64{schema.Low: 30 * capacity}
	for now := allocationInterval; a.isHighShed(); now += allocationInterval {
		if a.allocate(now, input); now > 3*time.Second {
			t.Fatalf("%d High lanes are still shed, for the backlog of Low", a.shedCounts[schema.High])
		}
	}
	if counts := a.shedCounts; counts[schema.Normal] < 100 {
		t.Errorf("shed counts = %v, expected the others to wait for their backlog", counts)
	}
}

func TestHighIntervalLeavesTimeForOneRepair(t *testing.T) {
	const ms = time.Millisecond
	for repairTime, expected := range map[time.Duration]time.Duration{1170 * ms: 800 * ms, 1350 * ms: 600 * ms, 1900 * ms: 500 * ms} {
		input, a := makeInput(8000), newAllocator(schema.DefaultLagLimits(), false)
		input.repairTime = repairTime
		if a.allocate(0, input); a.current.intervals[schema.High] != expected {
			t.Errorf("repair time %v: interval = %v, expected %v", repairTime, a.current.intervals[schema.High], expected)
		}
	}
}

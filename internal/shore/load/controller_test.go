package load

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// testTwin models a twin whose gateways follow its level a second late. Its work is in shares of its capacity.
type testTwin struct {
	Controller
	highWork, otherWork, backfillWork float64
	// backfillShare falls at once, and doubles in 1.5 s, as at a gateway.
	backfillShare float64
	backlog       time.Duration
	// laneDelay is the further time until a lane follows a falling level.
	laneDelay time.Duration
	levels    []link.LoadLevel
}

// run returns the highest level and the longest backlog of the next duration.
func (w *testTwin) run(duration time.Duration) (maxLevel link.LoadLevel, maxBacklog time.Duration) {
	for range duration / Interval {
		w.levels = append(w.levels, w.GetLevel())
		level := w.levels[max(len(w.levels)-int(time.Second/Interval), 0)]
		level = max(level, w.levels[max(len(w.levels)-1-int(w.laneDelay/Interval), 0)])
		remaining := (1 - 0.8*level.GetProgress(link.StageDecimateNormal)) *
			(1 - level.GetProgress(link.StageShedNormal))
		w.backfillShare = min(max(1.05*w.backfillShare, 0.01), level.GetBackfillShare())
		work := w.highWork + w.otherWork*remaining + w.backfillWork*w.backfillShare
		pending := w.backlog + time.Duration(work*float64(Interval))
		w.backlog = max(pending-Interval, 0)
		w.Update(Sample{Occupancy: float64(pending-w.backlog) / float64(Interval), Delay: w.backlog})
		maxLevel, maxBacklog = max(maxLevel, w.GetLevel()), max(maxBacklog, w.backlog)
	}
	return maxLevel, maxBacklog
}

func TestLevelSettlesAtTheFirstStageThatEndsTheOverload(t *testing.T) {
	for _, item := range []struct {
		twin      testTwin
		nextStage link.LoadStage
	}{
		{testTwin{highWork: 0.2, otherWork: 0.6}, link.StageSlowBackfill},
		{testTwin{highWork: 0.1, otherWork: 0.4, backfillWork: 3}, link.StageDecimateLow},
		{testTwin{highWork: 0.2, otherWork: 0.75}, link.StageDecimateNormal},
		{testTwin{highWork: 0.4, otherWork: 1.6}, link.StageShedLow},
		{testTwin{highWork: 0.6, otherWork: 2.4}, link.LoadStageCount},
	} {
		w := item.twin
		w.run(2 * time.Minute)
		if level, backlog := w.run(5 * time.Minute); level > item.nextStage.GetStart() || backlog > 3*maxDelay {
			t.Errorf("%+v: the level reached %d, and the backlog %v", item, level, backlog)
		}
		w.highWork, w.otherWork, w.backfillWork = 0.05, 0.2, 0
		if w.run(30 * time.Second); w.GetLevel() != 0 {
			t.Errorf("%+v: the level is %d after the load has ended; expected 0", item, w.GetLevel())
		}
	}
}

func TestBurstOfEachScanDegradesNoLane(t *testing.T) {
	var c Controller
	for index := range 600 {
		var sample Sample
		if phase := index % 10; phase < 4 {
			sample = Sample{Occupancy: 1, Delay: time.Duration(phase) * Interval}
		}
		if c.Update(sample); c.GetLevel() > link.StageDecimateLow.GetStart() {
			t.Fatalf("the level is %d after %d samples", c.GetLevel(), index+1)
		}
	}
}

func TestLevelStopsOscillatingAlthoughLanesFollowItLate(t *testing.T) {
	w := testTwin{highWork: 0.05, otherWork: 1.6, laneDelay: 12 * time.Second}
	w.run(90 * time.Second)
	if _, backlog := w.run(10 * time.Minute); backlog > 3*maxDelay {
		t.Errorf("the backlog reached %v under a constant load", backlog)
	}
}

func TestBacklogThatMakesHighStaleShedsAtOnce(t *testing.T) {
	w := testTwin{highWork: 0.3, otherWork: 2.9}
	if w.run(15 * time.Second); w.backlog > maxDelay {
		t.Errorf("the backlog is %v after 15 s", w.backlog)
	}
}

// The twin is ready once its backlog has drained, so its level decides as soon as another replica stops.
func TestLevelDegradesNoLaneOnceAPausedTwinHasCaughtUp(t *testing.T) {
	w := testTwin{highWork: 0.05, otherWork: 0.15, backlog: 4 * time.Second}
	for w.backlog > 0 {
		w.run(Interval)
	}
	expect.Failure(t, w.GetLevel() > link.StageDecimateLow.GetStart(), "the level is %d", w.GetLevel())
}

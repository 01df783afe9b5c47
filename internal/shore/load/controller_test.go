package load

import (
	"slices"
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
	// queue has the work that is left of each Interval's entries, and appliedTime is the time that they follow.
	queue       []time.Duration
	appliedTime time.Duration
	speed       ApplySpeed
	// pauseEnd is the index in levels at which the entries of a pause have arrived.
	pauseEnd int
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
		w.queue = append(w.queue, time.Duration(work*float64(Interval)))
		w.applyQueue(pending - w.backlog)
		delay := min(w.backlog, time.Duration(len(w.levels)-w.pauseEnd)*Interval)
		w.Update(Sample{float64(pending-w.backlog) / float64(Interval), delay, w.speed.IsCatchingUp()})
		maxLevel, maxBacklog = max(maxLevel, w.GetLevel()), max(maxBacklog, w.backlog)
	}
	return maxLevel, maxBacklog
}

func (w *testTwin) applyQueue(work time.Duration) {
	for ; len(w.queue) > 0 && w.queue[0] <= work; w.queue = w.queue[1:] {
		work, w.appliedTime = work-w.queue[0], w.appliedTime+Interval
	}
	if len(w.queue) > 0 {
		w.queue[0] -= work
	}
	w.speed.Update(w.appliedTime.Milliseconds())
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
	for _, work := range []float64{0.2, 0.4, 0.6} {
		w := testTwin{highWork: work / 4, otherWork: work * 3 / 4}
		w.run(time.Second)
		for range 25 * time.Second / Interval {
			entryWork := time.Duration(work * float64(Interval))
			w.queue, w.backlog = append(w.queue, entryWork), w.backlog+entryWork
		}
		w.pauseEnd = len(w.levels)
		if level, _ := w.run(2 * time.Minute); level > link.StageDecimateLow.GetStart() || w.backlog > 0 {
			t.Errorf("with work %v, the level reached %d, and the backlog is %v", work, level, w.backlog)
		}
	}
}

func TestBackfillResumesSoonAfterAnOverloadThatDidNotThreatenHigh(t *testing.T) {
	w := testTwin{highWork: 0.2, otherWork: 0.9, laneDelay: 8 * time.Second}
	for range 60 {
		if _, backlog := w.run(5 * time.Second); backlog > minSlowdownDelay {
			t.Fatalf("the backlog reached %v after %d samples", backlog, len(w.levels))
		}
		relieved := w
		relieved.levels, relieved.queue = slices.Clone(w.levels), slices.Clone(w.queue)
		relieved.highWork, relieved.otherWork = 0.05, 0.2
		if relieved.run(20 * time.Second); relieved.GetLevel() != 0 {
			t.Fatalf("the level is %d 20 s after an overload of %d samples; expected 0",
				relieved.GetLevel(), len(w.levels))
		}
	}
}

func TestBackfillResumesSoonAfterAnOverloadThatThreatenedHigh(t *testing.T) {
	w := testTwin{highWork: 0.05, otherWork: 1.6, laneDelay: 8 * time.Second}
	w.run(50 * time.Second)
	w.otherWork = 0.2
	w.run(20 * time.Second)
	level := w.GetLevel()
	w.run(70 * time.Second)
	expect.Equal(t, "the level after 90 s", w.GetLevel(), 0)
	expect.Failure(t, level.GetBackfillShare() == 0, "the level is %d after 20 s", level)
}

func TestSteadyShortageMakesHighStaleOnlyAtItsOnset(t *testing.T) {
	w := testTwin{highWork: 0.05, otherWork: 2.3, laneDelay: 8 * time.Second}
	w.run(15 * time.Second)
	expect.Equal(t, "the backlog after the onset", w.backlog, 0)
	_, backlog := w.run(10 * time.Minute)
	expect.Failure(t, backlog > staleDelay, "the backlog reached %v", backlog)
}

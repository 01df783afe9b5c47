package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/link"
	"twinsync.example/twinsync/internal/schema"
)

const loadedDeviceCount = 60

func (s *testSite) setLoad(load link.Load) { s.shore.Loads = [...]link.Load{load, load, load} }

func (s *testSite) countDecimated() (counts [schema.PriorityCount]int) {
	for _, d := range s.devices {
		for priority, allocation := range d.heartbeat.Allocations {
			if allocation.Decimated {
				counts[priority]++
			}
		}
	}
	return counts
}

// measureBackfill returns the bytes per second of the next duration.
func (s *testSite) measureBackfill(duration time.Duration) float64 {
	s.backfillBytes = 0
	s.run(duration)
	return float64(s.backfillBytes) / duration.Seconds()
}

func TestShoreLoadDegradesLanesByPriorityAndWidensNone(t *testing.T) {
	t.Parallel()
	const all = loadedDeviceCount
	s := newTestSite(t, makeConditions(4000), 1, all)
	for _, item := range []struct {
		// The stages before nextStage are complete.
		nextStage       link.LoadStage
		decimated, shed [schema.PriorityCount]int
	}{
		{nextStage: link.StageDecimateLow},
		{nextStage: link.StageDecimateNormal, decimated: [...]int{0, 0, all}},
		{nextStage: link.StageShedLow, decimated: [...]int{0, all, all}},
		{link.StageShedNormal, [...]int{0, all, all}, [...]int{0, 0, all}},
		{link.LoadStageCount, [...]int{all, all, all}, [...]int{0, all, all}},
		{nextStage: link.StageShedLow, decimated: [...]int{0, all, all}},
		{nextStage: link.StageSlowBackfill},
	} {
		s.setLoad(link.Load{Level: item.nextStage.GetStart()})
		s.run(10 * time.Second)
		s.expectLag(schema.High, 1, 2*time.Second)
		s.resetMeasurements()
		s.run(20 * time.Second)
		s.expectLag(schema.Normal, 1, 10*time.Second)
		s.expectLag(schema.Low, 1, 10*time.Second)
		widened, shed := s.countDegraded()
		if widened != [3]int{} || shed != item.shed || s.countDecimated() != item.decimated || s.changeCount > 0 {
			t.Errorf("%+v: %v lanes are widened, %v decimated and %v shed, with %d further changes",
				item, widened, s.countDecimated(), shed, s.changeCount)
		}
	}
}

func TestLanesThatShoreLoadShedsTakeTurns(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, loadedDeviceCount)
	s.setLoad(link.Load{Level: link.StageShedLow.GetStart()/2 + link.StageShedNormal.GetStart()/2})
	statesByDevice := map[*testDevice]map[bool]bool{}
	for range 10 {
		s.run(5 * time.Second)
		for _, d := range s.devices {
			if statesByDevice[d] == nil {
				statesByDevice[d] = map[bool]bool{}
			}
			statesByDevice[d][d.heartbeat.Allocations[schema.Low].Shed] = true
		}
	}
	for d, states := range statesByDevice {
		if len(states) != 2 {
			t.Errorf("the low lane of %s had only Shed = %v; expected both states", d.name, states)
		}
	}
}

func TestOneLoadedReplicaDegradesLanesOnlyWhileTheSiteNeedsIt(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, loadedDeviceCount)
	s.shore.Loads[1].Level = link.StageShedLow.GetStart()
	s.run(2 * time.Minute)
	if result := s.cores[0].allocation; s.changeCount > 0 || !result.AllowsLeases ||
		result.Schedules[schema.High].Interval > 0 {
		t.Errorf("%d steps have changed, and the allocation is %+v, with two idle replicas", s.changeCount, result)
	}
	s.shore.Kill(s.now, 2)
	s.run(10 * time.Second)
	if counts := s.countDecimated(); counts != [...]int{0, loadedDeviceCount, loadedDeviceCount} {
		t.Errorf("%v lanes are decimated; expected those of normal and low, with one idle replica left", counts)
	}
}

func TestBackfillFollowsShoreLoadWithoutAFloor(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, loadedDeviceCount)
	s.backfillRowCount = 2500
	s.startBackfill()
	initialRate := s.measureBackfill(2 * time.Second)
	s.run(20 * time.Second)
	fullRate := s.measureBackfill(10 * time.Second)
	if initialRate > fullRate/4 {
		t.Errorf("backfill started with %.0f of %.0f B/s; expected at most a quarter", initialRate, fullRate)
	}
	late := link.Load{Level: link.StageShedLow.GetStart(), IsLate: true}
	slow, stopped := link.Load{Level: link.StageStopBackfill.GetStart()}, link.Load{Level: late.Level}
	for _, item := range []struct {
		loads              [3]link.Load
		minShare, maxShare float64
	}{
		{[...]link.Load{slow, {}, {}}, 0.01, 0.05},
		{[...]link.Load{{}, stopped, stopped}, 0, 0.005},
		// One replica may never catch up.
		{[...]link.Load{{}, {}, stopped}, 0.01, 0.03},
		{[...]link.Load{{}, {}, late}, 0.1, 0.3},
		{[3]link.Load{}, 0.9, 1.1},
	} {
		s.shore.Loads = item.loads
		s.run(20 * time.Second)
		if share := s.measureBackfill(20*time.Second) / fullRate; share < item.minShare || share > item.maxShare {
			t.Errorf("%+v: backfill has %.3f of its full rate", item, share)
		}
	}
}

func TestLateReplicasKeepTheLinkUpAndDisturbTheStandby(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(4000), 1, loadedDeviceCount, 0)
	s.setLoad(link.Load{Level: 1, IsLate: true})
	s.run(5 * time.Second)
	s.expectLag(schema.High, 1, 2*time.Second)
	if !s.cores[0].isLinkUp || !s.cores[1].sender.IsDisturbed(s.now) {
		t.Errorf("isLinkUp is %v, and the standby's IsDisturbed %v; expected true for both",
			s.cores[0].isLinkUp, s.cores[1].sender.IsDisturbed(s.now))
	}
}

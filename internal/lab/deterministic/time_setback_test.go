package deterministic

import (
	"slices"
	"testing"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// setbackRun restores, at 20 s, a backup of 5 s on twins whose clocks are a minute behind. Cluster time then resumes
// from the backup's. Meanwhile diskFault takes the disk of the first of two devices.
type setbackRun struct {
	diskFault string
	// These restart or pause their targets during the restore. Slow clocks are those of the twins.
	restartsGateways, restartsOtherDevice, wipesOtherDevice, hasSlowSiteClocks bool
	statesRestoreTime                                                          bool
	// extraS prolongs both the slow clocks and the run.
	extraS workload.Seconds
}

func (r setbackRun) run(t *testing.T) (Result, error) {
	getSeconds := func(seconds workload.Seconds) *workload.Seconds { return &seconds }
	events := []workload.Event{
		{AtS: 20, Action: workload.ActionRestore, Target: workload.TargetAllReplicas, AgeS: 15, ForS: getSeconds(4)},
		{AtS: 21, Action: r.diskFault, Target: "device:wtg0001", AgeS: 11, ForS: getSeconds(2)},
	}
	addEvent := func(isAdded bool, action, target string) {
		if isAdded {
			events = append(events, workload.Event{AtS: 21, Action: action, Target: target, ForS: getSeconds(1)})
		}
	}
	addEvent(r.restartsGateways, workload.ActionKill, workload.TargetGateway)
	addEvent(r.restartsGateways, workload.ActionKill, workload.TargetGateway)
	addEvent(r.restartsOtherDevice, workload.ActionKill, "device:wtg0002")
	addEvent(r.wipesOtherDevice, workload.ActionWipe, "device:wtg0002")
	slowTargets := []string{workload.TargetAllReplicas}
	if r.hasSlowSiteClocks {
		slowTargets = append(slowTargets, "devices:100")
	}
	for _, target := range slowTargets {
		events = append(events, workload.Event{
			AtS: 20.5, Action: workload.ActionClockStep, Target: target, OffsetS: -60,
			ForS: getSeconds(20 + r.extraS),
		})
	}
	slices.SortStableFunc(events, compareStarts)
	duration := 60 + r.extraS
	farm := expect.Must(workload.Open(workload.Options{Name: "normal", DeviceCount: 2, Duration: duration.Duration()}))
	return runStressed(t.Context(), Options{
		Workload:         farm,
		Scenario:         workload.Scenario{DurationS: duration, Link: linkemu.DefaultConditions(), Events: events},
		UsesDeviceClocks: true, StatesRestoreTime: r.statesRestoreTime,
	})
}

func TestP4HoldsWhenARestoreSetsTimeBackAndADiskIsLost(t *testing.T) {
	for name, witness := range map[string]setbackRun{
		"gateway":        {wipesOtherDevice: true, hasSlowSiteClocks: true},
		"running device": {restartsGateways: true, hasSlowSiteClocks: true},
		"other spool":    {restartsGateways: true, restartsOtherDevice: true, hasSlowSiteClocks: true},
		"wall clocks":    {restartsGateways: true, wipesOtherDevice: true},
		"operator": {
			restartsGateways: true, wipesOtherDevice: true, hasSlowSiteClocks: true, statesRestoreTime: true,
		},
	} {
		for _, witness.diskFault = range []string{workload.ActionWipe, workload.ActionRollback} {
			run := witness
			t.Run(name+"/"+run.diskFault, func(t *testing.T) {
				t.Parallel()
				_, err := run.run(t)
				expect.NoError(t, err)
			})
		}
	}
}

// Cluster time passes the time that the site had reached while the clocks are still slow.
func TestRowsAreLiveAgainOnceTheirTimesPassTheAsOfFloor(t *testing.T) {
	t.Parallel()
	_, err := setbackRun{
		diskFault: workload.ActionWipe, restartsGateways: true, hasSlowSiteClocks: true, extraS: 30,
	}.run(t)
	expect.NoError(t, err)
}

// No process, disk or clock has any trace of the times that were served.
func TestP4HoldsWhenARestoreSetsTimeBackWithoutAWitness(t *testing.T) {
	t.Parallel()
	result, err := setbackRun{
		diskFault: workload.ActionWipe, restartsGateways: true, wipesOtherDevice: true, hasSlowSiteClocks: true,
	}.run(t)
	expect.Failure(t, result.AsOfRegressions > 0, "%.600v", err)
}

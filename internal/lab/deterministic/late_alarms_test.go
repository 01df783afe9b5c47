package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// countRaises returns the alarms of runOutage with a rule on each stream, live or late.
func countRaises(t *testing.T, options Options, events ...workload.Event) int {
	t.Helper()
	options.Alarms = truth.AlarmLevel{Quantile: 0.9, DeviceCount: 1}
	counts := runOutage(t, options, events...).Alarms
	if counts.Late == 0 {
		t.Errorf("alarms are %+v, expected late ones", counts)
	}
	return counts.Raised + counts.Late
}

// The source's clock is an hour behind from the restart on.
func TestRestartWithSlowSourceClockRaisesEveryAlarm(t *testing.T) {
	t.Parallel()
	restart := workload.Event{
		AtS: 15, Action: workload.ActionKill, Target: "devices:100", ForS: new(workload.Seconds(0.2)),
	}
	step := workload.Event{AtS: 15.001, Action: ActionStepSourceClock, Target: "devices:100", OffsetS: -3600}
	expect.Equal(t, "raise count", countRaises(t, Options{}, restart, step), countRaises(t, Options{}, restart))
}

func TestReplicasThatStartWithSlowClocksRaiseEveryAlarm(t *testing.T) {
	t.Parallel()
	repair := workload.Event{AtS: 3, Action: workload.ActionClockStep, Target: workload.TargetAllReplicas, OffsetS: 5}
	expect.Equal(t, "raise count", countRaises(t, Options{InitialReplicaClockOffset: -5 * time.Second}, repair),
		countRaises(t, Options{}))
}

// The checker requires one raise for each excursion, however little it exceeds the threshold, so a refill that lacked
// the guards of the former channel list would fail.
func TestRefillAcrossChannelListChangeRaisesEveryAlarm(t *testing.T) {
	t.Parallel()
	for _, action := range []string{ActionChangePriorities, ActionRemoveChannels} {
		change := workload.Event{AtS: 22, Action: action, Target: "devices:100"}
		restore := workload.Event{
			AtS: 27, Action: workload.ActionRestore, Target: workload.TargetAllReplicas, AgeS: 25,
			ForS: new(workload.Seconds(1)),
		}
		expect.Equal(t, "raise count after "+action, countRaises(t, Options{}, change, restore),
			countRaises(t, Options{}, change))
	}
}

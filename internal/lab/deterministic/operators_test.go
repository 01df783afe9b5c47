package deterministic

import (
	"testing"

	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/truth"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestOperatorsUnderRandomFaults(t *testing.T) {
	for offset := range (*seedCount + 5) / 6 {
		runAlarmSeed(t, *firstSeed+offset, addOperators)
	}
}

// Damage takes the first row of a start that has a clock of its own, so no neighbour gives a lower limit of its time.
func TestDamagedRowAtAChangeOfTheChannelListIsInALostGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(12, addOperators))
	expect.NoError(t, err)
}

// The first row of a start is damaged, and its estimated time lies between two regular samples of an earlier start.
func TestDamagedFirstRowWithAnEstimatedTimeIsInALostGap(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(47, addOperators))
	expect.NoError(t, err)
}

func TestDamagedRowThatDecimationSkippedIsACertainLoss(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(14400301, addOperators))
	expect.NoError(t, err)
}

// A device restarts with a returned channel, and sends rows again whose acknowledged alarm was removed with it. The
// outcome depends on the timing, which Options.Seed varies.
func TestRepeatedBackfillRaisesNoAlarmOfAReturnedChannelAgain(t *testing.T) {
	t.Parallel()
	for _, offset := range []uint64{2, 5, 6, 12} {
		options := newAlarmOptions(14200196, addOperators)
		options.Seed += offset
		_, err := runStressed(t.Context(), options)
		expect.NoError(t, err)
	}
}

func addOperators(options *Options) {
	addDeviceActions(options)
	options.HasOperators = true
}

// The random test would pass if no command ever took effect, or none met a later raise.
func TestOperatorsExerciseEachRuleOfTheirChecker(t *testing.T) {
	t.Parallel()
	farm := expect.Must(workload.Open(workload.Options{Name: "storm", DeviceCount: 4, Duration: randomDuration}))
	result, err := Run(t.Context(), Options{
		Workload: farm, Alarms: truth.AlarmLevel{Quantile: 0.7, DeviceCount: 1}, HasOperators: true,
		Scenario: workload.Scenario{DurationS: workload.Seconds(randomDuration.Seconds()),
			Link: linkemu.DefaultConditions()},
	})
	expect.NoError(t, err, result.Err(), farm.Close())
	if counts := result.Alarms.Operator; min(counts.Covered, counts.Skipped, counts.Silenced, counts.Expired) == 0 {
		t.Errorf("the counts are %+v; expected none to be 0", counts)
	}
}

// An operator acknowledges the alarm of a removed channel, which removes it. The channel returns while its last value
// is fresh.
func TestReadingIsNotRaisedAgainAfterItsAlarmWasRemoved(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newAlarmOptions(97000002, func(options *Options) {
		addDeviceActions(options)
		options.HasOperators = true
	}))
	expect.NoError(t, err)
}

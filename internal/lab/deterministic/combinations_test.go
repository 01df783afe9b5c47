package deterministic

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newCombinationOptions(seed, randomStream uint64, addFaults func(*rand.Rand, *Options)) Options {
	random := rand.New(rand.NewPCG(seed, randomStream))
	options := Options{
		Seed: seed, ChecksWindows: true, RequestsLeases: true,
		InitialTime: history.RollupLength - time.Duration(5+random.IntN(25))*time.Second,
		Workload: expect.Must(workload.Open(workload.Options{
			Name: choose(random, "storm", "bad-inputs"), DeviceCount: 3, Seed: seed,
			BoundScale: choose(random, 1, 1, 0.001), Duration: 2 * randomDuration,
		})),
	}
	options.Scenario = newRandomScenario(random, options.Workload.Devices)
	addFaults(random, &options)
	slices.SortStableFunc(options.Scenario.Events, compareStarts)
	return options
}

// runCombination runs a twentieth of the seeds with random faults, to which addFaults adds. Each run crosses the end of
// a rollup, checks windows and requests leases. With -seeds 1 it prints the faults and the nodes' logs.
func runCombination(t *testing.T, randomStream uint64, addFaults func(*rand.Rand, *Options)) {
	var leaseStartCount atomic.Int64
	runCount := (*seedCount + 19) / 20
	t.Cleanup(func() {
		if runCount > 10 && leaseStartCount.Load() == 0 {
			t.Error("no seed announced the start of a lease")
		}
	})
	for offset := range runCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newCombinationOptions(seed, randomStream, addFaults)
			if *seedCount == 1 {
				options.Logger = slog.New(slog.NewTextHandler(t.Output(), nil))
				t.Logf("scenario: %s", expect.Must(json.Marshal(options.Scenario)))
			}
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			leaseStartCount.Add(result.LeaseStarts)
		})
	}
}

func addEvents(options *Options, events ...workload.Event) {
	options.Scenario.Events = append(options.Scenario.Events, events...)
}

func removeReplicaClockSteps(options *Options) {
	options.Scenario.Events = slices.DeleteFunc(options.Scenario.Events, func(event workload.Event) bool {
		return event.Action == workload.ActionClockStep && event.TargetsReplica()
	})
}

func TestWindowsAndLeasesUnderRandomFaults(t *testing.T) {
	runCombination(t, 7, func(_ *rand.Rand, options *Options) { addDeviceActions(options) })
}

func addShortRetention(random *rand.Rand, options *Options) {
	options.Retention = time.Duration(1+random.IntN(15)) * time.Second
}

func TestRetentionUnderRandomFaults(t *testing.T) { runCombination(t, 8, addShortRetention) }

func addClocksAhead(random *rand.Rand, options *Options) {
	removeReplicaClockSteps(options)
	for _, event := range newShoreClockEvents(random) {
		event.OffsetS = -event.OffsetS
		addEvents(options, event)
	}
}

func TestMostClocksAheadUnderRandomFaults(t *testing.T) { runCombination(t, 9, addClocksAhead) }

// In these seeds a device follows cluster time that is ahead, and a rollback then sets that time back.
func TestP4HoldsWhenARollbackUndoesClocksAhead(t *testing.T) {
	for _, seed := range []uint64{9700009, 9700025, 9700030, 9700051, 81006012} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, err := runStressed(t.Context(), newCombinationOptions(seed, 9, addClocksAhead))
			expect.NoError(t, err)
		})
	}
}

func TestReplicaDiskFromBeforeARestoreUnderRandomFaults(t *testing.T) {
	runCombination(t, 10, func(random *rand.Rand, options *Options) {
		restore := newRollbackEvent(random)
		restore.Action, restore.AtS, restore.AgeS = workload.ActionRestore, restore.AtS/2, restore.AgeS/2
		delayS := *restore.ForS + workload.Seconds(2+6*random.Float64())
		addEvents(options, restore, workload.Event{
			AtS: restore.AtS + delayS, Action: workload.ActionRollback, ForS: new(workload.Seconds(random.Float64())),
			Target: choose(random, workload.TargetActiveReplica, workload.TargetStandbyReplica),
			AgeS:   delayS + restore.AtS*workload.Seconds(random.Float64()),
		})
		options.WipesForeignDisks = true
	})
}

func newDeviceDiskEvent(random *rand.Rand) workload.Event {
	atS := workload.Seconds(3 + 24*random.Float64())
	return workload.Event{
		AtS: atS, Action: choose(random, workload.ActionWipe, workload.ActionRollback), Target: "devices:100",
		AgeS: atS * workload.Seconds(choose(random, 0, random.Float64())),
		ForS: new(workload.Seconds(random.Float64())),
	}
}

func addRestoreWithALostDisk(random *rand.Rand, options *Options) {
	removeReplicaClockSteps(options)
	addEvents(options, append(newShoreClockEvents(random), newRollbackEvent(random), newDeviceDiskEvent(random))...)
	options.WipesForeignDisks = true
}

func TestRestoreWithALostDiskAndSlowClocksUnderRandomFaults(t *testing.T) {
	runCombination(t, 13, addRestoreWithALostDisk)
}

// In this seed two later runs have samples within the times of a replaced disk's rows.
func TestRowsOfAReplacedDiskAreUncertainAmongOverlappingRuns(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(42000018, 13, addRestoreWithALostDisk))
	expect.NoError(t, err)
}

// In this seed the devices write their last rows before a restore, on disks that were replaced.
func TestRowsBelowTheAsOfFloorAreNotLate(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(77000015, 13, addRestoreWithALostDisk))
	expect.NoError(t, err)
}

func addFade(random *rand.Rand, options *Options) {
	addDeviceActions(options)
	addEvents(options, workload.Event{
		AtS: workload.Seconds(1 + 6*random.Float64()), Action: workload.ActionSetLink,
		Link: fmt.Appendf(nil, `{"rate_kbps": %d}`, choose(random, 8, 14, 20)), ForS: new(workload.Seconds(20)),
	})
}

func TestFadeUnderRandomFaults(t *testing.T) { runCombination(t, 14, addFade) }

func TestRepeatedTimestampsAndALostDiskUnderRandomFaults(t *testing.T) {
	runCombination(t, 11, addRepeatsAndALostDisk)
}

func addRepeatsAndALostDisk(random *rand.Rand, options *Options) {
	addEvents(options, newDeviceDiskEvent(random))
	options.RepeatsTimestamps = true
}

// In 15001013 refused samples of the next disk lie among the destroyed rows. In 16000051 those are refused themselves.
func TestRefusedSamplesHideNoDestroyedRow(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{15001013, 16000051} {
		_, err := runStressed(t.Context(), newCombinationOptions(seed, 11, addRepeatsAndALostDisk))
		expect.NoError(t, err)
	}
}

// Once the faults have ended, this link leaves no excuse for a lag of 2 s or for an interruption.
func TestP2HoldsAgainAfterRandomFaults(t *testing.T) { runCombination(t, 12, addUndisturbedPeriod) }

func addUndisturbedPeriod(_ *rand.Rand, options *Options) {
	addDeviceActions(options)
	options.Scenario.DurationS *= 2
	options.Scenario.Link.RateKbps, options.Scenario.Link.LossPercent = sufficientRateKbps, 0
}

// The announcements of the first seconds expire before the run ends.
func TestWidenedValuesAreAnnouncedAlthoughTheirAnnouncementsExpire(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(4, 8, addShortRetention))
	expect.NoError(t, err)
}

// In this seed the devices restart after the last row, and backfill lasts for more than 10 s.
func TestStaleRowsOfAnEarlierStartAreNotLate(t *testing.T) {
	t.Parallel()
	_, err := runStressed(t.Context(), newCombinationOptions(81010011, 14, addFade))
	expect.NoError(t, err)
}

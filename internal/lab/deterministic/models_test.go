package deterministic

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec"
	"twinsync.example/twinsync/internal/lab/linkemu"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// runWithModels simulates four turbines whose readings no small model has seen.
func runWithModels(
	t *testing.T, linkKbps float64, durationS workload.Seconds, options Options, frontStarts ...time.Duration,
) Result {
	t.Helper()
	options.Workload = expect.Must(workload.Open(workload.Options{
		Name: "storm", DeviceCount: 4, Seed: 1, Duration: durationS.Duration(),
	}))
	for _, start := range frontStarts {
		expect.NoError(t, options.Workload.TriggerStorm(start))
	}
	options.Scenario.DurationS, options.Scenario.Link = durationS, linkemu.DefaultConditions()
	options.Scenario.Link.RateKbps = linkKbps
	result, err := Run(t.Context(), options)
	expect.NoError(t, err, result.Err(), options.Workload.Close())
	return result
}

func getStormModel(laneCount int) map[schema.Hash][]byte {
	return expect.Must(getSmallModel(smallModelKey{1, laneCount}))
}

func expectModelInUse(t *testing.T, result Result, models map[schema.Hash][]byte) {
	t.Helper()
	status := result.Models[0]
	expect.Equal(t, "model", status.Hash, codec.HashModel(models[status.Schema.Hash]))
	if status.ModelLaneCount < 3 {
		t.Errorf("%d of %d lanes use the model, expected at least 3", status.ModelLaneCount, status.LaneCount)
	}
}

func TestTrainedSiteSendsFewerBytesThroughAFailover(t *testing.T) {
	t.Parallel()
	options := Options{Scenario: workload.Scenario{Events: []workload.Event{
		{AtS: 45, Action: workload.ActionKill, Target: workload.TargetActiveReplica, ForS: new(workload.Seconds(2))},
	}}}
	cold := runWithModels(t, 4000, 60, options)
	options.Models = getStormModel(schema.PriorityCount)
	trained := runWithModels(t, 4000, 60, options)
	expect.Equal(t, "cold and trained", []bool{cold.IsTrained, trained.IsTrained}, []bool{false, true})
	expectModelInUse(t, trained, options.Models)
	expect.Equal(t, "keyframes", trained.Status.Keyframes, cold.Status.Keyframes)
	if trained.Status.FrameBytes >= cold.Status.FrameBytes {
		t.Errorf("frames took %d bytes with the model and %d without",
			trained.Status.FrameBytes, cold.Status.FrameBytes)
	}
	if percent := trained.Status.Gateways[0].ModelSavingPercent; percent < 5 || percent > 50 {
		t.Errorf("the gateway reports a saving of %d%%, expected 5 to 50", percent)
	}
}

func TestModelDeliveryOnASlowLinkDelaysNoReading(t *testing.T) {
	t.Parallel()
	models := getStormModel(2)
	cold := runWithModels(t, 100, 90, Options{})
	result := runWithModels(t, 100, 90, Options{ModelChanges: []ModelChange{{At: time.Second, Models: models}}})
	expectModelInUse(t, result, models)
	expect.Equal(t, "keyframes", result.Status.Keyframes, cold.Status.Keyframes)
	size, downlinkBytes := int64(result.Models[0].Size), int64(0)
	for index, byteCount := range result.Downlink.Intervals {
		downlinkBytes += byteCount - cold.Downlink.Intervals[index]
	}
	if downlinkBytes < size || downlinkBytes > size*3/2 {
		t.Errorf("a model of %d bytes took %d bytes of the downlink, expected one copy", size, downlinkBytes)
	}
	if lagMs, coldMs := result.Priorities.High.LagMsP99, cold.Priorities.High.LagMsP99; lagMs > coldMs+100 {
		t.Errorf("the 99th percentile of high's lag is %d ms with a delivery and %d ms without", lagMs, coldMs)
	}
}

// The backup lacks the second model, which the devices use when it is restored. A second front makes the
// first model worth using within the run.
func TestDevicesGiveUpAModelThatARestoreHasRemoved(t *testing.T) {
	t.Parallel()
	first, second := getStormModel(2), getStormModel(3)
	result := runWithModels(t, 4000, 75, Options{
		Models:       first,
		ModelChanges: []ModelChange{{At: 3 * time.Second, Models: second}, {At: 34 * time.Second}},
		Scenario: workload.Scenario{Events: []workload.Event{{
			AtS: 35, Action: workload.ActionRestore, Target: workload.TargetAllReplicas, AgeS: 33,
			ForS: new(workload.Seconds(1)),
		}}},
	}, 60*time.Second)
	expectModelInUse(t, result, first)
}

func TestRandomRunsUseModels(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		options := Options{Seed: seed}
		farm := expect.Must(openWithModels(&options, workload.Options{DeviceCount: 1, BoundScale: 1}, 0))
		expect.NoError(t, farm.Close())
		if options.Models != nil && expect.Must(RunRandom(t.Context(), Options{Seed: seed})).ModelLaneSeconds > 0 {
			return
		}
	}
	t.Error("no lane of 30 seeds used a model")
}

package deterministic

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/codec/train"
	"twinsync.example/twinsync/internal/lab/eval"
	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func newSlowLaneOptions(seed uint64) Options {
	farm := expect.Must(workload.Open(workload.Options{
		Name: "tags-200", DeviceCount: 3, Seed: seed, Duration: randomDuration,
	}))
	return Options{
		Workload: farm, Scenario: newRandomScenario(rand.New(rand.NewPCG(seed, 1)), farm.Devices), Seed: seed,
		PartitionLength: 4 * time.Second,
	}
}

// Every segment of these runs has the slow predictor, and those of even seeds start from a model. Sealing decodes them
// again.
func TestSlowLanesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	history := expect.Must(workload.Open(workload.Options{Name: "tags-200", DeviceCount: 24, Seed: 1 << 32}))
	models := expect.Must(eval.TrainModels(t.Context(), history, train.Options{}))
	for offset := range (*seedCount + 19) / 20 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newSlowLaneOptions(seed)
			if seed%2 == 0 {
				options.Models = models
			}
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			expect.Equal(t, "whether a lane has started from the model", result.ModelLaneSeconds > 0, seed%2 == 0)
		})
	}
}

package deterministic

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Odd seeds have tight bounds on a slow link, so that frames are widened and have coarse flags.
func TestHeldFlagsUnderRandomFaults(t *testing.T) {
	for offset := range 4 * ((*seedCount + 79) / 80) {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := Options{Seed: seed, Workload: expect.Must(workload.Open(workload.Options{
				Name: "storm", DeviceCount: 3, Seed: seed, BoundScale: []float64{1, 0.01}[seed%2],
				Duration: randomDuration, Delivery: workload.Delivery{Mode: workload.DeliveryOnChange},
			}))}
			options.Scenario = newRandomScenario(rand.New(rand.NewPCG(seed, 20)), options.Workload.Devices)
			if seed%2 == 1 {
				options.Scenario.Link.RateKbps = 60
			}
			_, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
		})
	}
}

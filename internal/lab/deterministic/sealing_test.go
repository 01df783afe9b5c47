package deterministic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/lab/workload"
	"twinsync.example/twinsync/internal/shore/twin/history"
	"twinsync.example/twinsync/internal/testutil/expect"
)

// Faults close spans all the time. A late wipe makes a replica fetch files, and every other seed has a short retention.
func TestSealingAndExpiryUnderRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	var total SealingCounts
	runCount := (*seedCount + 19) / 20
	t.Cleanup(func() {
		t.Logf("files: %+v", total)
		if runCount > 10 && min(total.Written, total.Expired, total.Fetched) == 0 {
			t.Errorf("the seeds have left out a step of sealing: %+v", total)
		}
	})
	for offset := range runCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newCombinationOptions(seed, 49, func(random *rand.Rand, options *Options) {
				options.PartitionLength = time.Duration(1+random.IntN(4)) * time.Second
				addEvents(options, workload.Event{
					AtS: workload.Seconds(20 + 7*random.Float64()), Action: workload.ActionWipe,
					Target: workload.TargetStandbyReplica, ForS: new(workload.Seconds(random.Float64())),
				})
				if seed%2 == 0 {
					options.InitialTime = history.RollupLength - randomDuration*3/2
					options.Retention = time.Duration(1+random.IntN(5)) * time.Second
				} else {
					addDeviceActions(options)
				}
			})
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			total.Written += result.Sealing.Written
			total.Expired += result.Sealing.Expired
			total.Fetched += result.Sealing.Fetched
		})
	}
}

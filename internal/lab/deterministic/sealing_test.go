package deterministic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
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
			options := newCombinationOptions(seed, 49, addSealingAndExpiry)
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			mutex.Lock()
			defer mutex.Unlock()
			total.Written += result.Sealing.Written
			total.Expired += result.Sealing.Expired
			total.Fetched += result.Sealing.Fetched
			total.WrittenRollups += result.Sealing.WrittenRollups
		})
	}
}

func addSealingAndExpiry(random *rand.Rand, options *Options) {
	options.PartitionLength = time.Duration(1+random.IntN(4)) * time.Second
	addEvents(options, workload.Event{
		AtS: workload.Seconds(20 + 7*random.Float64()), Action: workload.ActionWipe,
		Target: workload.TargetStandbyReplica, ForS: new(workload.Seconds(random.Float64())),
	})
	if options.Seed%2 == 0 {
		options.InitialTime = history.RollupLength - randomDuration*3/2
		options.Retention = time.Duration(1+random.IntN(5)) * time.Second
	} else {
		addDeviceActions(options)
	}
}

// A window ends among the faults, and its frames expire a few seconds later. Backfill then brings late rows for it.
func TestRollupsOutliveTheirFramesUnderRandomFaults(t *testing.T) {
	var writtenCount, checkedCount atomic.Int64
	runCount := (*seedCount + 39) / 40
	t.Cleanup(func() {
		t.Logf("%d files of rollups, %d checks of expired windows", writtenCount.Load(), checkedCount.Load())
		if runCount > 5 && min(writtenCount.Load(), checkedCount.Load()) == 0 {
			t.Error("the seeds have sealed no rollup, or checked none after its frames had expired")
		}
	})
	for offset := range runCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			options := newCombinationOptions(seed, 149, func(random *rand.Rand, options *Options) {
				options.PartitionLength = time.Duration(1+random.IntN(4)) * time.Second
				options.Retention = time.Duration(3+random.IntN(8)) * time.Second
				options.RollupRetention = time.Hour
			})
			result, err := runStressed(t.Context(), options)
			expect.NoError(t, err)
			writtenCount.Add(int64(result.Sealing.WrittenRollups))
			checkedCount.Add(result.Sealing.CheckedExpiredWindows)
		})
	}
}

package deterministic

import (
	"flag"
	"fmt"
	"log/slog"
	"reflect"
	"testing"
)

var (
	seedCount = flag.Uint64("seeds", 24, "number of seeds that TestRandomFaults runs")
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
)

// TestRandomFaults checks P1 to P5. With -seeds 1 it prints the faults and the nodes' logs.
func TestRandomFaults(t *testing.T) {
	for offset := range *seedCount {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var logger *slog.Logger
			if *seedCount == 1 {
				logger = slog.New(slog.NewTextHandler(t.Output(), nil))
			}
			result, err := RunRandom(t.Context(), Options{Seed: seed, Logger: logger})
			if err != nil {
				t.Fatal(err)
			}
			if result.HistoryValuesChecked == 0 {
				t.Error("history is empty")
			}
		})
	}
}

func TestSeedReproducesItsRunAtAnyParallelism(t *testing.T) {
	var previous Result
	for seed := range uint64(3) {
		first, firstErr := RunRandom(t.Context(), Options{Seed: seed})
		second, secondErr := RunRandom(t.Context(), Options{Seed: seed, Parallelism: 4})
		if firstErr != nil || secondErr != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("seed %d: runs differ or fail: %v, %v\n%+v\n%+v", seed, firstErr, secondErr, first.Status, second.Status)
		}
		if reflect.DeepEqual(first.Uplink, previous.Uplink) {
			t.Errorf("seed %d sent the same traffic as the previous seed", seed)
		}
		previous = first
	}
}

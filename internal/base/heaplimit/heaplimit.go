// Package heaplimit keeps a large heap from doubling between garbage collections.
package heaplimit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"twinsync.example/twinsync/internal/base/clock"
)

const (
	// The heap may grow by minGrowthBytes or by minPercent, whichever is more, and at most by Go's default. A twin's
	// large arrays hold no pointers, so they add little to the time of a collection.
	minGrowthBytes             = 512 << 20
	minPercent, defaultPercent = 50, 100
	// percentStep keeps changes rare, because each stops the world.
	percentStep  = 5
	pollInterval = time.Second
)

func getPercent(liveBytes uint64) int {
	percent := int(min(max(100*minGrowthBytes/max(liveBytes, 1), minPercent), defaultPercent))
	return percent - percent%percentStep
}

// Run adjusts the collector's target to the live heap until ctx ends. It returns at once if GOGC is set.
func Run(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for current := defaultPercent; clock.Sleep(ctx, pollInterval); {
		metrics.Read(samples)
		if percent := getPercent(samples[0].Value.Uint64()); percent != current {
			debug.SetGCPercent(percent)
			current = percent
		}
	}
}

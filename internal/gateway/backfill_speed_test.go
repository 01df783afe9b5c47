package gateway

import (
	"testing"
	"time"

	"twinsync.example/twinsync/internal/protocol/lan"
	"twinsync.example/twinsync/internal/schema"
)

// A divergence leaves about a second of one device's rows to backfill.
func TestP2SmallBackfillDoesNotLengthenLiveFrames(t *testing.T) {
	t.Parallel()
	s := newTestSite(t, makeConditions(400), 1, 60)
	s.sampleBits = 3
	s.run(2 * time.Second)
	core := s.cores[0]
	initial := core.allocation.Schedules[schema.High].Interval
	for _, item := range []struct {
		sampleCount  uint64
		isLengthened bool
	}{{800, false}, {8_000_000, true}} {
		core.HandleMessage(s.now, s.devices[0].id, &lan.Status{PendingSampleCount: item.sampleCount})
		s.run(time.Second)
		if interval := core.allocation.Schedules[schema.High].Interval; (interval > initial) != item.isLengthened {
			t.Errorf("%+v: the interval of High went from %v to %v", item, initial, interval)
		}
	}
}

package session

import (
	"slices"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
)

func TestTimeResolutionCountsTowardAge(t *testing.T) {
	const resolution = 800 * time.Millisecond
	channels := slices.Clone(testChannels)
	for index := range channels {
		channels[index].TimeResolution = resolution
	}
	h := newHarness(t, 1)
	h.start(channels)
	sampledMs := map[int64]int64{}
	h.write = func(qualities []schema.Quality, values []schema.Value) (int64, error) {
		timeMs, err := h.writeAtTrueTime(qualities, values)
		sampledMs[timeMs] = timeMs - resolution.Milliseconds()
		return timeMs, err
	}
	h.connect()
	h.run(6 * time.Second)
	if h.expectHonestAges(sampledMs) == 0 {
		t.Error("no live frame states a clock error")
	}
}

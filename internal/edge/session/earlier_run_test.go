package session

import (
	"errors"
	"fmt"
	"testing"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestWriterIsToldOfTimestampsBeforeThoseOfThePreviousRun(t *testing.T) {
	h := newLiveHarness(t)
	h.start(testChannels)
	// The last samples of speed and oil are 0 and 1 s old.
	const speed, oil = 0, 3
	for _, test := range []struct {
		channel    int
		ageMs      int64
		isBackward bool
	}{{speed, 3_600_000, true}, {speed, 500, true}, {oil, 500, false}, {speed, -1, false}} {
		qualities := make([]schema.Quality, len(testChannels))
		qualities[test.channel] = schema.Good
		timeMs := h.getTrueMs() - test.ageMs
		err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, qualities, make([]schema.Value, len(qualities)))
		expect.Equal(t, fmt.Sprint(test, " is backward"), errors.Is(err, ErrTimestampBackward), test.isBackward)
	}
	expect.Equal(t, "the count", h.sender.counters.RefusedTimestampCount, uint64(2))
}

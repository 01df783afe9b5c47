package session

import (
	"errors"
	"testing"
	"time"

	"twinsync.example/twinsync/internal/schema"
	"twinsync.example/twinsync/internal/testutil/expect"
)

func TestRefusedTimestampIsStatedOnlyIfItWaitsForBackfill(t *testing.T) {
	for _, hasCredit := range []bool{true, false} {
		h := newLiveHarness(t)
		if h.hasCredit = hasCredit; !hasCredit {
			h.connect()
		}
		timeMs := h.getTrueMs() - 5050
		err := h.sender.WriteAt(h.now, h.getWallMs(), timeMs, []schema.Quality{schema.Good, 3: schema.Absent},
			make([]schema.Value, len(testChannels)))
		expect.Equal(t, "whether the timestamp is refused", errors.Is(err, ErrTimestampBackward), true)
		h.run(10 * time.Second)
		var stated, expected []int64
		for _, rows := range h.shore.Refused {
			stated = append(stated, rows.FromMs, rows.ToMs)
		}
		if !hasCredit {
			expected = []int64{timeMs, timeMs}
		}
		expect.Equal(t, "stated times", stated, expected)
	}
}
